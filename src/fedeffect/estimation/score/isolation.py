"""Finds the numeric modifiers whose terms, added to and subtracted from others, would isolate a few patients.

The flags' leverage bound would refuse a continuous modifier at every small site. So numbers get a search,
which refuses one only on finding a combination of terms that is zero on all but a few patients of an arm.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.cohort.encoded import EncodedCohort
from fedeffect.estimation.protocol import Limits
from fedeffect.estimation.score.basis import UNIT, Basis
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream
from fedeffect.study.conditions import Mask

_FIRST_ROWS, _MORE_ROWS, _BLOCK_ROWS = 1024, 128, 16_384
_TRIES = 5  # patients set aside in the search, as a multiple of the smallest cell
_ZERO = 1e-7


@dataclass(frozen=True)
class _Rows:
    terms: Floats  # (terms, rows)
    patient: NDArray[np.int64]
    groups: Mask  # (groups, rows): the sets of rows that some sum runs over

    def __getitem__(self, rows: NDArray[np.intp]) -> "_Rows":
        return _Rows(self.terms[:, rows], self.patient[rows], self.groups[:, rows])

    def __add__(self, other: "_Rows") -> "_Rows":
        return _Rows(
            np.hstack([self.terms, other.terms]),
            np.hstack([self.patient, other.patient]),
            np.hstack([self.groups, other.groups]),
        )


@dataclass(frozen=True)
class _Combination:
    """Of terms, which in one group of the rows in hand is zero for all patients, or for all but a few."""

    group: int
    weights: Floats
    isolates: bool

    @property
    def last_term(self) -> int:
        return int(np.flatnonzero(_nonzero(self.weights))[-1])


def isolating_number(
    basis: Basis,
    cohort: EncodedCohort,
    subgroups: Sequence[bool],
    levelled: Mapping[int, float],
    limits: Limits,
) -> int | None:
    """The column of a number that must be levelled, if there is one.

    What the first rows clear, more patients cannot make unsafe. Later rows are read only while some
    combination is in doubt, and only those on which it is not zero are kept.
    """
    owners = _owners(basis, levelled)
    if limits.min_cell == 1 or not owners:
        return None
    first_number = len(subgroups) + 1 + len(basis.flag_columns)
    blocks = _blocks(basis, cohort, subgroups, levelled, list(owners))
    held = next(blocks)
    doubts = _doubts(held, first_number, limits)
    while doubts and (block := next(blocks, None)):
        unread = np.ones(len(block.patient), bool)
        while len(rows := np.flatnonzero(unread & _touched(block, doubts))[:_MORE_ROWS]):
            held, unread[rows] = held + block[rows], False
            doubts = _doubts(held, first_number, limits)
    blamed = [*owners.values(), *(column for column, owner in owners.items() if column == owner)]
    return next((blamed[doubt.last_term - first_number] for doubt in doubts if doubt.isolates), None)


def _owners(basis: Basis, levelled: Mapping[int, float]) -> dict[int, int]:
    """For each column that varies with numbers, the column of the last of those numbers."""
    numbers = {
        term.source: column
        for column, term in enumerate(basis.terms, 1)
        if term.kind == "number" and column not in levelled
    }
    factors = [[column] for column in range(1, len(basis.terms) + 1)]
    factors += [[] if levelled.keys() & pair else list(pair) for pair in basis.products]
    factors += [[numbers.get(covariate, 0) for covariate in wave.covariates] for wave in basis.waves]
    used = (set(columns).intersection(numbers.values()) for columns in factors)
    return {column: max(own) for column, own in enumerate(used, 1) if own}


def _blocks(
    basis: Basis,
    cohort: EncodedCohort,
    subgroups: Sequence[bool],
    levelled: Mapping[int, float],
    numeric: list[int],
) -> Iterator[_Rows]:
    """The released subgroups, psi with its flags first, and each number's square, which is in psi psi'."""
    lines = [column for column in numeric if column <= len(basis.terms)]
    start, stop, patients = 0, _FIRST_ROWS, 0
    while start < cohort.rows:
        cohort.checkpoint()
        block = cohort.block(start, stop, basis.covariates)
        psi = basis.units(dict(zip(basis.covariates, block.codes, strict=True)), block.subgroups, levelled)
        psi /= UNIT
        released = block.subgroups & np.array(subgroups, bool)[:, None]
        terms = np.vstack([released, psi[[0, *basis.flag_columns, *numeric]], psi[lines] * psi[lines]])
        groups = [~block.treated, block.treated]
        groups += [arm & block.known for arm in groups if any(cohort.census.unknown)]
        patient = patients + np.cumsum(block.first, dtype=np.int64)
        yield _Rows(terms, patient, np.array(groups))
        start, stop, patients = stop, stop + _BLOCK_ROWS, int(patient[-1])


def _nonzero(values: Floats) -> Mask:
    return np.abs(values) > _ZERO * np.abs(values).max()


def _touched(rows: _Rows, doubts: Sequence[_Combination]) -> Mask:
    """Where any of the combinations is not zero, which one random blend of a group's shows."""
    touched = np.zeros(len(rows.patient), bool)
    for group in {doubt.group for doubt in doubts}:
        weights = np.array([d.weights / np.abs(d.weights).max() for d in doubts if d.group == group])
        blend = total(Stream("isolation").normal(len(weights))[:, None] * weights, 0)
        used = _nonzero(blend)
        values = total(blend[used, None] * rows.terms[used], 0)
        touched |= rows.groups[group] & (np.abs(values) > 100 * _ZERO)
    return touched


