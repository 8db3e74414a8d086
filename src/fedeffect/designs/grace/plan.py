"""From the Census to room for the weights."""

import numpy as np
from msgspec.structs import replace

from fedeffect.designs import plan as default
from fedeffect.designs.grace.sums import MOST_RAISED, WEIGHTS, Findings
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.score.census import NOISE
from fedeffect.messages.score.plan import ScorePlan
from fedeffect.planning.score_plan import Counted, tidy
from fedeffect.study.model import Question

WIDENING = 1.2  # chosen by simulation: journal/grace-periods.md
_SQUARES = 3.0  # about what a sum of weights' squares is, over that sum


class Plan(default.Plan):
    has_findings = True

    def adapted(self, question: Question, plan: ScorePlan, counted: Counted) -> ScorePlan:
        patients = np.maximum(counted.patients, 1.0)
        stood_for = counted.surely("weights") * floats([WEIGHTS, np.ones(len(WEIGHTS))])
        mean_weights = total(stood_for * WEIGHTS) / np.maximum(total(stood_for), 1.0)
        control, treated = tidy(np.maximum(mean_weights * patients / total(patients), 1.0))
        shares = np.clip(counted.sums("choices") / total(patients), 0.0, 1.0)
        found = Findings(shares, *(np.append(1.0, each) for each in _of_ties(counted)))
        return replace(
            plan, design_effects=(control, treated), widening=WIDENING, findings=tidy(np.concatenate(found))
        )


def _of_ties(counted: Counted) -> tuple[Floats, Floats, Floats]:
    """`Findings.raised` and the two that follow it. journal/grace-periods.md has the trials."""
    unstarted, on_start, as_if, *later = np.maximum(counted.sums("ties"), 0.0)
    noise = counted.variances("ties")[0]
    on_start, as_if = (np.maximum(each - noise / np.maximum(each, 1.0), 0.0) for each in (on_start, as_if))
    unstarted, odds = np.maximum(unstarted, NOISE), total(on_start) / np.maximum(total(as_if), NOISE)
    ratio = as_if / unstarted
    of_as_if, of_unstarted = (np.sqrt(noise + _SQUARES * each) for each in (as_if, unstarted))
    error = np.sqrt(np.square(of_as_if) + np.square(ratio * of_unstarted)) / unstarted
    # If all of a day's starts came before its events, that ratio would be at least the later one, or 1.
    least = np.minimum((later[1] + 2 * NOISE) / (later[0] + 2 * NOISE), 1.0)
    after_starts = np.minimum((ratio + np.minimum(error, ratio / 2)) / least, 1.0)
    lowered = np.minimum(1 - after_starts + ratio, 1.0)
    surely = (as_if - 1.5 * of_as_if) / (unstarted + 1.5 * of_unstarted)
    return np.minimum(1 + after_starts * odds, MOST_RAISED), lowered, np.maximum(surely, 1.0)
