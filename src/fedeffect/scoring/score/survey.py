"""Counts who is in each subgroup, flag and negative control, and applies the small-cell rule to them."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.flat.encoder import FEW
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.decisions import (
    always_enough,
    are_enough,
    counted_by,
    is_enough,
    noise_room,
    patients_among,
    raised,
)
from fedeffect.disclosure.noise import for_study
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import ScoreRequest
from fedeffect.messages.score.basis import Pair
from fedeffect.study.conditions import Mask
from fedeffect.study.grammar import parse_condition

Counts = NDArray[np.int64]

_ROWS = 131_072
_LARGE = 25
"""A cohort stands for a subgroup only if it is this many times the most who can be outside; a judgement."""


@dataclass(frozen=True)
class Survey:
    subgroups: tuple[bool, ...]  # whether each may be released
    whole: tuple[bool, ...]  # whether each is given as the whole cohort, since so few are outside it
    close: Mask  # (subgroups, arms, inside and outside): the counts in which one patient might have mattered
    controls: tuple[bool, ...]
    controls_known: NDArray[np.float64]  # (2, controls): the share of each arm with the control recorded
    levelled: dict[int, float]  # basis columns to replace with a constant
    scarce: dict[Pair, Pair]  # for two flags that have a product, values that too few patients have together
    cells: dict[str, list[int]]


def take_survey(request: ScoreRequest, cohort: EncodedCohort, limits: Limits, workspace: Workspace) -> Survey:
    """Stops at the first block after which no count is small, unless controls need every row counted."""
    limits = for_study(limits, request.question)
    basis, question, plenty = request.basis, request.question, always_enough(limits)
    groups, flags = len(question.subgroups), len(basis.flag_columns)
    sources = sorted({term.source for term in basis.terms if term.kind in ("level", "blank", "rest")})
    rests = [basis.flag_columns.index(column) for column in basis.rests.values()]  # they are often empty

    def count(start: int, stop: int) -> tuple[Counts, Counts, Counts]:
        """By arm, flag and side: the patients with an outcome, and then the rows. Then, for each subgroup,
        the patients with any row outside it. Then the patients with an outcome by each pair's values."""
        block = cohort.block(start, stop, sources)
        codes = {source: block.codes[source] for source in sources}
        marks = [*(basis.flag(column, codes, block.subgroups) for column in basis.flag_columns)]
        arms, counted = (~block.treated, block.treated), block.first & block.known
        patients = [
            [*_sides(marks, arm & counted), *_sides(block.controls_known, arm & block.first)] for arm in arms
        ]
        rows, places = (
            [_sides([*marks, *block.controls_known], arm) for arm in arms],
            np.cumsum(block.first.view(np.uint8)),
        )
        outside = [patients_among(~inside, places) for inside in block.subgroups]
        mark = dict(zip(basis.flag_columns, marks, strict=True))
        pairs = [np.bincount((2 * mark[a] + mark[b])[counted], minlength=4) for a, b in basis.flag_pairs]
        return (
            np.array([patients, rows], np.int64),
            np.array(outside, np.int64),
            np.array(pairs, np.int64).reshape(-1, 4),
        )

    tally = np.zeros((2, 2, flags + len(question.negative_controls), 2), np.int64)
    outside, joint = np.zeros(groups, np.int64), np.zeros((len(basis.flag_pairs), 4), np.int64)
    spans = ((start, start + _ROWS) for start in range(0, cohort.rows if tally.size else 0, _ROWS))
    if not question.negative_controls:  # the first block is usually enough, so none is begun ahead
        workspace = replace(workspace, threads=1)
    for counts, more, pairs in blocks.each_block(count, spans, workspace):
        tally, outside, joint = tally + counts, outside + more, joint + pairs
        seen = np.append(np.delete(tally[0], rests, 1), joint)
        if not question.negative_controls and (seen >= 2 * plenty).all():
            break
    (patients, rows), about = tally, (counted_by(question), question.derived or {})
    texts = [question.subgroups[name] for name in sorted(question.subgroups)]
    names = [*texts, *(basis.names[column] for column in basis.flag_columns[groups:])]
    is_large = is_enough(cohort.census.eligible_patients, limits, "large", about, least=_LARGE * plenty)
    (subgroups, whole), close = np.zeros((2, groups), bool), np.zeros((groups, 2, 2), bool)
    for at, text in enumerate(texts):
        if _can_form(text, cohort):
            whole[at] = is_large and not is_enough(outside[at], limits, "outside", text, about)
            subgroups[at] = whole[at] or are_enough(patients[:, at], limits, "subgroup", text, about).all()
            close[at] = ~are_enough(patients[:, at], limits, "close", text, about, least=plenty + 1)
    varies, sides = np.zeros(flags, bool), patients[:, :flags].sum(0)
    varies[:groups], levelled = subgroups & ~whole, dict[int, float]()
    for at, (column, name) in enumerate(zip(basis.flag_columns, names, strict=True)):
        if at in rests:
            levels = basis.levels(basis.terms[column - 1].source).values()
            joined = [basis.flag_columns.index(level) for level in levels if levelled.get(level) == 0]
            sides[at] += sides[joined, 0].sum() * np.array([1, -1])
            rows[:, at] += rows[:, joined, :1].sum(1) * np.array([1, -1])
            name += repr([basis.names[level] for level in levels if levelled.get(level) != 0])
        enough = are_enough(sides[at], limits, "flag", name, about)
        varies[at] |= at >= groups and enough.all()
        if not varies[at]:
            share = _rough_share(rows[:, at].sum(0) * enough, limits, name, about)
            levelled[column] = 1.0 if at < groups and whole[at] else share
    scarce, crossed = dict[Pair, Pair](), list[int]()
    for pair, counts in zip(basis.flag_pairs, joint, strict=True):
        if levelled.keys().isdisjoint(pair):
            enough = are_enough(counts, limits, "pair", [basis.names[column] for column in pair], about)
            if enough.all():
                crossed += counts.tolist()
            else:
                scarce[pair] = divmod(int(enough.argmin()), 2)
    controls = np.zeros(len(question.negative_controls), bool)
    for at, text in enumerate(question.negative_controls):
        controls[at] = are_enough(patients[:, flags + at, 0], limits, "control", text, about).all()
    cells = {
        "subgroups": patients[:, :groups][:, varies[:groups]].ravel().tolist(),
        "flags": sides[varies].ravel().tolist() + crossed,
        "negative controls": patients[:, flags:, 0][:, controls].ravel().tolist(),
    }
    known = np.maximum(rows[:, flags:, 0], 1) / np.array(cohort.census.rows)[:, None]
    released, as_whole, shown = (tuple(each.tolist()) for each in (subgroups, whole, controls))
    return Survey(released, as_whole, close, shown, known, levelled, scarce, cells)


def _can_form(condition: str, cohort: EncodedCohort) -> bool:
    """Whether the site has every column of a subgroup, soundly coded. If not, its members are unknown."""
    columns = parse_condition(condition).columns()
    return all(cohort.filled[name] > FEW and name not in cohort.miscoded for name in columns)


def _sides(flags: list[Mask] | Mask, rows: Mask) -> list[tuple[int, int]]:
    """How many of the rows have each flag, and how many lack it."""
    count, inside = int(np.count_nonzero(rows)), (int(np.count_nonzero(flag & rows)) for flag in flags)
    return [(some, count - some) for some in inside]


def _rough_share(sides: Counts, limits: Limits, *about: object) -> float:
    """A flag's share, from noisy counts of its rows. A side with too few patients comes as 0."""
    noisy = np.maximum(raised(sides, limits, "share", about) - noise_room(limits) // 2, 1) * (sides > 0)
    return float(noisy[0] / max(noisy.sum(), 1))
