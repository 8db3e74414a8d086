"""How much a set of studies, read together, tells of any one patient's value in a column.

Each study gives noisy sums over groups of patients. A reader who knows who is in each group, but not the
other patients' values, can do no better than regression on those sums. A patient's exposure is the squared
z-score that this regression gives to a change in their value. It is large only if the groups can be added
and subtracted to leave that patient nearly alone, often enough for the noise to average out.

The first regression asks only who can move each sum at all. That misleads where a sum is uneven, as in
`died = 7 OR (n = 17 AND died)`. So a second then puts real values of the column in each patient's place, and
takes each as an unknown of its own, with its sign. A third leaves out the values that next to nobody has, as
in `cost > 1e6`, since those hide nobody. The largest exposure counts.

Nor is anybody hidden by a kind of patient that never has the value, as men in `pregnant`. So where a
study's test of another column picks out such a kind, the first is repeated without them. A formula
or a list can pick out one patient along with them, so it is repeated again without the kinds that the tested
columns mark by themselves. A column that gives nearly everyone's value, as a disposition gives death, marks
none: whoever knows it has no need of the sums.

Sums that have the same decoys share an error, which the first regression allows for.

Lastly, a condition whose sum hardly varies, though chance would make it, is charged in full.

Nothing here reaches a summary, so it may use floating-point BLAS.
"""

from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Sequence
from functools import cache, lru_cache, partial
from itertools import chain, islice
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.flat.selection import first_rows
from fedeffect.site.access.groups import Asked, Group
from fedeffect.site.access.influence import Influence, trial_tables
from fedeffect.study.conditions import Condition, Mask, Test
from fedeffect.study.derived import sources
from fedeffect.study.formulas import Formula, names, nodes
from fedeffect.study.table import Labels, Table, spans
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

_OTHERS_VARIANCE = 0.16
"""The variance assumed for another patient's unknown value: that of an outcome which one patient in five has.
It and the sizes below are judgements."""
_BLOCK_ROWS = 16_384
_BLOCKS_KEPT = 4  # from one pass to the next; a larger table's answers are mostly too cheap to be entered
_SHARED_ROWS = 64 * _BLOCK_ROWS  # that are kept from one column to the next
_MOST_SUMS = 768  # in one regression, whose memory and time grow with their square
_SLICE_ENTRIES = 1 << 21  # movements that are worked on at once
_UNLIKE_CHANCE = 3  # times the smallest cell: the patients with another value whom chance would have given
_NEARLY_ALL = 0.9  # of the rows
_SLIGHT = 0.05
"""A patient who makes up less than this of the sums' variance gets a bound that is at most 5% high."""

_Test = tuple[Test, tuple[tuple[str, Formula], ...]]  # with its study's derived columns
_Tests = frozenset[_Test]
_Scope = tuple[tuple[Condition, ...], tuple[tuple[str, Formula], ...]]  # a group's `within` and `derived`


class _Moved(NamedTuple):
    seen: NDArray[Any]
    """How far each patient is seen to move each sum, as (change of value, group, patient)."""
    perhaps: NDArray[Any] | None = None
    """If there is only one change, how far they might, as (group, patient)."""
    alike: NDArray[Any] | int = 1
    """The patients that each stands for."""


_Movements = Iterator[_Moved]


