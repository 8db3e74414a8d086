"""A site's sums for the rounds that fit further outcomes' shared models.

A patient's rows count as one between them. Her residual is at most `LARGEST_RESIDUAL`, and each of her
columns is bounded as the main models' terms are. In a fit, she counts for less if together they are unusual.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.rows import Block, Cohort, Ending, FollowUp
from fedeffect.exact.features import FULL_SCALE
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, exp, floats, total
from fedeffect.learner.site.own_effects import OwnColumns
from fedeffect.learner.site.pages import Sums, added, pages
from fedeffect.messages.learner.further import Column, Regression, Request
from fedeffect.messages.learner.request import LARGEST_RESIDUAL, triangle
from fedeffect.messages.sums import Vector
from fedeffect.scoring.further.ends import End
from fedeffect.scoring.further.predictors import Design
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

_PIECES = 8
_STARTS = np.square(np.arange(_PIECES + 1) / _PIECES)
"""Of the pieces of follow-up in which a site has a free baseline hazard. The early ones are short."""
_LEAST_TIME = 0.001  # of the horizon, so that an event at the start has some time at risk
_LEVEL_STEPS = 3
_MOST_PREDICTOR = 12.0


def fitting_sums(request: Request, cohort: Cohort) -> Vector:
    def of_page(start: int, stop: int) -> Sums:
        page = _Page(cohort.block(start, stop, ()), Design(request.factors, cohort.read(start, stop)))
        patients = {"arms": floats(page.design.sample.patients)}
        if request.stage == "count":
            return patients | {"counts": floats(list(page.counts()))}
        return patients | (page.screen(request) if request.stage == "screen" else page.fit(request))

    sums = added(
        of_page(each.start, each.stop) for each in pages(cohort, request.models.problem, request.rows)
    )
    return request.layout.pack(sums.pop("arms"), sums)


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
        gradients, information = [], []
        for regression in request.regressions:
            residuals, weights = self._residuals(regression, np.zeros(len(self._shares)), self._shares)
            gradients.append(candidates.sums(residuals[None])[0, 1:])
            information.append(total(weights))
        gram = self._curvature(candidates, self._shares)
        return {"gram": gram, "gradients": floats(gradients), "information": floats(information)}

    def fit(self, request: Request) -> Sums:
        sums = {}
        for at, regression in enumerate(request.regressions):
            with_constant: tuple[Column, ...] = ((), *regression.columns)
            columns = self.design.columns(with_constant)
            (predictor,) = columns.predict(floats([[0.0, *regression.coefficients]]))
            predictor = predictor.clip(-_MOST_PREDICTOR, _MOST_PREDICTOR)
            worth = self._shares / _lengths(columns, np.append(np.inf, request.sizes(regression.columns)))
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
            means = _chances(predictor, labels, worth)
            variances = means * (1 - means)
        else:
            means = predictor + dot(worth, labels - predictor) / (total(worth) + 1e-9)
            variances = np.ones(len(means))
        residuals = worth * (labels - means).clip(-LARGEST_RESIDUAL, LARGEST_RESIDUAL)
        weights = worth * np.minimum(variances, LARGEST_RESIDUAL)
        return residuals - weights * (total(residuals) / (total(weights) + 1e-9)), weights

    @cached_property
    def _shares(self) -> Floats:
        patient = np.cumsum(self.block.first)
        return floats(1 / np.bincount(patient)[patient])


def _lengths(columns: OwnColumns, sizes: Floats) -> Floats:
    """That of each row's columns in these units, if it is over 1."""
    squares = (np.square(columns.features, dtype=np.int16) + (FULL_SCALE - 1)) // FULL_SCALE
    (found,) = OwnColumns(squares.astype(np.int8), np.square(columns.scales)).predict(
        1 / np.square(sizes)[None]
    )
    return floats(np.sqrt(np.maximum(found, 1.0)))


def _chances(predictor: Floats, labels: Floats, worth: Floats) -> Floats:
    """Those of a logistic regression, with the intercept at which they add up to the labels."""
    events, others = dot(worth, labels) + 1e-9, dot(worth, 1 - labels) + 1e-9
    odds = exp(predictor)
    odds *= events / (dot(worth * (1 - labels), odds) + 1e-9)
    for _ in range(_LEVEL_STEPS):
        expected = dot(worth, odds / (1 + odds))
        odds *= events / (expected + 1e-9) * np.maximum(events + others - expected, 1e-9) / others
    return floats(odds / (1 + odds))


def _expected_events(predictor: Floats, events: Floats, worth: Floats, followed: FollowUp) -> Floats:
    """Those of a proportional hazards model, whose baseline is constant in each piece of follow-up."""
    lived = np.maximum(followed.lived, _LEAST_TIME)
    piece = np.minimum(np.sqrt(lived) * _PIECES, _PIECES - 1).astype(np.intp)
    into, lengths, ratios = lived - _STARTS[piece], np.diff(_STARTS), exp(predictor)
    at_risk = worth * ratios
    struck, leaving, spent = (np.bincount(piece, each, _PIECES) for each in (events, at_risk, at_risk * into))
    spent[:-1] += np.add.accumulate(leaving[:0:-1])[::-1] * lengths[:-1]
    hazards = struck / np.maximum(spent, _LEAST_TIME * leaving + 1e-12)
    accrued = np.append(0.0, np.add.accumulate(hazards * lengths))
    return floats(ratios * (accrued[piece] + hazards[piece] * into))
