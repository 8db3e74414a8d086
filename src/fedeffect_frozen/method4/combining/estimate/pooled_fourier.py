"""The sites' sums over the shared Fourier features, pooled, and the intervals of an effect fitted to them.

Constants that name no source are judgements, with no recorded tuning.
"""

from dataclasses import dataclass, replace

import numpy as np

from ...combining.estimate.intervals import around, shrunk_intervals, spanning, with_bias
from ...combining.estimate.profiles import Fits, Profiles, pool
from ...combining.estimate.types import Interval
from ...combining.transfer.curve import Curve, fill_unknown, pooled_curve
from ...exact.linalg import dot, matmul, matvec, solve
from ...exact.maths import Z_95, Floats, floats
from ...messages.methods import EVERYONES_CURVES

AT_A_JUMP = 0.4
"""The error variance that is added for each unit of the fit's squared second differences. Sinusoids blur a
jump over a few cells, so most of their error lies there. Measured in journal/fourier-effects.md."""
ROUGHNESS = 0.02
"""The error that cutting modifiers into cells leaves at any sample size, as a share of the effect's standard
deviation. journal/fourier-effects.md has the coverage with it."""
_LEAST_WORTH = 0.25
"""With noise, the sums must be worth this share of their patients, or the small basis is used instead."""
_LEAST_VARIANCE = 0.2
"""A floor on `relative_variance`, since a linear fit can go negative."""


@dataclass(frozen=True)
class PooledFourierSums:
    """Means over the patients, with each site counting for less as its noise is larger."""

    margins: list[Floats]  # the share in each cell of each modifier
    mix: Floats  # of the features
    mix_noise: float  # the variance of each entry of that
    pull: Floats  # the features' covariance with the scores
    sampling: float  # times the features' covariance, it gives that of `pull` from sampling
    noise: float  # the variance that privacy adds to each entry of `pull`
    score_variance: float
    signal: float  # the variance of the effect over patients
    small_mix: Floats  # of the small basis
    weights: Floats  # of each site's rows, scaled so that they add up to the rows that they are worth

    @classmethod
    def of(cls, profiles: Profiles, weights: Floats) -> "PooledFourierSums | None":
        """The pool, with each site's rows weighted by `weights`.

        None if the sums are too few or too noisy.
        """
        network, features = profiles.network, profiles.network.request.basis.fourier
        wanted = dot(weights, [site.rows for site in network.sums])
        sent = [
            (place, weight, site, site.basis.mix, site.fourier)
            for place, (weight, site) in enumerate(zip(weights.tolist(), network.sums, strict=True))
            if weight and site.fourier and site.basis
        ]
        if not sent:
            return None
        places, given, sites, mixes, sums = zip(*sent, strict=True)
        rows, effects = floats([(site.rows, site.everyone.estimate) for site in sites]).T
        sampling = rows * rows * [site.everyone.variance for site in sites]
        cell_noise, mix_noise, score_noise = floats(
            [(s.cell_noise, s.mix_noise, s.score_noise) for s in sums]
        ).T
        weights = floats(given) * sampling / (sampling + 2 * score_noise)
        if (worth := dot(weights, rows)) < _LEAST_WORTH * wanted:
            return None
        weights /= worth
        squared, apart = weights * weights, effects - dot(weights, rows * effects)
        mix, from_gaps = matmul([weights, weights * apart], [each.mix for each in sums])
        cells, scores, small_mix = (
            matmul(weights[None], part)[0]
            for part in ([each.cells for each in sums], [each.scores for each in sums], mixes)
        )
        cells *= cells > 2 * np.sqrt(dot(squared, cell_noise))
        spread = profiles.patient_spread()  # what a Gram matrix gets wrong is in proportion to it
        used = np.zeros(len(network.sums))
        used[[*places]] = weights / dot(squared, rows)
        return cls(
            margins=np.split(cells, np.cumsum([axis.size for axis in features.axes])[:-1]),
            mix=mix,
            mix_noise=float(dot(squared, mix_noise)),
            pull=scores + from_gaps,
            sampling=float(dot(squared, sampling)),
            noise=float(dot(squared, score_noise + (apart * apart + spread * spread) * mix_noise)),
            score_variance=float(dot(weights, sampling)),
            signal=spread * spread,
            small_mix=small_mix,
            weights=used,
        )

    def intervals(
        self, profiles: Profiles, fits: Fits, psi: Floats, gaps: Floats, variances: Floats
    ) -> list[Interval]:
        """Each profile's interval, from its fitted gap to the mean effect.

        The small basis gives that mean, and the allowance for bias. With discordant sites, the interval also
        spans the curve that the small basis gives with them in.
        """
        consensus, everyone = profiles.curves[0], profiles.curves[-1]
        (level,), (error,), _ = replace(consensus, omitted=0.0).at(self.small_mix[None].copy())
        filled = fill_unknown(psi, profiles.population)
        (without, _, allowance), (with_them, _, _) = consensus.at(filled), everyone.at(filled)
        if EVERYONES_CURVES.applies(profiles.network.request.method) and (weighted := self._small(profiles)):
            # The weights change whom the gaps are for. The small basis shows by how much.
            curve, gram = weighted
            theirs, their_error, _ = curve.at(fill_unknown(psi, gram))
            own_error = replace(consensus, omitted=0.0).at(filled)[1]
            level = without - (theirs - curve.scaling.unit * curve.level)
            variances = variances + np.abs(their_error * their_error - own_error * own_error)
        allowance = allowance + profiles.unshown(psi)
        effect, errors = level + gaps, np.sqrt(error * error + variances)
        first = shrunk_intervals(effect, errors, allowance, *fits.unshrinking(filled))
        with_all = map(around, effect + with_them - without, with_bias(Z_95, errors, allowance))
        return list(map(spanning, map(profiles.network.for_all_patients, first), with_all))

    def _small(self, profiles: Profiles) -> tuple[Curve, Floats] | None:
        """The curve over the small basis, and its Gram matrix, with the sites weighted as they are here."""
        sums = pool(profiles.network, self.weights)
        return None if sums is None else (replace(pooled_curve(sums), omitted=0.0), sums.gram)


def modifier_columns(profiles: Profiles) -> list[int]:
    """The small basis's columns, less the subgroups' flags."""
    request = profiles.network.request
    return [0, *range(1 + len(request.question.subgroups), request.basis.size)]


def relative_variance(profiles: Profiles, psi: Floats) -> Floats:
    """The score's variance at these `modifier_columns`, over its mean, by linear regression on them."""
    sums, columns = profiles.sums, modifier_columns(profiles)
    gram = sums.gram[np.ix_(columns, columns)] / sums.gram[0, 0]
    slope = solve(gram + 1e-3 * np.eye(len(gram)), sums.noise[0, columns] / sums.noise[0, 0] * sums.widening)
    return np.maximum(matvec(psi, slope), _LEAST_VARIANCE)
