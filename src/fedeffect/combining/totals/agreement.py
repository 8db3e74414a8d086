"""What the sites' own effects and traits say: who borrows from whom, and who is unlike the rest.

It reads only the summaries' open parts, so it can decide which sites are opened together. A site's *level* is
its own effect less what is expected for its patients, so a different mix or baseline risk is no disagreement.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cache, lru_cache, partial
from itertools import compress
from typing import Literal, NamedTuple

import numpy as np

from fedeffect.combining.totals.baselines import Baselines
from fedeffect.combining.totals.batches import added
from fedeffect.combining.totals.copies import same_patients
from fedeffect.combining.totals.effect_function import symmetric
from fedeffect.combining.totals.figures import Pooled
from fedeffect.combining.totals.gaps import Gaps
from fedeffect.combining.totals.mirrors import Mirrors, Side
from fedeffect.combining.totals.omitted_bias import Foreseen
from fedeffect.combining.totals.reading import Reading
from fedeffect.combining.totals.stating import Contrast
from fedeffect.combining.totals.unseen_history import Divides
from fedeffect.combining.transfer.apart import FEWEST_SITES, contradict, division, lying_apart, seem_mirrored
from fedeffect.combining.transfer.discordance import MARGIN, judge
from fedeffect.combining.transfer.evidence import EvidenceSums, Flags, median
from fedeffect.combining.transfer.posterior import Borrowing, borrow
from fedeffect.combining.transfer.swaps import allowances_for_swaps
from fedeffect.exact.linalg import diagonal, dot
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score.sealed import REACHED
from fedeffect.messages.score.traits import patients_read, read_traits
from fedeffect.messages.sums import Total
from fedeffect.support.caching import cached_property

Standing = Literal["agreeing", "discordant", "apart", "exposed", "refused"]
"""A site is `apart` if it is unlike others that cannot overrule it. One that is `exposed` lacks a covariate,
and may have a bias that the others do not. One that is `refused` does not contribute."""

MOST_TIMES = 4.0
"""What a site lacks can explain up to so many times the bias that the models foresee, since they know only
the other sites' patients."""
_BORROWED_DEGREES = 4.0
_FAR_SHORTER = 4.0
_ABSURD = 1.0
"""Standard deviations of the outcome. Models that miss every site's effect by more say nothing of how the
sites differ. A shared bridge does that where the sites' proxies cancel."""
_IMPOSSIBLE = "Its sums give a risk far outside 0 to 1, so its models or its computation are at fault."


class Level(NamedTuple):
    """In standardised units."""

    estimate: float
    standard_error: float
    degrees_of_freedom: float
    allowance: float


