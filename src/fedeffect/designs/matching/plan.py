"""From the Census to the score's standard deviation, and to a plan for the rows that will be matched."""

import math

import numpy as np
from msgspec.structs import replace

from fedeffect.designs import plan as default
from fedeffect.designs.matching.sums import as_weighted
from fedeffect.exact.maths import floats, total
from fedeffect.messages.score.plan import ScorePlan
from fedeffect.planning.score_plan import Counted, tidy
from fedeffect.study.model import Question

_LEAST_ROWS = 11.0


class Plan(default.Plan):
    has_findings = True

    def adapted(self, question: Question, plan: ScorePlan, counted: Counted) -> ScorePlan:
        assert question.matching
        plan = replace(plan, as_weighted=as_weighted(question.matching, plan.eligible))
        if not question.matching.ratio:
            return plan
        patients = np.maximum(counted.patients, _LEAST_ROWS)
        mean, square = (counted.sums("scores") / total(patients)).tolist()
        doubt = math.sqrt(counted.variances("scores")[1]) / float(total(patients))
        controls, treated = np.minimum(np.maximum(counted.sums("matchable"), _LEAST_ROWS), patients).tolist()
        shares = floats([min(max(controls, treated), plan.most_controls * treated), treated]) / patients
        populations = []
        for each in plan.populations:
            control_rows, treated_rows = tidy(np.maximum(shares * each.rows, _LEAST_ROWS))
            populations.append(replace(each, rows=(control_rows, treated_rows)))
        return replace(
            plan,
            populations=tuple(populations),
            findings=tidy([math.sqrt(max(square - mean * mean, doubt))]),
        )
