"""What an estimate says about its proxies."""

from ...combining.estimate.types import BALANCE_LIMIT, Diagnostic
from ...combining.totals.diagnostics import verdict
from ...exact.message import Message
from ...messages.proximal.findings import Findings
from ...messages.proximal.moments import MomentPlan, Moments

_STRONG = 100.0
"""From about this strength, a Wald interval for a ratio holds its level whatever the confounding. It is a
judgement, well above the usual rule of 10 for a first-stage F."""


def proxy_diagnostics(request: Message) -> list[Diagnostic]:
    found = Findings.of(Moments.of(request), MomentPlan.of(request))
    strength = verdict(
        "proxy_strength",
        found.strength,
        found.strength >= _STRONG,
        "Given the covariates and the arm, the treatment and outcome proxies have a correlation of "
        f"{found.correlation:.2f}, and a strength (like a first-stage F) of {found.strength:,.0f}.",
        f"Under {_STRONG:.0f} they are weak. The interval is widened for that, but even a slight effect of a "
        "treatment proxy on the outcome would bias it badly.",
    )
    balance = verdict(
        "proxy_balance",
        found.imbalance,
        found.imbalance <= BALANCE_LIMIT,
        f"After weighting, the arms' outcome proxies differ by {found.imbalance:.3f} SD more than chance "
        "explains.",
        "Either the treatment proxies miss a confounder, or the treatment affects an outcome proxy.",
    )
    return [strength, balance]
