"""How much a set of studies, read together, tells of each patient's value in one column.

Each study gives noisy sums over groups of patients. A reader who knows who is in each group, but not the
other patients' values, can do no better than regression on those sums. A patient's exposure is the squared
z-score that this regression gives to a change in her value. It is large only if the groups can be added and
subtracted to leave her nearly alone, often enough for the noise to average out.

The regression asks only who can move each sum at all. Three more tests allow for the values, and find studies
that are written to get round it: `structural_zeros.py`, `substitution.py`, and a charge in full for a
condition whose sum hardly varies, though chance would make it.

Nothing here reaches a summary, so it may use floating-point BLAS.
"""

import math
from collections.abc import Collection, Hashable, Sequence
from typing import NamedTuple

import numpy as np

from fedeffect.site.access import substitution
from fedeffect.site.access.groups import Asked, Group, Summed
from fedeffect.site.access.influence import Column
from fedeffect.site.access.movers import Reader, Sum, has_repeats
from fedeffect.site.access.patient_sets import RIDGE, Cells, Indices, Movers, PatientSets, Weighted
from fedeffect.site.access.substitution import OTHERS_VARIANCE, Floats, whitener
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

_MOST_SUMS = 768  # in one regression, whose memory and time grow with their square; a judgement
_MANY_CELLS = 8192  # from which it pays to rule most out by their leverages


_Costs = dict[Movers, tuple[float, float]]  # the precision of each sum: from earlier studies, and the new one


class Peers:
    """Studies that read every column alike, each in its own table and at its own cost, as a screen's do.

    The first stands for them all, so a check goes through them once for each kind of column.
    """

    def __init__(self) -> None:
        self.each: list[tuple[int, Asked, Column]] = []
        """With its place among all the studies."""
        self.tables: dict[str, Column] = {}

    def add(self, place: int, asked: Asked, column: Column) -> None:
        self.each.append((place, asked, column))
        self.tables[column.version] = column

    @cached_property
    def has_repeats(self) -> bool:
        return any(has_repeats(each.table) for each in self.tables.values())


class Reading(NamedTuple):
    """A study, and its own name for the column in its own table."""

    asked: Asked
    column: Column
    peers: Peers | None = None
    """Those for which it stands."""


class Exposures:
    """Those of one check. Columns that are summed over the same groups share their work."""

    def __init__(self, sets: PatientSets, min_cell: int, slight: float = 0.0) -> None:
        """An exposure under `slight` may be given as that."""
        self.sets, self.min_cell, self.slight = sets, min_cell, slight
        self.reader = Reader(sets, min_cell)
        self.known: dict[Hashable, Regression] = {}
        self.alike: dict[Hashable, tuple[Regression, ...]] = {}

    def of(self, new: Reading, past: Sequence[Reading], *, extrapolates: bool = True) -> "Exposure":
        """Of too many sums some are left out, and if it `extrapolates`, the latest stand for those."""
        return Exposure(self, new, past, extrapolates)


