"""What each site's sums say about an effect function tau(x) = psi(x)' beta.

Regressing a site's scores on the basis, one block of columns after another, splits its evidence into
three independent parts: its mean (the *level*), how its scores vary with the named terms, and what the
Fourier terms add (the two *shapes*). Each part is a quadratic form in (beta, -1): the mean square, over
the site's own patients, by which beta misses that part. So a site says nothing where it has no patients,
and patient mix is never mistaken for disagreement.
"""

from dataclasses import dataclass
from functools import cache

import numpy as np
from numpy.typing import NDArray

from ...exact.linalg import diagonal, matvec
from ...exact.maths import Floats, total

LEVEL, NAMED, FOURIER = PARTS = (0, 1, 2)
_SITES_IN_CACHE = 32
"""A batch small enough to stay in the cache, by judgement. It fixes the order of sums, and so the bits."""

Flags = NDArray[np.bool_]


@dataclass(frozen=True)
class EvidenceSums:
    """One row a site, on the outcome's scale. The basis is an intercept, named terms, then Fourier terms."""

    rows: Floats
    own: Floats
    """The mean score."""
    variance: Floats
    """The variance of `own`. It must be positive, and should be nearly independent of the error in `own`."""
    mix: Floats
    """Sum of psi; all zero for a site that sent none."""
    gram: Floats
    """Sum of psi psi'; all zero for a site that sent none."""
    pull: Floats
    """Sum of psi times the score; all zero where `gram` is."""
    named: int
    """Columns before the first Fourier term, the intercept included."""
    method: int


@dataclass(frozen=True)
class Scaling:
    """Columns are centred and scaled over the network, and effects are in units of a typical score SD."""

    centre: Floats
    scale: Floats
    unit: float

    def columns(self, psi: Floats) -> Floats:
        return (psi - self.centre) * self.scale

    def sums(self, raw: Floats) -> Floats:
        """`columns` for sums of psi times anything, along the last axis."""
        return (raw - raw[..., :1] * self.centre) * self.scale

    def products(self, raw: Floats) -> Floats:
        return self.sums(self.sums(raw).T)


@dataclass(frozen=True)
class Evidence:
    """`EvidenceSums` in the units of `scaling`."""

    scaling: Scaling
    named: int
    rows: Floats
    own: Floats
    variance: Floats
    mix: Floats
    """The mean of psi over the site's patients; the network's where it is not known."""
    mix_known: Flags
    forms: Floats
    """Each part's quadratic form: (part, site, packed upper triangle)."""
    degrees: Floats
    """(part, site): the directions in which the site has evidence."""
    method: int
    off_support: Flags | None = None
    """Sites that are forced into the tail, so that no other site borrows from them."""

    @property
    def sites(self) -> int:
        return len(self.rows)

    @property
    def columns(self) -> int:
        return self.mix.shape[1]

    def weighted(self, part: int, weights: Floats) -> Floats:
        """The sum of the sites' forms, as a full matrix whose last row and column belong to the scores."""
        packed = np.zeros(self.forms.shape[-1])
        for some in _batches(self.sites):
            packed += total(weights[some, None] * self.forms[part, some], 0)
        upper = _upper(self.columns + 1)
        matrix = np.empty((self.columns + 1, self.columns + 1))
        matrix[upper] = matrix.T[upper] = packed
        return matrix

    def misfit(self, part: int, beta: Floats) -> Floats:
        point = np.append(beta, -1.0)
        return np.maximum(self._inner(part, point[:, None] * point), 0.0)

    def uncertainty(self, part: int, covariance: Floats) -> Floats:
        """How much an error in beta with this covariance adds to each site's expected misfit."""
        return np.maximum(self._inner(part, np.pad(covariance, (0, 1))), 0.0)

    def gradient(self, part: int, beta: Floats) -> Floats:
        """(site, named column): the way in which each site pulls beta."""
        upper = _upper(self.columns + 1)
        position = np.empty((self.columns + 1, self.columns + 1), np.intp)
        position[upper] = position.T[upper] = np.arange(len(upper[0]))
        return -matvec(self.forms[part][:, position[: self.named]], np.append(beta, -1.0))

    def _inner(self, part: int, symmetric: Floats) -> Floats:
        packed = (symmetric * (2 - np.eye(len(symmetric))))[_upper(len(symmetric))]
        return np.concatenate([matvec(self.forms[part, some], packed) for some in _batches(self.sites)])


