"""A site's sums for the rounds that fit further outcomes' shared models.

A patient's rows count as one between them. Her residual is at most `LARGEST_RESIDUAL`, and each of her
columns is bounded as the main models' terms are. In a fit, she counts for less if together they are unusual.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from fedeffect.cohort.rows import Block, Cohort, Ending, FollowUp, Places
from fedeffect.exact.fused import fused, look_up
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, exp, floats, total
from fedeffect.learner.site.own_effects import OwnColumns
from fedeffect.learner.site.pages import Page
from fedeffect.learner.site.passes import Sample
from fedeffect.learner.site.stages import Sums, packed, page_sums
from fedeffect.messages.learner.further import Column, Regression, Request
from fedeffect.messages.learner.request import LARGEST_RESIDUAL, triangle
from fedeffect.messages.sums import Vector
from fedeffect.scoring.further.ends import End
from fedeffect.scoring.further.predictors import MOST_PREDICTOR, Design
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

_PIECES = 8
_STARTS = np.square(np.arange(_PIECES + 1) / _PIECES)
"""Of the pieces of follow-up in which a site has a free baseline hazard. The early ones are short."""
_LEAST_TIME = 0.001  # of the horizon, so that an event at the start has some time at risk
_LEVEL_STEPS = 3
_SCREENED = 12  # regressions at a time, which share a pass over the candidates


def fitting_sums(request: Request, cohort: Cohort) -> Vector:
    columns = [column for each in request.regressions for column in each.columns]
    columns += request.factors.candidates if request.stage == "screen" else ()

    def of_page(rows: Page, sample: Sample) -> Sums:
        page = _Page(cohort.block(rows.start, rows.stop, ()), Design(request.factors, sample, columns))
        if request.stage == "count":
            return {"counts": floats(list(page.counts()))}
        return page.screen(request) if request.stage == "screen" else page.fit(request)

    return packed(request.layout, page_sums(of_page, cohort, request.models.problem, request.rows))


@dataclass(frozen=True)
class _Page:
    block: Block
    design: Design

    def counts(self) -> Iterator[Floats]:
        """Each outcome's `COUNTS`."""
        block, shares = self.block, self._shares
        main = previous = End.of_main(block) if block.at_risk else None
        for other in block.others:
            listed = other.rows[other.values == 1], other.missing, other.excluded
            apart = np.zeros(2)
            if main and previous and block.at_risk and other.follow_up:
                apart = floats([total(shares[end.apart(other)]) for end in (main, previous)])
                previous = End.of_other(other, block.at_risk) if apart.any() else main
            yield floats([*(total(shares[rows]) for rows in listed), *apart])

    def screen(self, request: Request) -> Sums:
        candidates = self.design.columns(((), *request.factors.candidates))
        gradients, information, nothing = list[Floats](), list[Floats](), np.zeros(len(self._shares))
        for first in range(0, len(request.regressions), _SCREENED):
            some = request.regressions[first : first + _SCREENED]
            residuals = np.empty((len(some), len(nothing)))
            for own, regression in zip(residuals, some, strict=True):
                own[:], weights = self._residuals(regression, nothing, self._shares)
                information.append(total(weights))
            gradients.extend(candidates.sums(residuals)[:, 1:])
        gram = self._curvature(candidates, self._shares)
        return {"gram": gram, "gradients": floats(gradients), "information": floats(information)}

    def fit(self, request: Request) -> Sums:
        sums = {}
        for at, regression in enumerate(request.regressions):
            with_constant: tuple[Column, ...] = ((), *regression.columns)
            columns = self.design.columns(with_constant)
            (predictor,) = columns.predict(floats([[0.0, *regression.coefficients]]))
            sizes = np.append(np.inf, request.sizes(regression.columns))
            (squared_lengths,) = self.design.squares(with_constant).predict(1 / np.square(sizes)[None])
            predictor, worth = _held(predictor, self._shares, squared_lengths)
            residuals, weights = self._residuals(regression, predictor, worth)
            sums[f"gradient {at}"] = columns.sums(residuals[None])[0, 1:]
            sums[f"curvature {at}"] = self._curvature(columns, weights)
        return sums

    def _curvature(self, with_constant: OwnColumns, weights: Floats) -> Floats:
        """With the site's level profiled out."""
        gram = with_constant.gram(weights)
        return triangle(gram[1:, 1:] - np.outer(gram[0, 1:], gram[0, 1:]) / max(gram[0, 0], 1e-9))

    def _residuals(self, regression: Regression, predictor: Floats, worth: Floats) -> tuple[Floats, Floats]:
        """Each row's residual and its weight in the curvature, once the site has its own level."""
        checkpoints.check()
        other = self.block.others[regression.place]
        worth, labels = worth.copy(), np.zeros(len(predictor))
        if regression.arm is not None:
            worth *= self.block.treated == regression.arm
        if regression.label != "excluded":
            worth[other.excluded] = 0.0
        if regression.label in ("missing", "excluded"):
            labels[other.missing if regression.label == "missing" else other.excluded] = 1.0
        else:
            worth[other.missing] = 0.0
            labels[other.rows] = other.values

        if regression.link == "log":
            followed = self.block.follow_up_of(regression.place)
            if regression.label == "censored":
                labels = floats(followed.ending == np.uint8(Ending.CENSORED))
            means = variances = _expected_events(predictor, labels * worth, worth, followed)
        elif regression.link == "logistic":
            means, variances = _chances(predictor, labels, worth)
        else:
            means = predictor + dot(worth, labels - predictor) / (total(worth) + 1e-9)
            variances = np.ones(len(means))
        residuals, weights = _bounded(labels, means, variances, worth)
        return residuals - weights * (total(residuals) / (total(weights) + 1e-9)), weights

    @cached_property
    def _shares(self) -> Floats:
        patient = np.cumsum(self.block.first)
        return floats(1 / np.bincount(patient)[patient])


