"""A site's answer to the Profile round: its cohort's size, and a description of each covariate."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.flat.extremes import distances_from
from fedeffect.cohort.flat.membership import CohortMembership
from fedeffect.cohort.flat.selection import as_outcome
from fedeffect.cohort.profile.clustering import design_doublings
from fedeffect.cohort.profile.describing import describe
from fedeffect.cohort.profile.sample import PatientSample
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.decisions import counted_by
from fedeffect.disclosure.draft import Draft, PartSize
from fedeffect.disclosure.small_cells import rounded
from fedeffect.disclosure.thinning import IN_FORMULAS, IN_SHAPES, is_kept
from fedeffect.exact.message import Message
from fedeffect.messages import layout
from fedeffect.messages.cohort.description import Kind
from fedeffect.messages.cohort.profile_summary import Levels, described_outcomes, shapes
from fedeffect.messages.protocol import UNFORESEEN, Limits, NotEstimable
from fedeffect.messages.request import Header
from fedeffect.study.roles import worked_out
from fedeffect.study.table import Table

_NO_ROOM = (
    f"Several columns that the site registered as flags have other values in this cohort. {UNFORESEEN}."
)


def answer(header: Header, table: Table, limits: Limits, workspace: Workspace) -> Draft:
    question = header.question
    census = CohortMembership(question, table).census()
    census.check(limits)
    arrays = layout.zeros(shapes(header))
    arrays["rows"][:], arrays["attrition"][:] = census.rows, census.attrition(limits)
    outcomes = described_outcomes(header)
    if header.counts_only and not outcomes and "design_doublings" not in arrays:
        arrays["sampled"][:] = limits.min_cell
        _pack([], arrays["levels"])
        return Draft(Message({}, arrays), census.cells(limits))
    sample = PatientSample.of(question, table)
    conditions = question.cohort, question.treatment, question.outcome
    kept = is_kept(np.arange(len(sample.outcome)), IN_SHAPES, limits, conditions)
    arrays["sampled"][:] = rounded(max(int(kept.sum()), limits.min_cell), limits)
    if "design_doublings" in arrays:
        arrays["design_doublings"][:] = design_doublings(question, sample, kept, census.eligible_patients)
    levels: Levels = []
    cells, entries = [], 0
    described = () if header.counts_only else question.described
    medians, quantiles = [], list[tuple[float, ...]]()
    numbers = worked_out(question)
    for index, name in enumerate([*described, *outcomes]):
        workspace.checkpoint()
        values, is_outcome = sample.read(name)[kept], index >= len(described)
        if is_outcome:
            values = as_outcome(values, name)
        # A formula can differ from another column in one patient. An outcome's bounds need its tails.
        share = IN_FORMULAS if name in numbers and not is_outcome else 1.0
        about = [counted_by(question), name, question.derived or {}]
        column, groups = describe(values, limits, about=about, share=share)
        if column.cuts and not is_outcome and len(quantiles) == len(arrays["quantiles"]) - len(outcomes):
            raise NotEstimable(_NO_ROOM)
        arrays["kinds"][index], arrays["spreads"][index] = column.kind, column.width
        quantiles += [column.cuts] * bool(column.cuts)
        arrays["counts"][index] = column.blanks, column.levels.get("1", 0) * (column.kind == Kind.FLAG)
        if column.kind == Kind.TEXT:
            levels += [(index, level, count) for level, count in column.levels.items()]
        if is_outcome:
            medians.append(column.centre)
        cells += groups
        entries = max(entries, len(groups))
    if medians:
        arrays["distances"][:] = distances_from(medians, question, table, workspace)
    arrays["quantiles"].flat[: np.size(quantiles)] = np.ravel(quantiles)
    _pack(levels, arrays["levels"])
    part = PartSize("a column's quantiles or levels", entries, sum(census.rows))
    return Draft(Message({}, arrays), census.cells(limits) | {"levels and bins": cells}, (part,))


def _pack(levels: Levels, room: NDArray[np.uint8]) -> None:
    """Writes as many of the commonest levels as fit into `room`, as JSON padded with spaces."""
    levels = sorted(levels, key=lambda entry: (-entry[2], entry[0], entry[1]))
    ends = np.cumsum([len(msgspec.json.encode(entry)) + 1 for entry in levels])
    text = msgspec.json.encode(levels[: np.count_nonzero(ends < len(room))])
    room[:] = np.frombuffer(text.ljust(len(room)), np.uint8)
