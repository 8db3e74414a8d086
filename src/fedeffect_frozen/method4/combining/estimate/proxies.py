"""What an estimate says about its proxies."""

from collections.abc import Sequence

import numpy as np

from ...combining.estimate.types import BALANCE_LIMIT, Diagnostic
from ...combining.sums.types import SiteSums
from ...exact.maths import total

STRONG = 100.0
"""From about this strength, a Wald interval for a ratio holds its level whatever the confounding. It is a
judgement, well above the usual rule of 10 for a first-stage F."""


def proxy_diagnostics(sites: Sequence[SiteSums]) -> list[Diagnostic]:
    """The checks of the proxies, from sites' figures averaged by rows.

    A strength counts borrowed rows too.
    """
    found = [(site.rows, *site.checks.proxies) for site in sites if site.checks.proxies is not None]
    if not found:
        sentence = "There are too few patients to release the figures for this check."
        return [
            Diagnostic(name, None, "not_evaluated", sentence) for name in ("proxy_strength", "proxy_balance")
        ]
    rows, figures = np.array(found)[:, 0], np.array(found)[:, 1:].T
    correlation, strength, imbalance = (total(figures * rows) / total(rows)).tolist()
    related = (
        f"Given the covariates and the arm, the treatment and outcome proxies have a correlation of "
        f"{correlation:.2f}, and a strength (like a first-stage F) of {strength:,.0f}."
    )
    weak = (
        f" Under {STRONG:.0f} they are weak. The interval is widened for that, but even a slight effect of a "
        "treatment proxy on the outcome would bias it badly."
    )
    left = (
        f"After weighting, the arms' outcome proxies differ by {imbalance:.3f} SD more than chance explains."
    )
    unseen = " Either the treatment proxies miss a confounder, or the treatment affects an outcome proxy."
    strong, balanced = strength >= STRONG, imbalance <= BALANCE_LIMIT
    return [
        Diagnostic("proxy_strength", strength, "pass" if strong else "fail", related + weak * (not strong)),
        Diagnostic(
            "proxy_balance", imbalance, "pass" if balanced else "fail", left + unseen * (not balanced)
        ),
    ]
