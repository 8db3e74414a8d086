"""Finds the sites whose own fits run against the other sites', as they do if a flag is reversed.

In a small network such a site cancels much of the pooled fit, so that its own check against that fit
(`site.vetting.direction`) cannot tell. Here each site is compared with the sum of the others, and only where
those agree among themselves.

journal/miscodings.md gives the reason for `_OPPOSED_Z`, and how often the whole rule is right. The other
constants are judgements, which trade missed reversals against refusals of sound sites.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import linalg
from fedeffect.exact.linalg import dot, matvec
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.conventions import OUTCOME, TREATMENT, Prescribing, site_mark
from fedeffect.messages.learner import packed_curvature
from fedeffect.messages.learner.design import Design, DesignHeader
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.request import header_of

_MOST_TERMS = 48  # only the map's leading terms are compared
_LEAST_SITES = 3  # so that two others can agree
_AGREEING_Z, _OPPOSED_Z = 2.0, 2.5  # the z scores at which the others agree, and at which a site opposes them
_LEAST_SLOPE = 0.25  # the site's reversed slope must also be this share of a typical other site's
_LEAST_MIRRORED = 0.5  # the same share, between two sites alone
_FULL_VOTE = 40.0  # the Wald statistic beyond noise at which a site has a whole vote, however large it is

Answers = Mapping[str, Mapping[str, NDArray[Any]]]


class _Fit(NamedTuple):
    """A site's score at zero and its curvature, for the covariates once the arm is allowed for."""

    score: Floats
    curvature: Floats


def opposed_sites(request: Message, summaries: Mapping[str, Message]) -> dict[str, int]:
    """Each such site's `site_mark`, with the model that shows it. Only the curvature round gives any."""
    if DesignHeader.of(request).task != "curvature" or len(summaries) < _LEAST_SITES:
        return {}
    design, answers = Design.of(request), {site: summary.arrays for site, summary in summaries.items()}
    found = dict.fromkeys(_opposed(_fits(design, answers, OUTCOME)), OUTCOME)
    if any(isinstance(each, Prescribing) for each in header_of(request).conventions):
        found |= dict.fromkeys(_opposed(_fits(design, answers, TREATMENT)), TREATMENT)
    return {site_mark(site): model for site, model in sorted(found.items())}


def disputed_models(design: Design, answers: Answers) -> list[int]:
    """The models that rest on two sites whose fits oppose each other, so that either may be miscoded."""
    if len(answers) >= _LEAST_SITES:
        return []
    return [m for m in (TREATMENT, OUTCOME) if _are_opposed([*_fits(design, answers, m).values()])]


def _are_opposed(fits: Sequence[_Fit]) -> bool:
    """Whether each of two sites' labels run against the other's fit, clearly and about as steeply."""
    if len(fits) < 2:
        return False
    factor = factorise(fits[0].curvature + fits[1].curvature, np.ones(len(fits[0].score)))
    inverse = linalg.solve_lower(factor, np.eye(len(factor)))

    def runs_against(own: _Fit, other: _Fit) -> bool:
        along = matvec(inverse.T, matvec(inverse, other.score))
        here, there = (max(float(dot(along, matvec(fit.curvature, along))), 1e-100) for fit in (own, other))
        material = _LEAST_MIRRORED * here * float(dot(other.score, along)) / there
        return bool(-dot(own.score, along) > max(_OPPOSED_Z * math.sqrt(here), material))

    return runs_against(fits[0], fits[1]) and runs_against(fits[1], fits[0])


def _fits(design: Design, answers: Answers, model: int) -> dict[str, _Fit]:
    terms, arm = [design.terms[at] for at in design.pooled[model][:_MOST_TERMS]], design.columns.arm
    plain = [at for at, term in enumerate(terms) if arm not in term]
    arms = [at for at, term in enumerate(terms) if term == (arm,)]
    start = sum(packed_curvature.entries(len(index)) for index in design.pooled[:model])
    entries = slice(start, start + packed_curvature.entries(len(terms)))
    part = slice(design.parts[model].start, design.parts[model].start + len(terms))
    fits = {}
    for site in sorted(answers):
        arrays = answers[site]
        if not plain or arrays["weight"][model] < 1:
            continue
        scale = arrays["dispersion"][model] * (1 - 1 / design.plan.folds)  # each fold's sums lack that fold
        curvature = packed_curvature.square(arrays["factor"][entries], arrays["steps"][part]) / scale
        score = total(arrays["score"][:, part], 0) / design.plan.folds / scale
        for at in arms:
            slopes = curvature[at] / max(curvature[at, at], 1e-9)
            score, curvature = score - slopes * score[at], curvature - np.outer(slopes, curvature[at])
        fits[site] = _Fit(score[plain], curvature[np.ix_(plain, plain)])
    return fits


def _opposed(fits: Mapping[str, _Fit]) -> list[str]:
    if len(fits) < _LEAST_SITES:
        return []
    scores, curvatures = (np.array([fit[at] for fit in fits.values()]) for at in (0, 1))
    terms, pairs = scores.shape[1], (len(fits) - 1) * (len(fits) - 2) / 2
    factor = factorise(total(curvatures, 0), np.ones(terms))
    traces = np.maximum(total(np.diagonal(curvatures, 0, 1, 2).copy()), 1e-9)
    shares = traces / total(traces)
    whitened = linalg.solve_lower(factor, scores.T).T
    votes = whitened / np.sqrt(shares)[:, None]  # standard normal, if nothing predicts the label
    caps = np.sqrt((terms + _FULL_VOTE) / np.maximum(dot(votes, votes), terms + _FULL_VOTE))
    votes, weights = votes * caps[:, None], caps * np.sqrt(shares)
    inverse, lengths, found = linalg.solve_lower(factor, np.eye(terms)), dot(votes, votes), []
    for at, site in enumerate(fits):
        others = total(votes, 0) - votes[at]
        agreement = (dot(others, others) - total(lengths) + lengths[at]) / 2 / math.sqrt(pairs * terms)
        along = matvec(inverse.T, others)
        own = float(dot(scores[at], along))
        chance = _OPPOSED_Z * math.sqrt(max(float(dot(along, matvec(curvatures[at], along))), 0.0))
        # Each other site's slope along the remaining votes. A mean over rows would be a large site's alone.
        weight = float(total(weights)) - weights[at]
        slopes = (matvec(votes, others) - lengths) / np.maximum(weights * (weight - weights), 1e-100)
        material = _LEAST_SLOPE * shares[at] * weight * float(np.median(np.delete(slopes, at)))
        found += [site] * bool(agreement > _AGREEING_Z and -own > max(chance, material))
    return found if 2 * len(found) < len(fits) else []
