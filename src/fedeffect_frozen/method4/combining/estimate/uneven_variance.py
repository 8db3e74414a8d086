"""Allows for the kinds of patient whose scores vary more than the rest's, as costs do in intensive care.

Each site sends how its squared scores vary with the basis. Pooled, that gives their variance as a linear
function of the basis. The covariance of the sums over the basis then needs the basis's third moments, which
no site sends, so made-up patients stand in for them. A variance is only ever raised.

The constants are judgements. journal/bugs/uneven-variance.md has the coverage and width that they give.
"""

from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from ...combining.sums.types import BasisSums, SiteSums
from ...combining.transfer.evidence import Scaling, choose_scaling
from ...exact.linalg import cholesky, dot, matmul, matvec, solve, solve_lower
from ...exact.maths import Floats, total
from ...exact.random import Stream
from ...messages.nuisance.problem import BLANK, CODE_LIMIT, CODE_UNIT
from ...messages.request import ScoreRequest
from ...messages.score.basis import UNIT, Basis

_PATIENTS = 4096  # that are made up
_LEAST_DRAWN, _LEAST_SHARE = 0.03, 1e-4  # a rare level is drawn more often, and weighted down to its share
_RIDGE = 1e-4  # on standardised columns, for those that others determine
_BETWEEN = 0.25
"""The share of the covariance between sites that is a ridge too. Where only sites differ, as in their number
of beds, a slope would otherwise be noise over next to nothing."""
_CHANCE = 2.0  # of a slope's squared standard errors, which are taken off its square
_SURE_LEVEL = 4.0  # the same for a site's mean variance, or the passes would feed on their own noise
_STEEPEST = 100.0  # the slope if one patient in 10,000 had all the variance
_LEAST_LEVEL = 0.2  # a floor on a site's fitted mean variance, over the network's
_PASSES = 4  # between the slopes and the sites' mean variances, each of which needs the other


@dataclass(frozen=True)
class _Columns:
    """All columns but the intercept, standardised. Subgroups come last, as modifiers may decide them."""

    scaling: Scaling
    order: list[int]

    def root(self, gram: Floats) -> Floats:
        """The Cholesky factor of their covariance, from a sum of psi psi'."""
        return cholesky(self.covariance(gram) + _RIDGE * np.eye(len(self.order)))

    def covariance(self, gram: Floats) -> Floats:
        moments = self.scaling.products(gram) / gram[0, 0]
        return (moments - moments[0][:, None] * moments[0])[np.ix_(self.order, self.order)]

    def scaled(self, covariances: Floats) -> Floats:
        return (covariances * self.scaling.scale)[..., self.order]

    def to_psi(self, mean: Floats, root: Floats) -> Floats:
        """The matrix that takes (1, whitened columns) to psi."""
        back, scale = np.zeros((len(mean), len(mean))), self.scaling.scale[self.order]
        back[:, 0] = mean
        back[self.order, 1:] = root * np.divide(1, scale, out=np.zeros(len(scale)), where=scale > 0)[:, None]
        return back


def with_measured_variance(request: ScoreRequest, sites: Mapping[str, SiteSums]) -> dict[str, SiteSums]:
    """The sites, with the `excess` and `effective` of each one's sums over the basis."""
    sent = {
        name: (basis, basis.gram, basis.squares)
        for name in sorted(sites)
        if (basis := sites[name].basis) and basis.gram is not None and basis.squares is not None
    }
    size, groups = request.basis.size, len(request.question.subgroups)
    if not sent or size == 1:
        return dict(sites)
    bases, grams, squares = zip(*sent.values(), strict=True)
    scaling = choose_scaling(total(np.array(grams), 0), 1.0)
    columns = _Columns(scaling, [*range(1 + groups, size), *range(1, 1 + groups)])
    precisions = np.array([1 / max(basis.squares_error, 1e-12) for basis in bases])
    weights, error = precisions / total(precisions), 1 / float(total(precisions))
    within = total(np.array([columns.covariance(gram) for gram in grams]) * weights[:, None, None], 0)
    mixes = np.array([scaling.columns(gram[0] / gram[0, 0])[columns.order] for gram in grams])
    gaps = (mixes - matvec(mixes.T, weights)).T
    root = cholesky(within + _BETWEEN * matmul(gaps * weights, gaps.T) + _RIDGE * np.eye(size - 1))

    def slopes(covariances: Floats) -> Floats:
        found = solve_lower(root, columns.scaled(matvec(covariances.T, weights))[:, None])[:, 0]
        return _beyond(np.clip(found, -_STEEPEST, _STEEPEST), _CHANCE * error)

    # A site's squares are over its own mean variance, which is larger where more of its patients vary much.
    apart, sure = solve_lower(root, gaps).T, np.ones(len(grams))
    for _ in range(_PASSES):
        measured = slopes(sure[:, None] * np.array(squares))
        above = matvec(apart, measured)
        by_chance = _SURE_LEVEL * error * total(apart * apart) * dot(sure * sure, weights)
        sure = np.maximum(1 + _beyond(above, by_chance), _LEAST_LEVEL)
    levels = np.maximum(1 + above, _LEAST_LEVEL)
    unforeseen = slopes(sure[:, None] * (np.array(squares) - np.array([_foreseen(b) for b in bases])))
    points, shares = _made_up(request.basis, columns, groups)
    whole, excess = (_raised(points, shares, each) for each in (measured, unforeseen))
    found = dict(sites)
    for name, basis, gram, level in zip(sent, bases, grams, levels, strict=True):
        site, own = sites[name], columns.root(gram)
        back = columns.to_psi(gram[0] / gram[0, 0], own)
        added = matmul(matmul(back, excess * (site.everyone.variance / level)), back.T)
        effective = _as_if_fewer(columns, gram, basis.scores, own, whole[1:, 1:] / level)
        found[name] = replace(site, basis=replace(basis, excess=added, effective=effective))
    return found


