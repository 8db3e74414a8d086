"""The effects that one set of batches gives, each with its allowance for bias."""

import math
from dataclasses import dataclass, field, replace

import numpy as np

from ...combining.totals.batches import Noisy
from ...combining.totals.cut_outcomes import Cut
from ...combining.totals.figures import Pooled
from ...combining.totals.hazards import Course
from ...combining.totals.stating import AS_IT_IS, Contrast
from ...combining.totals.unlearned import weighting_move
from ...exact.maths import Floats
from ...messages.cohort.encoding import Encoding
from ...messages.learner.bias_rule import further_move
from ...messages.score import sealed
from ...messages.score.plan import Measure
from ...study.conditions import Mask
from ...support.caching import cached_property

_FURTHEST_MEAN = 4.0
"""A continuous outcome's conditional mean is taken to lie within this many standard deviations of its overall
mean. It is a judgement, and sets the width of the bounds where an arm is empty."""

MOST_WITHOUT_CHOICE = 0.05
"""The share of patients who may have next to no chance of an arm, before overlap counts as poor."""
_EMPTY = 0.002
"""An arm is empty among such patients if it holds under this share of them, beyond the noise."""
_APART = np.array([[0.6], [0.7], [0.7]])
"""Noise can make any thin tail look empty. So each tail counts only if it holds this share of the next wider
one, as a barred kind of patient does. Steep but smooth tails hold about 0.5, 0.62 and 0.66."""
_SURE = 2.0  # standard deviations of the noise
_MANY_NOISES = 5.0
_UNSHARED = 0.5  # at most, of the sampling variance of two estimates of one risk from the same rows
FEW_EVENT_FREE = 0.05  # an arm with a smaller share of such patients has next to no follow-up to lack
_MANY_EVENT_FREE = 0.15