@dataclass(frozen=True)
class Agreement:
    """Its arrays run over `names`, the sites that have an effect of their own and are not refused."""

    effects: dict[str, Reading]
    traits: dict[str, Total]
    gaps: Gaps
    standing: dict[str, Standing]
    """Of every site."""
    refused: dict[str, str]
    """With the reasons."""
    intercept: float
    """The value of the first feature of the modifiers."""
    has_majority: bool = True
    borrowing: Borrowing | None = None
    """Of the levels. It is None if no site has one."""
    is_outranked: bool = False
    """Whether a site lies apart only from the exposed ones, which cannot adjust for all that it does."""
    by_policy: Mapping[str, float] = field(default_factory=dict)  # as `Mirrors` gives it

    @classmethod
    def of(cls, request: PooledScore, summaries: Mapping[str, Message]) -> "Agreement":
        """The last one is kept, since the estimate needs that which grouped the sites."""
        return cls._of(request, tuple(sorted(summaries.items())))

    @staticmethod
    def forget() -> None:
        Agreement._of.cache_clear()

    @staticmethod
    @lru_cache(maxsize=1)
    def _of(request: PooledScore, ordered: tuple[tuple[str, Message], ...]) -> "Agreement":
        summaries = dict(ordered)
        effects = {}
        traits = {}
        impossible = {}
        for site, summary in summaries.items():
            if (found := read_traits(site, summary)).sums:
                traits[site] = found
            if (reading := own_reading(request, site, summary)) and reading.headline:
                effects[site] = reading
                if is_impossible(reading.headline):
                    impossible[site] = _IMPOSSIBLE
        own = {site: its.headline for site, its in effects.items() if its.headline}
        intercept = float(request.features.scales[0]) if request.features else 1.0

        def with_gaps(divides: Divides) -> Agreement:
            gaps = Gaps.of(request, summaries, own, divides)
            return Agreement(effects, traits, gaps, dict.fromkeys(summaries, "agreeing"), {}, intercept)

        # The models may have learned a bias from a scarce column's blanks, which must not explain it away.
        with_every_gap = cache(partial(with_gaps, lambda _: math.inf))
        unjudged = with_gaps(lambda sites: with_every_gap()._division(sites))
        in_cluster = request.plan.rows_in_cluster / request.plan.rows_each
        mirrors = Mirrors.of(request.header, traits, len(summaries), unjudged._sides(), in_cluster)
        arms = request.plan.headline.whom.rows
        kept = replace(unjudged, by_policy=mirrors.by_policy).without(mirrors.refused | impossible)
        return kept._judged(mirrors.doubts, min(arms) / sum(arms))

    def without(self, reasons: Mapping[str, str]) -> "Agreement":
        """With these sites refused. The others keep their standing, which may have fixed their batches."""
        kept = replace(
            self,
            effects={site: reading for site, reading in self.effects.items() if site not in reasons},
            traits={site: traits for site, traits in self.traits.items() if site not in reasons},
            standing=self.standing | dict.fromkeys(reasons, "refused"),
            refused={**self.refused, **reasons},
        )
        return replace(kept, borrowing=kept._borrowed())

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
        return self._baselines_by(self._among(self.sites("agreeing")))

    def _baselines_by(self, is_heard: Flags) -> Baselines:
        traits = list(map(self.traits.get, self.names))
        of_blanks = floats([self.gaps.foreseen.get(site, Foreseen()).blanks_baseline for site in self.names])
        return Baselines.of(self.own, traits, of_blanks, self.by_models, is_heard)

    @cached_property
    def _is_odd(self) -> Flags:
        return self._among(self.sites("discordant") + self.sites("apart"))

    @cached_property
    def by_models(self) -> Floats:
        """The effect that the shared models give each site's patients, or the usual one if they cannot."""
        of_blanks = [self.gaps.foreseen.get(site, Foreseen()).of_blanks for site in self.names]
        found = floats(list(map(_expected, self.own))) - of_blanks
        is_off_scale = self._among(self.gaps.off_scale)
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
        rows = self._rows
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
        rows = sum(self.gaps.rows[site] for site in self.standing if site not in self.refused)
        shares = self._rows * self._among(self.by_policy) / max(rows, 1)
        effects = estimates + self.expected[kept]
        return allowances_for_swaps(effects, estimates, errors * errors, by_policy[kept], shares[kept])

    @cached_property
    def copies(self) -> list[tuple[str, ...]]:
        return same_patients(self.traits, self.gaps.rows)

    @property
    def groups(self) -> dict[str, tuple[Standing, str]]:
        """Sites are opened together if these are equal. Either of two that lie apart may be the sound one."""
        apart = self.sites("apart")
        return {
            site: (its, site * (site in apart and len(apart) == 2)) for site, its in self.standing.items()
        }

    def sites(self, standing: Standing) -> list[str]:
        return [site for site, its in self.standing.items() if its == standing]

    def mean_over(self, sites: Collection[str], values: Floats) -> Floats:
        """Along the last axis, by rows. A site with no effect of its own is taken to have the usual value."""
        places = [self.places[site] for site in sites if site in self.places]
        usual = dot(values, self._rows) / max(float(total(self._rows)), 1.0)
        excess = dot(values[..., places] - floats(usual)[..., None], self._rows[places])
        return usual + excess / sum(self.gaps.rows[site] for site in sites)

    @cached_property
    def _rows(self) -> Floats:
        return floats([self.gaps.rows[site] for site in self.names])

    def expected_outcome(self, sites: Collection[str]) -> float:
        """The mean outcome that the shared models give these sites' patients, midway between the arms."""
        traits = [self.traits[site] for site in sites if site in self.traits]
        rows = floats([self.gaps.rows[each.sites[0]] for each in traits])
        means = floats([each.sums["expected outcomes"][0] / patients_read(each) for each in traits])
        return float(dot(rows, means)) / max(float(total(rows)), 1.0)

    def _among(self, sites: Collection[str]) -> Flags:
        chosen = set(sites)
        return np.array([site in chosen for site in self.names], bool)

    def _division(self, sites: Collection[str]) -> float:
        estimates, errors, _, _ = floats(self.levels).reshape(-1, len(Level._fields)).T
        return division(estimates, 1 / (errors * errors), self._among(sites))

    def _borrowed(self) -> Borrowing | None:
        """Discordant sites lend nothing, or they would bias their own replacement."""
        if not self.names:
            return None
        sums = _evidence(self.levels, self.own, self.intercept)
        sums.gram[self._among(self.gaps.shapeless)] = 0.0
        return borrow(sums, off_support=self._among(self.sites("discordant")))

    def _sides(self) -> dict[str, Side]:
        """Of two or more others. Only one site can be against them."""
        if len(self.names) < FEWEST_SITES:
            return {}
        estimates, errors, _, allowances = floats(self.levels).T
        mirrored = partial(seem_mirrored, estimates + self.expected, estimates, errors * errors, allowances)
        undoubted, doubted = mirrored(np.zeros(len(errors))), mirrored(np.ones(len(errors)))
        sides: dict[str, Side] = dict.fromkeys(compress(self.names, ~doubted), "with")
        if np.count_nonzero(undoubted) == 1:
            sides[self.names[int(np.argmax(undoubted))]] = "against"
        return sides

    def _judged(self, doubts: Mapping[str, float], smaller_arm: float) -> "Agreement":
        exposed = self.gaps.exposed(self.sites("agreeing"), smaller_arm)
        standing = dict(self.standing)
        standing.update((site, "exposed") for site in exposed)
        if self.borrowing is None:
            return replace(self, standing=standing)
        levels = self._excusing_gaps(exposed)
        # A site with a modifier on a scale of its own may have patients unlike any others.
        own = self.borrowing.effect + self.expected
        implied = self.borrowing.implied + self.expected
        is_mirrored = 2 * np.abs(own + implied) < np.abs(own - implied)
        by_scale = floats([MOST_TIMES * self.gaps.off_scale.get(site, 0.0) for site in self.names])
        by_scale[is_mirrored] = 0.0
        levels = _moved(levels, -self.baselines.explained(floats(levels)[:, 0] - self.borrowing.implied))
        found = judge(self.borrowing, _excused(levels, by_scale))
        apart = self._apart(levels, ~found.discordant, doubts) | found.outnumbered
        outranked: set[str] = set()
        for at in np.flatnonzero(found.discordant | apart).tolist():
            lacking = self._outranked_by(at, levels)
            standing[self.names[at]] = "discordant" if found.discordant[at] and not lacking else "apart"
            outranked |= lacking & self.gaps.foreseen.keys()
        standing.update((site, "exposed") for site in outranked if standing[site] == "agreeing")
        judged = replace(
            self, standing=standing, has_majority=found.has_majority, is_outranked=bool(outranked)
        )
        return judged.without({}) if (found.discordant | apart).any() else judged

    def _outranked_by(self, odd: int, levels: Sequence[Level]) -> set[str]:
        """Those with no vote against an odd one, since they lack a covariate or follow-up that it has.

        They keep their vote if the other sites that have it are clearly on their side.
        """
        assert self.borrowing is not None
        estimates, errors, _, _ = floats(levels).T
        gaps = estimates - self.borrowing.implied
        found: set[str] = set()
        for lacking in filter(None, [*self.gaps.outranked_by(self.names[odd]), self._shorter_than(odd)]):
            peers = ~self._among([*lacking, self.names[odd]])
            if not contradict(gaps[peers], errors[peers], gaps[odd], errors[odd]):
                found |= lacking - self.refused.keys()
        return found

    def _shorter_than(self, place: int) -> set[str]:
        """The sites that follow a far smaller share of their patients to the horizon than this one does."""
        if not self.own[place].totals.plan.is_survival:
            return set()
        reached = floats(list(map(_share_followed, self.own)))
        return set(compress(self.names, _FAR_SHORTER * reached < reached[place]))

    def _excusing_gaps(self, exposed: Sequence[str]) -> list[Level]:
        """A gap that a lacking covariate can explain is weighed as such, whichever side has more sites."""
        if not exposed:
            return self.levels
        is_exposed = self._among(exposed)
        is_fewer = is_exposed if 2 * np.count_nonzero(is_exposed) <= len(is_exposed) else ~is_exposed
        return _excused(self.levels, floats(is_fewer) * (MOST_TIMES * self.gaps.over(exposed).most))

    def _apart(self, levels: Sequence[Level], among: Flags, doubts: Mapping[str, float]) -> Flags:
        assert self.borrowing is not None
        estimates, errors, degrees, allowances = floats(levels)[among].T
        variances = errors * errors
        immaterial = allowances + MARGIN * self.borrowing.evidence.scaling.unit
        effects = (floats(self.levels)[:, 0] + self.expected)[among]
        # A site that miscounts its outcome has the usual ratio too.
        estimates = np.where(self.baselines.is_doubtful[among], effects - self.by_models[among], estimates)
        has_kin = self.borrowing.family.any() & (total(self.borrowing.shrinkages[0].in_core) > 0.5)
        found = np.zeros(len(levels), bool)
        doubted = floats([doubts.get(site, 0.0) for site in self.names])
        found[among] = lying_apart(estimates, variances, degrees, immaterial)
        found[among] |= seem_mirrored(effects, estimates, variances, immaterial, doubted[among])
        found &= (doubted >= 1) | ~has_kin
        return found


