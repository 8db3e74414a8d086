"""The Profile round: how many patients a site has, and roughly what each covariate looks like there."""

import math
from collections import Counter
from dataclasses import dataclass
from enum import IntEnum
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation import layout
from fedeffect.estimation.cohort.sample import Sample, in_order, rough_spread
from fedeffect.estimation.cohort.selection import STEPS, take_census
from fedeffect.estimation.disclosure import MASKED, rounded
from fedeffect.estimation.protocol import BadSummary, Draft, Limits, Part, Workspace
from fedeffect.exact.maths import Floats, normal_cdf
from fedeffect.exact.message import Message
from fedeffect.study.model import Question
from fedeffect.study.table import Labels, Table, Values, is_blank

NORMAL_SCORES = np.arange(-14, 15) / 4
PROBABILITIES = normal_cdf(NORMAL_SCORES)
MOST_LEVELS = 200
LONGEST_LEVEL = 200

_Count = Annotated[int, msgspec.Meta(ge=0, le=layout.MOST_ROWS)]
_Levels = list[tuple[_Count, Annotated[str, msgspec.Meta(min_length=1, max_length=LONGEST_LEVEL)], _Count]]


class Kind(IntEnum):
    BLANK = 0
    FLAG = 1
    NUMBER = 2
    TEXT = 3


