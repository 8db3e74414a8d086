"""The shared Fourier features of the modifiers, from which `predict` learns the effect on kinds of patients.

Each feature is the cosine of one to three numbers, times the signs of up to two flags. Each modifier is cut
into cells, so a feature is a small table, and a site can take all its sums through a few grids of cells.
Stored bundles hold only the number of features, so no change here may alter the features of a stored method.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import combinations, product

import numpy as np

from ...caching import cached_property
from ...exact.linalg import matmul
from ...exact.maths import Floats, cos, sin, total
from ...exact.random import Stream
from ...exact.rows import Shorts, look_up
from ...messages.cohort.encoding import Category, Codes, Encoding, Number
from ...messages.nuisance.problem import BLANK, CODE_UNIT
from ...messages.score.basis_plan import LEAST_SINUSOIDS, BasisTerm

REACH = 3 * CODE_UNIT
"""A number's cells span three standard deviations each way. The outermost hold all who lie beyond."""

_SHARES = {(1, 0): 0.25, (1, 1): 0.13, (2, 1): 0.1, (3, 0): 0.12, (2, 0): 0.4}
"""The share of the features for each count of (numbers, flags) that they read. These were tuned with the
frequencies below, on `benchmarks.fourier`."""
_SLOWEST_SINGLE = math.pi / 7  # radians for each standard deviation: half a period just spans the cells
_SLOWEST_JOINT = 1.05  # the same for features of several numbers, as measured in journal/fourier-effects.md
_GOLDEN_ANGLE = 0.618034 * math.pi

Support = tuple[int, ...]
"""The places, among `ModifierFeatures.axes`, of the modifiers that a feature reads."""


@dataclass(frozen=True, eq=False)
class ModifierAxis:
    """One modifier. A number's last cell holds its blanks; a category has a cell for each term."""

    source: int
    cell_of_code: Shorts  # indexed by the code modulo its length
    positions: Floats  # in standard deviations; zeros for a category
    codes: Codes  # one for each cell

    @property
    def size(self) -> int:
        return len(self.positions)

    def cells(self, codes: Codes) -> Shorts:
        return look_up(self.cell_of_code, codes)


@dataclass(frozen=True, eq=False)
class Group:
    """The features that read the same numbers and flags, slowest first."""

    numbers: Support
    flags: tuple[tuple[int, int], ...]  # an axis, and the cell in which the sign is reversed
    frequencies: Floats  # (features, numbers)
    phases: Floats

    @property
    def support(self) -> Support:
        return (*self.numbers, *(axis for axis, _ in self.flags))

    def __len__(self) -> int:
        return len(self.phases)


def interacting(terms: Sequence[BasisTerm], encoding: Encoding) -> list[BasisTerm]:
    """The terms that get joint features. A rest does only if it has named levels, as others are rare."""
    return [
        term
        for term in terms
        if term.kind != "rest"
        or (isinstance(column := encoding.columns[term.source], Category) and term.level < len(column.levels))
    ]


