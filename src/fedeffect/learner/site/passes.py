"""A site's rows for fitting, and exact sums over them.

Values are rounded to whole numbers on a scale that all the rows share, so no sum depends on the blocks or
the threads. Sums and coefficients are in the standard units of a `Basis`.
"""

from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.blocks import block_rows, each_block
from fedeffect.cohort.model_rows import Cohort, ModelRows
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact import features as exact
from fedeffect.exact.features import FULL_SCALE
from fedeffect.exact.fused import fused
from fedeffect.exact.maths import Floats
from fedeffect.exact.random import Stream
from fedeffect.exact.rows import Shorts
from fedeffect.learner.search.fit_sample import FitSample, codes_of
from fedeffect.messages.learner.linear import Features, Index, Linear
from fedeffect.messages.learner.models import Basis
from fedeffect.messages.learner.regressions import EVENT, OUTCOME, TREATMENT, Problem

Result = TypeVar("Result")

BLOCK_ROWS = 4096
_FEATURES_EACH = 1 << 24
"""Rows times features in one call of a kernel. It takes some milliseconds, which is worth a thread."""
_MOST_PATIENTS = 3
"""Usual ones, for whom one with many rows may count in a fit. journal/hospital-stays.md has the trial."""
_DITHER = np.tile(Stream("dither").integers(256, 1 << 13).astype(np.int16), 32)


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
    room: Floats | float = 1.0
    """The share of each row that counts, so that no patient counts for more than `_MOST_PATIENTS`."""
    _kept: dict[Hashable, Any] = field(default_factory=dict, init=False)

    @classmethod
    def of(cls, cohort: Cohort, problem: Problem) -> "Sample":
        width = len(problem.covariates) + 1
        count = cohort.rows
        codes = np.empty((width, count), np.int16)
        labels = np.empty((len(problem.models), count))
        worth, first = np.empty_like(labels), np.empty(count, bool)
        room: Floats | float = 1.0
        is_time = np.array(
            [[model.name == EVENT] for model in problem.models]
        )  # which other hazards need too

        def read(start: int, stop: int) -> NDArray[np.int64]:
            rows = cohort.read(start, stop)
            codes[:-1, start:stop], codes[-1, start:stop] = rows.codes, rows.treated
            np.multiply(rows.labels, rows.known | is_time, out=labels[:, start:stop])
            labels[TREATMENT, start:stop] = rows.treated
            worth[:, start:stop], first[start:stop] = rows.known, rows.first
            return _patients(rows)

        patients = np.sum(list(each_block(read, _spans(count, block_rows(width)), cohort.workspace)), axis=0)
        if patients.sum() < count:
            patient = np.cumsum(first)
            sizes, most = np.bincount(patient)[patient], _MOST_PATIENTS * count / patient[-1]
            room = np.minimum(max(most, _MOST_PATIENTS * (problem.usual_rows or 0)) / sizes, 1.0)
            for m, share in enumerate(FitSample(cohort, tuple(range(len(labels))), count).shares):
                worth[m] *= np.minimum(share, room if m == TREATMENT else most / sizes)
        exposure = np.zeros(0)
        for m, model in enumerate(problem.models):
            if model.name == EVENT:
                exposure = labels[m].copy()
                labels[m] = labels[OUTCOME]
        return cls(codes, labels, worth, patients, cohort.workspace, exposure, room)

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

    def recall(self, key: Hashable, make: Callable[[], Result]) -> Result:
        """What has been worked out for these rows is kept with them."""
        if key not in self._kept:
            self._kept[key] = make()
        return self._kept[key]

    def forget_lines(self, *bases: Basis) -> None:
        for basis in bases:
            self._kept.pop(("lines", id(basis)), None)

    def each(self, work: Callable[[slice], Result], features: int | None = None) -> Iterator[Result]:
        """Work that holds no block of features says how many it makes, and is given more rows at a time."""
        blocks = 1 if features is None else max(_FEATURES_EACH // (BLOCK_ROWS * max(features, 1)), 1)
        spans = _spans(self.rows, blocks * BLOCK_ROWS)
        return each_block(lambda start, stop: work(slice(start, stop)), spans, self.workspace)

    def add_up(self, work: Callable[[slice], NDArray[np.int64]], features: int | None = None) -> Any:
        results = self.each(work, features)
        return sum(results, next(results))

    def features(self, basis: Basis) -> Features:
        return self._block(basis)[0][: len(basis)]

    def features_and(self, basis: Basis, last: Features) -> tuple[Features, Index]:
        """A block, and the places in it of the basis's features and then of one more. It is seldom a copy."""
        block, spare = self._block(basis)
        if not spare:
            return np.vstack([block[: len(basis)], last]), np.arange(len(basis) + 1)
        block[place := spare.pop(0)] = last
        return block, np.append(np.arange(len(basis)), place)

    def _block(self, basis: Basis) -> tuple[Features, list[int]]:
        """The features, and the places of the spare lines that follow them."""

        def made() -> tuple[Features, list[int], Basis]:
            block = np.empty((len(basis) + len(self.labels) + 2, self.rows), np.int8)
            basis.fmap.features(self.codes, block[: len(basis)])
            return block, list(range(len(basis), len(block))), basis  # which keeps its id in use

        return self.recall(("features", id(basis)), made)[:2]

    def lines(self, basis: Basis, coefficients: Iterable[Floats]) -> list[Floats]:
        """Each function's value in every row. They are kept, and new ones share one pass over the terms."""
        _, known = self.recall(("lines", id(basis)), lambda: (basis, dict[bytes, Floats]()))
        keys = [(each + 0.0).tobytes() for each in coefficients]
        if new := [key for key in dict.fromkeys(keys) if key not in known]:
            linear = Linear(np.array(list(map(np.frombuffer, new))) * basis.scales)
            if ("features", id(basis)) in self._kept:
                parts = [linear(self.features(basis))]
            else:
                parts = list(
                    self.each(lambda rows: linear.of_codes(basis.fmap, self.codes[:, rows]), len(basis))
                )
            known |= zip(new, parts[0] if len(parts) == 1 else np.hstack(parts), strict=True)
        return [known[key] for key in keys]

    def predict(self, basis: Basis, coefficients: Floats) -> Floats:
        """(functions, rows), from coefficients (functions, terms)."""
        return np.array(self.lines(basis, coefficients))

    def sums(self, basis: Basis, values: Floats) -> Floats:
        """(functions, terms): each term times the values (functions, rows)."""
        whole, unit = rounded(values)
        sums = self.add_up(
            lambda rows: basis.fmap.accumulate(self.codes[:, rows], whole[:, rows]), len(basis)
        )
        return sums * unit * (basis.scales / FULL_SCALE)

    def grams(self, features: Callable[[slice], Features], scales: Floats, weights: Floats) -> Floats:
        """As `grams`, for features that are made a block at a time."""
        roots, dither, units = _weighing(weights)
        sums = self.add_up(lambda rows: exact.weighed_grams(features(rows), roots[:, rows], dither[rows]))
        return sums * np.outer(scales, scales) * units


def grams(features: Features, places: Index | None, scales: Floats, weights: Floats) -> Floats:
    """The products of features, for each row of weights.

    A feature is rounded with the weight's root, so no matrix has a negative eigenvalue.
    """
    roots, dither, units = _weighing(weights)
    return exact.weighed_grams(features, roots, dither, places) * np.outer(scales, scales) * units


def _weighing(weights: Floats) -> tuple[Shorts, Shorts, Floats]:
    largest = np.maximum(weights.max(axis=1, keepdims=True), 1e-12)
    rows = weights.shape[1]
    dither = _DITHER[:rows] if rows <= len(_DITHER) else np.resize(_DITHER, rows)
    return _roots(weights, largest), dither, largest[..., None] / FULL_SCALE**2


@fused
def _roots(weights: Floats, largest: Floats) -> Shorts:
    return np.rint(256 * np.sqrt(weights / largest)).astype(np.int16)


def rounded(values: Floats) -> tuple[Shorts, Floats]:
    """Each row of values in 16 bits, and the column of their units."""
    unit = np.maximum(np.maximum(values.max(axis=1), -values.min(axis=1)), 1e-12)[:, None] / 32767
    return _in_units(values, unit), unit


@fused
def _in_units(values: Floats, unit: Floats) -> Shorts:
    return np.rint(values / unit).astype(np.int16)


def _patients(rows: ModelRows) -> NDArray[np.int64]:
    return np.bincount(rows.treated[rows.first], minlength=2)


def _spans(rows: int, length: int) -> list[tuple[int, int]]:
    return [(start, min(start + length, rows)) for start in range(0, rows, length)]
