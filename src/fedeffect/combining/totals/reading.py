"""The effects that one set of batches gives, each with its allowance for bias."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from fedeffect.combining.estimate.figure import Figure, one_sided
from fedeffect.combining.estimate.intervals import UPPER_95
from fedeffect.combining.totals.batches import added
from fedeffect.combining.totals.cut_outcomes import Cut
from fedeffect.combining.totals.figures import UNSHARED, Pooled
from fedeffect.combining.totals.hazards import Course, LogRatio, RatioOf
from fedeffect.combining.totals.positivity import EMPTY, MOST_WITHOUT_CHOICE, emptiness
from fedeffect.combining.totals.ratios import TwoArms
from fedeffect.combining.totals.stating import AS_IT_IS, Contrast
from fedeffect.combining.totals.unlearned import weighting_move
from fedeffect.exact.maths import Floats, floats, ramp, total
from fedeffect.exact.monotone import rising_to_last
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.learner.bias_rule import further_move
from fedeffect.messages.score import sealed
from fedeffect.messages.score.plan import CURVE_EDGES, CURVE_POINTS, Measure
from fedeffect.study.conditions import Mask
from fedeffect.support.caching import cached_property

_FURTHEST_MEAN = 4.0
"""A continuous outcome's conditional mean is taken to lie within this many standard deviations of its overall
mean. It is a judgement, and sets the width of the bounds where an arm is empty."""

_SURE = 2.0  # standard deviations of the noise
_MANY_NOISES = 5.0
_NEARLY_ALL = 0.9, 0.99
FEW_EVENT_FREE = 0.05  # an arm with a smaller share of such patients has next to no follow-up to lack
_MANY_EVENT_FREE = 0.15
_MOST_LATE_RISE = 5.0
"""In the last few days, events are taken to come at most so many times as fast as before."""


@dataclass(frozen=True)
class Reading:
    totals: Pooled
    encoding: Encoding
    model_bias: float | None = None
    """For a site's own sums, which have no evidence of it: the network's, in standardised units."""
    unlearned: dict[int, float] = field(default_factory=dict)  # as `unlearned_shares` gives them
    remedy: str = ""  # the design's, for poor overlap

    def contrast(self, measure: Measure) -> Contrast | None:
        found = self.while_followed(measure)
        if found is None or not (unseen := self.unfollowed(measure)):
            return found
        below, above = found.allowances
        return replace(found, allowances=(below + unseen, above + unseen))

    def unfollowed(self, measure: Measure) -> float:
        """If follow-up stops short, any who were last seen with no event could have had it by the horizon."""
        shortness = max(self._shortness, self._own_shortness(measure)) * (
            measure.outcome_plan.kind == "survival"
        )
        if not shortness or (arms := self.totals.means(measure)) is None:
            return 0.0
        course = self.course(measure.plan.headline if measure.is_restated else measure)
        unseen = shortness * (1.0 if course is None else float(course.unseen().max()))
        if self._time_unseen < 1 and not self._own_shortness(measure):
            seen = arms.values + _SURE * np.sqrt(np.diag(arms.covariance))
            unseen = min(unseen, _MOST_LATE_RISE * max(float(seen.max()), 0.0) * self._time_unseen)
        return unseen

    def while_followed(self, measure: Measure) -> Contrast | None:
        """With the allowances of a figure that does not need patients to have reached the horizon."""
        arms = self.totals.means(measure)
        if arms is None:
            return None
        whole = self.whole_of(measure)
        below, above = (self.by_cutting(measure) + whole.extrapolated(measure)).tolist()
        if measure.outcome:
            scaling = AS_IT_IS if measure.is_risk else self.encoding.others[measure.outcome - 1]
            bias = self._bias_in(measure, f"evidence {measure.name}") + self._unlearned_bias(measure)
        else:
            scaling = self.encoding.outcome
            has_own = measure.is_restated or measure.population_plan.has_findings
            bias = self._bias_in(measure, f"evidence {measure.name}") if has_own else whole.bias
        bias += self.by_other_subgroups(measure)
        doubt = 0.0 if measure.outcome else (measure.plan.doubt or 0.0) * max(float(arms.values[0]), 0.0)
        for move in bias, doubt, -arms.imbalance:
            below, above = below + max(-move, 0.0), above + max(move, 0.0)
        return Contrast(arms, (below, above), scaling, measure.is_risk)

    def plain_ratio(self, ratio: RatioOf, measure: Measure) -> LogRatio | None:
        course = self.course(measure)
        return ratio(course) if course else None

    def log_ratio(self, ratio: RatioOf, measure: Measure, quantile: float = UPPER_95) -> Figure | None:
        """Of hazards or of rates, with its allowances."""
        found = self.plain_ratio(ratio, measure)
        contrast = self.while_followed(measure) if found else None
        if not (contrast and found and (figure := contrast.log_ratio(found, quantile))):
            return None
        if not measure.is_headline:
            return figure
        further = self.beyond_headline(self.ratio_by_subgroups(ratio), contrast.slope(found))
        return replace(figure, allowances=figure.allowances + further)

    def by_cutting(self, measure: Measure) -> Floats:
        """The allowances, below and above, for the values that the outcome's bounds cut."""
        cut, means = self.cut(measure.outcome), self.totals.part(f"means {measure.name}")
        if cut is None or means is None or (arms := self.totals.means(measure)) is None:
            return np.zeros(2)
        noise = np.sqrt(means.variances)
        weights = np.maximum(means.values, noise)[sealed.SQUARED_WEIGHTS] + 1e-12
        squares = np.diag(arms.sampling) * np.square(arms.denominators) + 1e-12
        return cut.allowances(self.rows, squares / weights, noise[sealed.SQUARED_NUMERATORS] / weights)

    def whole_of(self, measure: Measure) -> "Reading":
        """The reading whose headline has the same models as this measure."""
        return self if measure.model_set is None else self.given_subgroups(measure.model_set)

    @cached_property
    def given_subgroups(self) -> Callable[[int], "Reading"]:
        """Under a set of the subgroups' models."""
        return cache(lambda model_set: replace(self, totals=self.totals.given_subgroups(model_set)))

    @cached_property
    def by_subgroups(self) -> float:
        """How far adjusting for all the subgroups would raise the headline, if that is beyond chance.

        The data cannot tell whether their columns confound it, or follow from the treatment.
        """
        return self._move(lambda reading: reading.totals.means(reading.totals.plan.headline)).if_clear

    def moved_by_subgroups(self, arms_in: Callable[["Reading"], TwoArms | None]) -> float:
        """The same, for a figure of the curves. A bias may be large early, and gone by the horizon.

        Once the curve is clearly moved somewhere, a fainter move elsewhere is no longer taken for chance.
        """
        move = self._move(arms_in)
        if move.if_clear or not self._is_curve_moved:
            return move.if_clear
        return move.size + math.copysign(math.sqrt(move.noise), move.size)

    @cached_property
    def _is_curve_moved(self) -> bool:
        edges = range(len(self.totals.plan.headline.edges))
        return any(self._move(partial(Reading.risks_by, by=by)).if_clear for by in edges)

    def _move(self, arms_in: Callable[["Reading"], TwoArms | None]) -> "_Move":
        if not self.totals.plan.model_sets:
            return _Move()
        plain, given = arms_in(self), arms_in(self.given_subgroups(0))
        if plain is None or given is None:
            return _Move()
        control, treated = (given.values - plain.values).tolist()
        chance = _by_chance(plain.standard_error(), given.standard_error())
        return _Move(treated - control, chance, float(total(plain.noise + given.noise)))

    def risks_by(self, by: int) -> TwoArms | None:
        """The headline's, at the edge with this place."""
        return self.curve[by] if self.headline and self.course(self.totals.plan.headline) else None

    def ratio_by_subgroups(self, ratio: RatioOf) -> float:
        """The same, for the log of the headline's hazard ratio or rate ratio."""
        if not self.totals.plan.model_sets:
            return 0.0
        found, noise = [], 0.0
        for reading in self, self.given_subgroups(0):
            course = reading.course(self.totals.plan.headline)
            if course is None or (its := ratio(course)) is None:
                return 0.0
            found.append(its)
            share = total(course.rates.noise) / total(np.diag(course.rates.covariance))
            noise += float(share * np.square(its.standard_error))
        plain, given = found
        chance = _by_chance(plain.standard_error, given.standard_error)
        return _Move(given.estimate - plain.estimate, chance, noise).if_clear

    def beyond_headline(self, by_subgroups: float, share: float) -> Floats:
        """The further allowances of a figure that the subgroups move so, and that has this share of the
        headline's."""
        return np.maximum(one_sided(by_subgroups) - share * one_sided(self.by_subgroups), 0.0)

    def by_other_subgroups(self, measure: Measure) -> float:
        """The same for any measure. Where a subgroup's own move could be chance, it takes the cohort's."""
        whole, part = self.whole_of(measure), self.totals.part(f"adjusted {measure.name}")
        otherwise = 0.0 if measure.outcome else whole.by_subgroups
        if not (part and (arms := self.totals.means(measure))):
            return otherwise
        plain, given = (each.totals.means(measure.plan.headline) for each in (whole, self.given_subgroups(0)))
        if not (plain and given):
            return 0.0
        move, noise = (np.append(part.values, np.sqrt(part.variances)) / arms.denominators[0]).tolist()
        chance = _by_chance(plain.standard_error(), given.standard_error())
        chance *= arms.standard_error() / plain.standard_error()
        return float(move) if abs(move) > chance + _SURE * noise else otherwise

    def cut(self, outcome: int) -> Cut | None:
        """What this outcome's bounds cut. It is None for an event, and for a site's own sums."""
        counted = self.totals.part("cut")
        if counted is None or outcome >= len(counted.values):
            return None
        scaling = (self.encoding.outcome, *self.encoding.others)[outcome]
        return Cut(scaling, counted.values[outcome], float(counted.variances[outcome, 0]), counted.min_cell)

    def course(self, measure: Measure) -> Course | None:
        return self.totals.course(measure) if measure.has_hazards else None

    @cached_property
    def headline(self) -> Contrast | None:
        return self.contrast(self.totals.plan.headline)

    @property
    def rows(self) -> Floats:
        return self.totals.rows

    @property
    def eligible(self) -> Floats:
        """Each arm's rows, with any that were not matched."""
        counted = self.totals.part("eligible")
        return self.rows if counted is None else np.maximum(counted.values, self.rows)

    @cached_property
    def bias(self) -> float:
        """How far above the estimate, or below it if this is negative, one with no bias of the models' may
        lie."""
        if self.model_bias is not None:
            return self.model_bias
        headline = self.totals.plan.headline
        return self._bias_in(headline, "evidence") + self._unlearned_bias(headline)

    def _unlearned_bias(self, measure: Measure) -> float:
        share = self.unlearned.get(measure.outcome, 0.0)
        arms = self.totals.means(measure) if share else None
        return share * weighting_move(self.totals, measure, arms) if arms else 0.0

    def _bias_in(self, measure: Measure, part: str) -> float:
        evidence = self.totals.part(part)
        arms = self.totals.means(measure)
        if evidence is None or arms is None:
            return 0.0
        size = float(arms.denominators[0])
        return further_move(evidence.values / size, evidence.variances / (size * size))

    @cached_property
    def off_support(self) -> Floats:
        """For each arm, the rows of a kind of which it has nobody, as far as that is evident."""
        tails = self.totals.part("tails")
        return np.zeros(2) if tails is None else self._barred_rows(tails.values[sealed.UNLIKELY, :-1])

    @cached_property
    def excluded_off_support(self) -> Floats:
        """The same among those who count only for further outcomes, since they had the main one before."""
        if self.totals.part("tails excluded") is None:
            return np.zeros(2)
        return replace(self, totals=self.totals.with_parts({"tails": "tails excluded"})).off_support

    @property
    def _barred(self) -> Floats:
        return self.totals.barred(max((effect for _, effect in self.encoding.design_effects), default=1))

    def _barred_rows(self, in_tails: Floats) -> Floats:
        return floats((self._barred * in_tails).max(axis=0).clip(0.0))

    @cached_property
    def never_recorded(self) -> Floats:
        """For each arm, the rows of a kind whose main outcome it never records."""
        return self.never_recorded_of(0)

    def never_recorded_of(self, outcome: int) -> Floats:
        counted = self.totals.part(f"unrecorded 0.{outcome}" if outcome else "unrecorded")
        if counted is None:
            return np.zeros(2)
        unlikely = counted.values[sealed.UNLIKELY]
        noise = _SURE * np.sqrt(counted.variances[sealed.AGAINST_ODDS])
        is_empty = counted.values[sealed.AGAINST_ODDS] <= EMPTY * unlikely + noise
        return np.where(is_empty & (unlikely > _MANY_NOISES * noise), unlikely, 0.0)

    @cached_property
    def barred_bands(self) -> Floats:
        """For the part "unlikely", from 0 to 1: how surely the estimand needs such rows in an arm that has
        none of them."""
        tails = self.totals.part("tails")
        assert tails is not None
        barred = np.maximum.accumulate(self._barred[::-1])[::-1]
        barred[0] = np.maximum(barred[0], emptiness(tails, sealed.tail_chances(self.totals.plan))[0])
        estimand = self.totals.plan.headline.population_plan.estimand
        is_needed = np.array([estimand != "overlap", estimand == "ate"])
        return np.vstack([barred * is_needed, self.never_recorded > 0])

    @property
    def stops_short(self) -> bool:
        """Whether an arm lost many patients to follow-up, and had next to none who reached the horizon,
        though many would have."""
        return self._shortness > 0

    @cached_property
    def _shortness(self) -> float:
        """From 0 to 1, as more would have. That share is noisy, so an interval must not jump with it."""
        followed = self.totals.part("followed")
        if followed is None or not self.totals.plan.is_survival:
            return 0.0
        noise = _SURE * np.sqrt(followed.variances[sealed.REACHED])
        is_many = followed.values[sealed.UNKNOWN] > np.maximum(
            _MANY_NOISES * noise, MOST_WITHOUT_CHOICE * self.rows
        )
        reached, variance = followed.values[sealed.REACHED], followed.variances[sealed.REACHED]
        if last_seen := self.totals.part("last seen"):  # which counts them again
            share = variance / (variance + last_seen.variances[-1] + 1e-300)
            reached, variance = reached + share * (last_seen.values[-1] - reached), (1 - share) * variance
        # At two deviations, the noise would hide one empty arm in forty.
        is_short = is_many & (reached <= 1.75 * _SURE * np.sqrt(variance) + 0.5)
        if is_short.any() and (course := self.course(self.totals.plan.headline)):
            return _left_to_follow(course, is_short)
        return float(is_short.any())

    @cached_property
    def _time_unseen(self) -> float:
        """If each arm followed most of those with no event into the horizon's last tenth: what share
        of it they may lack on average. Otherwise it is 1."""
        parts = added(self.totals.batches, "last seen", "followed", "time at risk")
        if parts is None:
            return 1.0
        last_seen, followed, lived = parts
        late = total(last_seen.values[-2:], 0) - _MANY_NOISES * np.sqrt(total(last_seen.variances[-2:], 0))
        if (late <= np.maximum(total(followed.values, 0), 0.0) / 2).any():
            return 1.0
        middles = (np.arange(CURVE_POINTS - 1) + 0.5) / CURVE_POINTS  # for those who left earlier
        ends = np.append(middles, [1.0, 1.0])[:, None]
        noise = np.sqrt(total(ends * ends * last_seen.variances, 0) + lived.variances)
        lacked = total(ends * last_seen.values, 0) - lived.values + 2 * _SURE * noise
        return float(np.clip((lacked / late).max(), 0.0, CURVE_EDGES[0]))

    def _own_shortness(self, measure: Measure) -> float:
        """The same, for an outcome or subgroup whose follow-up runs out while the headline's goes on."""
        own, main = self.course(measure), self.course(self.totals.plan.headline)
        if measure.is_headline or not (own and main):
            return 0.0
        noise = np.sqrt(own.exposed_noise[:, -1]) + 1e-6
        if_alike = main.exposed[:, -1] * own.exposed[:, 0] / main.exposed[:, 0] * own.unseen()
        is_short = (own.exposed[:, -1] <= 1.75 * _SURE * noise) & (if_alike > 2 * _MANY_NOISES * noise)
        return _left_to_follow(own, is_short) if is_short.any() else 0.0

    @cached_property
    def curve(self) -> list[TwoArms]:
        """The headline's risks at each of its edges. They never fall, and lead to the doubly robust ones."""
        course = self.course(self.totals.plan.headline)
        risks = self.totals.means(self.totals.plan.headline)
        assert course and risks
        risks = replace(risks, values=np.clip(risks.values, 0.0, 1.0))
        shares = course.accrued_unseen() if self.curve_shortfall.any() else course.accrued_gap(risks)
        points = course.curve(risks, shares * (not self.stops_short))
        values = floats([each.values for each in (*points, risks)]).T
        variances = floats([np.diag(each.covariance) for each in (*points, risks)]).T
        rising = floats([*map(rising_to_last, values, variances)]).T
        # Once an arm seems to have nobody left, its hazards have no variance. Some may be left all the same.
        noise = np.maximum([each.noise for each in points], risks.noise * ramp(rising[:-1], *_NEARLY_ALL))
        return [replace(each, values=rising[at], noise=noise[at]) for at, each in enumerate(points)]

    @cached_property
    def curve_shortfall(self) -> Floats:
        """How far each arm's doubly robust risk is above the end of its weighted curve, as a share of that.

        No weight makes up for hospitals that stop short, so the curve's late part is of the others' patients.
        It is 0 unless some do, and the gap is beyond chance.
        """
        unseen = self.totals.part("unseen 0.0")
        course = self.course(self.totals.plan.headline)
        risks = self.totals.means(self.totals.plan.headline)
        if (
            not (unseen and course and risks)
            or (unseen.values <= _MANY_NOISES * np.sqrt(unseen.variances)).all()
        ):
            return np.zeros(2)
        end = course.risks(len(course.edges) - 1)
        gap = risks.values - end.values
        chance = risks.noise + end.noise + UNSHARED * np.diag(risks.sampling + end.sampling)
        is_sure = (gap * gap > _SURE * _SURE * chance).any()
        return is_sure * gap / np.maximum(end.values, np.sqrt(chance))

    @cached_property
    def trimmed(self) -> float:
        """The most of the population that a figure without an outcome model leaves out."""
        counted = self.totals.part("trimmed")
        arms = self.totals.means(self.totals.plan.headline)
        if counted is None or arms is None or counted.values[0] < _SURE * math.sqrt(counted.variances[0]):
            return 0.0
        return min(float(counted.values[0] / arms.denominators[0]), 1.0)

    def extrapolated(self, measure: Measure) -> float:
        """Manski's bound on the error in the models' guess for those rows."""
        whom = measure.population_plan
        off_support = self.off_support if whom.subgroup is None else self._off_support_in(measure)
        if measure.outcome:
            off_support = np.minimum(off_support + self.excluded_off_support, self._most_unlikely(measure))
        needed = {
            "ate": off_support[0] + off_support[1],
            "att": off_support[0],
            "overlap": 0.0,
        }
        unrecorded = float(self.never_recorded_of(measure.outcome).max())
        stands_for = whom.rows[1] if whom.estimand == "att" else whom.rows[0] + whom.rows[1]
        planned = math.fsum(self.totals.plan.populations[0].rows)
        share = (needed[whom.estimand] + unrecorded) / (stands_for * (self.rows[0] + self.rows[1]) / planned)
        return min(float(share), 1.0) * furthest_mean(measure)

    def _most_unlikely(self, further: Measure) -> Floats | float:
        """For each arm, the most rows that a further outcome could lack there, were it recorded for all.

        Those whom an arm bars may be the very patients who had that outcome before.
        """
        inside = self.totals.part(f"tails {further.name}")
        if inside is None:
            return np.inf
        return (inside.values + _MANY_NOISES * np.sqrt(inside.variances)).clip(
            0.0
        ) / further.outcome_plan.recorded

    def _off_support_in(self, subgroup: Measure) -> Floats:
        inside = self.totals.part(f"tails {subgroup.name}")
        if inside is None or not self.off_support.any():
            return self.off_support
        return np.minimum(self._barred_rows(inside.values), self.off_support)

    def with_bias_of(self, network: "Reading") -> "Reading":
        return replace(self, model_bias=network.bias + network.by_subgroups)


class _Move(NamedTuple):
    """What adjusting for the subgroups adds to a figure."""

    size: float = 0.0
    by_chance: float = 0.0
    noise: float = 0.0  # a variance

    @property
    def if_clear(self) -> float:
        return self.size * (abs(self.size) > self.by_chance + _SURE * math.sqrt(self.noise))


def _by_chance(plain: float, given: float) -> float:
    """How far apart two sound estimates from the same rows may be, given their standard errors.

    Their gap has about the gap in their variances (Hausman), though that is too rough to trust near 0.
    """
    first, second = np.square([plain, given]).tolist()
    return math.sqrt(max(first + second, 9 * abs(first - second)))


def furthest_mean(measure: Measure) -> float:
    """How far the mean outcome of some patients can be from everyone's."""
    mean = measure.outcome_plan.mean
    return max(mean, 1 - mean) if measure.is_risk else min(_FURTHEST_MEAN, measure.outcome_plan.reach)


def _left_to_follow(course: Course, is_short: Mask) -> float:
    event_free = course.unseen(doubt=1.0)[is_short].max()
    return float(ramp(event_free, FEW_EVENT_FREE, _MANY_EVENT_FREE))
