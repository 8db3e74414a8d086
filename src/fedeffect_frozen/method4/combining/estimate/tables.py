"""The tables behind the checks: each covariate's balance, and the arms' propensity scores."""

import math
from collections.abc import Sequence

import numpy as np

from ...combining.estimate.types import Balance, Overlap
from ...combining.sums.types import SiteSums
from ...exact.maths import Floats, total
from ...messages.request import ScoreRequest
from ...messages.score.balance_terms import BINS, balance_terms


def standardised_differences(sites: Sequence[SiteSums]) -> tuple[Floats, Floats] | None:
    """Standardised differences within sites, averaged by rows, and the weighted one's standard error."""
    parts = []
    for site in sites:
        if (differences := site.checks.balance) is not None and site.checks.support is not None:
            withheld = np.isnan(differences)
            rows = np.where(withheld[0], 0.0, site.rows)
            control, treated = (max(size, 1) for size in site.checks.support.effective)
            variance = (1 / control + 1 / treated) * max(site.rows / site.checks.balance_rows, 1.0)
            variance += site.checks.balance_noise
            parts.append([rows, *(np.where(withheld, 0.0, differences) * rows), variance * rows * rows])
    if not parts:
        return None
    rows, before, after, variance = total(np.array(parts), 0)
    rows = np.where(rows > 0, rows, np.nan)
    return np.array([before, after]) / rows, np.sqrt(variance) / rows


def balance(request: ScoreRequest, sites: Sequence[SiteSums]) -> tuple[Balance, ...]:
    if (found := standardised_differences(sites)) is None:
        return ()
    pairs = (
        [None if math.isnan(gap) else round(gap, 4) + 0.0 for gap in pair] for pair in found[0].T.tolist()
    )
    return tuple(
        Balance(term.name, *pair) for term, pair in zip(balance_terms(request.encoding), pairs, strict=True)
    )


def overlap(sites: Sequence[SiteSums]) -> Overlap | None:
    histograms = [site.checks.histogram for site in sites if site.checks.histogram is not None]
    if not histograms:
        return None
    control, treated = np.sum(histograms, axis=0).tolist()
    return Overlap(tuple(edge / BINS for edge in range(BINS + 1)), tuple(treated), tuple(control))
