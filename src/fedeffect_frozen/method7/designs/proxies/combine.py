"""What an estimate says about its proxies."""

from collections.abc import Iterator
from itertools import compress

from ...combining.estimate.types import BALANCE_LIMIT, Diagnostic
from ...combining.totals.diagnostics import verdict
from ...designs import combine
from ...designs.proxies.findings import Findings
from ...designs.proxies.moments import MomentPlan, Moments
from ...designs.proxies.sums import WEAK_PROXIES
from ...exact.message import Message

_STRONG = 100.0
"""From about this strength, a Wald interval for a ratio holds its level whatever the confounding. It is a
judgement, well above the usual rule of 10 for a first-stage F."""


class Combine(combine.Combine):
    def diagnostics(self) -> Iterator[Diagnostic]:
        yield from _diagnostics(self.network.request.message)

    def omissions(self) -> Iterator[tuple[str, tuple[str, ...], str]]:
        network = self.network
        reason = "it has too few patients, or too weak proxies, to remove confounding"
        for at, name in enumerate(sorted(network.request.question.subgroups)):
            if sites := tuple(compress(network.sites, network.lacks[:, at] == WEAK_PROXIES)):
                yield f"subgroups.{name}", sites, reason


def _diagnostics(request: Message) -> list[Diagnostic]:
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