class ModifierFeatures:
    def __init__(self, terms: Sequence[BasisTerm], encoding: Encoding, most: int, seed: int) -> None:
        """`terms` are those of the effect basis, which has chosen the levels that are worth a flag."""
        self._terms = [term for term in terms if term.kind != "subgroup"]
        self._interacting = interacting(self._terms, encoding)
        self._columns, self._most, self._seed = encoding.columns, most, seed

    @cached_property
    def axes(self) -> list[ModifierAxis]:
        sources = dict.fromkeys(term.source for term in self._terms)
        cells = {1: 64, 2: 48}.get(sum(term.kind == "number" for term in self._terms), 24)
        return [
            _number_axis(source, column, cells)
            if isinstance(column := self._columns[source], Number)
            else _category_axis(source, [term for term in self._terms if term.source == source])
            for source in sources
        ]

    @cached_property
    def groups(self) -> list[Group]:
        """The features, by what they read. If not every triple of modifiers fits, the first listed win."""
        places = {axis.source: at for at, axis in enumerate(self.axes)}
        numbers = [places[term.source] for term in self._terms if term.kind == "number"]
        every = {
            term: (at := places[term.source], int(self.axes[at].cells(np.array([code], np.int16))[0]))
            for term in self._terms
            if term.kind != "number"
            for code in [BLANK if term.kind == "blank" else term.level]
        }
        flags = [every[term] for term in self._interacting if term in every]

        def sets(count: int, signs: int) -> list[tuple[Support, tuple[tuple[int, int], ...]]]:
            found = product(combinations(numbers, count), combinations(flags, signs))
            apart = [(n, f) for n, f in found if len({*n, *(axis for axis, _ in f)}) == count + signs]
            return sorted(apart, key=lambda each: sum(each[0]) + sum(map(sum, each[1])))

        alone = [((), (flag,)) for flag in every.values() if flag not in flags]
        groups = [Group(*each, np.zeros((1, 0)), np.zeros(1)) for each in (*sets(0, 1), *alone, *sets(0, 2))]
        kinds = {kind: found for kind in _SHARES if (found := sets(*kind))}
        for kind, found in list(kinds.items()):  # what one kind cannot use goes to the later ones
            room, shares = self._most - sum(map(len, groups)), sum(_SHARES[later] for later in kinds)
            del kinds[kind]
            owed = sum(LEAST_SINUSOIDS.get(later, 0) * len(rest) for later, rest in kinds.items())
            allowed = min(
                max(int(room * _SHARES[kind] / shares), LEAST_SINUSOIDS.get(kind, 0) * len(found)),
                room - owed,
            )
            chosen = found if kind in LEAST_SINUSOIDS else found[: allowed // 4]
            groups += [self._sinusoids(*each, allowed // len(chosen)) for each in chosen]
        return groups

    @cached_property
    def size(self) -> int:
        return sum(map(len, self.groups)) if self._most else 0

    @property
    def cells(self) -> int:
        """The number of cells, summed over the axes."""
        return sum(axis.size for axis in self.axes)

    def parts(self) -> Iterator[tuple[Group, slice]]:
        """Each group, with its place among the features."""
        end = 0
        for group in self.groups:
            yield group, slice(end, end := end + len(group))

    def summed(self, group: Group, table: Floats) -> Floats:
        """(k, features): each feature's sum against a `table` of (k, cells of each axis in its support).

        A sinusoid factors into one complex exponential an axis, so the axes are summed out one at a time.
        """
        for axis, cell in reversed(group.flags):
            table = total(table * (1 - 2 * (np.arange(self.axes[axis].size) == cell)))
        if not group.numbers:
            return table[:, None]
        angles = np.array(
            [
                np.outer(self.axes[at].positions, each)
                for at, each in zip(group.numbers, group.frequencies.T, strict=True)
            ]
        )
        angles[0] += group.phases
        *earlier, (across, up) = zip(cos(angles), sin(angles), strict=True)
        real, imaginary = matmul(table, across), matmul(table, up)
        for across, up in reversed(earlier):
            real, imaginary = (
                total(real * across - imaginary * up, -2),
                total(real * up + imaginary * across, -2),
            )
        return real

    def table(self, group: Group) -> Floats:
        """A group's values in each cell, with shape (cells of each axis in its support, features)."""
        cells = np.indices([self.axes[at].size for at in group.support])
        codes = {
            self.axes[at].source: self.axes[at].codes[each.ravel()]
            for at, each in zip(group.support, cells, strict=True)
        }
        return self._values(group, codes).reshape(*cells.shape[1:], -1)

    def at(self, codes: Mapping[int, Codes]) -> Floats:
        """(rows, features) for these very values, and not for the middles of their cells."""
        return np.hstack([self._values(group, codes) for group in self.groups])

    def _values(self, group: Group, codes: Mapping[int, Codes]) -> Floats:
        """A group's values at these codes. Only `predict` uses them, so NumPy's cosine will do."""
        angles = group.phases
        for axis, frequencies in zip(group.numbers, group.frequencies.T, strict=True):
            code, (low, *_, high, _) = codes[self.axes[axis].source], self.axes[axis].positions
            angles = angles + np.clip(code * (code != BLANK) / CODE_UNIT, low, high)[:, None] * frequencies
        for axis, cell in group.flags:
            angles = (
                angles + math.pi * (self.axes[axis].cells(codes[self.axes[axis].source]) == cell)[:, None]
            )
        return np.cos(angles)

    def _sinusoids(self, numbers: Support, flags: tuple[tuple[int, int], ...], count: int) -> Group:
        """Frequencies fill a ball evenly from its centre, as far as the count and the cells allow."""
        cells = self.axes[numbers[0]].size - 1
        if len(numbers) == 1:
            steps = np.arange(1.0, min(count, cells + cells // 8) + 1)
            return Group(numbers, flags, steps[:, None] * _SLOWEST_SINGLE, steps * math.pi / 2)
        stream, lap = Stream(self._seed, "Fourier features", numbers, flags), np.arange(count) // 2
        if len(numbers) == 2:
            angles = math.pi * stream.uniform() + lap * _GOLDEN_ANGLE
            ways, radii = np.column_stack([cos(angles), sin(angles)]), np.sqrt(lap + 1.0)
        else:
            ways, radii = stream.normal((count, 3))[lap], np.sqrt(np.sqrt(lap + 1.0))
        frequencies = ways * (_SLOWEST_JOINT * radii / np.sqrt(total(ways * ways)))[:, None]
        return Group(numbers, flags, frequencies, np.arange(count) % 2 * math.pi / 2)


def _number_axis(source: int, column: Number, cells: int) -> ModifierAxis:
    """A number's cells. Each stands at its middle, or at its own value if the number is discrete."""
    width, every = 2 * REACH // cells, np.arange(1 << 16).astype(np.int16).astype(np.int32)
    cell_of_code = np.clip((every + REACH) // width, 0, cells - 1).astype(np.int16)
    cell_of_code[BLANK] = cells
    middles = np.arange(cells) * width + width // 2 - REACH
    if not column.continuous:
        values = np.clip(column.encode(np.array(column.knots)), -REACH, REACH - 1)
        middles[cell_of_code[values]] = values
    return ModifierAxis(
        source, cell_of_code, np.r_[middles / CODE_UNIT, 0.0], np.r_[middles, BLANK].astype(np.int16)
    )


def _category_axis(source: int, terms: Sequence[BasisTerm]) -> ModifierAxis:
    cell_of_code, levels = np.zeros(1 << 16, np.int16), [term.level for term in terms]
    if terms[-1].kind == "rest":
        cell_of_code[terms[-1].level :] = len(terms)
    cell_of_code[levels] = np.arange(1, len(levels) + 1)
    return ModifierAxis(source, cell_of_code, np.zeros(len(levels) + 1), np.array([0, *levels], np.int16))
