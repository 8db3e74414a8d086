"""Computes a site's standing profile: a description and coarse tallies of each column of its table."""

from collections.abc import Collection, Iterable, Iterator
from itertools import count, pairwise, product

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.profile.describing import describe
from fedeffect.cohort.profile.next_to_nobody import few_have_a_value, is_constant, may_show
from fedeffect.cohort.profile.sample import PatientSample, in_order
from fedeffect.cohort.table.cache import CachedTable, TableCache
from fedeffect.cohort.table.distinct import Distinct
from fedeffect.cohort.table.masks import stored_flag
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.decisions import always_enough, noise_room, raised
from fedeffect.disclosure.lasting import is_described
from fedeffect.disclosure.thinning import IN_SHAPES, is_kept
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.rows import count_bits
from fedeffect.messages.cohort.description import PROBABILITIES, Description, Kind
from fedeffect.messages.cohort.standing import ColumnProfile, Tally
from fedeffect.messages.protocol import Limits
from fedeffect.study.table import Labels, Table, Values, is_blank, to_precision

# These are judgements: tight bounds against the profile's size, and quick studies against disk space.
MOST_NAMED = 48  # levels of one text column

_CUT_AT = np.union1d(PROBABILITIES[(PROBABILITIES < 0.05) | (PROBABILITIES > 0.95)], np.arange(2, 31) / 32)
_BLOCK_ROWS = 1 << 17
_MOST_KEPT = 128  # a table with more columns than this, flags aside, is not cached in advance: most go unused


def _sample(table: Table, limits: Limits) -> PatientSample:
    """It leaves out a secret share of the patients, so that two extracts' descriptions differ in many."""
    picks = []
    for start, stop, rows in PatientSample.of_table(table).picks:
        kept = rows[is_kept(start + rows, IN_SHAPES, limits, "registration")]
        picks.append((start, stop, kept[is_described(table.keys(start, stop)[kept], limits)]))
    return PatientSample(table, tuple(picks), np.zeros(0), np.zeros(0, bool))


def descriptions(table: Table, columns: Iterable[str], limits: Limits) -> dict[str, Description]:
    """That part of the standing profile which the planner reads, without a pass over all rows."""
    sample = _sample(table, limits)
    found = (name for name in columns if name in table.kinds)
    return {name: _describe(table, name, _read(sample, name, limits), limits) for name in found}


def own_description(table: Table, column: str, limits: Limits) -> Description:
    """As it is registered, but a word that nearly everyone has is named, since this stays at the site."""
    return _with_every_word(column, _read(_sample(table, limits), column, limits), limits)


def _read(sample: PatientSample, column: str, limits: Limits) -> Values:
    """A column that next to nobody has filled is read as one that nobody has."""
    values = sample.read(column)
    is_sparse = np.count_nonzero(~np.asarray(is_blank(values))) < always_enough(limits)
    is_empty = is_sparse and few_have_a_value(sample.table, column, limits)
    return np.full(len(values), np.nan) if is_empty else values


def _with_every_word(column: str, values: Values, limits: Limits) -> Description:
    def may_name(level: str, patients: int) -> bool:
        return may_show(patients, limits, column, level)

    return describe(values, Limits(min_cell=limits.min_cell), MOST_NAMED, may_name=may_name)[0]


def _describe(table: Table, column: str, values: Values, limits: Limits) -> Description:
    found = _with_every_word(column, values, limits)
    is_hidden = found.kind == Kind.TEXT and is_constant(table, column, limits, found.levels)
    return replace(found, levels={}) if is_hidden else found


def standing_profile(
    table: Table, columns: Collection[str], limits: Limits, workspace: Workspace
) -> dict[str, ColumnProfile]:
    """Each column's description and tally. Counting a column also fills the table's cache for studies."""
    sample = _sample(
        CachedTable(table, TableCache.of(table, workspace) if is_worth_keeping(table, columns) else None),
        limits,
    )
    profiles = blocks.each(lambda column: _column_profile(sample, column, limits), sorted(columns), workspace)
    return dict(zip(sorted(columns), profiles, strict=True))


def is_worth_keeping(table: Table, columns: Iterable[str]) -> bool:
    return sum(table.flag(column, 0, 0) is None for column in columns) <= _MOST_KEPT


