"""A site's rows for fitting, and exact sums over them.

Values are rounded to whole numbers on a scale that all the rows share, so no sum depends on the blocks or
the threads. Sums and coefficients are in the standard units of a `Basis`.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.blocks import block_rows, each_block
from fedeffect.cohort.model_rows import Cohort, ModelRows
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact import features as exact
from fedeffect.exact.features import FULL_SCALE
from fedeffect.exact.maths import Floats
from fedeffect.exact.random import Stream
from fedeffect.exact.rows import Shorts
from fedeffect.learner.search.fit_sample import FitSample, codes_of
from fedeffect.messages.learner.linear import Features, Linear
from fedeffect.messages.learner.models import Basis
from fedeffect.messages.learner.regressions import EVENT, OUTCOME, Problem

Result = TypeVar("Result")

BLOCK_ROWS = 4096
_DITHER = Stream("dither").integers(256, 1 << 13).astype(np.int16)


@dataclass(frozen=True)
class Sample:
    """A page of a cohort's rows, in memory."""

    codes: Shorts
    labels: Floats  # (models, rows)
    worth: Floats
    """(models, rows): 0 where the label is not known, and under 1 where patients have several rows."""
    patients: NDArray[np.int64]  # in each arm
    workspace: Workspace
    exposure: Floats
    """Each row's share of follow-up at risk, if the sample is to fit hazards, and otherwise empty."""

    @classmethod
    def of(cls, cohort: Cohort, problem: Problem) -> "Sample":
        width = len(problem.covariates) + 1
        count = cohort.rows
        codes = np.empty((width, count), np.int16)
        labels = np.empty((len(problem.models), count))
        worth = np.empty_like(labels)

        def read(start: int, stop: int) -> NDArray[np.int64]:
            rows = cohort.read(start, stop)
            codes[:, start:stop] = codes_of(rows)
            labels[:, start:stop] = rows.labels * rows.known
            worth[:, start:stop] = rows.known
            return _patients(rows)

        patients = np.sum(list(each_block(read, _spans(count, block_rows(width)), cohort.workspace)), axis=0)
        if patients.sum() < count:
            worth *= FitSample(cohort, tuple(range(len(labels))), count).shares[:, None]
        exposure = np.zeros(0)
        for m, model in enumerate(problem.models):
            if model.name == EVENT:
                exposure = labels[m].copy()
                labels[m] = labels[OUTCOME]
        return cls(codes, labels, worth, patients, cohort.workspace, exposure)

    @classmethod
    def of_block(cls, rows: ModelRows) -> "Sample":
        """One block, which is worked through on the caller's thread."""
        worth = rows.known.astype(np.float64)
        return cls(
            codes_of(rows), rows.labels * worth, worth, _patients(rows), Workspace(Path()), np.zeros(0)
        )

    @property
    def rows(self) -> int:
        return self.codes.shape[1]

    @property
    def signs(self) -> Floats:
        """-1 for a control, and 1 for a treated patient."""
        return 2.0 * self.codes[-1] - 1

    def with_codes(self, codes: Shorts) -> "Sample":
        return replace(self, codes=codes)

    def each(self, work: Callable[[slice], Result]) -> Iterator[Result]:
        spans = _spans(self.rows, BLOCK_ROWS)
        workspace = replace(self.workspace, threads=min(self.workspace.threads, len(spans)))
        return each_block(lambda start, stop: work(slice(start, stop)), spans, workspace)

    def add_up(self, work: Callable[[slice], NDArray[np.int64]]) -> NDArray[np.int64]:
        results = self.each(work)
        return sum(results, next(results))

    def features(self, basis: Basis) -> Features:
        return basis.fmap.features(self.codes)

    def predict(self, basis: Basis, coefficients: Floats) -> Floats:
        """(functions, rows), from coefficients (functions, terms)."""
        linear = Linear(coefficients * basis.scales)
        return np.hstack(list(self.each(lambda rows: linear.of_codes(basis.fmap, self.codes[:, rows]))))

    def predict_by_arm(self, basis: Basis, coefficients: Floats) -> Floats:
        """(arms, functions, rows): the same, had each row been in either arm."""
        parts = np.vstack([coefficients * ~basis.is_signed, coefficients * basis.is_signed])
        common, signed = np.split(self.predict(basis, parts), 2)
        signed *= self.signs
        return np.array([common - signed, common + signed])

    def sums(self, basis: Basis, values: Floats) -> Floats:
        """(functions, terms): each term times the values (functions, rows)."""
        whole, unit = rounded(values)
        sums = self.add_up(lambda rows: basis.fmap.accumulate(self.codes[:, rows], whole[:, rows]))
        return sums * unit * (basis.scales / FULL_SCALE)

    def grams(self, features: Callable[[slice], Features], scales: Floats, weights: Floats) -> Floats:
        """The products of features, for each row of weights.

        A feature is rounded with the weight's root, so no matrix has a negative eigenvalue.
        """
        largest = np.maximum(weights.max(axis=1, keepdims=True), 1e-12)
        roots = np.rint(256 * np.sqrt(weights / largest)).astype(np.int16)
        dither = np.resize(_DITHER, self.rows)

        def products(rows: slice) -> NDArray[np.int64]:
            block = features(rows)
            sums = np.zeros((len(weights), len(scales), len(scales)), np.int64)
            for root, matrix in zip(roots, sums, strict=True):
                weighed = exact.weigh(block, root[rows], dither[rows])
                exact.curvature(weighed, weighed, matrix)
            return sums

        return self.add_up(products) * np.outer(scales, scales) * (largest[..., None] / FULL_SCALE**2)


def rounded(values: Floats) -> tuple[Shorts, Floats]:
    """Each row of values in 16 bits, and the column of their units."""
    unit = np.maximum(np.abs(values).max(axis=1, keepdims=True), 1e-12) / 32767
    return np.rint(values / unit).astype(np.int16), unit


def _patients(rows: ModelRows) -> NDArray[np.int64]:
    return np.bincount(rows.treated[rows.first], minlength=2)


def _spans(rows: int, length: int) -> list[tuple[int, int]]:
    return [(start, min(start + length, rows)) for start in range(0, rows, length)]
