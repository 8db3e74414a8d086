"""From the sites' signs of their models' bias, what to take out of each site's scores and what to allow.

The multiples were fitted to simulated networks: journal/sharp-intervals.md.
"""

import math
from collections.abc import Sequence

import numpy as np

from fedeffect.estimation.nuisance import probe
from fedeffect.estimation.nuisance.bias import shares_expected
from fedeffect.estimation.request import ScoreRequest
from fedeffect.estimation.score.view import SiteSums
from fedeffect.exact.linalg import dot, matvec
from fedeffect.exact.maths import Floats, total

_REMOVED, _ALLOWED = 3.0, 2.6
"""The bias is from about half of what the probes measure to six times as much."""


def model_bias(request: ScoreRequest, sites: Sequence[SiteSums]) -> Floats:
    """(site, 2): the bias, and a signed allowance for its error."""
    rows, signs = np.array([site.rows for site in sites]), np.array([site.bias for site in sites]).T
    least, measured = signs[2:]
    if not (probed := measured != 0).any():
        largest = np.argmax(np.abs(matvec(signs[:3], rows)))
        return np.column_stack([matvec(signs[:2].T, shares_expected(request.message)), signs[largest]])
    # The sites share their models, so each probe measures much the same thing.
    read, variance = np.minimum(rows, probe.MOST_ROWS), rows * [site.everyone.variance for site in sites]
    seen, error = _pooled(measured[probed], (probe.FEATURES * variance / read / read)[probed])
    doubt = (
        max(_ALLOWED * abs(seen), float(dot(rows * probed, least) / total(rows * probed))),
        _REMOVED * error,
    )
    return np.full((len(sites), 2), [_REMOVED * seen, math.sqrt(dot(doubt, doubt))])


def _pooled(measures: Floats, variances: Floats) -> tuple[float, float]:
    """Their mean, drawn to zero as far as chance explains it, and its standard error."""
    shares = 1 / variances / total(1 / variances)
    mean = float(dot(shares, measures))
    variance = float(max(dot(shares * shares, variances), total(np.square(shares * (measures - mean)))))
    return mean * max(1 - variance / max(mean * mean, 1e-300), 0.0), math.sqrt(variance)
