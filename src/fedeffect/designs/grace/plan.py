"""From the Census to room for the weights."""

import numpy as np
from msgspec.structs import replace

from fedeffect.designs import plan as default
from fedeffect.designs.grace.sums import MOST_RAISED, WEIGHTS, Findings
from fedeffect.exact.maths import floats, total
from fedeffect.messages.score.census import NOISE
from fedeffect.messages.score.plan import ScorePlan
from fedeffect.planning.score_plan import Counted, tidy
from fedeffect.study.model import Question

_SQUARES = 3.0  # about what a sum of weights' squares is, over that sum


class Plan(default.Plan):
    has_findings = True

    def adapted(self, question: Question, plan: ScorePlan, counted: Counted) -> ScorePlan:
        patients = np.maximum(counted.patients, 1.0)
        stood_for = counted.surely("weights") * floats([WEIGHTS, np.ones(len(WEIGHTS))])
        mean_weights = total(stood_for * WEIGHTS) / np.maximum(total(stood_for), 1.0)
        control, treated = tidy(np.maximum(mean_weights * patients / total(patients), 1.0))
        shares = np.clip(counted.sums("choices") / total(patients), 0.0, 1.0)
        unstarted, on_start, as_if, *later = np.maximum(counted.sums("ties"), 0.0)
        noise = counted.variances("ties")[0]
        on_start, as_if = (
            np.maximum(each - noise / np.maximum(each, 1.0), 0.0) for each in (on_start, as_if)
        )
        unstarted, effect = np.maximum(unstarted, NOISE), (later[1] + 2 * NOISE) / (later[0] + 2 * NOISE)
        if_starts_first = np.maximum(effect * unstarted, as_if)
        raised = np.minimum(1 + on_start / if_starts_first, MOST_RAISED)
        lowered = 1 - as_if / if_starts_first * np.maximum(1 - np.maximum(effect, as_if / unstarted), 0.0)
        doubt = 2 * np.sqrt(2 * noise + _SQUARES * (unstarted + as_if))
        ratios = np.maximum((as_if - doubt) / unstarted, 1.0)
        found = Findings(shares, *(np.append(1.0, each) for each in (raised, lowered, ratios)))
        return replace(plan, design_effects=(control, treated), findings=tidy(np.concatenate(found)))
