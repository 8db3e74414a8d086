"""A site's answer to a round of the sparse stage: a pure function of the request and the cohort."""

from dataclasses import replace

import numpy as np

from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.exact.random import Stream
from fedeffect.exact.sparse import Whole
from fedeffect.learner.site.pages import Page
from fedeffect.learner.site.passes import Sample
from fedeffect.learner.site.sparse.flags import StoredFlags
from fedeffect.learner.site.sparse.history import CohortHistory
from fedeffect.learner.site.sparse.own_lines import OwnLines, own_columns
from fedeffect.learner.site.sparse.targets import Target, further_target, target_of
from fedeffect.learner.site.stages import Sums, page_sums
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.messages.learner.sparse.columns import band_flags, breadth, discretion
from fedeffect.messages.learner.sparse.request import (
    COEFFICIENT_UNIT,
    MOST_CONCEPTS,
    MOST_SCORE,
    Request,
    sparse_models,
)
from fedeffect.messages.sums import Vector

_ONE = 2.0**20  # each row's value is rounded to one part in this


def answer(request: Request, source: CohortHistory, site: str) -> Vector:
    source = source.one_row_each()
    flags = None if request.stage == "count" else source.flags(request.histories)

    def of_page(page: Page, sample: Sample) -> Sums:
        if flags is None:
            rows = source.table_rows(page.start, page.stop)
            cells, weight = source.history.patients(rows, request.histories.bits, MOST_CONCEPTS)
            return {"cells": cells, "weight": floats([weight])}
        design = _Design(request, source, flags.of_rows(page.start, page.stop), sample)
        targets = [_target(request, place, source, page, sample, site) for place in request.moving]
        return (_tally if request.stage == "tally" else _step)(request, design, sample, targets)

    sums = page_sums(of_page, source.cohort, request.problem, source.cohort.rows)
    # Many small sites' faint residuals would otherwise all be rounded to zero.
    dither = Stream("dither", site, request.number).uniform(request.layout.size) - 0.5
    return request.layout.pack(sums["arms"], sums, dither)


def _target(
    request: Request, place: int, source: CohortHistory, page: Page, sample: Sample, site: str
) -> Target:
    if asked := request.further_at(place):
        assert source.courses is not None
        target = further_target(asked, sample, source.courses, source.table_rows(page.start, page.stop))
    else:
        target = target_of(
            sample, sparse_models(request.problem)[place], source.at_risk(page.start, page.stop)
        )
    is_of_treatment = asked.kind == "prior" if asked else place == TREATMENT
    return (
        replace(target, labels=1 - target.labels) if is_of_treatment and site in request.contrary else target
    )


def _moments(values: Floats) -> Floats:
    held = values.clip(-MOST_SCORE, MOST_SCORE)
    return total(np.array([held, held * held]))


class _Design:
    """The columns of a page that a request asks about, and the rows' weights."""

    def __init__(self, request: Request, source: CohortHistory, flags: StoredFlags, sample: Sample) -> None:
        self._fitted, self._flags = request.fitted, flags
        self.breadth = breadth(flags.lengths)
        self._bands = band_flags(sample.codes[:-1], self.breadth, request.problem.covariates)
        asked = request.problem, request.histories, request.fitted, request.shares
        key = Request(request.stage, 0, *asked, request.coefficients[:0, :0, :0]).message()
        key |= Message({"rows": [flags.start, flags.stop]})
        self.weights = source.recall(
            key, lambda: discretion(lambda each: np.add(*self.row_sums(each)), request.noise)
        )

    def row_sums(self, coefficients: Whole) -> tuple[Whole, Whole]:
        """(functions, rows), from coefficients (functions, columns): the history's part, and the bands'."""
        every = np.zeros((*coefficients.shape[:-1], self._flags.width + self._bands.width), np.int64)
        every[..., self._fitted] = coefficients
        of_history, of_bands = np.split(every, [self._flags.width], axis=-1)
        return self._flags.row_sums(of_history), self._bands.row_sums(of_bands)

    def column_sums(self, values: Floats) -> Floats:
        """(functions, columns), from values (functions, rows), which are weighted first."""
        whole = np.rint(values * self.weights * _ONE)
        return (
            np.hstack([self._flags.column_sums(whole), self._bands.column_sums(whole)])[:, self._fitted]
            / _ONE
        )


def _tally(request: Request, design: _Design, sample: Sample, targets: list[Target]) -> Sums:
    weights, nothing = design.weights, np.zeros((len(request.moving), sample.rows))
    residuals, _, information = _residuals(request, design, sample, targets, None, nothing, nothing)
    patients, *gradient = design.column_sums(np.vstack([np.ones(sample.rows), residuals]))
    return {
        "patients": patients,
        "spread": patients * (1 - patients / total(weights)),
        "gradient": floats(gradient),
        "information": information,
        "moments": _moments(design.breadth)[None],
    }


def _step(request: Request, design: _Design, sample: Sample, targets: list[Target]) -> Sums:
    earlier, latest = request.coefficients.astype(np.int64).transpose(1, 0, 2)
    of_history, of_bands = design.row_sums(np.vstack([earlier, latest]))
    before, after = np.split((of_history + of_bands) * COEFFICIENT_UNIT, 2)
    scores = floats(of_history[len(earlier) :] * COEFFICIENT_UNIT)
    residuals, changes, information = _residuals(request, design, sample, targets, before, after, scores)
    gradient, changed = np.split(design.column_sums(np.vstack([residuals, changes])), 2)
    moments = floats([_moments(score) for score in scores])
    sums = {"gradient": gradient, "change": changed, "information": information, "moments": moments}
    if request.asks_leanings:
        treated, columns = (
            sample.labels[TREATMENT],
            own_columns(sample, request.problem, design.breadth),
        )
        sums["leanings"] = columns.sums(treated[None] - total(treated) / len(treated))[0, 1:]
    return sums


def _residuals(
    request: Request,
    design: _Design,
    sample: Sample,
    targets: list[Target],
    before: Floats | None,
    after: Floats,
    scores: Floats,
) -> tuple[Floats, Floats, Floats]:
    """For each model: its rows' residuals after the step, their changes over it, and its information."""
    columns = own_columns(sample, request.problem, design.breadth)
    residuals, changes, information = np.zeros_like(scores), np.zeros_like(scores), np.zeros((len(scores), 2))
    for m, target in enumerate(targets):
        rows = target.rows
        if not len(rows):
            continue
        own = OwnLines.of(columns, target, design.weights)
        chances = own.chances(after[m, rows])
        residuals[m, rows] = target.worth * (chances - target.labels)
        if before is not None:
            change = target.worth * (chances - own.chances(before[m, rows]))
            changes[m, rows] = change.clip(-request.strides[m], request.strides[m])
        information[m] = own.information(scores[m, rows], chances)
    return residuals, changes, information
