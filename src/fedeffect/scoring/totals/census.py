"""A site's sums for the Census round."""

import numpy as np
from numpy.typing import ArrayLike

from fedeffect.cohort import blocks
from fedeffect.cohort.rows import Block, Cohort, Ending, OtherOutcome
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.row_sums import ONE, masked_sums, rounded
from fedeffect.learner.interface import SiteFit
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.score import census
from fedeffect.messages.sums import Layout, Vector
from fedeffect.scoring.totals import table
from fedeffect.scoring.totals.course import Course, counted_rows, ending_counts
from fedeffect.scoring.totals.weighted import Named, added
from fedeffect.study.conditions import Mask
from fedeffect.study.model import OutcomeType

_PREDICTED_ROWS = 1 << 15


def census_sums(
    layout: Layout,
    encoding: Encoding,
    kind: OutcomeType,
    cohort: Cohort,
    further: dict[str, Floats] | None = None,
    course: Course | None = None,
) -> Vector:
    """`further` has the parts that need the models or the table, and not just the cohort's rows."""

    def of_block(start: int, stop: int) -> Named:
        return _block_sums(cohort.block(start, stop, ()), kind)

    sums = added(blocks.each_block(of_block, cohort.spans(), cohort.workspace))
    parts = {
        each.name: (sums[each.name] / ONE).reshape(each.shape) for each in layout.parts if each.name in sums
    }
    parts["clusters"] = floats([np.count_nonzero(sums["rows by cluster"])])
    leading = cohort.block(0, census.TABLE_ROWS)
    weights = floats([leading.first] * 2)
    flags = table.Terms(encoding, reach=0.0)
    terms = table.term_sums(
        encoding, flags.sums(leading.codes, leading.treated, weights, np.ones(len(leading.first)))
    )
    parts["terms"] = terms[0, 0] + terms[0, 1]
    parts |= dict.fromkeys(("short", "residuals", "unused"), floats(0.0))
    if course:
        parts |= course.parts(parts["outcomes' events"])
    return layout.pack(sums["patients"] / ONE, parts | (further or {}))


def squared_residuals(cohort: Cohort, models: SiteFit, reach: float) -> Floats:
    block = cohort.block(0, _PREDICTED_ROWS, ())
    control, treated = models.of_rows(0, _PREDICTED_ROWS).means["outcome"]
    residuals = (block.outcome - np.where(block.treated, treated, control))[block.first & block.known]
    return np.append(len(residuals), total(np.square(residuals.clip(-reach, reach))))


def _block_sums(block: Block, kind: OutcomeType) -> Named:
    counted = counted_rows(block.first)
    arms = np.stack([~block.treated, block.treated]) & counted
    main = np.zeros(3)
    main[census.ABSENT] = _count(counted & ~block.known)
    if kind == "survival":
        main[census.EVENTS] = _count(counted & (block.ending == np.uint8(Ending.EVENT)))
        main[census.LIVED] = masked_sums(counted, block.outcome)
    elif kind == "binary":
        main[census.EVENTS] = masked_sums(counted, block.outcome)
    at_risk = np.zeros(len(counted)) if block.at_risk is None else rounded(block.at_risk.lived * counted)
    in_all = at_risk.sum()
    sums: dict[str, ArrayLike] = {
        "patients": [_count(arm & block.first) for arm in arms],
        "further rows": _count(counted & ~block.first),
        "doublings": _doublings(floats(np.diff(np.flatnonzero(block.first), append=len(block.first)))),
        "subgroups": [_count(inside & arm) for inside in block.subgroups for arm in arms],
        "outcomes": [main.tolist(), *(_of_other(other, counted, at_risk, in_all) for other in block.others)],
        "rows by cluster": np.bincount(np.zeros(0, int) if block.clusters is None else block.clusters),
    }
    if kind == "survival":
        sums |= ending_counts(block, counted)
    return {name: np.array(each, np.int64).ravel() for name, each in sums.items()}


def _doublings(sizes: Floats) -> Floats:
    return total(rounded(np.clip(sizes[sizes > 1] / census.ROW_DOUBLINGS[:, None] - 1, 0.0, 1.0)))


def _count(rows: Mask) -> float:
    return ONE * int(np.count_nonzero(rows))


def _of_other(outcome: OtherOutcome, counted: Mask, at_risk: Floats, in_all: float) -> list[float]:
    """`at_risk` holds whole numbers, so their sums are exact."""
    absent = np.union1d(outcome.missing, outcome.excluded)
    lived = 0.0
    if outcome.follow_up is not None:
        lived = in_all - at_risk[absent].sum() - at_risk[outcome.rows].sum()
        lived += float(masked_sums(counted[outcome.rows], outcome.follow_up.lived))
    return [_count(counted[absent]), _count(counted[outcome.rows[outcome.values == 1]]), lived]
