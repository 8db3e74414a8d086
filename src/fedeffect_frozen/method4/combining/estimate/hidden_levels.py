"""The bias of a profile from the few patients whose level a site withholds, and so counts as another."""

import math
from collections.abc import Sequence

import numpy as np

from ...combining.sums.types import SiteSums
from ...combining.transfer.curve import Curve
from ...exact.linalg import dot, matvec
from ...exact.maths import Floats, floats, total
from ...messages.cohort.encoding import Category
from ...messages.protocol import SMALLEST_CELL
from ...messages.request import ScoreRequest
from ...messages.score.baseline_terms import column_terms
from ...messages.score.basis import Basis
from ...messages.score.summary import FURTHEST_MEAN

_MOST_HIDDEN = 1.5 * SMALLEST_CELL  # about the mean threshold under which a site withholds a level
_BY_CHANCE = 1.5
"""Standard deviations of Table 1's noise, under which a count is taken for nobody. It counts in full from one
more. It is a judgement, since most categories have a code that is empty."""


def hidden_bias(basis: Basis, sites: Sequence[SiteSums], curve: Curve) -> Floats:
    """The sum of psi times the bias, if each site has as many such patients as those that show them."""
    sent = [site.basis for site in sites if site.basis is not None and site.basis.gram is not None]
    mixes = np.array([each.mix for each in sent])
    withheld = np.array([np.isin(np.arange(basis.size), each.levelled) for each in sent])
    usual = total(mixes * ~withheld, 0) / np.maximum(total(mixes[:, :1] * ~withheld, 0), 1.0)
    missing = withheld * ~withheld.all(0) * (mixes[:, :1] * usual - mixes)
    gains, bias = curve.scaling.unit * curve.scaling.scale * curve.slope, np.zeros(len(sent))
    for source in basis.covariates:
        if columns := [*basis.levels(source).values()]:
            counts = missing[:, columns]
            if source in basis.rests:  # where that is released, it has them all
                counts = counts * withheld[:, basis.rests[source], None]
            allowed = _MOST_HIDDEN / np.maximum(total(np.abs(counts)), _MOST_HIDDEN)
            bias += allowed * dot(counts, gains[columns])
    return total(bias[:, None] * mixes / mixes[:, :1], 0)


def unshown_allowance(request: ScoreRequest, sites: Sequence[SiteSums], psi: Floats) -> Floats:
    """Each profile's allowance for levels that every site withholds, and whose effect may thus be anything.

    Table 1 says how many such patients count as the reference level. A profile that leaves the modifier
    unspecified is for them too, and needs none.
    """
    basis, allowance = request.basis, np.zeros(len(psi))
    is_risk = request.question.outcome_type != "continuous"
    furthest = 1.0 if is_risk else FURTHEST_MEAN * request.encoding.outcome.scale
    sent = [site for site in sites if site.basis is not None and site.basis.gram is not None]
    withheld = [site.basis.levelled for site in sent if site.basis is not None]
    for source in basis.covariates:
        if levels := basis.levels(source):
            shown = {level: at for level, at in levels.items() if any(at not in each for each in withheld)}
            rest = basis.rests.get(source)
            hides = [rest is None or rest in each for each in withheld]
            share = _unshown_share(request, source, [*shown], sent, hides)
            is_reference = (psi[:, [*levels.values()]] >= 0).all(1) & (psi[:, [*shown.values()]] == 0).all(1)
            allowance += furthest * share * is_reference
    return allowance


def _unshown_share(
    request: ScoreRequest, source: int, shown: list[int], sites: Sequence[SiteSums], hides: Sequence[bool]
) -> float:
    """Of the patients who count as the reference, the share who have another level, and not a `shown` one."""
    terms, column = column_terms(request.encoding)[source], request.encoding.columns[source]
    assert isinstance(column, Category)
    others = np.ones(terms.whole.stop - terms.start, bool)
    places = [min(level, len(terms.levels) - 1) if level < len(column.levels) else -1 for level in shown]
    others[[0, *places]] = False
    cells = np.count_nonzero(others) * np.count_nonzero(~others) / len(others)
    hidden = variance = everyone = 0.0
    for site, is_hiding in zip(sites, hides, strict=True):
        if site.baseline is not None and site.baseline.comparable[source]:
            arms = floats(site.arm_rows)
            rows = matvec(site.baseline.means[0, :, terms.whole].T, arms)
            rows -= (total(rows) - site.rows) / len(rows)  # their known total shows some of the noise
            # Where it is the first level that few have, everyone counts as the other.
            fewer, more = sorted((float(rows[0]), float(total(rows * others))))
            hidden, everyone = hidden + fewer * is_hiding, everyone + (fewer + more if is_hiding else rows[0])
            variance += is_hiding * cells * float(dot(arms * arms, site.baseline.noise[0]))
    noise = math.sqrt(variance)
    weight = min(max(hidden / max(noise, 1e-9) - _BY_CHANCE, 0.0), 1.0)
    return min(weight * (hidden + noise) / max(everyone, 1.0), 1.0)
