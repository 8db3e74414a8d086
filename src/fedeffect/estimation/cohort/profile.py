"""The Profile round: how many patients a site has, and roughly what each covariate looks like there."""

from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation import layout
from fedeffect.estimation.cohort.description import (
    LARGEST,
    PROBABILITIES,
    Count,
    Description,
    Kind,
    Level,
    describe,
    flag,
)
from fedeffect.estimation.cohort.membership import Membership
from fedeffect.estimation.cohort.sample import Sample
from fedeffect.estimation.cohort.selection import STEPS
from fedeffect.estimation.disclosure import MASKED, rounded
from fedeffect.estimation.disclosure.thinning import IN_SHAPES, is_kept
from fedeffect.estimation.protocol import BadSummary, Draft, Limits, Part, Workspace
from fedeffect.exact.message import Message
from fedeffect.study.model import Question
from fedeffect.study.table import Table

_Levels = list[tuple[Count, Level, Count]]


@dataclass(frozen=True)
class Profile:
    rows: int
    unknown: int  # rows with no outcome; a masked count is taken as 1
    covariates: tuple[Description, ...]
    outcome: Description  # blank unless the outcome is continuous


def shapes(question: Question, counts_only: bool) -> layout.Shapes:
    """The last column is the outcome. `levels` is padded JSON: (column, level, count), commonest first."""
    columns = len(question.described) * (not counts_only) + 1
    return {
        "rows": ("int64", (2,)),
        "attrition": ("int64", (len(STEPS),)),
        "sampled": ("int64", (1,)),
        "kinds": ("uint8", (columns,)),
        "counts": ("int32", (columns, 2)),  # blanks, and ones if it is a flag
        "quantiles": ("float64", (columns, len(PROBABILITIES))),
        "spreads": ("float64", (columns,)),
        "levels": ("uint8", (2 if counts_only else 8192 + 96 * columns,)),
    }


def answer(
    question: Question, counts_only: bool, table: Table, limits: Limits, workspace: Workspace
) -> Draft:
    census = Membership(question, table).census()
    census.check(limits)
    arrays = layout.zeros(shapes(question, counts_only))
    arrays["rows"][:], arrays["attrition"][:] = census.rows, census.attrition(limits)
    if counts_only:
        arrays["sampled"][:] = limits.min_cell
        _pack([], arrays["levels"])
        return Draft(Message({}, arrays), census.cells(limits))
    sample = Sample.of(question, table)
    conditions = question.cohort, question.treatment, question.outcome
    kept = is_kept(np.arange(len(sample.outcome)), IN_SHAPES, limits, conditions)
    arrays["sampled"][:] = rounded(max(int(kept.sum()), limits.min_cell), limits)
    outcome = sample.outcome[kept] if question.outcome_type == "continuous" else sample.outcome[:0]
    levels: _Levels = []
    cells, entries = [], 0
    for index, name in enumerate([*question.described, None]):
        workspace.checkpoint()
        column, groups = describe(outcome if name is None else sample.read(name)[kept], limits)
        arrays["kinds"][index], arrays["spreads"][index] = column.kind, column.width
        arrays["quantiles"][index] = column.cuts or 0
        arrays["counts"][index] = column.blanks, column.levels.get("1", 0) * (column.kind == Kind.FLAG)
        if column.kind == Kind.TEXT:
            levels += [(index, level, count) for level, count in column.levels.items()]
        cells += groups
        entries = max(entries, len(groups))
    _pack(levels, arrays["levels"])
    part = Part("a column's quantiles or levels", entries, sum(census.rows))
    return Draft(Message({}, arrays), census.cells(limits) | {"levels and bins": cells}, (part,))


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
    layout.check_range(summary, "quantiles", -LARGEST, LARGEST)
    layout.check_range(summary, "spreads", 0, LARGEST)
    layout.require((np.diff(summary.arrays["quantiles"]) >= 0).all(), "its quantiles are out of order")
    columns = len(summary.arrays["kinds"])
    layout.require(all(entry[0] < columns for entry in _unpack(summary)), "a level belongs to no column")


def read_profile(summary: Message) -> Profile:
    arrays = summary.arrays
    patients, columns = int(arrays["sampled"][0]), []
    for index, kind in enumerate(map(Kind, arrays["kinds"].tolist())):
        blanks, ones = arrays["counts"][index].tolist()
        column = flag(patients, blanks, ones) if kind == Kind.FLAG else None
        cuts = tuple(arrays["quantiles"][index].tolist()) if kind == Kind.NUMBER else ()
        columns.append(
            column or Description(kind, patients, blanks, {}, cuts, float(arrays["spreads"][index]))
        )
    for index, level, count in _unpack(summary):
        columns[index].levels[level] = count
    return Profile(
        int(arrays["rows"].sum()), abs(int(arrays["attrition"][-1])), tuple(columns[:-1]), columns[-1]
    )