def _moved(levels: Sequence[Level], moves: Floats) -> list[Level]:
    pairs = zip(levels, moves.tolist(), strict=True)
    return [level._replace(estimate=level.estimate + move) for level, move in pairs]


def _excused(levels: Sequence[Level], excuses: Floats) -> list[Level]:
    pairs = zip(levels, excuses.tolist(), strict=True)
    return [level._replace(allowance=level.allowance + excuse) for level, excuse in pairs]


def own_reading(request: PooledScore, site: str, summary: Message) -> Reading | None:
    plan = request.own_plan(summary)
    if plan is None:
        return None
    totals = Pooled(plan, [request.own_total(site, summary, plan)])
    return Reading(totals, request.encoding, 0.0, remedy=request.question.design.remedy)


def is_impossible(effect: Contrast) -> bool:
    """Chance and noise can take a risk a little outside 0 to 1. Only a fault takes it further."""
    outside = np.abs(effect.arms.values - 0.5) - 0.5
    return effect.is_risk and bool((outside > 0.05 + 6 * np.sqrt(diagonal(effect.arms.covariance))).any())


def _expected(reading: Reading) -> float:
    expected = reading.totals.part("expected")
    assert expected is not None and reading.headline is not None
    return float(expected.values[0] / reading.headline.arms.denominators[0])


def _share_followed(reading: Reading) -> float:
    followed = reading.totals.part("followed")
    assert followed is not None
    least = 2 * np.sqrt(total(followed.variances[REACHED]))  # that noise could not give
    return max(float((total(followed.values[REACHED]) - least) / total(reading.rows)), 0.0)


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
