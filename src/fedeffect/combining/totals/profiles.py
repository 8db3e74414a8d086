"""The effect for patients with given modifiers, each modifier's curve, and whether the effect varies at
all."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import reduce

import numpy as np

from fedeffect.combining.estimate.intervals import spanning, with_bias
from fedeffect.combining.estimate.types import Interval, ModifierPoint, Site
from fedeffect.combining.totals.batches import added
from fedeffect.combining.totals.effect_function import EffectFunction, Regression
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.reading import Reading
from fedeffect.combining.totals.stating import Contrast
from fedeffect.exact import linalg
from fedeffect.exact.maths import Z_95, Floats, chi2_tail, floats, t_quantile, total
from fedeffect.messages.cohort.encoding import Category, Codes
from fedeffect.messages.score.effect_features import UNIT, EffectFeatures
from fedeffect.messages.sums import COUNT_NOISE

_DOUBT = 0.5
"""How far, as a share of itself, the scores' variance may differ between kinds of patients."""
_LEAST_RATIO = 0.7
"""Patients whose scores vary little still get most of the usual variance, since the Fourier features do."""
_SEEN = 2.0  # standard deviations of the noise on a level's count


@dataclass(frozen=True)
class Fitted:
    """One reading's regression."""

    sums: Regression
    meat: Floats
    """The covariance of the plain terms' pull, which allows for scores that vary more in some patients."""
    headline: Contrast

    @classmethod
    def of(cls, reading: Reading, features: EffectFeatures) -> "Fitted | None":
        parts = added(reading.totals.batches, "gram", "pull", "meat")
        headline = reading.headline
        if parts is None or headline is None:
            return None
        gram, pull, meat = parts
        size = float(headline.arms.denominators[0])
        variance = headline.arms.sampling[0, 0] + headline.arms.sampling[1, 1]
        variance -= 2 * headline.arms.sampling[0, 1]
        sums = Regression(
            features.features,
            features.scales,
            _symmetric(gram.values),
            pull.values,
            math.sqrt(gram.variances[0]),
            math.sqrt(pull.variances[0]),
            float(variance) * size,
            reading.totals.plan.outcomes[0].spread,
        )
        if not sums.gram[0, 0] > sums.gram_noise:
            return None
        plain = sums.of(range(features.plain))
        return cls(sums, _steadied(_symmetric(meat.values), float(meat.variances[0]), plain), headline)

    def intervals(self, places: Sequence[int], values: Floats) -> list[Interval]:
        """From the features at these places, for each row of `values`. Their mean is the headline."""
        sums = self.sums.of(places)
        function = EffectFunction.fit(sums)
        chosen = values[:, list(places)]
        variance = function.cautious.variance(chosen) * self.relative_variance(places, values)
        errors = np.sqrt(variance + function.omitted + total(self.headline.arms.noise))
        critical = t_quantile(0.975, self.headline.arms.degrees)
        below, above = (with_bias(critical, errors, each) for each in self.headline.allowances)
        likely = self.headline.estimate + linalg.matvec(chosen - sums.mix, function.likely.mean)
        cautious = self.headline.estimate + linalg.matvec(chosen - sums.mix, function.cautious.mean)
        ends = np.stack([likely, np.minimum(cautious - below, likely), np.maximum(cautious + above, likely)])
        return list(map(Interval, *(ends * self.headline.scaling.scale).tolist()))

    def relative_variance(self, places: Sequence[int], values: Floats) -> Floats:
        """The sandwich variance of a regression on the plain terms, over the one that equal variances
        give."""
        plain = [at for at in places if at < len(self.meat)]
        sums = self.sums.of(plain)
        ridge = sums.ridge * np.eye(len(plain))
        influence = linalg.solve(sums.gram + ridge, values[:, plain].T).T
        robust = self.meat[np.ix_(plain, plain)] + sums.score_variance * ridge
        equal = sums.score_variance * (sums.gram + ridge)
        over, under = (total(linalg.matmul(influence, each) * influence) for each in (robust, equal))
        return np.maximum(over / under, _LEAST_RATIO)

    def wald(self) -> tuple[float, int]:
        """The statistic for the plain terms and each number's parabola, and its degrees."""
        features = self.sums.features
        bends = [at for at, each in enumerate(features) if each.kind == "slow" and not each.frequencies[0]]
        sums = self.sums.of([*range(len(self.meat)), *bends])
        level = np.zeros(len(sums.pull))
        level[0] = sums.pull[0] / sums.gram[0, 0]
        centring = np.eye(len(level))[1:] - np.outer(
            sums.gram[0, 1:] / sums.gram[0, 0], np.eye(len(level))[0]
        )
        pull = linalg.matvec(centring, sums.pull)
        covariance = linalg.matmul(linalg.matmul(centring, sums.pull_covariance(level)), centring.T)
        statistic = float(linalg.dot(pull, linalg.solve(covariance, pull)))

        plain = centring[: len(self.meat) - 1, : len(self.meat)]
        robust = linalg.matmul(linalg.matmul(plain, self.meat), plain.T)
        equal = sums.score_variance * sums.gram[: len(self.meat), : len(self.meat)]
        excess = robust - linalg.matmul(linalg.matmul(plain, equal), plain.T)
        relative = linalg.solve(covariance[: len(plain), : len(plain)], excess)
        return statistic / max(1 + float(total(linalg.diagonal(relative))) / len(plain), 1.0), len(pull)


