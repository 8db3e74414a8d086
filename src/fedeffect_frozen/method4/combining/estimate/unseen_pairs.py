"""The bias of a profile where the sums cannot show what two flags do together.

The basis may have no room for their product, or sites may withhold it. An effect that needs both flags then
passes for a smaller one of each. So each flag's own effect says how large the joint one could be.
"""

import math
from collections.abc import Collection, Sequence
from itertools import combinations, compress

import numpy as np

from ...combining.sums.types import SiteSums
from ...combining.transfer.curve import Curve
from ...exact.linalg import dot, matmul, matvec, solve
from ...exact.maths import Z_95, Floats, normal_quantile, total
from ...messages.protocol import SMALLEST_CELL
from ...messages.score.basis import Basis, Pair

_BY_CHANCE = 0.5
"""A flag's own effect starts to count at the z score that so many of the flags would exceed by chance, and
counts in full from one more. journal/bugs/unseen-pairs-of-flags.md has the coverage and width."""
_SURELY_DUE = 5 * SMALLEST_CELL
"""If unrelated flags would put so many patients in every cell, an empty one is so by logic. A judgement."""
_CLOSE = 0.15
"""From this correlation one flag's effect may hide in the other's, so both count if either does. They do in
full from twice as much."""
_CORRELATION_ERROR = 2.0  # over the root of the rows; about its standard error, with the noise
_RIDGE = 1e-3  # of a column's variance, for columns that are nearly alike
_RAREST = 0.1  # of a flag's usual share, since a linear fit of its share among like patients can be negative


def pair_allowance(
    basis: Basis, sites: Sequence[SiteSums], curve: Curve, gram: Floats, psi: Floats
) -> Floats:
    """Each profile's largest allowance for one pair. A pair that it leaves unspecified needs none."""
    allowance = np.zeros(len(psi))
    sources = {
        at: term.source
        for at, term in enumerate(basis.terms, 1)
        if term.kind == "level" and min(gram[0, at], gram[0, 0] - gram[0, at]) >= SMALLEST_CELL
    }
    if len({source for at, source in sources.items() if not np.isnan(psi[:, at]).all()}) < 2:
        return allowance
    sizes, sure = (
        dict(zip(sources, each, strict=True)) for each in _own_effects(basis, curve, gram, sources)
    )
    mixes = np.array([site.basis.mix for site in sites if site.basis and site.basis.gram is not None])
    slack = _CORRELATION_ERROR / math.sqrt(gram[0, 0])
    for a, b in combinations(sources, 2):
        if sources[a] == sources[b] or not (sure[a] or sure[b]):
            continue
        correlation = _correlation(gram, (a, b))
        lent = max(sure[a], sure[b]) * min(max(abs(correlation) / _CLOSE - 1, 0.0), 1.0)
        own = np.maximum([sure[a], sure[b]], lent) * [sizes[a], sizes[b]]
        if not own.all():
            continue
        has_a, has_b = (psi[:, [a, b]] > 0.5).astype(int).T
        unseen = _unseen_share(basis, mixes, (a, b)) * ~np.isnan(psi[:, a] + psi[:, b])
        apart = sorted({*_without(basis, sources[a])} & {*_without(basis, sources[b])})
        nearby = _commoner(curve, gram, (a, b), apart, psi)
        for each in (correlation - slack, correlation + slack):
            shares = _shares(gram, (a, b), each)
            misses, local = _misses(shares), _misses(shares * nearby)
            joint = min(own[0] / total(misses, 0).min(), own[1] / total(misses).min(), curve.scaling.unit)
            missed = np.maximum(misses, local)[np.arange(len(psi)), has_a, has_b]
            allowance = np.maximum(allowance, unseen * joint * missed)
    return allowance


def _own_effects(basis: Basis, curve: Curve, gram: Floats, flags: Collection[int]) -> tuple[Floats, Floats]:
    """The most by which the effect differs with each flag among like patients, and how far that counts."""
    moments, gaps = curve.scaling.products(gram) / gram[0, 0], np.zeros((len(flags), len(gram)))
    for row, flag in enumerate(flags):
        others = _without(basis, basis.terms[flag - 1].source)
        rest = moments[flag] - matvec(moments[:, others], _slopes(moments, others, [flag])[:, 0])
        gaps[row] = rest * curve.scaling.scale[flag] / max(rest[flag], 1e-100)
    sizes, errors = np.abs(dot(gaps, curve.slope)), np.sqrt(dot(matmul(gaps, curve.covariance), gaps))
    least = float(normal_quantile(1 - _BY_CHANCE / len(flags)))
    sure = np.clip(sizes / np.maximum(errors, 1e-100) - least, 0.0, 1.0)
    return curve.scaling.unit * (sizes + Z_95 * errors), sure