def exposure(
    column: str,
    studies: Sequence[Asked],
    table: Table,
    min_cell: int,
    checkpoint: Callable[[], None],
    known: dict[Hashable, Any] | None = None,
    *,
    extrapolates: bool = True,
    outsiders: Table | None = None,
) -> float:
    """The largest exposure of any patient.

    Columns that are summed over the same groups, as covariates are, share their work through `known`.
    Of too many sums some are left out, and if it `extrapolates`, the latest stand for those.
    The `outsiders` are in some of the sums, and count only as hiding the table's patients.
    """
    known = {} if known is None else known

    @lru_cache(_BLOCKS_KEPT)
    def block(start: int, stop: int) -> _Block:
        kept = known if start < _SHARED_ROWS else {}
        if start not in kept:
            kept[start] = _Rows(table, start, stop)
        return _Block(kept[start], column, min_cell)

    def blocks() -> Iterator[_Block]:
        for span in spans(table, _BLOCK_ROWS):
            checkpoint()
            yield block(*span)

    def look(
        spent: dict[Group, float],
        read: Callable[[_Block, list[Group]], _Movements],
        cover: Iterable[_Block] = (),
        unusual: float | None = None,
    ) -> float:
        if not (released := _released(spent, blocks(), min_cell)):
            return 0.0
        precisions = [spent[group] for group in released]
        hiding = (moved for each in cover for moved in read(each, released))
        variances = _OTHERS_VARIANCE + (0.0 if unusual is None else _of_decoys(released, unusual))
        return _largest(
            precisions,
            lambda: (pair for each in blocks() for pair in read(each, released)),
            hiding,
            variances,
        )

    def outside() -> Iterator[_Block]:
        if outsiders and outsiders.rows:
            if "outsiders" not in known:
                known["outsiders"] = _Rows(outsiders, 0, min(outsiders.rows, _BLOCK_ROWS))
            yield _Block(known["outsiders"], column, min_cell)

    spent = _fewer(_spent(column, studies, by_value=False), extrapolates)
    unusual = next(blocks()).unusual if table.rows and any(group.decoys for group in spent) else None
    key = frozenset(spent.items()), any(group.reader for group in spent) and column, unusual
    if key not in known:
        known[key] = look(spent, _Block.by_any_change, outside(), unusual)
    found = max(known[key], _uncovered(spent, blocks(), min_cell))
    tests = frozenset(test for group in spent for test, read in _tests(group) if column not in read)
    for kind in (_Block.foregone_by_tests, _Block.foregone_by_columns):
        without = _once_a_block(partial(kind, tests=tests))
        if any(without(each).any() for each in islice(blocks(), 1)):  # each is a sample of the patients
            found = max(found, look(spent, partial(_Block.by_any_change, without=without), unusual=unusual))
    if not any(group.is_uneven(column) for group in spent):
        return found
    spent = _fewer(_spent(column, studies, by_value=True), extrapolates)
    return max(found, *(look(spent, partial(_Block.by_value, least=each)) for each in (0, min_cell)))


def _once_a_block(find: Callable[["_Block"], Mask]) -> Callable[["_Block"], Mask]:
    found: dict[tuple[int, int], Mask] = {}

    def once(block: _Block) -> Mask:
        if block.span not in found:
            found[block.span] = find(block)
        return found[block.span]

    return once


def _uncovered(spent: dict[Group, float], blocks: Iterable["_Block"], min_cell: int) -> float:
    """The exposure from sums that are all but constant, because a condition picks out patients who, against
    the odds, nearly all have one value. They hide nobody, so those sums count as one patient's."""
    picking = [group for group in spent if group.picks_patients]
    if not picking:
        return 0.0
    counts = sum(np.array([block.variety(group) for group in picking]) for block in blocks)
    varying, expected = np.asarray(counts).T
    is_bare = (varying < min_cell) & (expected >= _UNLIKE_CHANCE * min_cell)
    return sum(spent[group] for group, bare in zip(picking, is_bare, strict=True) if bare)


def _spent(column: str, studies: Sequence[Asked], *, by_value: bool) -> dict[Group, float]:
    """Columns that no study has as its main outcome keep the same groups, and so share one regression."""
    spent: dict[Group, float] = {}
    is_main = any(asked.is_main(column) for asked in studies)
    for asked in studies:
        at_risk = asked.at_risk(column) if is_main else ()
        for group, cost in asked.groups(column, by_value=by_value):
            group = group._replace(within=group.within + at_risk)
            spent[group] = spent.pop(group, 0.0) + cost
    return spent