def _beyond(found: Floats, by_chance: Floats | float) -> Floats:
    """The figures, shrunk as far as chance explains their squares."""
    return found * np.maximum(1 - by_chance / np.maximum(found * found, 1e-100), 0.0)


def _foreseen(basis: BasisSums) -> Floats:
    """What `squares` would be, if the scores varied as the site's models predict."""
    if (shape := basis.variance) is None or not np.max(shape) < 1e4 * shape[0, 0]:
        return np.zeros(len(basis.mix))
    return np.asarray(shape[0] / shape[0, 0] - basis.mix / basis.mix[0])


def _made_up(basis: Basis, columns: _Columns, groups: int) -> tuple[Floats, Floats]:
    """(1, whitened columns) for patients with independent modifiers, and each one's share."""
    stream, mean, shares = Stream("uneven variance"), columns.scaling.centre, np.ones(_PATIENTS)

    def drawn(flags: list[int]) -> NDArray[np.intp]:
        """For each patient, 0 for none of these exclusive flags, or 1 + the place of one."""
        chances = np.maximum(np.r_[1 - total(mean[flags]), mean[flags]], _LEAST_SHARE)
        picks = stream.choice(np.maximum(chances, _LEAST_DRAWN), _PATIENTS)
        shares[:] *= np.minimum(chances / _LEAST_DRAWN, 1.0)[picks]
        return picks

    codes = {}
    for source in basis.covariates:
        terms = {at: t for at, t in enumerate(basis.terms, 1) if t.kind != "subgroup" and t.source == source}
        flags = {at: BLANK if t.kind == "blank" else t.level for at, t in terms.items() if t.kind != "number"}
        number = np.clip(np.rint(CODE_UNIT * stream.normal(_PATIENTS)), -CODE_LIMIT, CODE_LIMIT)
        picks = drawn([*flags]) if flags else np.zeros(_PATIENTS, np.intp)
        plain = number * (len(flags) < len(terms))
        codes[source] = np.where(picks == 0, plain, np.array([0, *flags.values()])[picks]).astype(np.int16)
    inside = np.array([drawn([1 + at]) for at in range(groups)], bool).reshape(groups, _PATIENTS)
    psi, shares = basis.units(codes, inside, {}) / UNIT, shares / total(shares)
    centred = columns.scaled(psi.T - matvec(psi, shares)).T
    root = cholesky(matmul(centred * shares, centred.T) + _RIDGE * np.eye(len(centred)))
    return np.vstack([np.ones(_PATIENTS), solve_lower(root, centred)]), shares


def _raised(points: Floats, shares: Floats, slopes: Floats) -> Floats:
    """The mean of z z' times the fitted variance's excess over its mean, for z = (1, whitened columns)."""
    return matmul(points * (shares * np.maximum(matvec(points[1:].T, slopes), 0.0)), points.T)


def _as_if_fewer(columns: _Columns, gram: Floats, scores: Floats, root: Floats, excess: Floats) -> Floats:
    """Sums that give the same slopes, and whose precision is right for scores of equal variance."""
    rows, mean = gram[0, 0], gram[0] / gram[0, 0]
    lost = solve(np.eye(len(root)) + excess, excess)
    joint = np.column_stack([gram - gram[0][:, None] * mean, scores - scores[0] * mean])
    whitened = solve_lower(root, columns.scaled(joint.T).T)
    removed = matmul(matmul(whitened.T, lost), whitened[:, :-1]) / rows
    return np.vstack([gram, scores]) - removed