@dataclass(frozen=True)
class ColumnProfile:
    """Counts are of the sampled patients, and rounded."""

    kind: Kind
    patients: int
    blanks: int
    levels: dict[str, int]
    quantiles: Floats  # at PROBABILITIES; a small site repeats the few that it can give
    spread: float

    @property
    def centre(self) -> float:
        return float(self.quantiles[len(self.quantiles) // 2])


@dataclass(frozen=True)
class Profile:
    rows: int
    unknown: int  # rows with no outcome; a masked count is taken as 1
    covariates: tuple[ColumnProfile, ...]
    outcome: ColumnProfile  # blank unless the outcome is continuous


def shapes(question: Question) -> layout.Shapes:
    """The last column is the outcome. `levels` is padded JSON: (column, level, count), commonest first."""
    columns = len(question.described) + 1
    return {
        "rows": ("int64", (2,)),
        "attrition": ("int64", (len(STEPS),)),
        "sampled": ("int64", (1,)),
        "kinds": ("uint8", (columns,)),
        "counts": ("int32", (columns, 2)),  # blanks, and ones if it is a flag
        "quantiles": ("float64", (columns, len(PROBABILITIES))),
        "spreads": ("float64", (columns,)),
        "levels": ("uint8", (8192 + 96 * columns,)),
    }


def answer(question: Question, table: Table, limits: Limits, workspace: Workspace) -> Draft:
    census = take_census(question, table, workspace)
    census.check(limits)
    sample, arrays = Sample.of(question, table), layout.zeros(shapes(question))
    arrays["rows"][:], arrays["attrition"][:] = census.rows, census.attrition(limits)
    arrays["sampled"][:] = rounded(len(sample.outcome), limits)
    outcome = sample.outcome if question.outcome_type == "continuous" else sample.outcome[:0]
    levels: _Levels = []
    cells, entries = [], 0
    for index, name in enumerate([*question.described, None]):
        workspace.checkpoint()
        column, groups = _describe(outcome if name is None else sample.read(name), limits)
        arrays["kinds"][index], arrays["spreads"][index] = column.kind, column.spread
        arrays["quantiles"][index] = column.quantiles
        arrays["counts"][index] = column.blanks, column.levels.get("1", 0) * (column.kind == Kind.FLAG)
        if column.kind == Kind.TEXT:
            levels += [(index, level, count) for level, count in column.levels.items()]
        cells += groups
        entries = max(entries, len(groups))
    _pack(levels, arrays["levels"])
    part = Part("a column's quantiles or levels", entries, sum(census.rows))
    return Draft(Message({}, arrays), census.cells(limits) | {"levels and bins": cells}, (part,))


def _describe(values: Values, limits: Limits) -> tuple[ColumnProfile, list[int]]:
    """Also the number of patients in each level or bin that the description gives."""
    blank = is_blank(values)
    blanks, filled = int(rounded(np.count_nonzero(blank), limits)), np.count_nonzero(~blank)
    least, padding = max(limits.min_cell, math.ceil(limits.rows_per_entry)), np.zeros(len(PROBABILITIES))
    if filled < 2 * least and not isinstance(values, Labels):
        return ColumnProfile(Kind.BLANK, len(blank), blanks, {}, padding, 0.0), []
    if isinstance(values, Labels):
        codes, counts = np.unique(values.codes[~blank], return_counts=True)
        named = Counter({values.levels[c]: int(n) for c, n in zip(codes, counts, strict=True) if n >= least})
        common = [(level, n) for level, n in named.most_common(MOST_LEVELS) if len(level) <= LONGEST_LEVEL]
        levels = {level: int(rounded(count, limits)) for level, count in sorted(common)}
        return ColumnProfile(Kind.TEXT, len(blank), blanks, levels, padding, 0.0), [n for _, n in common]
    ones = np.count_nonzero(values == 1)
    if filled - ones - np.count_nonzero(values == 0) < limits.min_cell:
        return ColumnProfile(
            Kind.FLAG, len(blank), blanks, {"1": int(rounded(ones, limits))}, padding, 0.0
        ), []
    ordered = in_order(values)
    quantiles, bins = _quantiles(ordered, least)
    return ColumnProfile(Kind.NUMBER, len(blank), blanks, {}, quantiles, rough_spread(ordered)), bins


def _quantiles(ordered: Floats, least: int) -> tuple[Floats, list[int]]:
    """Cuts with at least `least` patients between them, and with straight lines drawn through the rest.

    A cut is rounded to a fraction of the gap to its neighbours, unless that many patients share its value.
    """
    wanted = np.clip(np.rint(PROBABILITIES * len(ordered)), least, len(ordered) - least).astype(np.int64)
    ranks = [int(wanted[0])]
    for rank in wanted.tolist():
        if rank >= ranks[-1] + least:
            ranks.append(rank)
    cuts = ordered[ranks]
    gaps = ordered[np.array(ranks) + least - 1] - ordered[np.array(ranks) - least]
    neighbours = np.r_[cuts[0], cuts, cuts[-1]]
    step = np.ldexp(1.0, np.frexp(np.maximum(gaps, (neighbours[2:] - neighbours[:-2]) / 4))[1] - 3)
    shared = np.searchsorted(ordered, cuts, "right") - np.searchsorted(ordered, cuts, "left") >= least
    cuts = np.maximum.accumulate(np.where(shared, cuts, np.rint(cuts / step) * step + 0.0))
    below = np.searchsorted(ranks, wanted, "right") - 1
    above = np.minimum(below + 1, len(ranks) - 1)
    along = (wanted - np.take(ranks, below)) / np.maximum(np.take(ranks, above) - np.take(ranks, below), 1)
    along = np.where(shared[below] & shared[above], np.rint(along), along)
    quantiles = np.maximum.accumulate(cuts[below] + along * (cuts[above] - cuts[below]))
    return quantiles, np.diff([0, *ranks, len(ordered)]).tolist()


def _pack(levels: _Levels, room: NDArray[np.uint8]) -> None:
    levels = sorted(levels, key=lambda entry: (-entry[2], entry[0], entry[1]))
    ends = np.cumsum([len(msgspec.json.encode(entry)) + 1 for entry in levels])
    text = msgspec.json.encode(levels[: np.count_nonzero(ends < len(room))])
    room[:] = np.frombuffer(text.ljust(len(room)), np.uint8)


def _unpack(summary: Message) -> _Levels:
    try:
        return msgspec.json.decode(summary.arrays["levels"].tobytes(), type=_Levels)
    except (ValueError, msgspec.DecodeError) as error:
        raise BadSummary("The summary is refused: its levels cannot be read.") from error


def check(summary: Message) -> None:
    layout.check_range(summary, "rows", 1, layout.MOST_ROWS)
    layout.check_range(summary, "attrition", MASKED, layout.MOST_ROWS)
    layout.check_range(summary, "sampled", 1, layout.MOST_ROWS)
    layout.check_range(summary, "kinds", min(Kind), max(Kind))
    layout.check_range(summary, "counts", 0, summary.arrays["sampled"][0])
    layout.check_range(summary, "quantiles", -1e101, 1e101)
    layout.check_range(summary, "spreads", 0, 1e101)
    layout.require((np.diff(summary.arrays["quantiles"]) >= 0).all(), "its quantiles are out of order")
    columns = len(summary.arrays["kinds"])
    layout.require(all(entry[0] < columns for entry in _unpack(summary)), "a level belongs to no column")


def read_profile(summary: Message) -> Profile:
    arrays = summary.arrays
    patients, columns = int(arrays["sampled"][0]), []
    for index, kind in enumerate(map(Kind, arrays["kinds"].tolist())):
        blanks, ones = arrays["counts"][index].tolist()
        levels = {"0": max(patients - blanks - ones, 0), "1": ones} if kind == Kind.FLAG else {}
        quantiles, spread = arrays["quantiles"][index].copy(), float(arrays["spreads"][index])
        if kind == Kind.FLAG:
            share = ones / max(levels["0"] + ones, 1)
            quantiles, spread = (1 - share < PROBABILITIES) * 1.0, math.sqrt(share * (1 - share))
        columns.append(ColumnProfile(kind, patients, blanks, levels, quantiles, spread))
    for index, level, count in _unpack(summary):
        columns[index].levels[level] = count
    return Profile(
        int(arrays["rows"].sum()), abs(int(arrays["attrition"][-1])), tuple(columns[:-1]), columns[-1]
    )
