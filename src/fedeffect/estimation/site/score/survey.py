"""Counts who is in each subgroup, flag and negative control, and applies the small-cell rule to them."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.messages.protocol import Limits
from fedeffect.estimation.messages.request import ScoreRequest
from fedeffect.estimation.site import blocks
from fedeffect.estimation.site.cohort.encoded import EncodedCohort
from fedeffect.estimation.site.cohort.encoder import FEW
from fedeffect.estimation.site.workspace import Workspace
from fedeffect.study.conditions import Mask
from fedeffect.study.grammar import parse_condition

Counts = NDArray[np.int64]

_ROWS = 131_072


@dataclass(frozen=True)
class Survey:
    subgroups: tuple[bool, ...]  # whether each may be released
    controls: tuple[bool, ...]
    controls_known: NDArray[np.float64]  # (2, controls): the share of each arm with the control recorded
    levelled: dict[int, float]  # basis columns to replace with a constant
    cells: dict[str, list[int]]


def take_survey(request: ScoreRequest, cohort: EncodedCohort, limits: Limits, workspace: Workspace) -> Survey:
    """Stops at the first block after which no count is small, unless controls need every row counted."""
    basis, question = request.basis, request.question
    groups, flags = len(question.subgroups), len(basis.flag_columns)
    sources = sorted({term.source for term in basis.terms if term.kind in ("level", "blank")})

    def count(start: int, stop: int) -> Counts:
        """By arm, flag and side: the patients with an outcome, and then the rows."""
        block = cohort.block(start, stop, sources)
        codes = {source: block.codes[source] for source in sources}
        marks = [*(basis.flag(column, codes, block.subgroups) for column in basis.flag_columns)]
        arms, counted = (~block.treated, block.treated), block.first & block.known
        patients = [
            [*_sides(marks, arm & counted), *_sides(block.controls_known, arm & block.first)] for arm in arms
        ]
        return np.array([patients, [_sides([*marks, *block.controls_known], arm) for arm in arms]], np.int64)

    tally = np.zeros((2, 2, flags + len(question.negative_controls), 2), np.int64)
    spans = ((start, start + _ROWS) for start in range(0, cohort.rows if tally.size else 0, _ROWS))
    if not question.negative_controls:  # the first block is usually enough, so none is begun ahead
        workspace = replace(workspace, threads=1)
    for counts in blocks.each_block(count, spans, workspace):
        tally += counts
        if not question.negative_controls and (tally[0] >= limits.min_cell).all():
            break
    patients, rows = tally
    enough, nobody = patients >= limits.min_cell, rows == 0
    inside = enough[:, :groups, 0].all(0) | nobody[:, :groups, 0].all(0)
    subgroups = inside & (enough | nobody)[:, :groups, 1].all(0)
    subgroups &= np.array(
        [_can_form(question.subgroups[name], cohort) for name in sorted(question.subgroups)], bool
    )
    varies = (patients[:, :flags].sum(0) >= limits.min_cell).all(1)
    varies[:groups] &= subgroups
    levelled = {
        column: _rough_share(rows[:, flag].sum(0), limits)
        for flag, column in enumerate(basis.flag_columns)
        if not varies[flag]
    }
    controls = enough[:, flags:, 0].all(0)
    cells = {
        "subgroups": patients[:, :groups][:, subgroups].ravel().tolist(),
        "flags": patients[:, :flags].sum(0)[varies].ravel().tolist(),
        "negative controls": patients[:, flags:, 0][:, controls].ravel().tolist(),
    }
    known = np.maximum(rows[:, flags:, 0], 1) / np.array(cohort.census.rows)[:, None]
    return Survey(tuple(subgroups.tolist()), tuple(map(bool, np.ravel(controls))), known, levelled, cells)


def _can_form(condition: str, cohort: EncodedCohort) -> bool:
    """Whether the site has every column of a subgroup, soundly coded. If not, its members are unknown."""
    columns = parse_condition(condition).columns()
    return all(cohort.filled[name] > FEW and name not in cohort.miscoded for name in columns)


def _sides(flags: list[Mask] | Mask, rows: Mask) -> list[tuple[int, int]]:
    """How many of the rows have each flag, and how many lack it."""
    count, inside = int(np.count_nonzero(rows)), (int(np.count_nonzero(flag & rows)) for flag in flags)
    return [(some, count - some) for some in inside]


def _rough_share(sides: Counts, limits: Limits) -> float:
    """A flag's share, from counts in whole smallest cells, so that a few patients look like none."""
    inside, outside = (sides // limits.min_cell).tolist()
    return float(inside / max(inside + outside, 1))
