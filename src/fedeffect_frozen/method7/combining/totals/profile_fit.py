"""What one reading's totals say of the effect for patients with given traits."""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace

import numpy as np

from ...combining.estimate.intervals import UPPER_95, with_bias
from ...combining.estimate.types import Interval
from ...combining.totals.barred_profiles import beyond_usual_allowance
from ...combining.totals.batches import added
from ...combining.totals.counts import least_shown
from ...combining.totals.effect_function import Regression, positive_part, symmetric
from ...combining.totals.effect_steps import SteppedFunction
from ...combining.totals.reading import Reading
from ...combining.totals.stating import Contrast
from ...exact import linalg
from ...exact.maths import Floats, floats, ramp, t_quantile, total
from ...messages.learner.problem import CODE_UNIT
from ...messages.score.effect_features import UNIT, EffectFeatures
from ...messages.score.effect_traits import SCORES, Bins, LevelTrait, NumberTrait, Trait
from ...support.caching import cached_property

_DOUBT = 0.5
"""How far, as a share of itself, the scores' variance usually differs between kinds of patients."""
_SURE = 2.0  # standard deviations of the noise
_LEAST_RATIO = 0.7
"""Patients whose scores vary little still get most of the usual variance, since the finer features do."""
_PROBES_CHANCE = 1.9
"""The probes' χ² passes so many times its degrees in one study of 200."""
_BEYOND_LAST_OCTAVE = 3.0
_EVIDENT = 1.5, 4.0
"""Squared z scores. Noise alone can give a few waves a variance of their own, so the last octave counts only
if its usual coefficient is evident, or the same traits' coarser ones are, as a jump's would be."""
_NEARBY = (-0.2, -0.1, 0.0, 0.1, 0.2)  # normal scores


