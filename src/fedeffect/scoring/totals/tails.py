"""The patients at either end of the propensity: those whom a study trims, or who are unlikely to be in an
arm."""

import numpy as np

from fedeffect.cohort.rows import Block, Cohort
from fedeffect.exact.features import take
from fedeffect.exact.maths import Floats
from fedeffect.exact.row_sums import ONE, Whole
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.learner.regressions import is_kept
from fedeffect.messages.score.plan import ScorePlan
from fedeffect.scoring.totals import table
from fedeffect.scoring.totals.checks import in_tails
from fedeffect.scoring.totals.measures import counted, crude_sum
from fedeffect.scoring.totals.weighted import Named, WeightedRows


def left_after(trim: tuple[float, float] | None, cohort: Cohort, models: SiteFit) -> Whole:
    """(2, arms): the rows left by trimming and matching, and their patients with a recorded outcome."""

    def of_block(start: int, stop: int, fitted: Fitted) -> Whole:
        block = cohort.block(start, stop, ())
        kept = is_kept(trim, fitted.described)
        if fitted.kept is not None:
            kept &= fitted.kept
        if block.excluded is not None:
            kept &= ~block.excluded
        rows = WeightedRows.of(block, fitted, "ate")
        return np.stack(
            [np.count_nonzero(rows.arms & kept, axis=1), rows.patients(kept & block.known) // int(ONE)]
        )

    return np.sum(list(models.each(of_block, cohort.spans())), axis=0)


def tail_sums(
    plan: ScorePlan, encoding: Encoding, block: Block, rows: WeightedRows, propensity: Floats
) -> Named:
    """`rows` are not yet trimmed. The tails are of those unlikely to be controls, and then to be treated."""
    if block.excluded is not None:
        rows = rows.only(~block.excluded)
    sums: Named = {}
    if not (plan.trim or plan.shares):
        return sums
    tails = in_tails(plan, propensity)[1]
    if plan.trim:
        tails = np.stack([propensity > plan.trim[1], propensity < plan.trim[0]])
        sums["trimmed rows"] = np.concatenate([crude_sum(plan, rows, tail) for tail in tails])
    if plan.shares:
        groups = (*tails, ~tails.any(axis=0))
        sums["patients by tail"] = np.array([rows.patients(group & rows.inside).sum() for group in groups])
        few = np.flatnonzero(~groups[-1])
        weights = tails[:, few] * counted(plan, rows)[few]
        terms = table.Terms.of(plan, encoding)
        sums["tail terms"] = terms.sums(take(block.codes, few), rows.treated[few], weights, rows.shares[few])
    return sums