@lru_cache(4 * _MOST_SUMS)
def _tests(group: Group) -> list[tuple[_Test, Collection[str]]]:
    """Each with the columns that it reads."""
    return [
        ((node, group.derived), sources(names(node), dict(group.derived)))
        for part in filter(None, (*group.within, group.reader))
        for node in nodes(part)
        if isinstance(node, Test)
    ]


def _fewer(spent: dict[Group, float], extrapolates: bool) -> dict[Group, float]:
    """The most precise sums, and the latest of the others."""
    if len(spent) <= _MOST_SUMS:
        return spent
    precise = {*sorted(spent, key=spent.__getitem__)[-_MOST_SUMS // 2 :]}
    others = [group for group in spent if group not in precise]
    latest = others[-_MOST_SUMS // 2 :]
    scale = sum(map(spent.__getitem__, others)) / sum(map(spent.__getitem__, latest)) if extrapolates else 1
    return {group: spent[group] * scale for group in latest} | {
        group: each for group, each in spent.items() if group in precise
    }


def _released(spent: dict[Group, float], blocks: Iterable["_Block"], min_cell: int) -> list[Group]:
    lacking = dict.fromkeys(spent, min_cell)
    for block in blocks:
        left = {group: short - block.patients(group) for group, short in lacking.items()}
        if not (lacking := {group: short for group, short in left.items() if short > 0}):
            break
    return [group for group in spent if group not in lacking]


def _of_decoys(groups: list[Group], unusual: float) -> NDArray[np.float64]:
    """For each two sums, what a patient who is in both adds to their covariance, by perhaps being a decoy.

    A decoy hides a value only if her own is not the usual one. She always hides who is in her arm.
    """
    outcomes = np.array([group.decoys and group.decoys.outcome for group in groups], object)
    variances = [group.decoys.variance if group.decoys else 0.0 for group in groups]
    deviations = np.sqrt(variances * np.where([bool(group.within) for group in groups], unusual, 0.5))
    shared: NDArray[np.float64] = np.outer(deviations, deviations) * (outcomes[:, None] == outcomes)
    return shared


def _largest(
    precisions: list[float],
    movements: Callable[[], _Movements],
    hiding: _Movements,
    variances: NDArray[np.float64] | float,
) -> float:
    covariance = np.diag(1 / np.array(precisions))
    for changes, _, alike in chain(movements(), hiding):
        covariance += variances * sum((alike * each @ each.T).astype(np.float64) for each in changes)
    whitener, largest = np.linalg.inv(np.linalg.cholesky(covariance)).astype(np.float32), 0.0
    for changes, perhaps, _ in movements():
        seen = whitener @ changes
        own = np.einsum("cgp,cgp->cp", seen, seen)
        # The covariance holds the patient's own variance too, which the Woodbury identity takes out.
        rest = np.maximum(1 - _OTHERS_VARIANCE * own.sum(axis=0), 1e-6)
        is_slight = rest > 1 - _SLIGHT
        sizes, axes = np.linalg.eigh(np.einsum("cgp,dgp->pcd", *[seen[..., ~is_slight]] * 2))
        alone = np.einsum("pck,pk->pc", axes * axes, sizes / np.maximum(1 - _OTHERS_VARIANCE * sizes, 1e-6))
        largest = max(largest, alone.max(initial=0), (own / rest * is_slight).max())
        if perhaps is not None:
            unseen = np.flatnonzero((changes[0] != perhaps).any(axis=0))
            most = whitener @ perhaps[:, unseen]
            shared = _OTHERS_VARIANCE * np.square((most * seen[0][:, unseen]).sum(axis=0)) / rest[unseen]
            largest = max(largest, (np.square(most).sum(axis=0) + shared).max(initial=0))
    return float(largest)


class _Rows:
    """What holds in a range of rows, whichever column is summed. Equal bytes stand for equal arrays."""

    def __init__(self, table: Table, start: int, stop: int) -> None:
        self.table = table
        self.span = start, stop
        self.firsts = np.flatnonzero(first_rows(table.keys(start, stop)))
        self.holding = cache(self._holding)
        self.places = cache(self._places)
        self.within = cache(self._within)
        self.alike = lru_cache(_BLOCKS_KEPT)(self._alike)
        self._distinct: dict[bytes, bytes] = {}

    def mask(self, packed: bytes) -> Mask:
        return np.unpackbits(np.frombuffer(packed, np.uint8), count=self.span[1] - self.span[0]).view(bool)

    def _holding(self, condition: Condition, derived: tuple[tuple[str, Formula], ...]) -> bytes:
        return self._once(np.packbits(Influence(self.table, dict(derived), "", *self.span).holds(condition)))

    def _within(self, scope: _Scope) -> bytes:
        conditions, derived = scope
        rows = np.ones(self.span[1] - self.span[0], bool)
        for condition in conditions:
            rows &= self.mask(self.holding(condition, derived))
        return self._once(np.packbits(rows))

    def _alike(self, groups: frozenset[bytes]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Rows are of a kind if they are in the same groups. Gives one of each kind, and each row's kind."""
        memberships = np.ascontiguousarray(np.packbits([self.mask(each) for each in groups], axis=0).T)
        whole = memberships.view(f"V{memberships.shape[1]}").ravel()
        _, examples, kinds = np.unique(whole, return_index=True, return_inverse=True)
        return examples, kinds

    def _places(self, column: str) -> bytes:
        """Each row's place among the column's values."""
        if self.table.kinds.get(column, "blank") == "blank":
            return self._once(np.zeros(self.span[1] - self.span[0], np.uint8))
        values = self.table.read(column, *self.span)
        keys = values.codes if isinstance(values, Labels) else np.asarray(values)
        distinct, places = np.unique(keys, return_inverse=True)
        return self._once(places.astype(np.min_scalar_type(len(distinct))))

    def _once(self, array: NDArray[Any]) -> bytes:
        content = array.tobytes()
        return self._distinct.setdefault(content, content)


class _Block:
    """How far the patients in a range of rows move each group's sum, where a usual patient moves it by 1."""

    def __init__(self, shared: _Rows, column: str, min_cell: int) -> None:
        self._shared = shared
        self._table, self.span, self._firsts = shared.table, shared.span, shared.firsts
        self._column = column
        self._influence = cache(lambda derived: Influence(shared.table, dict(derived), column, *shared.span))
        self._trials = cache(self._try_values)
        self._min_cell = min_cell

    @cached_property
    def _codes(self) -> NDArray[np.int32]:
        return self._values(self._column)

    @cached_property
    def _counts(self) -> NDArray[np.intp]:
        return np.bincount(self._codes)

    @property
    def unusual(self) -> float:
        """The share of rows without the commonest value, up to a half."""
        return min(1 - float(self._counts.max() / self._counts.sum()), 0.5)

    def patients(self, group: Group) -> int:
        return int(np.count_nonzero(_by_patient(self._rows(group), self._firsts)))

    def variety(self, group: Group) -> tuple[float, float]:
        """The rows for which the group's condition is not as for most. Then how many there would be, if
        those for whom the column decides it were like the rest of the group."""
        assert isinstance(group.reader, Condition)
        rows, influence = self._rows(group), self._influence(group.derived)
        moved = influence.over(group.reader, rows)[0] > 0
        holds = influence.holds(group.reader)[rows]
        varying = int(min(np.count_nonzero(holds), np.count_nonzero(~holds)))
        if not moved.any():
            return varying, 0.0
        codes = self._codes
        differs = codes[rows] != np.bincount(codes[moved]).argmax()
        return varying, np.count_nonzero(moved) * differs.mean()

    def by_any_change(
        self, released: list[Group], without: Callable[["_Block"], Mask] | None = None
    ) -> _Movements:
        layers = 2 if any(group.reader for group in released) else 1
        if layers == 1 and len(self._firsts) == self.span[1] - self.span[0]:
            yield from self._by_kind(released, without(self) if without else None)
            return
        moved = np.empty((layers, len(released), self.span[1] - self.span[0]), np.float32)
        for at, group in enumerate(released):
            rows, influence = self._rows(group), self._influence(group.derived)
            moved[:, at] = influence.over(group.reader, rows) if group.reader else rows
        if without:
            moved[..., without(self)] = 0
        moved = _by_patient(moved, self._firsts)
        for at in range(0, moved.shape[-1], step := _SLICE_ENTRIES // len(released)):
            checkpoints.check()
            yield _Moved(moved[:1, :, at : at + step], moved[1, :, at : at + step] if layers > 1 else None)

    def _by_kind(self, released: list[Group], left_out: Mask | None) -> _Movements:
        """Where each row is a patient who moves her groups' sums by 1, one stands for all of her kind."""
        groups = [self._shared.within((group.within, group.derived)) for group in released]
        examples, kinds = self._shared.alike(frozenset(groups))
        counts = np.bincount(kinds if left_out is None else kinds[~left_out])
        present = np.flatnonzero(counts)
        packed = _stacked(groups)
        step = _SLICE_ENTRIES // len(released)
        for at in range(0, len(present), step):
            checkpoints.check()
            some = present[at : at + step]
            byte, bit = np.divmod(examples[some], 8)
            is_in = packed[:, byte] & (128 >> bit).astype(np.uint8) > 0
            yield _Moved(is_in[None].astype(np.float32), alike=counts[some].astype(np.float32))

    def by_value(self, released: list[Group], least: int) -> _Movements:
        """How far each tried value moves each sum, relative to the first tried value."""
        if self._column not in self._table.kinds:
            return
        count, tried = self._trials(tuple(released), least)
        step = 4 * _SLICE_ENTRIES // (count * len(released))  # each slice looks up every sum again
        for at in range(0, len(self._firsts) if count > 1 else 0, step):
            checkpoints.check()
            firsts, later = self._firsts[at : at + step], self._firsts[at + step :]
            rows = slice(firsts[0], later[0] if len(later) else self.span[1] - self.span[0])
            added = np.empty((count, len(released), rows.stop - rows.start), np.float32)
            for place, group in enumerate(released):
                assert group.reader is not None
                values = tried(group.derived)
                added[:, place] = values(group.reader)[:, rows]
                for condition in group.within:
                    added[:, place] *= values(condition)[:, rows]
            yield _Moved(_by_patient(added[1:] - added[0], firsts - firsts[0]))

    def foregone_by_tests(self, tests: _Tests) -> Mask:
        distinct = {self._shared.holding(*test) for test in self._worth_trying(tests)}
        if not distinct:
            return self._foregone(())
        holds = _stacked(distinct)
        sides = np.concatenate([holds, ~holds & _stacked([self._shared.within(((), ()))])])
        return self._foregone(self._shared.mask(side.tobytes()) for side in self._may_be_foregone(sides))

    def _may_be_foregone(self, sides: NDArray[np.uint8]) -> NDArray[np.uint8]:
        """Sifts packed sides for `_foregone`. If nearly all have one code, they agree in each of its bits."""
        codes = self._codes
        rows = np.bitwise_count(sides).sum(axis=1, dtype=int)
        usual = np.zeros(len(sides), int)
        bits = int(codes.max()).bit_length()
        for bit in (1 << place for place in range(bits)):
            ones = np.bitwise_count(sides & np.packbits(codes & bit > 0)).sum(axis=1, dtype=int)
            usual += bit * (2 * ones > rows)
            agree = np.minimum(ones, rows - ones) < self._min_cell
            sides, rows, usual = sides[agree], rows[agree], usual[agree]
        expected = rows * (1 - self._counts.take(usual, mode="clip") / len(codes))
        return sides[self._min_cell <= expected / _UNLIKE_CHANCE]

    def _worth_trying(self, tests: _Tests) -> _Tests:
        """None, if chance would give no side enough rows with an unusual value."""
        unusual = self._counts.sum() - self._counts.max()
        return tests if unusual > (_UNLIKE_CHANCE - 1) * self._min_cell else frozenset()

    def foregone_by_columns(self, tests: _Tests) -> Mask:
        tests = self._worth_trying(tests)
        columns = {name for test, derived in tests for name in sources(names(test), dict(derived))}
        distinct = {(self._shared.places(name), self._table.kinds.get(name)): name for name in columns}
        codes = self._codes
        found = np.zeros(len(codes), bool)
        for column in distinct.values():
            marked = self._foregone(self._kinds(column))
            is_restated = marked.mean() > _NEARLY_ALL and np.ptp(codes[marked]) > 0
            if not is_restated:
                found |= marked
        return found

    def _kinds(self, column: str) -> Iterator[Mask]:
        """The rows of each common value, and of each long run in which the summed column never varies."""
        marks, codes = self._values(column), self._codes
        values = np.arange(marks.max() + 1)
        evens, odds = np.bincount(2 * marks + (codes & 1), minlength=2 * len(values)).reshape(-1, 2).T
        kinds = [values]
        if self._table.kinds.get(column) != "text" and np.count_nonzero(evens * odds == 0) > 1:
            held = np.zeros(len(values), codes.dtype)
            held[marks] = codes
            varies = np.bincount(marks, codes != held[marks]) > 0
            ends = varies[:-1] | varies[1:] | (held[:-1] != held[1:])
            kinds.append(np.r_[0, ends.cumsum()])
        for kind in kinds:
            even, odd = np.bincount(kind, evens), np.bincount(kind, odds)
            may_be_alike = np.minimum(odd, even) < self._min_cell  # with many of each, no code is usual
            common = np.flatnonzero(may_be_alike & (even + odd >= _UNLIKE_CHANCE * self._min_cell))
            for first, stop in zip(*np.searchsorted(kind, [common, common + 1]).tolist(), strict=True):
                yield (first <= marks) & (marks < stop)

    def _foregone(self, sides: Iterable[Mask]) -> Mask:
        """The rows with the usual value on any side where nearly all have it, as chance would not give."""
        codes = self._codes
        found = np.zeros(len(codes), bool)
        for side in filter(np.any, sides):
            checkpoints.check()
            usual = (among := np.bincount(codes[side])).argmax()
            expected = among.sum() * (1 - self._counts[usual] / len(codes))
            if among.sum() - among[usual] < self._min_cell <= expected / _UNLIKE_CHANCE:
                found |= side & (codes == usual)
        return found

    def _values(self, column: str) -> NDArray[np.int32]:
        places = self._shared.places(column)
        width = len(places) // (self.span[1] - self.span[0])
        return np.frombuffer(places, f"u{width}").astype(np.int32)

    def _try_values(
        self, released: tuple[Group, ...], least: int
    ) -> tuple[int, Callable[[Any], Callable[..., NDArray[Any]]]]:
        """How many values are tried, and `Influence.trying` for each group's derived columns."""
        written: list[Formula] = [
            part for group in released for part in (*group.within, group.reader) if part
        ]
        written += [formula for group in released for _, formula in group.derived]
        trials = trial_tables(self._table, self._column, dict.fromkeys(written), *self.span, least)
        return len(trials), cache(lambda derived: self._influence(derived).trying(trials))

    def _rows(self, group: Group) -> Mask:
        return self._shared.mask(self._shared.within((group.within, group.derived)))


def _stacked(packed: Collection[bytes]) -> NDArray[np.uint8]:
    return np.frombuffer(b"".join(packed), np.uint8).reshape(len(packed), -1)


def _by_patient(moved: NDArray[Any], firsts: NDArray[np.intp]) -> NDArray[Any]:
    """For each patient, the movement of whichever of their rows moves the sum furthest."""
    if len(firsts) == moved.shape[-1]:
        return moved
    high, low = (each.reduceat(moved, firsts, axis=-1) for each in (np.maximum, np.minimum))
    return np.where(np.abs(high) >= np.abs(low), high, low)
