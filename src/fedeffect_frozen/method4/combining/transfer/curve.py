"""The effect as a function of the modifiers: over many sites' patients together, or at one site.

Constants that name no source are judgements, with no recorded tuning.
"""

from dataclasses import dataclass, replace

import numpy as np

from ...combining.transfer.evidence import (
    FOURIER,
    NAMED,
    Evidence,
    Flags,
    Scaling,
    choose_scaling,
    eliminate,
)
from ...combining.transfer.families import fit_families
from ...combining.transfer.logspace import shares
from ...combining.transfer.posterior import Borrowing
from ...exact.linalg import (
    cholesky,
    diagonal,
    dot,
    inverse,
    log_determinant,
    matmul,
    matvec,
    solve,
    solve_factored,
)
from ...exact.maths import Floats, exp, log, total
from ...messages.methods import MEASURED_VARIANCE

_GRID_POINTS = 9  # prior variances that are tried for each block of the basis
OMITTED_SHARES = (0.005, 0.4, 2.5)
"""The variance that the basis omits, as multiples of what its named, early Fourier and late Fourier terms
each explain. Chosen on simulated shapes: journal/profile-intervals.md."""
_BIAS_RIDGE = 0.003  # of a column's squares; a judgement, just enough for columns that are nearly alike
_SUPPORTED = 0.02  # the test of variation skips a column if earlier ones explain all but this share of it


@dataclass(frozen=True)
class Pooled:
    """Sums over the patients of one site or many. `gram` is sum psi psi', and `pull` sum psi x score."""

    gram: Floats
    pull: Floats
    noise: Floats
    """The covariance of `pull`, were the effect the same for everyone."""
    bias: Floats
    named: int
    missed: float = 0.0
    """The variance of the effect that sites measured off the basis, on the outcome's scale."""
    widening: float = 1.0
    """`noise[0, 0]` over the variance of the scores' total. `BasisSums.excess` takes it above 1."""
    shrinks_bias: bool = True
    follows_noise: bool = False
    """Whether a column's ridge is looser where the scores vary more, as in `_noisier`."""

    def centred(self, scaling: Scaling) -> Scaling:
        """The same scales, about these patients' means."""
        return replace(scaling, centre=np.r_[0.0, self.gram[0, 1:] / self.gram[0, 0]])


@dataclass(frozen=True)
class Curve:
    """tau(x) = level + (psi(x) - mix)' slope, with psi in the columns of `scaling` and tau in its unit."""

    scaling: Scaling
    mix: Floats
    slope: Floats
    covariance: Floats
    """Of (level, slope): the intercept's row and column belong to the level."""
    level: float
    omitted: float
    """The variance, over patients, of the part of the true effect that no slope can express."""
    bias: Floats
    with_level: Floats | None = None
    """The slopes' covariance with the level, where `covariance` lacks it. It only ever raises a variance."""
    at_a_step: Floats | None = None
    """The slopes of the bound on unseen outcomes, whose rise above its mean counts again."""
    averages_out: bool = False
    """Whether rows are whole levels, in which `omitted` sums to nothing but for patients whom sites hide. It
    then at most doubles a variance."""

    def at(self, psi: Floats) -> tuple[Floats, Floats, Floats]:
        """Effects on the outcome's scale, their standard errors, and their allowances for bias."""
        rows, unit = self.scaling.columns(psi) - self.mix, self.scaling.unit
        effect = self.level + dot(rows, self.slope)
        rows[:, 0] = 1.0
        variance = dot(matmul(rows, self.covariance), rows)
        variance += np.minimum(variance, self.omitted) if self.averages_out else self.omitted
        if self.with_level is not None:
            variance += np.maximum(2 * dot(rows, self.with_level), 0.0)
        allowance = total(np.abs(matmul(rows, self.bias.T)))
        if self.at_a_step is not None:
            allowance += np.maximum(dot(rows, self.at_a_step), 0.0)
        return unit * effect, unit * np.sqrt(variance), unit * allowance

    def through(self, mix: Floats, effect: float) -> "Curve":
        """The same slopes, shifted so that patients with this mean of psi have this mean effect."""
        return replace(self, level=self.level + (effect - self.at(mix[None])[0][0]) / self.scaling.unit)


