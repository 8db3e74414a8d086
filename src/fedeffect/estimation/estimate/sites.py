"""Each site's entry in an estimate, and the transfer matrix."""

from collections.abc import Mapping, Sequence

import numpy as np

from fedeffect.estimation.estimate.attrition import attrition
from fedeffect.estimation.estimate.diagnostics import site_diagnostics
from fedeffect.estimation.estimate.intervals import around, interval, reach, spanning, with_bias
from fedeffect.estimation.estimate.network import Network
from fedeffect.estimation.estimate.types import Interval, Site, Transfer
from fedeffect.estimation.protocol import Bystander
from fedeffect.estimation.score.moments import Effect
from fedeffect.exact.linalg import matmul
from fedeffect.exact.maths import Z_95, Floats, total

_NEAR, _FAR = 0.955, 0.995


def site_entries(
    network: Network, weights: Floats, files: Mapping[str, tuple[str, int]], bystanders: Sequence[Bystander]
) -> tuple[Site, ...]:
    """Every site in the study, by name. `files` holds each summary's hash and size."""
    borrowing = network.borrowing
    bias = np.array([site.everyone.bias / site.everyone.weight for site in network.sums])
    margins = with_bias(Z_95, np.sqrt(borrowing.variance), total(np.abs(matmul(weights, bias))))
    entries = [Site(b.site, b.status, b.reason, expected_rows=b.rows) for b in bystanders]
    for index, (name, sums) in enumerate(zip(network.names, network.sums, strict=True)):
        borrowed = around(borrowing.effect[index], margins[index])
        valid = spanning(borrowed, _leaning(sums.everyone, float(borrowing.expected[index])))
        discordant = network.discordant[index]
        entries.append(
            Site(
                site=name,
                status="discordant" if discordant else "included",
                reason=_discord(sums.everyone.estimate, borrowing.implied[index]) if discordant else None,
                rows=sums.rows,
                family=int(borrowing.family[index]) + 1,
                summary=files[name][0],
                summary_bytes=files[name][1],
                own=network.possible(interval(sums.everyone)),
                effect=network.possible(valid),
                borrowed=network.possible(borrowed),
                attrition=tuple(attrition([sums])),
                diagnostics=tuple(site_diagnostics(network.request, sums)),
            )
        )
    return tuple(sorted(entries, key=lambda entry: entry.site))


def transfer_matrix(names: tuple[str, ...], weights: Floats) -> Transfer:
    """Rounded to keep a large matrix small. Rounding running sums keeps each row's total at exactly 1."""
    scale = 1e8 if len(names) <= 200 else 1e5
    units = np.diff(np.rint(np.add.accumulate(weights, 1) * scale), prepend=0.0, axis=1)
    units += np.diag(scale - total(units))
    return Transfer(names, tuple(map(tuple, (units / scale + 0.0).tolist())))


def _leaning(own: Effect, expected: float) -> Interval:
    """A 95% interval whatever the truth, which is shortest when the other sites predict this one well.

    A candidate effect on one side of `expected` is tested with 4.5% in the tail that faces it and 0.5%
    in the other. The prediction does not use this site's mean, so the level is exact.
    """
    near, far, centre = reach(own, _NEAR), reach(own, _FAR), own.estimate
    low = min(max(expected, centre - far), centre - near)
    return Interval(centre, low, max(min(expected, centre + far), centre + near))


def _discord(own: float, implied: float) -> str:
    return (
        f"Its own patients give an effect of {own:.3g}, where the other sites imply {implied:.3g} for such "
        "patients. Its data may be biased or miscoded, or its effect may truly differ."
    )