def _slopes(moments: Floats, columns: list[int], flags: list[int]) -> Floats:
    """The regression of each flag on the columns."""
    block = moments[np.ix_(columns, columns)] + _RIDGE * np.eye(len(columns))
    return solve(block, moments[np.ix_(columns, flags)])


def _commoner(curve: Curve, gram: Floats, pair: Pair, others: list[int], psi: Floats) -> Floats:
    """How many times its usual share each cell has among patients with each profile's other modifiers.

    The fit lets a flag's effect vary with those, so it misses most in the cell that is rarest there.
    """
    scaling, flags = curve.scaling, [*pair]
    moments = scaling.products(gram) / gram[0, 0]
    slopes = _slopes(moments, others, flags)
    shift = matmul(np.nan_to_num(scaling.columns(psi)[:, others]), slopes) / scaling.scale[flags]
    usual = gram[0, flags] / gram[0, 0]
    a, b = np.maximum([1 - shift / (1 - usual), 1 + shift / usual], _RAREST).T
    # The usual shares already hold the correlation that comes through the other modifiers.
    through = float(dot(slopes[:, 0], moments[others, pair[1]]))
    return np.asarray(a[:, :, None] * b[:, None, :] * _shares(gram, pair, 0.0) / _shares(gram, pair, through))


def _without(basis: Basis, source: int) -> list[int]:
    """The columns that read other modifiers only. A subgroup may stand for this one."""
    terms = [
        at for at, term in enumerate(basis.terms, 1) if term.kind != "subgroup" and term.source != source
    ]
    is_apart = [{*pair} <= {*terms} for pair in basis.products]
    is_apart += [not each.flag or each.flag in terms for each in basis.sinusoids]
    return [0, *terms, *compress(range(1 + len(basis.terms), basis.size), is_apart)]


def _correlation(gram: Floats, pair: Pair) -> float:
    """Noise shrinks the covariances in `gram`, but leaves their ratios."""
    moments = gram[np.ix_([0, *pair], [0, *pair])] / gram[0, 0]
    spread = moments[1:, 1:] - moments[1:, :1] * moments[0, 1:]
    return float(spread[0, 1] / math.sqrt(max(spread[0, 0] * spread[1, 1], 1e-100)))


def _shares(gram: Floats, pair: Pair, correlation: float) -> Floats:
    """Each cell's share of the patients, by the first flag and the second."""
    a, b = gram[0, [*pair]] / gram[0, 0]
    both = min(max(a * b + correlation * math.sqrt(a * (1 - a) * b * (1 - b)), a + b - 1, 0.0), a, b)
    return np.reshape(np.maximum(_cells(1.0, a, b, both), SMALLEST_CELL / gram[0, 0]), (2, 2))


def _misses(shares: Floats) -> Floats:
    """The part of a joint effect that a fit with no product misses in each cell.

    It goes as one over the cell's share. So an empty cell takes it all, and nested flags leave none.
    """
    return np.asarray(1 / (shares * total(total(1 / shares))[..., None, None]))


def _cells(rows: Floats | float, a: Floats, b: Floats, both: Floats | float) -> Floats:
    return np.array([rows - a - b + both, b - both, a - both, both])


def _unseen_share(basis: Basis, mixes: Floats, pair: Pair) -> float:
    """The share of the patients whose site says nothing of the pair's product.

    A site at which a flag is constant hides nothing, if the other sites fill the cells that it lacks.
    """
    if pair not in basis.products:
        return 1.0
    rows, (a, b) = mixes[:, 0], mixes[:, [*pair]].T
    cells = _cells(rows, a, b, mixes[:, 1 + len(basis.terms) + basis.products.index(pair)])
    due = _due(rows, a, b)
    is_unseen = (cells.min(0) < SMALLEST_CELL) & (due < _SURELY_DUE)
    if 2 * total(cells).min() > max(_due(total(rows), total(a), total(b)), _SURELY_DUE):
        is_unseen &= due > 1e-6
    return float(dot(rows, is_unseen) / total(rows))


def _due(rows: Floats, a: Floats, b: Floats) -> Floats:
    """The patients that unrelated flags would put in the smallest cell."""
    return np.asarray(np.minimum(a, rows - a) * np.minimum(b, rows - b) / rows)
