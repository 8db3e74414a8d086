"""A site's sums for the balance of the history's flags, over the patients of Table 1."""

import numpy as np

from fedeffect.cohort.rows import Cohort
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.row_sums import ONE, Whole, rounded
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.learner.site.sparse.history import CohortHistory, spans
from fedeffect.messages.learner.regressions import is_kept
from fedeffect.messages.learner.sparse.columns import distances
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.messages.learner.sparse.request import SHARE_UNIT
from fedeffect.messages.score import history_balance
from fedeffect.messages.score.plan import FURTHEST, ScorePlan
from fedeffect.messages.score.sealed import narrowed
from fedeffect.messages.sums import Layout, Vector


def balance_entries(
    plan: ScorePlan, model: SparseModel, source: CohortHistory, cohort: Cohort, models: SiteFit
) -> Vector:
    """The end of the Score round's vector. No patient moves a contrast by over `FURTHEST` times its noise."""
    scales = history_balance.arm_scales(plan)
    noise = history_balance.flag_noise(model)
    negated = np.append(history_balance.is_negated(floats(model.shares) * SHARE_UNIT), False)

    def of_flags(start: int, values: Floats) -> Whole:
        count = values.shape[1]
        flags = source.flags(start, start + count, model.histories).only(model.checked)
        flags = flags.extended(np.zeros((count, 1), np.int32), 1)
        furthest = FURTHEST * source.shares(start, start + count) / distances(flags, noise, negated)
        sums = np.array([flags.column_sums(each) for each in rounded(values.clip(-furthest, furthest))])
        return np.where(negated, sums[:, -1:] - sums, sums)

    def of_block(start: int, stop: int, fitted: Fitted) -> Whole:
        block = cohort.block(start, stop, ())
        values = scales[:, block.treated.astype(np.intp)] * is_kept(plan.trim, fitted.described)
        values[1] *= fitted.weights
        if block.excluded is not None:
            values[:, block.excluded] = 0.0
        return np.sum(
            [of_flags(start + first, values[:, first:last]) for first, last in spans(stop - start)], axis=0
        )

    sums = models.each(of_block, cohort.spans())
    layout = Layout((narrowed(history_balance.balance_part(model), plan),), counts=0)
    return layout.pack([], {history_balance.NAME: sum(sums, next(sums)) / ONE})