@dataclass(frozen=True)
class ProfileSums:
    reading: Reading
    headline: Contrast
    features: EffectFeatures
    scores: Regression
    seen: frozenset[tuple[Trait, int]]
    """The counted bins that surely hold patients."""

    @classmethod
    def of(cls, reading: Reading, features: EffectFeatures) -> "ProfileSums | None":
        parts = added(reading.totals.batches, "gram", "pull", "bins")
        headline = reading.headline
        if parts is None or headline is None:
            return None
        upper, pull, counts = parts
        gram = symmetric(upper.values)
        gram_noise = math.sqrt(upper.variances[0])
        if not gram[0, 0] > gram_noise:
            return None
        sampling = headline.arms.sampling
        variance = (sampling[0, 0] + sampling[1, 1] - 2 * sampling[0, 1]) * headline.arms.denominators[0]
        centre = reading.totals.plan.headline.usual_effect / float(features.scales[0])
        scores = Regression(
            features.features,
            features.scales,
            gram,
            positive_part(gram),
            pull.values + centre * gram[0],
            gram_noise,
            math.sqrt(pull.variances[0]),
            float(variance),
            reading.totals.plan.outcomes[0].spread,
            centre,
        )
        is_seen = counts.values >= least_shown(float(counts.variances[0]), counts.min_cell)
        seen = frozenset(each for each, has in zip(features.counted, is_seen, strict=True) if has)
        return cls(reading, headline, features, scores, seen)

    def for_traits(self, traits: Collection[Trait]) -> "ProfileSums":
        """Under the models of all the subgroups if any of these traits needs some, or else the headline's.

        Where one family's models would do, what the other subgroups clearly add is taken back, and spanned.
        """
        subgroups = self.reading.totals.plan.subgroups()
        read = [subgroups[each.source] for each in traits if each.column is None]
        read = [each for each in read if each.population_plan.has_indicator]
        given = ProfileSums.of(self.reading.given_subgroups(0), self.features) if read else None
        if given is None or len({each.model_set for each in read}) > 1:
            return given or self
        return given._without(
            self.reading.whole_of(read[0]).by_subgroups, *map(self.reading.by_other_subgroups, read)
        )

    def _without(self, move: float, *in_subgroups: float) -> "ProfileSums":
        lowered = move / float(self.features.scales[0])
        pull = self.scores.pull - lowered * self.scores.gram[0]
        scores = replace(self.scores, pull=pull, centre=self.scores.centre - lowered)
        spanned = [0.0, move, *(move - each for each in in_subgroups)]
        below, above = self.headline.allowances
        headline = replace(self.headline, allowances=(below - min(spanned), above + max(spanned)))
        return replace(self, scores=scores, headline=headline)

    def places(self, traits: Collection[Trait]) -> list[int]:
        """Of the features that read only these traits, less those of blanks that next to nobody has."""
        empty = {trait.blank for trait in traits if (trait, 0) not in self.seen}
        features = self.features.features
        return [at for at in self.features.reading_only(traits) if empty.isdisjoint(features[at].shapes)]

    def relative_variance(self, places: list[int], influence: Floats) -> Floats:
        """The sandwich variance of some sums of the plain features' pulls, over that of equal variances.

        `influence` has a row for each sum. A ratio is drawn towards 1 as far as its noise calls for.
        """
        part = self.reading.totals.part("meat")
        assert part is not None
        meat = symmetric(part.values)
        if not meat[0, 0] > _SURE * math.sqrt(part.variances[0]):
            return np.ones(len(influence))
        square = np.ix_(places, places)
        equal = self.scores.positive[square] + self.scores.ridge * np.eye(len(places))
        under = _quadratic(equal * (meat[0, 0] / equal[0, 0]), influence)
        excess = _quadratic(meat[square], influence) / under - 1
        noise = 2 * part.variances[0] * np.square(total(influence * influence) / under)
        doubt = np.maximum(excess * excess - _SURE * _SURE * noise, _DOUBT * _DOUBT)
        return 1 + excess * doubt / (doubt + noise)

    def wald(self) -> tuple[float, int]:
        """The statistic for the plain features and each number's parabola, and its degrees."""
        features = self.features.features
        plain = [0]
        parabolas = []
        for trait in self.features.traits:
            places = self.places([trait])[1:]
            has_every_level = isinstance(trait, LevelTrait) and trait.size != 3
            plain += [at for at in places if features[at].kind == "plain"][has_every_level:]
            parabolas += [at for at in places if features[at].kind == "bend"][:1]
        sums = self.scores.of(plain + parabolas)
        centring = np.eye(len(sums.pull))[1:]
        centring[:, 0] = -sums.gram[0, 1:] / sums.gram[0, 0]
        if not len(centring):
            return 0.0, 0
        covariance = linalg.matmul(linalg.matmul(centring, sums.pull_covariance(sums.level)), centring.T)
        whitening = linalg.solve_lower(linalg.cholesky(covariance), centring)
        scores = linalg.matvec(whitening, sums.pull)
        leading = [at for at in plain if at < self.features.plain]
        ratios = self.relative_variance(leading, whitening[: len(leading) - 1, : len(leading)])
        ratios = np.append(np.maximum(ratios, 1.0), np.ones(len(scores) - len(ratios)))
        return float(total(scores * scores / ratios)), len(scores)


