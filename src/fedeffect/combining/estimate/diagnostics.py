"""The checks beside every estimate. A site gets the same ones, as a network of one.

A check fails only on evidence that chance would not explain, or small sites would fail most of them. Limits
on balance and equipoise are OHDSI's. The others are judgements, which trade missed problems against warnings
that readers learn to ignore.
"""

from functools import cache

from fedeffect.combining.estimate.types import Diagnostic
from fedeffect.exact.maths import normal_quantile

LEAST_EQUIPOISE = 0.2  # the share of patients with a preference score from 0.3 to 0.7
LEAST_EFFECTIVE_SHARE = 0.1  # an arm's effective sample size, over its rows
MOST_LOSS_GAP = 0.05  # between the arms' shares of missing or censored outcomes
LEAST_FOLLOWED = 0.1  # of those with no event, the share followed to the horizon
FEW_EVENT_FREE = 0.05  # an arm with a smaller share of such patients has next to no follow-up to lack
MOST_CONTROL_RATIO = 0.05
"""A negative control's effect, over its risk without treatment."""
FALSE_ALARM = 0.01  # the level of a check's tests together, by Bonferroni's correction


def verdict(name: str, value: float, passes: bool, finding: str, consequence: str) -> Diagnostic:
    return Diagnostic(
        name, float(value), "pass" if passes else "fail", finding if passes else f"{finding} {consequence}"
    )


def unevaluated(name: str) -> Diagnostic:
    return Diagnostic(
        name, None, "not_evaluated", "There are too few patients to release the sums for this check."
    )


@cache
def critical(tests: int) -> float:
    return float(normal_quantile(1 - FALSE_ALARM / (2 * tests)))