@dataclass(frozen=True)
class Profiles:
    network: Network
    features: EffectFeatures
    fitted: Sequence[Fitted]
    """For each of the network's readings."""

    @classmethod
    def of(cls, network: Network) -> "Profiles | None":
        features = network.request.features
        if features is None:
            return None
        fitted = [
            each for reading in network.readings_of_like_patients if (each := Fitted.of(reading, features))
        ]
        return cls(network, features, fitted) if fitted else None

    def at(self, codes: Mapping[int, Codes]) -> list[Interval]:
        values = self.features.units(codes).T / UNIT
        return self._spanned(lambda fitted: fitted.intervals(range(values.shape[1]), values))

    def at_site(self, codes: Mapping[int, Codes], site: Site) -> list[Interval]:
        """The site's effect, moved as the network's is from the site's own mix of patients.

        The way that its effect varies may be as unlike the network's as the sites' levels are.
        """
        agreement = self.network.agreement
        fitted = self.fitted[0]
        mix = fitted.sums.mix
        if site.site in agreement.names:
            own = agreement.own[agreement.names.index(site.site)].totals.part("mix")
            assert own is not None
            mix = own.values / max(float(own.values[0]), COUNT_NOISE) * self.features.scales[0]
        values = self.features.units(codes).T / UNIT
        function = EffectFunction.fit(self._within_sites())
        spread = agreement.borrowing.spread if agreement.borrowing else 0.0
        variance = function.cautious.variance(values - mix)
        variance *= fitted.relative_variance(range(len(mix)), values)
        scale = fitted.headline.scaling.scale
        squares = np.square(Z_95 * scale) * (variance + function.omitted + spread * spread)
        effect = site.effect or site.borrowed
        assert effect is not None
        likely = effect.estimate + scale * linalg.matvec(values - mix, function.likely.mean)
        cautious = effect.estimate + scale * linalg.matvec(values - mix, function.cautious.mean)
        low = np.minimum(cautious - np.sqrt(squares + np.square(effect.estimate - effect.low)), likely)
        high = np.maximum(cautious + np.sqrt(squares + np.square(effect.high - effect.estimate)), likely)
        return list(map(self.network.possible, map(Interval, likely.tolist(), low.tolist(), high.tolist())))

    def _within_sites(self) -> Regression:
        """The first regression less the sites' levels, which would pass for effects of their mixes."""
        agreement = self.network.agreement
        sums = self.fitted[0].sums
        inside = {site for batch in self.network.readings[0].totals.batches for site in batch.sites}
        places = [at for at, site in enumerate(agreement.names) if site in inside]
        if agreement.borrowing is None or not places:
            return sums
        parts = (agreement.own[at].totals.part("mix") for at in places)
        mixes = floats([part.values for part in parts if part is not None])
        levels = agreement.borrowing.effect[places]
        levels = levels - linalg.dot(levels, mixes[:, 0]) / total(mixes[:, 0])
        return replace(sums, pull=sums.pull - linalg.matvec(mixes.T, levels))

    def curve(self, modifier: str) -> tuple[ModifierPoint, ...]:
        """The mean effect among patients with each value of a modifier, whatever their other modifiers."""
        request = self.network.request
        source = request.question.covariates.index(modifier)
        labels, codes = request.basis.points(source)
        if not labels:
            return ()
        at_points = {each: codes * (each == source) for each in self.features.sources}
        values = self.features.units(at_points).T / UNIT
        places = [at for at, each in enumerate(self.features.features) if {*each.sources} <= {source}]
        effects = self._spanned(lambda fitted: fitted.intervals(places, values))
        points = map(ModifierPoint, labels, effects)
        return tuple(
            point for point, is_seen in zip(points, self.seen(source, codes), strict=True) if is_seen
        )

    def seen(self, source: int, codes: Codes) -> np.ndarray:
        """Which of these values some patients surely had, if they are a category's."""
        if not isinstance(self.network.request.encoding.columns[source], Category):
            return np.ones(len(codes), bool)
        sums = self.fitted[0].sums
        places = [at for at in range(1, self.features.plain) if sums.features[at].sources == (source,)]
        flags = self.features.units({each: codes * (each == source) for each in self.features.sources})
        counts = sums.gram[0, places]
        first = sums.gram[0, 0] - total(counts)
        is_first_seen = first > _SEEN * sums.gram_noise * math.sqrt(1 + len(places))
        of_flag = ((flags[places] > 0) & (counts > _SEEN * sums.gram_noise)[:, None]).any(axis=0)
        return np.where(flags[places].any(axis=0), of_flag, is_first_seen)

    def variation(self) -> tuple[float, int, float]:
        """A test of whether the effect varies: its statistic, degrees of freedom and p-value."""
        statistic, degrees = self.fitted[0].wald()
        return statistic, degrees, chi2_tail(statistic, degrees)

    def _spanned(self, show: Callable[[Fitted], list[Interval]]) -> list[Interval]:
        by_row = zip(*map(show, self.fitted), strict=True)
        return [self.network.possible(reduce(spanning, found)) for found in by_row]


def _symmetric(upper: Floats) -> Floats:
    size = math.isqrt(2 * len(upper))
    matrix = np.zeros((size, size))
    matrix[np.triu_indices(size)] = upper
    return matrix + np.triu(matrix, 1).T


def _steadied(meat: Floats, noise_variance: float, plain: Regression) -> Floats:
    """The meat, at the scores' known variance, and drawn towards equal variances as far as its noise calls
    for."""
    equal = plain.score_variance * plain.gram
    doubt = np.square(_DOUBT * equal[0, 0])
    if not meat[0, 0] > 0:
        return equal
    return equal + doubt / (doubt + noise_variance) * (meat * (equal[0, 0] / meat[0, 0]) - equal)
