"""The sites' own effects, made comparable: the evidence that the detectors read, and who borrows from whom.

A site's *level* is its own effect less what is expected for its patients, so a different mix or baseline risk
is no disagreement.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from fedeffect.combining.totals.batches import added
from fedeffect.combining.totals.effect_function import symmetric
from fedeffect.combining.totals.judging.baselines import Baselines
from fedeffect.combining.totals.judging.findings import Finding, Verdicts
from fedeffect.combining.totals.judging.likely_swaps import allowances_for_swaps
from fedeffect.combining.totals.judging.miscoded_outcomes import Miscodings
from fedeffect.combining.totals.judging.missing_covariates import MissingCovariates
from fedeffect.combining.totals.judging.omitted_bias import Foreseen
from fedeffect.combining.totals.judging.shared_patients import same_patients
from fedeffect.combining.totals.reading import Reading
from fedeffect.combining.totals.sizes import Sizes
from fedeffect.combining.transfer.evidence import EvidenceSums, Flags, median
from fedeffect.combining.transfer.heterogeneity import division
from fedeffect.combining.transfer.posterior import Borrowing, borrow
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.score.traits import has_measurement, patients_read
from fedeffect.messages.sums import Total
from fedeffect.support.caching import cached_property

_BORROWED_DEGREES = 4.0
_ABSURD = 1.0
"""Standard deviations of the outcome. Models that miss every site's effect by more say nothing of how the
sites differ. A shared bridge does that where the sites' proxies cancel."""


class Level(NamedTuple):
    """In standardised units."""

    estimate: float
    standard_error: float
    degrees_of_freedom: float
    allowance: float