def _doubts(rows: _Rows, first_number: int, limits: Limits) -> list[_Combination]:
    """Combinations of flags alone are left out: the survey has cleared them on every row."""
    found = []
    for group, inside in enumerate(rows.groups):
        axes, vanishing = _orthonormal(rows.terms[:, inside])
        found += [_Combination(group, weights, False) for weights in vanishing]
        found += [
            _Combination(group, weights, True) for weights in _sparse(axes, rows.patient[inside], limits)
        ]
    return [each for each in found if each.last_term >= first_number]


def _orthonormal(terms: Floats) -> tuple[Floats, list[Floats]]:
    """Axes for the terms' span, each followed by its weights on the terms; and the weights that give zero."""
    count, rows = terms.shape
    axes, vanishing = np.zeros((0, rows + count)), []
    for term in np.hstack([terms, np.eye(count)]):
        rest = term
        for _ in range(2 if len(axes) else 0):  # twice, because cosines are nearly collinear
            rest = rest - total(total(axes[:, :rows] * rest[:rows])[:, None] * axes, 0)
        size = total(rest[:rows] * rest[:rows])
        if size > _ZERO * _ZERO:
            axes = np.vstack([axes, rest / np.sqrt(size)])
        else:
            vanishing.append(rest[rows:])
    return axes, vanishing


def _sparse(axes: Floats, patient: NDArray[np.int64], limits: Limits) -> Iterator[Floats]:
    """Sets aside the patient with most leverage, again and again, keeping the axes orthonormal on the rest.

    A row whose leverage reaches 1 is the last that some combination covers.
    """
    if not len(axes):
        return
    rows, patient = len(patient), np.unique(patient, return_inverse=True)[1]
    points = axes[:, :rows]
    left, spare = np.ones(rows, bool), int(patient.max()) + 1 - len(axes)
    for _ in range(min(_TRIES * limits.min_cell, spare)):
        leverage = np.bincount(patient, total(axes[:, :rows] * axes[:, :rows], 0) * left)
        for row in np.flatnonzero(left & (patient == leverage.argmax())):
            left[row], own = False, axes[:, row, None]
            combination = total(own * axes, 0)
            share = combination[row]
            if share < 1 - _ZERO / 100:
                root = np.sqrt(1 - share)
                axes = axes + own * (combination / (root * (1 + root)))
                continue
            axes = axes - own * (combination / share)
            covered = _nonzero(combination[:rows])
            if len(np.unique(patient[covered])) < limits.min_cell and not _by_chance(points[:, ~covered]):
                yield combination[rows:]


def _by_chance(zeros: Floats) -> bool:
    """Any r terms can be made zero at r - 1 points, and at more with a flag's help: most of a very small arm.

    So a combination counts if it is zero at 2r points, or at fewer that many patients share.
    """
    terms, rows = zeros.shape
    points = np.unique(zeros, axis=1).shape[1]
    return points < 2 * terms and rows < 3 * points
