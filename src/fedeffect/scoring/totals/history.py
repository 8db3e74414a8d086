"""A site's sums for the balance of the history's flags, over the patients of Table 1."""

import numpy as np

from fedeffect.cohort.rows import Cohort
from fedeffect.exact.maths import floats
from fedeffect.exact.row_sums import ONE, Whole, rounded, summed
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.learner.site.sparse.history import CohortHistory
from fedeffect.messages.learner.regressions import is_kept
from fedeffect.messages.learner.sparse.columns import distances
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.messages.learner.sparse.request import SHARE_UNIT
from fedeffect.messages.score import history_balance
from fedeffect.messages.score.plan import CLIP_FACTOR, ScorePlan
from fedeffect.messages.sums import Layout, Vector
from fedeffect.scoring.further.recording import Recording
from fedeffect.scoring.totals.weighted import WeightedRows


def balance_entries(
    plan: ScorePlan,
    model: SparseModel,
    source: CohortHistory,
    cohort: Cohort,
    models: SiteFit,
    recording: Recording,
) -> Vector:
    """The end of the Score round's vector. No patient moves a contrast by over `CLIP_FACTOR` times its
    noise."""
    scales = history_balance.arm_scales(plan)
    noise = history_balance.flag_noise(model)
    negated = np.append(history_balance.is_negated(floats(model.shares) * SHARE_UNIT), False)

    stored = source.flags(model.histories)

    def of_block(start: int, stop: int, fitted: Fitted) -> Whole:
        block = cohort.block(start, stop, ())
        values = scales[:, block.treated.astype(np.intp)] * is_kept(plan.trim, fitted.described)
        rows = WeightedRows.of(block, fitted, plan.populations[0].estimand)
        values[1] *= rows.shifted(recording.main_shifts(cohort, start, stop)).weights
        if fitted.kept is not None and not plan.as_weighted:
            values[0] *= fitted.kept
        if block.excluded is not None:
            values[:, block.excluded] = 0.0
        flags = stored.of_rows(start, stop)

        def row_sums(of_checked: Whole) -> Whole:
            """The last of them is for the flag that everyone has."""
            of_all = np.zeros(flags.width, np.int64)
            of_all[model.checked] = of_checked[:-1]
            return flags.row_sums(of_all) + int(of_checked[-1])

        furthest = CLIP_FACTOR * source.shares(start, stop) / distances(row_sums, noise, negated)
        whole = rounded(values.clip(-furthest, furthest))
        everyone = summed(whole)[:, None]
        sums = np.hstack([flags.column_sums(whole)[:, model.checked], everyone])
        return np.where(negated, everyone - sums, sums)

    sums = models.each(of_block, cohort.spans())
    layout = Layout((history_balance.balance_part(model, plan),), counts=0)
    return layout.pack([], {history_balance.NAME: sum(sums, next(sums)) / ONE})