def _column_profile(sample: PatientSample, column: str, limits: Limits) -> ColumnProfile:
    table, values = sample.table, _read(sample, column, limits)
    description = _describe(table, column, values, limits)
    if description.kind == Kind.BLANK and few_have_a_value(table, column, limits):
        return ColumnProfile(description, _tally_blanks(table, column, limits))
    if isinstance(values, Labels):
        return ColumnProfile(description, _tally_text(table, column, values.levels, description, limits))
    cuts = {float(level) for level in description.levels}
    if description.kind == Kind.NUMBER and not cuts:
        cuts = _round_cuts(in_order(values), max(limits.min_cell, 3))
    held = np.array(sorted(cuts), float)
    if table.kinds[column] == "number":
        held = np.unique(to_precision(held)).astype(np.float64)
    return ColumnProfile(description, _tally_numbers(table, column, held, limits))


def _round_cuts(ordered: Floats, least: int) -> set[float]:
    """The roundest number between each two quantiles, since conditions are written with round numbers."""
    ranks = [least - 1]
    for rank in np.rint(_CUT_AT * len(ordered)).astype(int).tolist():
        if ranks[-1] + least <= rank <= len(ordered) - least:
            ranks.append(rank)
    return {_roundest(low, high) for low, high in pairwise(ordered[ranks].tolist())}


def _roundest(low: float, high: float) -> float:
    if low <= 0 <= high:
        return 0.0
    for digits in count(-len(f"{max(abs(low), abs(high)):.0f}")):
        middle = low + (high - low) / 2
        for candidate in (round(middle, digits), round(2 * middle, digits) / 2):
            if low <= candidate <= high:
                return candidate
    raise AssertionError


def _counted(table: Table, column: str) -> Iterator[tuple[Floats, NDArray[np.int64]]]:
    """Batches of rising values, or codes of text, with the rows that have each."""
    if flag := stored_flag(column, table):
        ones = count_bits(flag.read(0, table.rows))
        yield np.array([0.0, 1.0]), np.array([table.rows - ones, ones])
    elif distinct := Distinct.of(column, table):
        order = np.argsort(values := _plain(distinct.values))
        yield values[order], distinct.counts[order]
    else:
        for start in range(0, table.rows, _BLOCK_ROWS):
            values = np.sort(_plain(table.read(column, start, start + _BLOCK_ROWS)))
            yield values, np.ones(len(values), np.int64)


def _plain(values: Values) -> Floats:
    return floats(values.codes) if isinstance(values, Labels) else values


def _tally_blanks(table: Table, column: str, limits: Limits) -> Tally:
    """It has no sign of the column's type."""
    read = (table.read(column, start, start + _BLOCK_ROWS) for start in range(0, table.rows, _BLOCK_ROWS))
    blank = np.array([sum(np.count_nonzero(is_blank(values)) for values in read)], np.int64)
    step = limits.min_cell
    steps = int(raised(blank, limits, column, names=[None])[0]) // step
    return Tally(step, table.rows // step, steps, noise=noise_room(limits))


def _tally_numbers(table: Table, column: str, cuts: Floats, limits: Limits) -> Tally:
    running, blank = np.zeros((len(cuts), 2), np.int64), 0
    for values, counts in _counted(table, column):
        before = np.r_[0, np.cumsum(counts)]
        blank += int(before[-1] - before[values.searchsorted(np.nan)])
        running += before[
            np.stack([values.searchsorted(cuts, "left"), values.searchsorted(cuts, "right")], 1)
        ]
    temporal = kind if (kind := table.kinds[column]) in ("date", "time") else None
    step = limits.min_cell
    names = [None, *product(cuts.tolist(), ("<", "<="))]
    noisy = raised(np.append(blank, running), limits, column, names=names) // step
    steps = tuple(np.maximum.accumulate(noisy[1:]).tolist())
    return Tally(
        step,
        table.rows // step,
        int(noisy[0]),
        tuple(cuts.tolist()),
        steps,
        temporal=temporal,
        noise=noise_room(limits),
    )


def _tally_text(
    table: Table, column: str, levels: tuple[str, ...], described: Description, limits: Limits
) -> Tally:
    counts = np.zeros(len(levels) + 1, np.int64)
    for codes, some in _counted(table, column):
        np.add.at(counts, codes.astype(np.intp) + 1, some)
    step = limits.min_cell
    rows = dict(zip(levels, counts[1:].tolist(), strict=True))
    of_named = [rows.pop(level) for level in described.levels]
    # The unnamed levels get one draw, whether there are none or many.
    exact = np.array([counts[0], max(rows.values(), default=0), *of_named], np.int64)
    names = [None, ["rarer"], *described.levels]
    blank, rarer, *steps = (raised(exact, limits, column, names=names) // step).tolist()
    return Tally(
        step,
        table.rows // step,
        blank,
        levels=dict(zip(described.levels, steps, strict=True)),
        rarer=rarer,
        noise=noise_room(limits),
    )