@fused
def _held(predictor: Floats, shares: Floats, squared_lengths: Floats) -> tuple[Floats, Floats]:
    """The predictor, and each row's worth, which is less if its columns are longer than 1."""
    return predictor.clip(-MOST_PREDICTOR, MOST_PREDICTOR), shares / np.sqrt(np.maximum(squared_lengths, 1.0))


@fused
def _bounded(labels: Floats, means: Floats, variances: Floats, worth: Floats) -> tuple[Floats, Floats]:
    residuals = (labels - means).clip(-LARGEST_RESIDUAL, LARGEST_RESIDUAL)
    return worth * residuals, worth * np.minimum(variances, LARGEST_RESIDUAL)


def _chances(predictor: Floats, labels: Floats, worth: Floats) -> tuple[Floats, Floats]:
    """Those of a logistic regression, at the intercept that matches the labels' sum; and their variances."""
    odds, terms = _odds(predictor, labels, worth)
    events, others, expected = total(terms) + 1e-9
    factor = events / expected
    for _ in range(_LEVEL_STEPS):
        odds, worth_chances = _raised(odds, factor, worth)
        expected = total(worth_chances)
        factor = events / (expected + 1e-9) * np.maximum(events + others - expected, 1e-9) / others
    return _from_odds(odds, factor)


@fused
def _odds(predictor: Floats, labels: Floats, worth: Floats) -> tuple[Floats, Floats]:
    odds, without = exp(predictor), worth * (1 - labels)
    return odds, np.stack([worth * labels, without, without * odds])


@fused
def _raised(odds: Floats, factor: float, worth: Floats) -> tuple[Floats, Floats]:
    return odds * factor, worth * _from_odds(odds, factor)[0]


@fused
def _from_odds(odds: Floats, factor: float) -> tuple[Floats, Floats]:
    chances = odds * factor / (1 + odds * factor)
    return chances, chances * (1 - chances)


def _expected_events(predictor: Floats, events: Floats, worth: Floats, followed: FollowUp) -> Floats:
    """Those of a proportional hazards model, whose baseline is constant in each piece of follow-up."""
    ratios, struck, leaving, spent = _by_piece(predictor, followed.lived, events, worth)
    lengths = np.diff(_STARTS)
    spent[:-1] += np.add.accumulate(leaving[:0:-1])[::-1] * lengths[:-1]
    hazards = struck / np.maximum(spent, _LEAST_TIME * leaving + 1e-12)
    accrued = np.append(0.0, np.add.accumulate(hazards * lengths))
    return _accrued(ratios, followed.lived, accrued=accrued, hazards=hazards)


def _piece_of(lived: Floats) -> tuple[Places, Floats]:
    """The piece in which each row's follow-up ended, and how far into it."""
    lived = np.maximum(lived, _LEAST_TIME)
    piece = np.minimum(np.sqrt(lived) * _PIECES, _PIECES - 1).astype(np.intp)
    return piece, lived - look_up(_STARTS, piece)


@fused
def _by_piece(predictor: Floats, lived: Floats, events: Floats, worth: Floats) -> tuple[Any, ...]:
    ratios, (piece, into) = exp(predictor), _piece_of(lived)
    at_risk = worth * ratios
    return ratios, *(np.bincount(piece, each, _PIECES) for each in (events, at_risk, at_risk * into))


@fused
def _accrued(ratios: Floats, lived: Floats, *, accrued: Floats, hazards: Floats) -> Floats:
    piece, into = _piece_of(lived)
    return floats(ratios * (accrued[piece] + hazards[piece] * into))