def pooled_curve(sums: Pooled, *, loose: bool = False) -> Curve:
    """Ridge regression of the scores on the basis, averaged over both blocks' prior variances.

    Averaging matters for weak signals: the likeliest variance is then often zero, and would give
    intervals that rule out any variation. If `loose`, the named terms are hardly shrunk.
    """
    rows = sums.gram[0, 0]
    scaling, gram, pull, noise = _standardise(sums)
    columns, named = len(pull), sums.named
    # The ridge variances run from a twentieth of what these rows can detect to a whole score variance.
    ladder = exp(log(0.05 / rows) * (1 - np.arange(_GRID_POINTS) / (_GRID_POINTS - 1)))
    block = np.arange(1, columns) >= named
    of_named = ladder[-1:] if loose else ladder
    grid = np.where(block, ladder[None, :, None] / 4, of_named[:, None, None])
    grid = grid.reshape(len(of_named) * len(ladder), -1)
    if sums.follows_noise:
        grid = grid * np.maximum(diagonal(noise) / np.maximum(diagonal(gram), 1e-100), 1.0)[1:]
    lower = cholesky(gram[1:, 1:] + np.eye(columns - 1) / grid[:, None, :])
    slopes = solve_factored(lower, pull[1:, None])[..., 0]
    log_evidence = 0.5 * (dot(slopes, pull[1:]) - log_determinant(lower) - total(log(grid)))
    chance = shares(log_evidence)[:, None]
    slope = np.append(0.0, total(chance * slopes, 0))
    prior = np.diag(np.append(0.0, 1 / total(chance * grid, 0)))
    bread = inverse(gram + prior)
    scatter = np.pad(slopes, ((0, 0), (1, 0))) - slope
    covariance = matmul(matmul(bread, noise + prior), bread) + matmul((chance * scatter).T, scatter)
    # The scores choose the prior, and a flat curve says nothing of where an unseen bias lies.
    of_bias = bread if sums.shrinks_bias else inverse(gram + np.minimum(prior, _BIAS_RIDGE * rows))
    bias = matmul(scaling.sums(sums.bias), of_bias) / scaling.unit
    omitted = max(_omitted(gram, pull, named), sums.missed / (scaling.unit * scaling.unit))
    curve = Curve(scaling, np.zeros(columns), slope, covariance, float(pull[0] / rows), omitted, bias)
    # A bar on treatment is often a rule on a modifier, and a smooth fit has only half of a step at its edge.
    return curve if sums.shrinks_bias else replace(curve, at_a_step=np.append(0.0, bias[0, 1:]))


