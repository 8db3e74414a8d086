"""From the Census to room for the weights."""

import numpy as np
from msgspec.structs import replace

from fedeffect.designs import plan as default
from fedeffect.designs.grace.sums import EARLY_TIES, MOST_RAISED, WAITED, WEIGHTS, Order
from fedeffect.exact.maths import Floats, floats, total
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
        ratios, (taken, other), doubt = _of_ties(counted, float(total(patients)), shares[WAITED])
        return replace(
            plan,
            design_effects=(control, treated),
            restores_lost=True,
            doubt=tidy([doubt])[0] * bool(question.follow_up),
            findings=tidy(np.concatenate([shares, ratios, *taken, *other, _after_choice(counted)])),
        )


def _after_choice(counted: Counted) -> Floats:
    """It is 1 unless the days of a start have too few events, as when an event prevents that day's start."""
    on_start, expected = np.maximum(counted.sums(EARLY_TIES), 0.0).T
    error = np.sqrt(counted.variances(EARLY_TIES)[:, 0] + on_start + 1)
    return np.minimum((on_start + error) / np.maximum(expected, 1.0), 1.0)


def _of_ties(counted: Counted, patients: float, waited: float) -> tuple[Floats, list[Order], float]:
    """`Findings.ratios`, its `orders`, and the plan's `doubt`. journal/grace-periods.md has the trials."""
    unstarted, on_start, as_if, *later, unstarted_last, stood_for = np.maximum(counted.sums("ties"), 0.0)
    noise = counted.variances("ties")[0]
    on_start, as_if = (np.maximum(each - noise / np.maximum(each, 1.0), 0.0) for each in (on_start, as_if))
    unstarted, odds = np.maximum(unstarted, NOISE), total(on_start) / np.maximum(total(as_if), NOISE)
    of_as_if, of_unstarted = (np.sqrt(noise + _SQUARES * each) for each in (as_if, unstarted))
    ratios = np.maximum((as_if - 1.5 * of_as_if) / (unstarted + 1.5 * of_unstarted), 1.0)

    # This ratio is the share of such events that came after the day's choice, times the drug's effect on its
    # first day. That effect is taken to lie between the later one and none.
    ratio = as_if / unstarted
    error = np.minimum(np.sqrt(np.square(of_as_if) + np.square(ratio * of_unstarted)) / unstarted, ratio / 2)
    effect = (later[1] + 2 * NOISE) / (later[0] + 2 * NOISE)
    through = np.maximum(np.array([patients - total(unstarted), patients * waited]), NOISE)
    orders, moves = [], []
    for share in (ratio + error) / np.minimum(effect, 1.0), ratio / np.maximum(effect, 1.0):
        after_choice = np.minimum(share, 1.0)
        raised = np.minimum(1 + after_choice * odds, MOST_RAISED)
        lowered = np.minimum(1 - after_choice + ratio, 1.0)
        gained = np.array([(raised - 1) * unstarted, (lowered - 1) * unstarted_last - stood_for / ratios])
        orders.append(Order(np.append(1.0, raised), np.append(1.0, lowered), 1 - total(gained) / through))
        moves.append(float(gained[1, 0] - gained[0, 0]))
    events = float(orders[0].raised[1] * unstarted[0] + later[0][0])
    return np.append(1.0, ratios), orders, (moves[1] - moves[0]) * max(1 - events / patients, 0.0) / events