class Exposure:
    """That of one column. Each `share` is of the new study's cost: 0 leaves the study out."""

    def __init__(self, check: Exposures, new: Reading, past: Sequence[Reading], extrapolates: bool) -> None:
        self._check, self._readings, self._extrapolates = check, [*past, new], extrapolates
        self._is_main = any(column.name in asked.main_columns for asked, column, _ in self._readings)
        self._summed = [asked.summed(its.name, at_risk=self._is_main) for asked, its, _ in self._readings]
        self._by_values: dict[float, float] = {}
        each = zip(self._readings, self._summed, strict=True)
        named = ((peers, its.version, shape.name, costs) for (_, its, peers), (shape, costs) in each)
        key = extrapolates, new.column.by_row, *named
        alike = check.alike.get(key) or check.alike.setdefault(key, self._regressions())
        self.of_all, self.not_aimed, self.by_design = alike

    @cached_property
    def _studies(self) -> list[tuple[Column, Summed]]:
        """Every one, in order."""
        found = [
            (place, Column(its.table, column.name, its.version, its.rules, column.by_row), asked)
            for first, column, peers in self._readings
            for place, asked, its in (peers.each if peers else [(math.inf, first, column)])
        ]
        found.sort(key=lambda each: each[0])
        return [(its, asked.summed(its.name, at_risk=self._is_main)) for _, its, asked in found]

    def _regressions(self) -> tuple["Regression", ...]:
        """On all the sums; without those of conditions that pick out a few patients; and then with each
        outcome summed over its whole group, so that no outcome bears on the last."""
        groups = [[*zip(shape.groups, costs, strict=True)] for _, (shape, costs) in self._studies]
        every, not_aimed = self._totals(groups)
        by_design = not_aimed
        if any(group.of_outcome for its in groups for group, _ in its):
            whole = [
                [(each.whole if each.of_outcome else each, cost) for each, cost in its] for its in groups
            ]
            by_design = self._totals(whole)[1]
        return tuple(map(self._regression, (every, not_aimed, by_design)))

    def by_values(self, share: float) -> float:
        """The largest exposure that the tests of values find."""
        if share not in self._by_values:
            self._by_values[share] = self._tested(share)
        return self._by_values[share]

    def largest(self) -> float:
        return max(self.of_all.largest(1), self.by_design.largest(1), self.by_values(1))

    def _tested(self, share: float) -> float:
        if self._readings[-1].column.by_row:  # these tests follow whole patients
            return 0.0
        found, zeros = [self.of_all.of_constants(share)], set[tuple[int, ...]]()
        for (_, column, peers), (shape, _) in zip(self._readings, self._summed, strict=True):
            if shape.tests.each:
                tables = peers.tables if peers else {column.version: column}
                zeros |= self._check.reader.zeros(column.name, shape.tests, tables)
        for sets in zip(*zeros, strict=True):
            found.append(self._regression(self.of_all.costs, frozenset(sets)).largest(share))
        if any(each.shape.is_uneven for each in self._summed):
            sums, costs = self._sums(
                [[*zip(its.shape.as_read, its.costs, strict=True)] for _, its in self._studies]
            )
            whole = {name: Sum(each.column, each.group.whole) for name, each in sums.items()}
            spent = [(sums[name], _at(share, costs[name])) for name in self._check.reader.movers(whole)]
            found.append(substitution.exposure(self._readings[-1].column, spent, self._check.min_cell))
        return max(found)

    def _totals(self, groups: list[list[tuple[Group, float]]]) -> tuple[_Costs, _Costs]:
        """Of all the sums, and of those that are not aimed at a few patients."""
        sums, costs = self._sums(groups)
        totals: tuple[_Costs, _Costs] = {}, {}
        for name, movers in self._check.reader.movers(sums).items():
            group = sums[name].group
            is_aimed = movers.is_few and (group.of_outcome or group.mixes_columns)
            for each in totals[: 2 - is_aimed]:
                earlier, latest = each.get(movers, (0.0, 0.0))
                each[movers] = earlier + costs[name][0], latest + costs[name][1]
        return totals

    def _sums(
        self, groups: list[list[tuple[Group, float]]]
    ) -> tuple[dict[str, Sum], dict[str, tuple[float, float]]]:
        sums, past, new = {}, dict[str, float](), dict[str, float]()
        for at, ((column, _), its) in enumerate(zip(self._studies, groups, strict=True), 1):
            spent = new if at == len(groups) else past
            for group, cost in its:
                sums[name := self._check.reader.name(column, group)] = Sum(column, group)
                spent[name] = spent.pop(name, 0.0) + cost
        latest_last = [*(name for name in past if name not in new), *new]
        costs = _fewer(
            {name: (past.get(name, 0.0), new.get(name, 0.0)) for name in latest_last}, self._extrapolates
        )
        return {name: sums[name] for name in costs}, costs

    def _regression(self, costs: _Costs, without: frozenset[int] = frozenset()) -> "Regression":
        key, known = (frozenset(costs.items()), without), self._check.known
        if key not in known:
            known[key] = Regression(self._check.sets, costs, without, self._check.slight)
        return known[key]


