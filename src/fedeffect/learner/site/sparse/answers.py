"""A site's answer to a round of the sparse stage: a pure function of the request and the cohort."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import TypeVar

import numpy as np

from fedeffect.cohort import blocks
from fedeffect.cohort.flat.spill import Fields, Spill
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.sparse import SparseFlags, Whole
from fedeffect.learner.site.pages import Sums, added, pages
from fedeffect.learner.site.passes import Sample
from fedeffect.learner.site.sparse.history import CohortHistory, spans
from fedeffect.learner.site.sparse.own_lines import OwnLines, own_columns
from fedeffect.learner.site.sparse.targets import target_of
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.messages.learner.sparse.columns import breadth, discretion, with_bands
from fedeffect.messages.learner.sparse.request import (
    COEFFICIENT_UNIT,
    MOST_SCORE,
    Request,
    sparse_models,
)
from fedeffect.messages.sums import Vector

Result = TypeVar("Result")

_ONE = 2.0**20  # each row's value is rounded to one part in this
_STARTS, _COLUMNS, _WEIGHTS, _BREADTH = range(4)


def answer(request: Request, source: CohortHistory, site: str) -> Vector:
    """Exact sums in the request's layout. They still need the floor and the noise."""
    source = source.one_row_each()
    every = pages(source.cohort, request.problem, source.cohort.rows)
    sums = added(_of_page(request, source.of_page(page), site) for page in every)
    return request.layout.pack(sums.pop("arms"), sums)


def _of_page(request: Request, source: CohortHistory, site: str) -> Sums:
    sample = Sample.of(source.cohort, request.problem)
    rows = sample.rows
    if request.stage == "count":
        sums = {"cells": floats(source.patients(rows, request.histories.bits))}
    elif request.stage == "tally":
        sums = _tally(request, _Design.of(request, source, rows), sample)
    else:
        sums = _step(request, _Design.of(request, source, rows), sample, site in request.contrary)
    return sums | {"arms": floats(sample.patients)}


def _moments(values: Floats) -> Floats:
    held = values.clip(-MOST_SCORE, MOST_SCORE)
    return total(np.array([held, held * held]))


@dataclass(frozen=True)
class _Design:
    """The fitted columns of a page, and the rows' weights. Every step reads them from disk."""

    stored: Spill
    spans: list[blocks.Span]  # of its chunks
    width: int
    workspace: Workspace

    @classmethod
    def of(cls, request: Request, source: CohortHistory, rows: int) -> "_Design":
        def fields(start: int, stop: int) -> Fields:
            flags = source.flags(start, stop, request.histories)
            fitted = with_bands(
                flags, source.cohort.read(start, stop).codes, request.problem.covariates, request.fitted
            )
            columns = fitted.columns.astype(np.min_scalar_type(fitted.width))
            return [
                fitted.starts[None],
                columns[None],
                discretion(fitted, request.noise)[None],
                breadth(flags)[None],
            ]

        asked = request.problem, request.histories, request.fitted, request.shares
        key = Request(request.stage, 0, *asked, request.coefficients[:0, :0, :0]).message()
        return cls(source.kept(key, rows, fields), spans(rows), len(request.fitted), source.cohort.workspace)

    def each(self, work: Callable[[SparseFlags, slice], Result]) -> Iterator[Result]:
        def of_chunk(at: int) -> Result:
            columns = self.stored.field(at, _COLUMNS)[0].astype(np.int32)
            flags = SparseFlags(self.stored.field(at, _STARTS)[0], columns, self.width)
            return work(flags, slice(*self.spans[at]))

        return blocks.each(of_chunk, range(self.stored.chunks), self.workspace)

    def by_row(self, field: int) -> Floats:
        return np.concatenate([self.stored.field(at, field)[0] for at in range(self.stored.chunks)])

    def row_sums(self, coefficients: Whole) -> Whole:
        """(functions, rows), from coefficients (functions, columns)."""
        return np.hstack(list(self.each(lambda flags, _: flags.row_sums(coefficients))))

    def column_sums(self, values: Floats) -> Floats:
        """(functions, columns), from values (functions, rows)."""
        whole = np.rint(values * _ONE)
        sums = self.each(lambda flags, rows: flags.column_sums(whole[:, rows]))
        return sum(sums, next(sums)) / _ONE


def _tally(request: Request, design: _Design, sample: Sample) -> Sums:
    weights, nothing = design.by_row(_WEIGHTS), np.zeros((len(request.moving), sample.rows))
    residuals, _, information = _residuals(request, design, sample, False, None, nothing, nothing)
    patients, *gradient = design.column_sums(np.vstack([np.ones(sample.rows), residuals]) * weights)
    return {
        "patients": patients,
        "spread": patients * (1 - patients / total(weights)),
        "gradient": floats(gradient),
        "information": information,
        "moments": _moments(design.by_row(_BREADTH))[None],
    }


def _step(request: Request, design: _Design, sample: Sample, is_contrary: bool) -> Sums:
    earlier, latest = request.coefficients.astype(np.int64).transpose(1, 0, 2)
    of_history = latest * (np.arange(design.width) < request.history_columns)
    predictors = np.ascontiguousarray(
        design.row_sums(np.vstack([earlier, latest, of_history])) * COEFFICIENT_UNIT
    )
    before, after, scores = np.split(predictors, 3)
    residuals, changes, information = _residuals(request, design, sample, is_contrary, before, after, scores)
    gradient, changed = np.split(
        design.column_sums(np.vstack([residuals, changes]) * design.by_row(_WEIGHTS)), 2
    )
    moments = floats([_moments(score) for score in scores])
    sums = {"gradient": gradient, "change": changed, "information": information, "moments": moments}
    if request.asks_leanings:
        treated, columns = (
            sample.labels[TREATMENT],
            own_columns(sample, request.problem, design.by_row(_BREADTH)),
        )
        sums["leanings"] = columns.sums(treated[None] - total(treated) / len(treated))[0, 1:]
    return sums


def _residuals(
    request: Request,
    design: _Design,
    sample: Sample,
    is_contrary: bool,
    before: Floats | None,
    after: Floats,
    scores: Floats,
) -> tuple[Floats, Floats, Floats]:
    """For each model: its rows' residuals after the step, their changes over it, and its information."""
    weights = design.by_row(_WEIGHTS)
    columns = own_columns(sample, request.problem, design.by_row(_BREADTH))
    residuals, changes, information = np.zeros_like(scores), np.zeros_like(scores), np.zeros((len(scores), 2))
    for m, place in enumerate(request.moving):
        target = target_of(sample, sparse_models(request.problem)[place])
        if is_contrary and place == TREATMENT:
            target = replace(target, labels=1 - target.labels)
        rows = target.rows
        if not len(rows):
            continue
        own = OwnLines.of(columns, target, weights)
        chances = own.chances(after[m, rows])
        residuals[m, rows] = target.worth * (chances - target.labels)
        if before is not None:
            change = target.worth * (chances - own.chances(before[m, rows]))
            changes[m, rows] = change.clip(-request.strides[m], request.strides[m])
        information[m] = own.information(scores[m, rows], chances)
    return residuals, changes, information