def _omitted(gram: Floats, pull: Floats, named: int) -> float:
    """A guess at the variance of the effect's part that is off the basis, from how fast its terms die away.

    A smooth effect leaves nothing to the last Fourier terms, whereas jumps and interactions spread over
    all terms, and so also over those that the basis lacks.
    """
    rows, columns = gram[0, 0], len(pull)
    joint = _bordered(gram / rows, pull / np.sqrt(rows))
    late = max(min((named + columns) // 2, columns - 8), named)
    signal = []
    for block in (range(1, named), range(named, late), range(late, columns)):
        explained, rank = eliminate(joint, block, 1e-4)
        # Chance alone explains `rank`, give or take sqrt(2 rank), and may hide some signal.
        signal.append(max(float(explained[0, -1, -1] - rank[0]), 0.0) + 0.3 * np.sqrt(2 * rank[0]))
    return float(dot(OMITTED_SHARES, signal) / rows)


def _bordered(matrix: Floats, vector: Floats) -> Floats:
    joint = np.pad(matrix, (0, 1))
    joint[-1, 1:-1] = joint[1:-1, -1] = vector[1:]
    return joint[None]


def site_curve(
    borrowing: Borrowing,
    site: int,
    network: Curve,
    sums: Pooled | None,
    restoring: Floats | None,
    *,
    loose: bool = False,
) -> Curve:
    """One site's curve.

    Its prior is the family's function without this site. The site's own sums update the slopes, and the curve
    passes through the site's borrowed effect. `sums` are the site's own, if they are to show how the errors
    of those two go together. `restoring` maps the psi that it sent to its patients' likely one. If `loose`,
    the family's named terms are hardly shrunk.
    """
    evidence, model = borrowing.evidence, borrowing.model
    guess, family, unit = model.guess, borrowing.labels[borrowing.family[site]], evidence.scaling.unit
    alone = 1.0 * (np.arange(evidence.sites) == site)
    looser = (
        _noisier(evidence.scaling, network.scaling) if MEASURED_VARIANCE.applies(evidence.method) else None
    )
    if loose and looser is not None:
        looser[: evidence.named] /= np.where(_are_measured(evidence, site), min(guess.ridge[0], 1.0), 1.0)
    others = fit_families(evidence, guess.core * (1 - alone)[:, None], guess.spread, guess.ridge, looser)
    mean, covariance = others.function(int(family))
    seen = model.forecast.misfit[:, site, family] / np.maximum(evidence.degrees[:, site], 1.0)
    in_tail = 1 - total(model.next.core[site])
    stray = guess.spread + in_tail * np.maximum(seen - evidence.variance[site], 0.0)
    own = np.where(np.arange(1, evidence.columns) < evidence.named, stray[NAMED], stray[FOURIER])
    prior = inverse(covariance[1:, 1:] + np.diag(own))
    weights = alone / evidence.variance[site]
    form = (evidence.weighted(NAMED, weights) + evidence.weighted(FOURIER, weights))[1:, 1:]
    mix = evidence.mix[site]
    if restoring is not None:
        form, mix = _restored(evidence.scaling, restoring, form, mix)
    posterior = inverse(prior + form[:-1, :-1])
    slope = np.append(0.0, matvec(posterior, matvec(prior, mean[1:]) + form[:-1, -1]))
    covariance = np.pad(posterior, (1, 0))
    covariance[0, 0] = borrowing.variance[site] / (unit * unit)
    ratio = network.scaling.unit / unit
    level, omitted = float(borrowing.effect[site] / unit), network.omitted * ratio * ratio
    curve = Curve(evidence.scaling, mix, slope, covariance, level, omitted, network.bias[:0])
    if sums is None:
        return curve
    with_level = matvec(posterior, matvec(form[:-1, :-1], _with_the_mean(sums, evidence.scaling)))
    return replace(curve, with_level=np.append(0.0, with_level))


def _restored(scaling: Scaling, restoring: Floats, form: Floats, mix: Floats) -> tuple[Floats, Floats]:
    """A site's form and mix under the map. Its own slopes then stand for those of the withheld flags too."""
    back = np.divide(1.0, scaling.scale, out=np.zeros(len(mix)), where=scaling.scale > 0)
    through = np.eye(len(form))
    through[:-1, :-1] = (scaling.scale[:, None] * restoring * back)[1:, 1:]
    mean = matvec(restoring, scaling.centre + back * mix)
    return matmul(matmul(through, form), through.T), scaling.columns(mean)


def _are_measured(evidence: Evidence, site: int) -> Flags:
    """The named columns that vary within some site, or between the others.

    Only the ridge bounds the rest, such as the blank of a modifier that this site alone lacks.
    """
    others = evidence.mix[evidence.mix_known & (np.arange(evidence.sites) != site)]
    within = diagonal(evidence.weighted(NAMED, np.ones(evidence.sites)))[:-1]
    return (within + total(np.square(others - others[:1]), 0) > 1e-6)[: evidence.named]


def _with_the_mean(sums: Pooled, scaling: Scaling) -> Floats:
    """The covariance of a site's unshrunk slopes with its mean score. Its noisiest patients drive both."""
    own, rows = sums.centred(scaling), sums.gram[0, 0]
    gram, noise = (own.products(each)[1:] / rows for each in (sums.gram, sums.noise))
    slopes = solve(gram[:, 1:] + _BIAS_RIDGE * np.eye(len(gram)), noise[:, :1])[:, 0]
    return np.asarray(slopes / (rows * own.unit * own.unit))


def _noisier(effective: Scaling, plain: Scaling) -> Floats:
    """How many times the usual variance the scores have along each column, and at least 1.

    Where outcomes vary more, effects do too. A ridge that the other columns set would shrink those away.
    """
    ratio = np.divide(effective.scale, plain.scale, out=np.ones(len(plain.scale)), where=plain.scale > 0)
    return np.square(np.maximum(ratio, 1.0))


def variation(sums: Pooled) -> tuple[float, int]:
    """The score statistic for "the effect does not vary with the basis", and its degrees of freedom."""
    _, _, pull, noise = _standardise(sums)
    rows = sums.gram[0, 0]
    explained, rank = eliminate(
        _bordered(noise / rows, pull / np.sqrt(rows)), range(1, len(pull)), _SUPPORTED
    )
    return float(explained[0, -1, -1]), int(rank[0])


def fill_unknown(psi: Floats, gram: Floats) -> Floats:
    """Replace each NaN by its linear prediction, over the pooled patients, from the row's known columns."""
    scaling = choose_scaling(gram, 1.0)
    correlation = scaling.products(gram) / max(gram[0, 0], 1.0)
    back = np.divide(1.0, scaling.scale, out=np.zeros(len(gram)), where=scaling.scale > 0)
    filled, unknown = psi.copy(), np.isnan(psi)
    for pattern in np.unique(unknown[unknown.any(1)], axis=0):
        rows, known = (unknown == pattern).all(1), ~pattern
        block = correlation[np.ix_(known, known)]
        weights = solve(block + 1e-4 * np.eye(len(block)), correlation[known])
        guess = scaling.centre + back * matmul(scaling.columns(psi[rows])[:, known], weights)
        filled[rows] = np.where(pattern, guess, psi[rows])
    return filled


def _standardise(sums: Pooled) -> tuple[Scaling, Floats, Floats, Floats]:
    """The scaling, and `gram`, `pull` and `noise` in its units, in which a row's score has variance 1."""
    unit = float(np.sqrt(sums.noise[0, 0] / sums.gram[0, 0]))
    scaling = choose_scaling(sums.gram, unit)
    gram = scaling.products(sums.gram)
    gram += np.diag(1e-9 * diagonal(gram))
    return scaling, gram, scaling.sums(sums.pull) / unit, scaling.products(sums.noise) / (unit * unit)
