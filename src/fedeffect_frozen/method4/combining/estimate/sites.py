"""Each site's entry in an estimate."""

from collections.abc import Mapping, Sequence

import numpy as np

from ...combining.estimate.attrition import attrition
from ...combining.estimate.contributors import Contributors
from ...combining.estimate.diagnostics import site_diagnostics
from ...combining.estimate.intervals import UPPER_95, around, reaches, spanning, with_bias
from ...combining.estimate.rare_values import floored
from ...combining.estimate.types import Interval, Site
from ...combining.transfer.posterior import LowRank
from ...exact.linalg import matmul
from ...exact.maths import Z_95, Floats, total
from ...messages.methods import SHARP_SITES
from ...messages.protocol import NonContributor

_QUANTILES, _SPANNING_QUANTILES = (0.973, 0.997), (0.955, 0.995)
"""The near and far quantiles of `_leaning`: for a 97% interval, and for the 95% one of methods 1 and 2. At
97%, a borrowed interval that is cut to it still covers: journal/sharp-intervals.md."""


def site_entries(
    network: Contributors,
    weights: Floats | LowRank,
    files: Mapping[str, tuple[str, int]],
    non_contributors: Sequence[NonContributor],
) -> tuple[Site, ...]:
    """Every site in the study, by name. `files` holds each summary's hash and size."""
    borrowing = network.borrowing
    bias = np.array([site.everyone.bias / site.everyone.weight for site in network.sums])
    lent = weights.times(bias) if isinstance(weights, LowRank) else matmul(weights, bias)
    margins = with_bias(Z_95, np.sqrt(borrowing.variance), total(np.abs(lent)))
    effects = floored(network.request, network.sums)
    sharp = SHARP_SITES.applies(network.request.method)
    quantiles = _QUANTILES if sharp else _SPANNING_QUANTILES
    usual, near, far = (reaches(effects, quantile).tolist() for quantile in (UPPER_95, *quantiles))
    entries = [Site(b.site, b.status, b.reason, expected_rows=b.rows) for b in non_contributors]
    for index, (name, sums) in enumerate(zip(network.names, network.sums, strict=True)):
        own = sums.everyone.estimate
        borrowed = around(borrowing.effect[index], margins[index])
        leaning = _leaning(own, near[index], far[index], float(borrowing.expected[index]))
        if sharp:
            borrowed = _cut(borrowed, leaning)
        valid = spanning(borrowed, leaning)
        discordant = network.discordant[index]
        entries.append(
            Site(
                site=name,
                status="discordant" if discordant else "included",
                reason=_discordance(own, borrowing.implied[index]) if discordant else None,
                rows=sums.rows,
                family=int(borrowing.family[index]) + 1,
                summary=files[name][0],
                summary_bytes=files[name][1],
                own=network.possible(around(own, usual[index])),
                effect=network.possible(valid),
                borrowed=network.possible(borrowed),
                attrition=tuple(attrition([sums])),
                diagnostics=tuple(site_diagnostics(network.request, sums)),
            )
        )
    return tuple(sorted(entries, key=lambda entry: entry.site))


def _leaning(centre: float, near: float, far: float, expected: float) -> Interval:
    """An interval that keeps its level whatever the truth, and is shortest when the others predict well.

    It follows Yu and Hoff (2018). A candidate effect on one side of `expected` is tested with nine tenths of
    the error rate in the tail that faces it. The prediction does not use this site's mean, so the level is
    exact.
    """
    low = min(max(expected, centre - far), centre - near)
    return Interval(centre, low, max(min(expected, centre + far), centre + near))


def _cut(borrowed: Interval, valid: Interval) -> Interval:
    """`borrowed`, cut to `valid`. It keeps a quarter of each side, so that its estimate stays inside it."""
    centre, least = borrowed.estimate, (borrowed.high - borrowed.estimate) / 4
    low, high = (
        max(borrowed.low, min(valid.low, centre - least)),
        min(borrowed.high, max(valid.high, centre + least)),
    )
    return Interval(centre, low, high)


def _discordance(own: float, implied: float) -> str:
    return (
        f"Its own patients give an effect of {own:.3g}, where the other sites imply {implied:.3g} for such "
        "patients. Its data may be biased or miscoded, or its effect may truly differ."
    )
