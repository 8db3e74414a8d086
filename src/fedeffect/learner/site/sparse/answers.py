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
        sums = _tally(request, source, rows)
    else:
        sums = _step(request, _Design.of(request, source, rows), sample, site in request.contrary)
    return sums | {"arms": floats(sample.patients)}


def _columns(request: Request, source: CohortHistory, flags: SparseFlags, span: blocks.Span) -> SparseFlags:
    return with_bands(flags, source.cohort.read(*span).codes, request.problem.covariates, request.fitted)


def _moments(values: Floats) -> Floats:
    held = values.clip(-MOST_SCORE, MOST_SCORE)
    return total(np.array([held, held * held]))


def _tally(request: Request, source: CohortHistory, rows: int) -> Sums:
    def of_block(start: int, stop: int) -> tuple[Whole, Floats, Floats]:
        flags = source.flags(start, stop, request.histories)
        columns = _columns(request, source, flags, (start, stop))
        weights = np.floor(discretion(columns, request.noise) * _ONE)
        return columns.column_sums(weights), weights, breadth(flags)

    counts = np.zeros(len(request.fitted), np.int64)
    weight = 0
    breadths = []
    for sums, weights, block_breadth in blocks.each_block(of_block, spans(rows), source.cohort.workspace):
        counts += sums
        weight += int(total(weights))
        breadths.append(block_breadth)
    patients = counts / _ONE
    spread = patients * (1 - counts / weight)
    return {"patients": patients, "spread": spread, "moments": _moments(np.concatenate(breadths))[None]}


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
            fitted = _columns(request, source, flags, (start, stop))
            columns = fitted.columns.astype(np.min_scalar_type(fitted.width))
            return [
                fitted.starts[None],
                columns[None],
                discretion(fitted, request.noise)[None],
                breadth(flags)[None],
            ]

        key = replace(request, number=0, coefficients=request.coefficients[:0], strides=()).message()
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


def _step(request: Request, design: _Design, sample: Sample, is_contrary: bool) -> Sums:
    earlier, latest = request.coefficients.astype(np.int64).transpose(1, 0, 2)
    of_history = latest * (np.arange(design.width) < request.history_columns)
    predictors = np.ascontiguousarray(
        design.row_sums(np.vstack([earlier, latest, of_history])) * COEFFICIENT_UNIT
    )
    before, after, scores = np.split(predictors, 3)
    weights = design.by_row(_WEIGHTS)
    columns = own_columns(sample, request.problem, design.by_row(_BREADTH))
    residuals = np.zeros_like(scores)
    changes = np.zeros_like(scores)
    information = np.zeros((len(scores), 2))
    for m, model in enumerate(sparse_models(request.problem)):
        target = target_of(sample, model)
        if is_contrary and model == TREATMENT:
            target = replace(target, labels=1 - target.labels)
        rows = target.rows
        if not len(rows):
            continue
        own = OwnLines.of(columns, target, weights)
        chances = own.chances(after[m, rows])
        residuals[m, rows] = target.worth * (chances - target.labels)
        change = target.worth * (chances - own.chances(before[m, rows]))
        changes[m, rows] = change.clip(-request.strides[m], request.strides[m])
        information[m] = own.information(scores[m, rows], chances)
    gradient, changed = np.split(design.column_sums(np.vstack([residuals, changes]) * weights), 2)
    moments = floats([_moments(score) for score in scores])
    sums = {"gradient": gradient, "change": changed, "information": information, "moments": moments}
    if request.asks_leanings:
        treated = sample.labels[TREATMENT]
        sums["leanings"] = columns.sums(treated[None] - total(treated) / len(treated))[0, 1:]
    return sums