@dataclass(frozen=True)
class ProfileFit:
    """The regression on the traits that some profiles give, which averages over all the others."""

    sums: ProfileSums
    bins: Mapping[Trait, Bins]

    @cached_property
    def places(self) -> list[int]:
        return self.sums.places(self.bins)

    @cached_property
    def values(self) -> Floats:
        """(profiles, places)."""
        return self._values_at(self.bins)

    @cached_property
    def function(self) -> SteppedFunction:
        return SteppedFunction.fit(self.sums.scores.of(self.places), self.bins)

    def effects(self, values: Floats) -> tuple[Floats, Floats]:
        """Each profile's estimate and its interval's centre, at these values of the features."""
        function = self.function
        of_steps = linalg.matvec(values, function.of_steps) + function.sharp_part(self.bins, self.values)
        return function.smooth.likely.at(values) + of_steps, function.smooth.cautious.at(values) + of_steps

    @cached_property
    def _of_steps(self) -> Floats:
        return self.function.doubt(self.bins, self.values)

    def intervals(self) -> list[Interval]:
        headline = self.sums.headline
        errors = np.sqrt(self.variance(self.values))
        critical = t_quantile(UPPER_95, headline.arms.degrees)
        allowances = floats(headline.allowances)[:, None] + self.beyond_usual_allowance()
        below, above = with_bias(critical, errors, np.maximum(allowances, 0.0))
        likely, cautious = self.effects(self.values)
        likely += headline.correction
        ends = np.stack([likely, np.minimum(cautious - below, likely), np.maximum(cautious + above, likely)])
        return list(map(Interval, *(ends * headline.scaling.scale).tolist()))

    def variance(self, values: Floats) -> Floats:
        """Of each profile's error, if its effect is taken at these values of the features."""
        plain = [at for at in self.places if at < self.sums.features.plain]
        influence = self.sums.scores.of(plain).solved(self.values[:, : len(plain)].T).T
        ratios = np.maximum(self.sums.relative_variance(plain, influence), _LEAST_RATIO)
        of_fit = self.function.smooth.cautious.variance(values) + self._of_steps[0]
        return of_fit * ratios + self._too_fine() + self._probed()

    def beyond_usual_allowance(self) -> Floats:
        """(below and above, profiles)."""
        reading = self.sums.reading
        plan = reading.totals.plan
        unfollowed = np.zeros(len(self.values))
        for trait, bins in self.bins.items():
            if trait.column is None:
                further = reading.unfollowed(plan.subgroups()[trait.source]) - reading.unfollowed(
                    plan.headline
                )
                unfollowed = np.maximum(unfollowed, further * (bins == trait.bins(np.ones(1, np.int16))))
        barred = beyond_usual_allowance(reading, self.sums.scores, self.places, self.values)
        return unfollowed + barred + self._of_steps[1:]

    def _too_fine(self) -> Floats:
        """A jump has as much variance beyond the last wave as in the last octave, and in far less space."""
        features = [self.sums.features.features[at] for at in self.places]
        highest = {each.traits: each.order for each in sorted(features, key=lambda each: each.order)}
        is_last = floats(
            [
                each.order > max(highest[each.traits] / 2, 2) and _goes_on(each.traits, highest[each.traits])
                for each in features
            ]
        )
        likely = self.function.smooth.likely
        last_octave = likely.mean * is_last
        squares = np.square(likely.mean) / linalg.diagonal(likely.covariance)
        for traits in highest:
            own = floats([each.traits == traits for each in features])
            in_last = total(squares * own * is_last) / np.maximum(total(own * is_last), 1.0)
            evident = ramp([in_last, total(squares * own * (1 - is_last))], *_EVIDENT).max()
            last_octave[own > 0] *= math.sqrt(evident)
        scores = self.sums.scores.of(self.places)
        coarser = np.flatnonzero(is_last == 0).tolist()
        last_octave[coarser] -= scores.of(coarser).solved(
            linalg.matvec(scores.positive[coarser], last_octave)
        )
        moves = [linalg.matvec(self._values_at(_shifted(self.bins, by)), last_octave) for by in _NEARBY]
        return _BEYOND_LAST_OCTAVE * total(np.square(moves), 0) / len(_NEARBY)

    def _probed(self) -> float:
        """The variance over patients of a pattern that no feature follows, if the probes clearly show one."""
        probes = self.sums.features.probes
        if not probes.count or not {*probes.traits} <= {*self.bins}:
            return 0.0
        scores = self.sums.scores
        coefficients = self.function.smooth.cautious.mean + self.function.of_steps
        last = slice(-probes.count, None)
        left = scores.pull[last] - linalg.matvec(scores.gram[last][:, self.places], coefficients)
        by_chance = float(total(linalg.diagonal(scores.pull_covariance(coefficients))[last]))
        squares = float(linalg.dot(left, left))
        if squares < _PROBES_CHANCE * by_chance:
            return 0.0
        excess = (squares - by_chance) / probes.count
        return float(excess * probes.dilution / np.square(scores.rows * scores.scales[-1]))

    def _values_at(self, bins: Mapping[Trait, Bins]) -> Floats:
        return self.sums.features.units(bins)[self.places].T / UNIT


def _goes_on(traits: tuple[Trait, ...], order: int) -> bool:
    """Whether any of these has more values than waves up to this order can tell apart."""
    return any(isinstance(trait, NumberTrait) and trait.highest_order > order + 2 for trait in traits)


def _shifted(bins: Mapping[Trait, Bins], by: float) -> dict[Trait, Bins]:
    """With every number moved by so many normal scores."""
    moved = dict(bins)
    for trait, its in bins.items():
        if isinstance(trait, NumberTrait) and trait.column.continuous:
            moved[trait] = np.where(its, np.clip(its + round(by * CODE_UNIT), 1, len(SCORES)), 0)
    return moved


def _quadratic(matrix: Floats, rows: Floats) -> Floats:
    return total(linalg.matmul(rows, matrix) * rows)