def weigh_evidence(sums: EvidenceSums) -> Evidence:
    # The unit is the median site's, so that one site in the wrong units cannot set it.
    unit = float(np.sqrt(median(sums.rows * sums.variance)))
    scaling = choose_scaling(total(sums.gram, 0), unit)
    known, counted = sums.mix[:, 0] > 0, np.maximum(sums.mix[:, 0], 1.0)
    mix = scaling.columns(np.where(known[:, None], sums.mix / counted[:, None], scaling.centre))
    mix[:, 0] = 1.0
    own = sums.own / scaling.unit
    size = mix.shape[1] + 1
    upper = _upper(size)
    forms, degrees = np.empty((3, len(own), len(upper[0]))), np.ones((3, len(own)))
    level = np.column_stack([mix, own])
    forms[LEVEL] = level[:, upper[0]] * level[:, upper[1]]
    for some in _batches(len(own)):
        rest = within_site(sums.gram[some], sums.pull[some], scaling) / counted[some, None, None]
        for part, block in ((NAMED, range(1, sums.named)), (FOURIER, range(sums.named, size - 1))):
            form, degrees[part, some] = eliminate(rest, block)
            forms[part, some] = form[:, upper[0], upper[1]]
    variance = sums.variance / (scaling.unit * scaling.unit)
    return Evidence(scaling, sums.named, sums.rows, own, variance, mix, known, forms, degrees, sums.method)


def choose_scaling(gram: Floats, unit: float) -> Scaling:
    """Centres and scales each column by the pooled Gram matrix. A constant column gets a scale of zero."""
    moments = gram / max(gram[0, 0], 1.0)
    variance = diagonal(moments) - moments[0] * moments[0]
    varies = variance > 1e-10 * diagonal(moments)
    scale = varies / np.sqrt(np.where(varies, variance, 1.0))
    centre = moments[0].copy()
    centre[0], scale[0] = 0.0, 1.0
    return Scaling(centre, scale, unit)


def within_site(gram: Floats, pull: Floats, scaling: Scaling) -> Floats:
    """Scaled sums of products of (psi, score) about each site's own means. The last corner stays zero."""
    sites, columns = pull.shape
    joint = np.zeros((sites, columns + 1, columns + 1))
    joint[:, :-1, :-1] = gram
    joint[:, -1, :-1] = joint[:, :-1, -1] = pull
    first = joint[:, 0].copy()
    joint -= first[:, :, None] * first[:, None, :] / np.maximum(first[:, 0], 1.0)[:, None, None]
    scale = np.append(scaling.scale, 1 / scaling.unit)
    joint *= scale[:, None] * scale
    joint[:, 0] = joint[:, :, 0] = joint[:, -1, -1] = 0.0
    return joint


def eliminate(rest: Floats, block: range, collinear: float = 1e-7) -> tuple[Floats, Floats]:
    """Regress a block of columns out of `rest`, in place. Returns what they explained, and their rank."""
    before, rank = rest.copy(), np.zeros(len(rest))
    for k in block:
        pivot = rest[:, k, k]
        usable = pivot > collinear * np.maximum(before[:, k, k], 1.0)
        row = rest[:, k, k:] * (usable / np.sqrt(np.where(usable, pivot, 1.0)))[:, None]
        rest[:, k:, k:] -= row[:, :, None] * row[:, None, :]
        rest[:, k] = rest[:, :, k] = 0.0
        rank += usable
    return before - rest, rank


def median(values: Floats) -> float:
    return float(np.sort(values)[(len(values) - 1) // 2])


def _batches(sites: int) -> list[slice]:
    return [slice(start, start + _SITES_IN_CACHE) for start in range(0, sites, _SITES_IN_CACHE)]


@cache
def _upper(size: int) -> tuple[NDArray[np.intp], ...]:
    return np.triu_indices(size)
