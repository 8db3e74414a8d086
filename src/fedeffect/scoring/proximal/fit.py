"""Fits both bridge functions at a site, for each fold from the other folds and the network's moments.

A site whose proxies are too weak refuses.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.exact.linalg import diagonal, dot, matvec
from fedeffect.exact.maths import Z_95, Floats, coarse, total
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.proximal.bridges import (
    BridgeMoments,
    Bridges,
    Sides,
    sides_of,
    solve,
    strength,
    two_stage,
)
from fedeffect.messages.proximal.pooled_moments import PooledMoments
from fedeffect.scoring.proximal.borrowing import Borrowed, borrow
from fedeffect.scoring.proximal.expansion import TermExpansion
from fedeffect.scoring.proximal.moment_sums import site_moments

_FIT_ROWS = 1 << 18  # a judgement, between time and the weakest proxies that can be used
_STRENGTH_A_TERM = 80.0
"""The proxies' strength that each term needs, or the instruments would fit the noise in the outcome proxies.
It was set by hand in the trials of journal/proximal-bridges.md."""

_TOO_WEAK = (
    "The proxies are too weak: given the covariates, its treatment proxies say too little about its outcome "
    "proxies. Name stronger proxies, or remove [proxies] and read the sensitivity bounds."
)


@dataclass(frozen=True)
class BridgeFit:
    kinds: int
    sides: Sides
    outcome: Floats  # (folds, 2, regressors): beta
    treatment: Floats  # (folds, 2, instruments): gamma
    faint: Floats  # (1 + measures,): the influence function of the two-stage fit in weak directions
    centres: Floats  # as in SiteMoments
    pairs: Floats
    doubt: Floats  # by arm: the allowance for bias, for each patient of the other arm
    noise: Floats  # by arm: the share of the outcome's residual variance still in Y - h, at most 1
    evidence: Floats  # the proxies' correlation here, their strength, and the imbalance left in them


def fit_bridges(
    expansion: TermExpansion, cohort: EncodedCohort, network: PooledMoments | None, limits: Limits
) -> BridgeFit:
    """Whether a site refuses, and how many terms it takes, never depends on its outcomes."""
    layout, usable = expansion.layout, expansion.recorded * cohort.rows >= 2 * limits.min_cell
    linear = sides_of(layout, 1, usable)
    if not len(linear.instruments) or not len(linear.regressors):
        side = "outcome" if len(linear.instruments) else "treatment"
        raise NotEstimable(f"Its {side} proxies are blank for all or nearly all of its patients.")
    site = site_moments(expansion, cohort, _FIT_ROWS)
    borrowed = borrow(site.whole, network, linear)
    whole, squared = borrowed.moments, strength(borrowed.moments.gram, linear)
    # Against the variance that is left, as in an F statistic: a few rows can show a close relation.
    if (squared * whole.gram_rows < linear.least_strength * (1 - squared)).any():
        raise NotEstimable(_TOO_WEAK)
    found = float((squared * whole.gram_rows).min())
    widths = np.array([sides_of(layout, kinds, usable).width for kinds in range(1, layout.kinds + 1)])
    kinds = max(int(np.count_nonzero(widths * _STRENGTH_A_TERM <= found)), 1)
    sides, count = sides_of(layout, kinds, usable), len(linear.regressors)
    gram, gram_rows, gap = site.even, site.even_rows, whole.gap
    if network and network.even_rows > site.even_rows:
        gram, gram_rows, gap = network.even, network.even_rows, network.moments.gap
    added, inverse = two_stage(gram, gram_rows, linear)
    start = np.pad(added, (0, len(sides.regressors) - count))
    overall, by_fold = (
        solve(m, sides, start) for m in (whole, borrow(site.held_out, network, linear).moments)
    )
    # The effect depends on the two-stage fit through the gap that this site's own bridges leave.
    left = overall.unbalanced(gap, whole.gram, sides)[:, :count]
    faint, (control, treated) = np.zeros(layout.linear), np.array(cohort.census.rows) / cohort.rows
    faint[linear.instruments] = matvec(inverse.T, control * left[1] - treated * left[0])
    own = dot(strength(site.whole.gram, linear), site.whole.gram_rows) / total(site.whole.gram_rows)
    evidence = [np.sqrt(own), (squared * borrowed.rows).min(), _imbalance(overall, whole, sides, count)]
    return BridgeFit(
        kinds,
        sides,
        by_fold.outcome,
        by_fold.treatment,
        faint,
        site.centres,
        site.pairs,
        _bias_allowance(overall, borrowed, sides, linear),
        _noise(overall, site.whole, sides),
        coarse(np.array(evidence), 5),
    )


def _bias_allowance(bridges: Bridges, borrowed: Borrowed, sides: Sides, linear: Sides) -> Floats:
    """By arm, an allowance for three errors that no variance shows.

    First, what the bridge adds to plain adjustment is a ratio, so Fieller's interval reaches further than
    Wald's. Its pole is moved up to just under the least strength, since a site that barely passed was
    probably lucky. Second, both bridges err together where they are borrowed from sites with unlike proxies.
    Third, where only plain adjustment corrects an imbalance, it may correct as little as half.
    """
    gram, gap = borrowed.moments.gram, borrowed.moments.gap
    added = np.abs(dot(bridges.outcome - bridges.plain, gap[:, sides.regressors]))
    strengths = np.maximum(strength(gram, linear) * borrowed.rows, linear.least_strength)
    fieller = Z_95 * Z_95 / (strengths - 0.9 * np.sqrt(linear.least_strength * strengths))
    unmended = np.abs(dot(bridges.plain, bridges.unbalanced(gap, gram, sides)))
    return added * (fieller + borrowed.misfit / 2) + unmended


def _noise(bridges: Bridges, own: BridgeMoments, sides: Sides) -> Floats:
    beta, phi = bridges.outcome, sides.regressors
    change = dot(beta, matvec(own.gram[:, phi[:, None], phi], beta) - 2 * own.gram[:, phi, 0])
    return np.clip(1 + change / np.maximum(own.gram[:, 0, 0], 1e-9), 0.01, 1.0)


def _imbalance(bridges: Bridges, moments: BridgeMoments, sides: Sides, linear: int) -> float:
    """The most, in standard deviations, by which an outcome proxy surely differs after weighting."""
    left = np.abs(bridges.unbalanced(moments.gap, moments.gram, sides))
    errors = np.sqrt(np.abs(diagonal(moments.gram))[:, sides.regressors] / moments.gap_rows[:, None])
    return float(np.clip((left - 3 * errors)[:, :linear].max(), 0.0, 100.0))