@dataclass(frozen=True)
class Reading:
    totals: Pooled
    encoding: Encoding
    model_bias: float | None = None
    """For a site's own sums, which have no evidence of it: the network's, in standardised units."""
    unlearned: dict[int, float] = field(default_factory=dict)  # as `unlearned_shares` gives them

    def contrast(self, measure: Measure) -> Contrast | None:
        found = self.while_followed(measure)
        if found is None or measure.what.kind != "survival" or not self.stops_short:
            return found
        # Any of those who were last seen with no event could have had it by the horizon.
        course = self.course(measure.plan.headline if measure.is_restated else measure)
        unseen = self._shortness * (1.0 if course is None else float(course.unseen().max()))
        below, above = found.allowances
        return replace(found, allowances=(below + unseen, above + unseen))

    def while_followed(self, measure: Measure) -> Contrast | None:
        """With the allowances of a figure that does not need patients to have reached the horizon."""
        arms = self.totals.means(measure)
        if arms is None:
            return None
        cut = self.cut(measure.outcome)
        either_way = cut.allowance(self.rows) if cut else 0.0
        either_way += self.extrapolated(measure)
        if measure.outcome:
            # Among those whom the weights leave out, the effect may be from none to twice the others'.
            either_way += self.trimmed * abs(float(arms.values[1] - arms.values[0]))
            scaling = AS_IT_IS if measure.is_risk else self.encoding.others[measure.outcome - 1]
            bias = self._unlearned_bias(measure)
        else:
            scaling = self.encoding.outcome
            bias = self._bias_in(measure, f"evidence {measure.name}") if measure.is_restated else self.bias
        allowances = either_way + max(-bias, 0.0), either_way + max(bias, 0.0)
        return Contrast(arms, allowances, scaling, measure.is_risk)

    def cut(self, outcome: int) -> Cut | None:
        """What this outcome's bounds cut. It is None for an event, and for a site's own sums."""
        counted = self.totals.part("cut")
        if counted is None or outcome >= len(counted.values):
            return None
        scaling = (self.encoding.outcome, *self.encoding.others)[outcome]
        return Cut(scaling, counted.values[outcome], float(counted.variances[outcome, 0]))

    def course(self, measure: Measure) -> Course | None:
        return self.totals.course(measure) if measure.has_hazards else None

    @cached_property
    def headline(self) -> Contrast | None:
        return self.contrast(self.totals.plan.headline)

    @cached_property
    def rows(self) -> Floats:
        """In each arm."""
        counted = self.totals.part("rows 0.0")
        rows = np.array(self.totals.plan.populations[0].rows) if counted is None else counted.values
        return np.maximum(rows, 1.0)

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
        """For each arm, the rows of a kind of which it has nobody. A thin tail does not count."""
        tails = self.totals.part("tails")
        if tails is None:
            return np.zeros(2)
        unlikely = tails.values[sealed.UNLIKELY]
        nobody = _nobody(tails)
        is_empty = tails.values[sealed.AGAINST_ODDS] <= nobody
        is_many = unlikely > np.maximum(MOST_WITHOUT_CHOICE * (self.rows[0] + self.rows[1]), nobody)
        # Noise can give a few patients any shape, so theirs must be beyond it.
        doubt = np.where(is_many, 0.0, _MANY_NOISES * np.sqrt(tails.variances[sealed.UNLIKELY]))
        is_barred = (unlikely - doubt)[:-1] > _APART * np.maximum(unlikely[1:], nobody[1:])
        return np.where(is_empty[:-1] & is_barred, unlikely[:-1], 0.0).max(axis=0)

    @cached_property
    def never_recorded(self) -> Floats:
        """For each arm, the rows of a kind whose outcome it never records."""
        counted = self.totals.part("unrecorded")
        if counted is None:
            return np.zeros(2)
        unlikely = counted.values[sealed.UNLIKELY]
        noise = _SURE * np.sqrt(counted.variances[sealed.AGAINST_ODDS])
        is_empty = counted.values[sealed.AGAINST_ODDS] <= _EMPTY * unlikely + noise
        return np.where(is_empty & (unlikely > _MANY_NOISES * noise), unlikely, 0.0)

    @cached_property
    def barred_bands(self) -> Mask:
        """For the part "unlikely": whether the estimand needs such rows in an arm that has none of them."""
        tails = self.totals.part("tails")
        assert tails is not None
        is_barred = tails.values[sealed.UNLIKELY] <= self.off_support
        is_barred[0] = tails.values[sealed.AGAINST_ODDS, 0] <= _nobody(tails)[0]
        estimand = self.totals.plan.headline.whom.estimand
        is_needed = np.array([estimand != "overlap", estimand == "ate"])
        return np.vstack([is_barred[:-1] & is_needed, self.never_recorded > 0])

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
        # At two deviations, the noise would hide one empty arm in forty.
        is_short = is_many & (followed.values[sealed.REACHED] <= 1.75 * noise + 0.5)
        if is_short.any() and (course := self.course(self.totals.plan.headline)):
            event_free = course.unseen(doubt=1.0)[is_short].max()
            return float(np.clip((event_free - FEW_EVENT_FREE) / (_MANY_EVENT_FREE - FEW_EVENT_FREE), 0, 1))
        return float(is_short.any())

    @cached_property
    def curve_shortfall(self) -> Floats:
        """How far each arm's doubly robust risk is above the end of its weighted curve, as a share of that.

        No weight makes up for hospitals that stop short, so the curve's late part is of the others' patients.
        It is 0 unless some do, and the gap is beyond chance.
        """
        unseen = self.totals.part("unseen events")
        course = self.course(self.totals.plan.headline)
        risks = self.totals.means(self.totals.plan.headline)
        if (
            not (unseen and course and risks)
            or (unseen.values <= _MANY_NOISES * np.sqrt(unseen.variances)).all()
        ):
            return np.zeros(2)
        end = course.risks(len(course.edges) - 1)
        gap = risks.values - end.values
        chance = risks.noise + end.noise + _UNSHARED * np.diag(risks.sampling + end.sampling)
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
        whom = measure.whom
        off_support = self.off_support if whom.subgroup is None else self._off_support_in(measure)
        needed = {
            "ate": off_support[0] + off_support[1],
            "att": off_support[0],
            "overlap": 0.0,
        }
        unrecorded = 0.0 if measure.outcome else float(self.never_recorded.max())
        stands_for = whom.rows[1] if whom.estimand == "att" else whom.rows[0] + whom.rows[1]
        planned = math.fsum(self.totals.plan.populations[0].rows)
        share = (needed[whom.estimand] + unrecorded) / (stands_for * (self.rows[0] + self.rows[1]) / planned)
        return min(float(share), 1.0) * furthest_mean(measure)

    def _off_support_in(self, subgroup: Measure) -> Floats:
        everyone = self.totals.part("tails")
        inside = self.totals.part(f"tails {subgroup.name}")
        if everyone is None or inside is None:
            return self.off_support
        is_barred = (everyone.values[sealed.UNLIKELY, :-1] == self.off_support) & (self.off_support > 0)
        return np.where(is_barred, inside.values, 0.0).max(axis=0).clip(0.0, self.off_support)

    def with_bias_of(self, network: "Reading") -> "Reading":
        return replace(self, model_bias=network.bias)


def furthest_mean(measure: Measure) -> float:
    """How far the mean outcome of some patients can be from everyone's."""
    mean = measure.what.mean
    return max(mean, 1 - mean) if measure.is_risk else min(_FURTHEST_MEAN, measure.what.reach)


def _nobody(tails: Noisy) -> Floats:
    """The most who may seem to be in an arm against the odds, if it has next to none of their kind.

    It allows three deviations of the noise, since a bar that is missed gives a wrong answer.
    """
    return _EMPTY * tails.values[sealed.UNLIKELY] + 3 * np.sqrt(tails.variances[sealed.AGAINST_ODDS])