class Regression:
    """The exposure of each cell of patients. Those in the sets `without` count as being in no sum."""

    def __init__(
        self, sets: PatientSets, costs: _Costs, without: Collection[int], slight: float = 0.0
    ) -> None:
        self._patients, self._sums, self.costs, self._least = sets, [*costs], costs, slight
        self._sets = np.array(sorted({at for each in costs for at, _ in each.seen + each.perhaps}), np.intp)
        self._without, self._constant = [*without], {each: costs[each] for each in costs if each.is_constant}
        self._largest: dict[float, float] = {}

    def largest(self, share: float) -> float:
        if share not in self._largest:
            self._largest[share] = float(self.above(0, share).max(initial=self._least))
        return self._largest[share]

    def above(self, least: float, share: float) -> Floats:
        """For the cells that pass `least` with the new study in full."""
        parts, sizes = self._parts
        return _exposures(parts, sizes, share)[_exposures(parts, sizes, 1) >= least]

    def of_constants(self, share: float) -> float:
        """The largest exposure by the sums that hardly vary, if nobody hid anybody."""
        if not self._constant:
            return 0.0
        cells, spent = self._patients.cells, [_at(share, each) for each in self._constant.values()]
        costs = spent @ self._weights([each.seen for each in self._constant])
        sets, costs = self._sets[costs > 0], costs[costs > 0]
        present = cells.in_any(np.arange(len(cells.sizes)), sets)
        return float(max(((is_in @ costs).max() for _, is_in in cells.memberships(present, sets)), default=0))

    def _present(self) -> tuple[Cells, Indices, Indices]:
        """The cells as they now are, those that may be exposed, and those that are left out."""
        cells = self._patients.cells
        some = np.arange(len(cells.sizes))
        left_out = cells.in_any(some if self._without else some[:0], self._without)
        is_bounded = not len(left_out) and all(each.seen == each.perhaps for each in self._sums)
        is_bounded &= OTHERS_VARIANCE * sum(map(sum, self.costs.values())) < 1 / RIDGE
        if self._least and is_bounded and len(some) >= _MANY_CELLS:
            # No sums tell more of a patient than all of the sets would, with no noise.
            cells, most = self._patients.spanning(cells), OTHERS_VARIANCE * self._least
            some = np.flatnonzero(cells.leverages >= most / (1 + most))
        return cells, np.setdiff1d(cells.in_any(some, self._sets), left_out, True), left_out

    @cached_property
    def _parts(self) -> tuple[Floats, Floats]:
        """What `_exposures` needs of each cell, so that every share of the new study's cost is quick."""
        cells, present, left_out = self._present()
        if not len(present):
            return np.zeros((3, 0, 1)), np.zeros(0)
        seen = self._weights([each.seen for each in self._sums])
        earlier, latest = np.array([*self.costs.values()]).T
        overlaps = cells.overlaps[np.ix_(self._sets, self._sets)]
        if len(left_out):
            overlaps -= cells.overlaps_within(left_out, self._sets)
        overlaps, new = seen @ overlaps @ seen.T, np.flatnonzero(latest)
        known = whitener(overlaps, earlier)
        # What is left of the new sums once the earlier ones are known, along axes that are independent.
        explained, scale = OTHERS_VARIANCE * known @ overlaps[:, new], np.sqrt(latest[new])
        left = OTHERS_VARIANCE * overlaps[np.ix_(new, new)] - explained.T @ explained
        sizes, axes = np.linalg.eigh(left * np.outer(scale, scale))
        whitening = np.r_[known, axes.T * scale @ (np.eye(len(seen))[new] - explained.T @ known)]
        to_seen, to_most = (whitening @ seen).T.astype(np.float32), None
        if any(each.seen != each.perhaps for each in self._sums):
            to_most = (whitening @ self._weights([each.perhaps for each in self._sums])).T.astype(np.float32)
        found, old = [], len(known)
        for _, is_in in cells.memberships(present, self._sets):
            checkpoints.check()
            moved = is_in @ to_seen
            products = [moved * moved]
            if to_most is not None:
                products += [(most := is_in @ to_most) * most, most * moved]
            parts = np.array([np.c_[each[:, :old].sum(axis=1), each[:, old:]] for each in products], float)
            found.append(parts[:, _exposures(parts, sizes, 1) >= self._least])
        return np.concatenate(found, axis=1), sizes

    def _weights(self, sums: list[Weighted]) -> Floats:
        rows, sets, weights = zip(
            *((row, *each) for row, its in enumerate(sums) for each in its), strict=True
        )
        found = np.zeros((len(sums), len(self._sets)))
        found[rows, np.searchsorted(self._sets, sets)] = weights
        return found


def _exposures(parts: Floats, sizes: Floats, share: float) -> Floats:
    """`parts` has products of each cell's movements: seen by seen, and perhaps most by most and by seen. Each
    is given for the earlier sums together, and then along each new axis, whose variance is in `sizes`."""
    own, *uncertain = parts @ np.r_[1, share / (1 + share * np.maximum(sizes, 0))]
    # The covariance holds the patient's own variance too, which the Woodbury identity takes out.
    rest = np.maximum(1 - OTHERS_VARIANCE * own, 1e-6)
    most, shared = uncertain or (0, 0)
    found: Floats = np.maximum(own / rest, most + OTHERS_VARIANCE * np.square(shared) / rest)
    return found


def _at(share: float, costs: tuple[float, float]) -> float:
    return costs[0] + share * costs[1]


def _fewer(costs: dict[str, tuple[float, float]], extrapolates: bool) -> dict[str, tuple[float, float]]:
    """The most precise sums, and the latest of the others."""
    if len(costs) <= _MOST_SUMS:
        return costs
    whole = {name: _at(1, cost) for name, cost in costs.items()}
    precise = {*sorted(whole, key=whole.__getitem__)[-_MOST_SUMS // 2 :]}
    others = [name for name in whole if name not in precise]
    latest = others[-_MOST_SUMS // 2 :]
    scale = sum(map(whole.__getitem__, others)) / sum(map(whole.__getitem__, latest)) if extrapolates else 1
    kept = {name: (scale * costs[name][0], scale * costs[name][1]) for name in latest}
    return kept | {name: each for name, each in costs.items() if name in precise}