@dataclass(frozen=True)
class Agreement:
    """Its arrays run over `names`, the sites that have an effect of their own and are not excluded."""

    effects: dict[str, Reading]
    traits: dict[str, Total]
    missing: MissingCovariates
    verdicts: Verdicts
    intercept: float
    """The value of the first feature of the modifiers."""
    has_majority: bool = True
    by_policy: Mapping[str, float] = field(default_factory=dict)  # as `Reversals` gives it
    miscodings: Miscodings = field(default_factory=Miscodings)

    def given(self, findings: Sequence[Finding]) -> "Agreement":
        """The comparison again, with the sites standing as these further findings leave them."""
        if not findings:
            return self
        verdicts = self.verdicts.given(findings)
        return replace(
            self,
            effects={site: its for site, its in self.effects.items() if site not in verdicts.excluded},
            traits={site: its for site, its in self.traits.items() if site not in verdicts.excluded},
            verdicts=verdicts,
        )

    @property
    def sizes(self) -> Sizes:
        return self.missing.sizes

    @cached_property
    def names(self) -> tuple[str, ...]:
        return tuple(self.effects)

    @cached_property
    def places(self) -> dict[str, int]:
        return {site: at for at, site in enumerate(self.names)}

    @cached_property
    def own(self) -> tuple[Reading, ...]:
        return tuple(self.effects.values())

    @cached_property
    def expected(self) -> Floats:
        """The effect for each site's patients, at its own baseline."""
        baselines = self.baselines
        return self.by_models + np.where(self._is_odd, baselines.shifts_if_replaced, baselines.shifts)

    @cached_property
    def baselines(self) -> Baselines:
        return self._baselines_by(~self._is_odd)

    @cached_property
    def unbiased_baselines(self) -> Baselines:
        """As only the agreeing sites imply them."""
        return self._baselines_by(self.among(self.verdicts.sites("agreeing")))

    def _baselines_by(self, is_heard: Flags) -> Baselines:
        traits = list(map(self.traits.get, self.names))
        of_blanks = floats(
            [self.missing.foreseen.get(site, Foreseen()).blanks_baseline for site in self.names]
        )
        return Baselines.of(self.own, traits, of_blanks, self.by_models, is_heard)

    @cached_property
    def _is_odd(self) -> Flags:
        return self.among(self.verdicts.sites("discordant", "outlying"))

    @cached_property
    def by_models(self) -> Floats:
        """The effect that the shared models give each site's patients, or the usual one if they cannot."""
        of_blanks = [self.missing.foreseen.get(site, Foreseen()).of_blanks for site in self.names]
        found = floats(list(map(_expected, self.own))) - of_blanks
        is_off_scale = self.among(self.missing.off_scale)
        if not is_off_scale.all():
            found[is_off_scale] = np.median(found[~is_off_scale])
        own, errors, _, _ = floats([_level(each, 0.0) for each in self.own]).reshape(-1, len(Level._fields)).T
        if len(own) and (np.abs(found - own) > _ABSURD + 5 * errors).all():
            found[:] = np.median(own)
        return found

    @cached_property
    def levels(self) -> list[Level]:
        """Noise can make a small site's variance far too low, and so unsure that no gap would be beyond
        chance. So a low one is drawn towards that which is usual for its rows."""
        levels = list(map(_level, self.own, self.expected.tolist()))
        if not levels:
            return []
        estimates, errors, degrees, allowances = floats(levels).T
        rows = floats([self.missing.rows[site] for site in self.names])
        variances = errors * errors
        lacking = np.maximum(median(rows * variances) / rows - variances, 0.0)
        degrees = degrees + _BORROWED_DEGREES
        errors = np.sqrt(variances + lacking * _BORROWED_DEGREES / degrees)
        return [Level(*each) for each in np.column_stack([estimates, errors, degrees, allowances]).tolist()]

    @cached_property
    def by_swaps(self) -> Floats:
        """The allowances below the headline and above it, for the sites that no verdict has set apart."""
        kept = ~self._is_odd
        estimates, errors, _, _ = floats(self.levels).reshape(-1, len(Level._fields))[kept].T
        by_policy = floats([self.by_policy.get(site, 0.0) for site in self.names])
        sizes, verdicts = self.sizes.in_headline, self.verdicts
        in_all = math.fsum(sizes[site] for site in verdicts.everyone if site not in verdicts.excluded)
        shares = self._sizes * self.among(self.by_policy) / max(in_all, 1.0)
        effects = estimates + self.expected[kept]
        return allowances_for_swaps(effects, estimates, errors * errors, by_policy[kept], shares[kept])

    @cached_property
    def copies(self) -> list[tuple[str, ...]]:
        by_keys = not has_measurement(self.sizes.request.encoding)
        return same_patients(self.traits, self.missing.rows, self.sizes.arms if by_keys else None)

    def mean_over(self, sites: Collection[str], values: Floats) -> Floats:
        """Along the last axis, by the sites' part in the headline.

        A site with no effect of its own is taken to have the usual value.
        """
        places = [self.places[site] for site in sites if site in self.places]
        usual = dot(values, self._sizes) / max(float(total(self._sizes)), 1.0)
        excess = dot(values[..., places] - floats(usual)[..., None], self._sizes[places])
        return usual + excess / math.fsum(self.sizes.in_headline[site] for site in sites)

    @cached_property
    def _sizes(self) -> Floats:
        return floats([self.sizes.in_headline[site] for site in self.names])

    def expected_outcome(self, sites: Collection[str]) -> float:
        """The mean outcome that the shared models give these sites' patients, midway between the arms."""
        traits = [self.traits[site] for site in sites if site in self.traits]
        sizes = floats([self.sizes.in_headline[each.sites[0]] for each in traits])
        means = floats([each.sums["expected outcomes"][0] / patients_read(each) for each in traits])
        return float(dot(sizes, means)) / max(float(total(sizes)), 1.0)

    def among(self, sites: Collection[str]) -> Flags:
        chosen = set(sites)
        return np.array([site in chosen for site in self.names], bool)

    def division(self, sites: Collection[str]) -> float:
        """How clearly these sites' levels differ from the rest's, as a squared z score."""
        estimates, errors, _, _ = floats(self.levels).reshape(-1, len(Level._fields)).T
        return division(estimates, 1 / (errors * errors), self.among(sites))

    @cached_property
    def borrowing(self) -> Borrowing | None:
        """Of the levels, if any site has one. Discordant sites lend nothing, or they would bias their own
        replacement."""
        if not self.names:
            return None
        sums = _evidence(self.levels, self.own, self.intercept)
        sums.gram[self.among(self.missing.shapeless)] = 0.0
        return borrow(sums, off_support=self.among(self.verdicts.sites("discordant")))

    @property
    def spread(self) -> float | None:
        """The standard deviation of the sites' true levels, if there are two to compare."""
        return self.borrowing.spread if self.borrowing and len(self.names) > 1 else None


def _expected(reading: Reading) -> float:
    expected = reading.totals.part("expected")
    assert expected is not None and reading.headline is not None
    return float(expected.values[0] / reading.headline.arms.denominators[0])


def _level(reading: Reading, expected: float) -> Level:
    effect = reading.headline
    assert effect is not None
    return Level(effect.estimate - expected, effect.standard_error, effect.arms.degrees, effect.allowance)


def _evidence(levels: Sequence[Level], readings: Sequence[Reading], intercept: float) -> EvidenceSums:
    rows = floats([total(reading.rows) for reading in readings])
    own = floats([level.estimate for level in levels])
    variance = np.square([level.standard_error for level in levels])
    shapes = zip(*(_shape(reading, intercept) for reading in readings), strict=True)
    return EvidenceSums(rows, own, variance, *map(floats, shapes))


def _shape(reading: Reading, intercept: float) -> tuple[Floats, Floats, float, float]:
    """The regression of a site's departures on the modifiers: its Gram matrix and pull, and their noise."""
    parts = added(reading.totals.batches, "gram", "pull")
    if parts is None:
        return np.ones((1, 1)), np.zeros(1), 0.0, 0.0
    gram, pull = parts
    square = intercept * intercept
    noises = float(gram.variances[0]) / (square * square), float(pull.variances[0]) / square
    return symmetric(gram.values) / square, pull.values / intercept, *noises
