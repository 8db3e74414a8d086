"""The public figures that fix the noise on a Score round's totals, and the most that a patient can add.

They come from earlier noisy totals and from declared bounds, never from a site's own rows. They need only be
roughly right. A site refuses figures that no cohort could have, since they would lower its noise.
journal/summary-format.md has the reasons for the constants.
"""

import math
from dataclasses import dataclass
from enum import IntEnum
from functools import lru_cache
from typing import Annotated, NamedTuple

import numpy as np
from msgspec import UNSET, Meta, Struct, UnsetType, field
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats, exp, floats, total
from fedeffect.messages.score.design_effects import OddsCounts, design_effects
from fedeffect.messages.sums import COUNT_NOISE
from fedeffect.study.model import Estimand, OutcomeType
from fedeffect.support.caching import cached_property

LEAST_NOISE = 2.0
"""In usual patients' contributions. Each figure then tells a quarter of a mu squared about one of them."""
SAMPLING_SHARE = 0.2
"""The noise is at least this share of the sum's sampling error, which widens an interval by 2%."""
CLIP_FACTOR = 2.5
"""No patient moves a sum by more than so many times its noise. Since the noise grows with the sampling error,
lowering the weights that would do so biases an arm by at most half of a standard error."""
_HEADROOM = 1.2
_USUAL_REACH = 5.0  # of a normal outcome's default bounds
_MOST_RELATIVE_WEIGHT = 46.0  # usual weights: just under the learner's own limit

_UNLIMITED = 1024.0  # times the least limit, in a pilot round

LEAST_UNEXPLAINED = 0.05
MOST_LOSS = 8.0
MOST_WEIGHT = 20.0
"""For not being censored."""

CURVE_POINTS = 10
CURVE_EDGES = tuple(point / CURVE_POINTS for point in range(1, CURVE_POINTS + 1))
FINE_EDGES = tuple(
    sorted((0.0, 0.001, 0.002, 0.004, 0.007, 0.012, 0.02, 0.03, 0.05, 0.07, 0.15, *CURVE_EDGES))
)
"""The shares of the horizon at which a site cuts follow-up. It sends sums for fewer intervals."""
Cuts = tuple[float, ...]
"""The fine edges that lie between one measure's intervals."""
Scales = tuple[tuple[float, ...], ...]
USUAL_CUTS: Cuts = (0.05, 0.2, 0.4, 0.7)
COURSE_EDGES = (0.0, 0.02, 0.05, *CURVE_EDGES)
"""Those that the main outcome always has."""
_BETWEEN_KNOTS = 0.1  # of a usual patient's cumulative hazard
LATE = 0.85  # the middle of the last usual interval


def by_course_interval(by_fine_interval: Floats) -> Floats:
    """Added up along the last axis."""
    pieces = np.split(by_fine_interval, np.searchsorted(FINE_EDGES, COURSE_EDGES[1:-1]), axis=-1)
    return np.stack([total(each) for each in pieces], axis=-1)


class SumKind(IntEnum):
    """The kinds of sum that have limits of their own, where some patients have many rows. Each arm has its
    weights, its centred outcomes or scores, its centred events, and its events of either kind. The others
    are of both arms: rows, their centred effects, and the same in the regression on the traits."""

    WEIGHTS, MEANS, RATES, ENDINGS, ROWS, EFFECTS, PULL = range(7)


class Repeats(Struct, frozen=True):
    """How patients differ in their number of rows."""

    unevenness: Annotated[float, Meta(ge=1)] = 1.0
    """If a few patients have many of the rows: the variance of that number, over its squared mean."""
    most_rows: Annotated[float, Meta(ge=1)] = 1.0
    """Next to no patient has more."""
    has_more: bool | UnsetType = UNSET
    """Whether many rows are of a handful who do."""
    effects: tuple[float, ...] | UnsetType = UNSET
    """For each measure, the effect on which a row's own is centred."""
    sum_bounds: tuple[tuple[Annotated[float, Meta(ge=1)], ...], ...] | UnsetType = field(
        default=UNSET, name="swings"
    )
    """For each measure, `Measure.sum_bounds` as multiples of the least. A pilot round finds them."""
    with_effects: tuple[int, ...] | UnsetType = UNSET
    """The places of the measures for which `Measure.has_effects`."""


class AsWeighted(Struct, frozen=True):
    """Says that the figures are the weighted rows' own. The outcome's model only measures their imbalance."""

    eligible: tuple[float, float] | None = None
    """If rows that have no counterpart are left out: about how many each arm has before that."""
    most_controls: Annotated[int, Meta(ge=1)] = 1
    """That count because one treated row does."""
    spill: Annotated[float, Meta(ge=1)] = 1.0
    """It multiplies the least noise's variance, for what one patient changes in the others' weights."""


class PopulationPlan(Struct, frozen=True):
    """Whom a figure is for: the whole cohort or one subgroup, weighted towards an estimand."""

    rows: tuple[float, float]  # control, treated
    estimand: Estimand
    subgroup: int | None = None
    has_indicator: bool | UnsetType = UNSET
    """Whether it is a subgroup that the covariates do not decide, so that further models score it."""
    family: Annotated[int, Meta(ge=1)] | UnsetType = UNSET
    """The number of that set of models, unless it is 0."""
    is_barred: bool | UnsetType = UNSET
    """Whether those models leave it out since it decides the treatment. It then has no effect."""
    has_findings: bool | UnsetType = field(default=UNSET, name="has_bridges")
    """Whether it is a subgroup whose own findings of the design the request carries."""
    odds: OddsCounts | UnsetType = UNSET
    """Its patients by their odds of treatment, if the Census counted them."""


class OutcomePlan(Struct, frozen=True):
    """An outcome in standardised units, in which a risk is itself."""

    kind: OutcomeType
    mean: Annotated[float, Meta(ge=0, le=1)]
    spread: float
    reach: float = 1.0
    """How far from the mean its bounds let a value be."""
    recorded: Annotated[float, Meta(gt=0, le=1)] = 1.0
    """The share of rows that have it."""
    rate: float = 0.0
    """For survival: its events for each horizon at risk."""
    further_loss: Annotated[float, Meta(ge=0, le=MOST_LOSS)] = 0.0
    """About how much more hazard of censoring it has than the main outcome, over the horizon."""
    has_blanks: bool | UnsetType = UNSET
    """For a further outcome: whether enough rows lack a value for a shared model of that."""
    patient_scale: Scales | UnsetType = UNSET
    """For a further outcome that is timed: as the plan's is for the main one."""


class ScorePlan(Struct, frozen=True, cache_hash=True):
    """The first population is the headline's. The first outcome is the main one."""

    populations: tuple[PopulationPlan, ...]
    outcomes: tuple[OutcomePlan, ...]
    rows_each: Annotated[float, Meta(ge=1)] = 1.0
    """The mean number of a patient's rows, in which a frequent patient has only `census.MOST_ROWS`."""
    repeats: Repeats | UnsetType = UNSET
    room: Annotated[float, Meta(ge=1)] | UnsetType = UNSET
    """If sites missed the Census: the multiple of a subgroup's rows, and of a further outcome's events, for
    which the limits on weights have room."""
    rows_in_cluster: float = 0.0
    """The mean number of a cluster's rows, if the study names a column of clusters."""
    time_scale: tuple[float, ...] = ()
    """For survival: the share of the main outcome's cumulative hazard that has accrued at `FINE_EDGES`."""
    patient_scale: Scales = ()
    """The same for one patient in each arm. The network's hazard also falls as its sickest leave."""
    uncensored: tuple[tuple[float, ...], ...] = ()
    """For survival: each arm's chance of not having been censored, in each of those intervals."""
    cuts: tuple[Cuts, ...] | UnsetType = UNSET
    """For survival: each measure's, unless they all have the usual ones."""
    has_short_sites: bool = False
    """Whether some sites follow few of their patients to the horizon, for any outcome."""
    has_competing: bool = True
    competing_rate: Annotated[float, Meta(ge=0)] | UnsetType = UNSET
    """For further outcomes' `knots`: the competing events for each horizon at risk."""
    unexplained: Annotated[float, Meta(ge=LEAST_UNEXPLAINED, le=1)] = 1.0
    """If the covariates nearly fix the main outcome, the share of its standard deviation that they leave.

    Its sampling error is then less. So is its noise, down to what hides a patient at its bounds.
    """
    evidence: int = 0
    """How many kinds of evidence of bias the learner gives."""
    criteria: int = 0
    """How many of the cohort's criteria are counted apart."""
    shares: tuple[float, ...] = ()
    """For each term of Table 1, about how many of the patients have it, or 1 for a number's."""
    features: tuple[int, int, int] = (0, 0, 0)
    """How many of the traits' features are plain, how many there are in all, and how many bins are
    counted."""
    has_many_sites: bool = False
    """Whether there are so many summaries that each must be kept small."""
    trim: tuple[float, float] | None = None
    untimed: int = 0
    """How many secondary outcomes take the main outcome's time."""
    odds_within_sites: OddsCounts | UnsetType = UNSET
    """The cohort's `odds`, each taken over those of the patient's own site."""
    as_weighted: AsWeighted | UnsetType = UNSET
    findings: tuple[float, ...] | UnsetType = UNSET
    """The design's own figures from the Census."""
    design_effects: tuple[Annotated[float, Meta(ge=1)], Annotated[float, Meta(ge=1)]] | UnsetType = UNSET
    """Each arm's, if the design has measured its own weights."""
    restores_lost: bool | UnsetType = UNSET
    """Whether hazard ratios are those had nobody been censored. The design may itself make them change over
    time, and a Cox model's average of them then depends on who is lost when."""
    doubt: float | UnsetType = UNSET
    """How far another reading of the records, which fits them as well, would raise the main outcome's effect.
    It is a share of the controls' risk."""
    has_excluded: bool | UnsetType = UNSET
    """Whether further outcomes have patients whom the main one excludes."""
    is_own: bool = False
    """Whether it is for the sums that one site sends in the open, and not for the network's."""

    def __post_init__(self) -> None:
        measures = len(self.populations) + len(self.outcomes) - 1
        repeats = self.repeats or Repeats()
        if repeats.sum_bounds and [*map(len, repeats.sum_bounds)] != [2 * len(SumKind)] * measures:
            raise ValueError("Every measure must have its bounds.")
        if repeats.effects and len(repeats.effects) != measures:
            raise ValueError("Every measure must have its effect.")
        if self.cuts is UNSET:
            return
        if len(self.cuts) != measures:
            raise ValueError("Every measure must have its cuts.")
        for cuts in set(self.cuts):
            if len(cuts) != len(USUAL_CUTS) or list(cuts) != sorted({*cuts} & {*FINE_EDGES[1:-1]}):
                raise ValueError(f"Follow-up cannot be cut at {cuts}.")

    def for_site(self, rows: tuple[float, float]) -> "ScorePlan":
        """The plan of a site's own effect, given its noisy rows in each arm."""
        population = PopulationPlan(rows, self.populations[0].estimand, odds=self.odds_within_sites)
        cuts = self.cuts[:1] if self.cuts else UNSET
        repeats = self.repeats and replace(self.repeats, effects=UNSET, sum_bounds=UNSET)
        alone = replace(
            self, populations=(population,), outcomes=self.outcomes[:1], cuts=cuts, repeats=repeats
        )
        alone = replace(alone, evidence=0, shares=(), is_own=True)
        return self._with_bounds_of_part(alone) if self.has_frequent_patients else alone

    def for_single_rows(self) -> "ScorePlan":
        """A site's own plan, with the same sums but the least limits, if its patients have one row each."""
        repeats = replace(self.repeats or Repeats(), has_more=True, sum_bounds=((1.0,) * 2 * len(SumKind),))
        return replace(
            self,
            rows_each=1.0,
            repeats=replace(repeats, most_rows=CLIP_FACTOR * COUNT_NOISE * self.rows_hidden),
        )

    def _with_bounds_of_part(self, alone: "ScorePlan") -> "ScorePlan":
        """A limit grows as the fourth root of the number of patients who are near it."""
        whole, part = self.headline, alone.headline
        share = min(math.fsum(part.population_plan.rows) / math.fsum(whole.population_plan.rows), 1.0)
        heavier = np.tile(part.usual_weight / whole.usual_weight, (len(SumKind), 1))
        heavier[[SumKind.EFFECTS, SumKind.PULL]] = part.usual_weight.max() / whole.usual_weight.max()
        heavier[SumKind.ROWS] = 1.0
        bounds = whole.sum_bounds * heavier * math.sqrt(math.sqrt(share)) / part.least_sum_bounds
        its = tuple(bounds.clip(1.0, part.room_for_rows).ravel().tolist())
        repeats = replace(alone.repeats or Repeats(), effects=(whole.usual_effect,), sum_bounds=(its,))
        return replace(alone, repeats=repeats)

    @property
    def headline(self) -> "Measure":
        return self.measures()[0]

    @property
    def has_unmatched(self) -> bool:
        return bool(self.as_weighted and self.as_weighted.eligible)

    @property
    def eligible(self) -> tuple[float, float]:
        """Each arm's rows, with any that will have no counterpart."""
        return (self.as_weighted and self.as_weighted.eligible) or self.populations[0].rows

    @property
    def most_controls(self) -> int:
        return self.as_weighted.most_controls if self.as_weighted else 1

    @property
    def unevenness(self) -> float:
        return (self.repeats or Repeats()).unevenness

    @property
    def most_rows(self) -> float:
        return (self.repeats or Repeats()).most_rows

    @property
    def rows_hidden(self) -> float:
        """Those of the patient whom the least noise hides. Its limits then have room for `most_rows`."""
        return max(self.rows_each, self.most_rows / (CLIP_FACTOR * COUNT_NOISE))

    @property
    def has_frequent_patients(self) -> bool:
        repeats = self.repeats or Repeats()
        return self.rows_hidden > self.rows_each or repeats.unevenness > 1 or repeats.has_more is True

    @property
    def is_pilot(self) -> bool:
        """Whether its patients' contributions are still to be measured."""
        return self.has_frequent_patients and not (self.repeats and self.repeats.sum_bounds)

    @property
    def is_survival(self) -> bool:
        return bool(self.time_scale)

    @property
    def model_sets(self) -> range:
        """The numbers of the sets of models that read subgroups' indicators."""
        numbers = {each.family or 0 for each in self.populations if each.has_indicator}
        return range(len(numbers and numbers | {0}))

    def subgroups(self) -> list["Measure"]:
        return [
            each
            for each in self.measures()[: len(self.populations)]
            if each.population_plan.subgroup is not None
        ]

    def measures(self) -> tuple["Measure", ...]:
        """The main outcome in every population, and then each other outcome in the first."""
        return _measures(self)


@lru_cache(maxsize=16)
def _measures(plan: ScorePlan) -> tuple["Measure", ...]:
    places = [(population, 0) for population in range(len(plan.populations))]
    places += [(0, outcome) for outcome in range(1, len(plan.outcomes))]
    cuts = plan.cuts or (USUAL_CUTS,) * len(places)
    return tuple(Measure(plan, *place, its) for place, its in zip(places, cuts, strict=True))


class Heaviest(NamedTuple):
    """The most weight in each arm, where no outcome model makes up for a lower one."""

    row: tuple[float, ...]
    patient: tuple[float, ...]
    has_room: bool = False
    """Whether next to no patient needs more, so that only a heavy row makes the other arm's lighter."""


@dataclass(frozen=True, eq=False)
class Measure:
    """One outcome in one population. Its arrays run (control, treated)."""

    plan: ScorePlan
    population: int
    outcome: int
    cuts: Cuts

    @cached_property
    def name(self) -> str:
        return f"{self.population}.{self.outcome}"

    @cached_property
    def population_plan(self) -> PopulationPlan:
        return self.plan.populations[self.population]

    @cached_property
    def outcome_plan(self) -> OutcomePlan:
        return self.plan.outcomes[self.outcome]

    @property
    def is_headline(self) -> bool:
        return self.population == self.outcome == 0

    @property
    def is_restated(self) -> bool:
        """Whether it is the headline again, for another estimand."""
        return self.population > 0 and self.population_plan.subgroup is None

    @property
    def model_set(self) -> int | None:
        """Which of the plan's `model_sets` scores it, or None for the headline's models."""
        return (self.population_plan.family or 0) if self.population_plan.has_indicator else None

    @property
    def is_risk(self) -> bool:
        return self.outcome_plan.kind != "continuous"

    @property
    def borrows_course(self) -> bool:
        """Whether its sums say how much of its risk rests on its `patient_scale`."""
        return self.plan.has_short_sites and self.has_late_weights

    @cached_property
    def patient_scale(self) -> Floats:
        """(arms, fine edges)."""
        return floats(self.outcome_plan.patient_scale or self.plan.patient_scale)

    @cached_property
    def knots(self) -> NDArray[np.intp]:
        """The fine edges at which a patient's risk ahead is worked out, to be interpolated between them.

        It is nearly linear where few patients leave, so a rare further outcome needs few, and costs little.
        Where many are lost, the estimate rests on it, and its error must stay small beside a standard error.
        """
        if self.outcome == 0:
            return np.arange(len(FINE_EDGES))
        competing = (self.plan.competing_rate or 0.0) * floats(FINE_EDGES)
        accrued = self.outcome_plan.rate * self.patient_scale.max(axis=0) + competing
        lost = 1 - float(self.uncensored[:, -1].min())
        precision = lost * lost * math.sqrt(self.outcome_plan.mean * math.fsum(self.population_plan.rows))
        between = min(_BETWEEN_KNOTS, 1 / max(precision, 1.0))
        steps = np.flatnonzero(np.diff(np.floor(accrued / between)))
        steep = steps[np.diff(accrued)[steps] > between]
        return np.unique([0, *steps, *(steep + 1), len(FINE_EDGES) - 1])

    @property
    def unexplained(self) -> float:
        return 1.0 if self.outcome else self.plan.unexplained

    @property
    def has_hazards(self) -> bool:
        return self.outcome_plan.kind == "survival" and not self.is_restated

    @property
    def has_late_weights(self) -> bool:
        return self.has_hazards and self.population == 0 and not self.plan.is_own

    @property
    def has_shared_endings(self) -> bool:
        """Whether its sums show how far competing events go together, in a cluster or a patient's rows."""
        plan = self.plan
        is_grouped = plan.rows_in_cluster > 0 or plan.rows_each > 1
        return is_grouped and plan.has_competing and self.is_headline and self.has_late_weights

    @property
    def usual_rate(self) -> float:
        """That on which events are centred. A higher one would let a survivor move their sum too far."""
        return min(max(self.outcome_plan.rate, 0.0), 1.0)

    @cached_property
    def edges(self) -> tuple[float, ...]:
        """Of its intervals. The headline has its curve's too, and those of the subgroups that it may stand
        for."""
        if not self.is_headline:
            return (0.0, *self.cuts, 1.0)
        of_subgroups = (cut for each in self.plan.subgroups() for cut in each.cuts)
        return tuple(sorted({*COURSE_EDGES, *self.cuts, *of_subgroups}))

    @cached_property
    def scale(self) -> Floats:
        """About what share of its cumulative hazard has accrued at each edge.

        Cuts move with the events, so a measure's own are taken to share it out as the usual ones do.
        """
        if self.outcome or (self.population and self.cuts != USUAL_CUTS):
            return floats([0.0, *USUAL_CUTS, 1.0])
        return floats(self.plan.time_scale)[np.searchsorted(FINE_EDGES, self.edges)]

    @cached_property
    def usual_weight(self) -> Floats:
        """That of a usual patient with a recorded outcome, over all of her rows."""
        rows = np.maximum(floats(self.population_plan.rows), 1.0)
        control, treated = rows.tolist()
        stands_for = {
            "ate": control + treated,
            "att": treated,
            "overlap": control * treated / (control + treated),
        }
        return (
            stands_for[self.population_plan.estimand]
            / rows
            * self.plan.rows_each
            / self.outcome_plan.recorded
        )

    @cached_property
    def cluster_weight(self) -> Floats:
        """That of a usual cluster's patients in this population. A site blurs a far heavier cluster."""
        plan = self.plan
        share = (
            min(sum(self.population_plan.rows) / max(sum(plan.populations[0].rows), 1.0), 1.0)
            if self.population
            else 1.0
        )
        return share * plan.rows_in_cluster / plan.rows_each * self.usual_weight

    @cached_property
    def patients(self) -> Floats:
        """About how many have a recorded outcome."""
        return floats(self.population_plan.rows) / self.plan.rows_each * self.outcome_plan.recorded

    @cached_property
    def noise(self) -> Floats:
        """The standard deviation of the noise on each arm's weighted sums, but for those of `noise_on`."""
        if self.has_sum_bounds:
            return self.noise_on(SumKind.WEIGHTS)
        return self._noise_for(self.outcome_plan.reach, self.unexplained)

    @cached_property
    def rows_noise(self) -> Floats:
        """That on a sum of rows, which far bounds give no reason to raise."""
        noise = self._noise_for(1.0, 1 / max(self.outcome_plan.spread, 1.0))
        return np.maximum(noise, self.noise) if self.has_sum_bounds else noise

    @cached_property
    def uncensored(self) -> Floats:
        """The plan's, with this outcome's further loss."""
        times = (floats(FINE_EDGES[:-1]) + FINE_EDGES[1:]) / 2
        return np.clip(floats(self.plan.uncensored) * exp(-self.outcome_plan.further_loss * times), 1e-9, 1.0)

    @cached_property
    def if_even(self) -> "Measure":
        """The same measure, were no patients frequent. It has the limits for one row."""
        return replace(self.plan, repeats=UNSET).measures()[self._place] if self.has_sum_bounds else self

    @property
    def has_sum_bounds(self) -> bool:
        return self.plan.has_frequent_patients

    @cached_property
    def least_sum_bounds(self) -> Floats:
        scores, weights = self.if_even.score_bound, self.if_even.clip_bound
        of_effects = np.full(2, math.sqrt(total(scores * scores)))
        rows = np.full(2, self.if_even.most_members)
        pull = np.full(2, CLIP_FACTOR * LEAST_NOISE * self.usual_weight.max())
        return floats([weights, scores, weights, weights, rows, of_effects, pull])

    @cached_property
    def sum_bounds(self) -> Floats:
        """(kinds, arms): the most that a patient may add to each sum, where some are frequent."""
        found = self.plan.repeats and self.plan.repeats.sum_bounds
        return self.least_sum_bounds * (floats(found[self._place]).reshape(-1, 2) if found else _UNLIMITED)

    @property
    def room_for_rows(self) -> float:
        """The multiple of the least limits that frequent patients would need if nothing cancelled."""
        return float((self._noise_for(self.outcome_plan.reach, self.unexplained) / self.if_even.noise).max())

    @property
    def usual_effect(self) -> float:
        effects = self.plan.repeats and self.plan.repeats.effects
        return effects[self._place] if effects else 0.0

    @cached_property
    def has_effects(self) -> bool:
        """Whether the arms' difference has sums of its own, since a patient adds much the same to both."""
        places = (self.plan.repeats or Repeats()).with_effects or ()
        return self.has_sum_bounds and self._place in places

    @property
    def evidence_noise(self) -> float:
        """That on a gap between two estimates of the effect."""
        if not self.has_sum_bounds:
            return float(self.noise.max()) / 2
        return float(self.sum_bounds[[SumKind.MEANS, SumKind.EFFECTS]].max(axis=1).min()) / CLIP_FACTOR / 2

    def noise_on(self, kind: SumKind) -> Floats:
        return floats(self.sum_bounds[kind] / CLIP_FACTOR) if self.has_sum_bounds else self.noise

    @property
    def most_predicted(self) -> float:
        """The most that a patient's predictions may add up to from the mean, in the outcome's `reach`."""
        return self.most_rows / 2

    @cached_property
    def score_noise(self) -> Floats:
        """That on its doubly robust scores, whose sampling error grows with the weights for censoring."""
        if self.has_sum_bounds:
            return self.noise_on(SumKind.MEANS)
        if self.plan.is_own or self.outcome_plan.kind != "survival" or not self.plan.uncensored:
            return self.noise
        scale = floats(self.outcome_plan.patient_scale or self.plan.time_scale)
        seen = np.maximum(-np.diff(exp(-self.outcome_plan.rate * scale)), 1e-12) * self.uncensored
        weights = np.minimum(1 / self.uncensored, MOST_WEIGHT)
        return self._noise_for(
            self.outcome_plan.reach, np.sqrt(total(seen * weights * weights) / total(seen))
        )

    @property
    def score_bound(self) -> Floats:
        return CLIP_FACTOR * self.score_noise

    @cached_property
    def design_effects(self) -> Floats:
        """Kish's, for an arm whose weights are too uneven for the limits of even ones, and otherwise 1."""
        if not self.population_plan.odds:
            return floats(self.plan.design_effects or (1.0, 1.0))
        even = self.if_even
        limits = CLIP_FACTOR * even._even_noise(self.outcome_plan.reach, self.unexplained) / even.usual_weight
        cohort = self.plan.populations[0].rows
        return design_effects(
            self.population_plan.odds, cohort, self.population_plan.estimand, self.patients, limits
        )

    def _noise_for(self, reach: float, relative_error: Floats | float) -> Floats:
        return self._even_noise(reach, relative_error * np.sqrt(self.design_effects))

    def _even_noise(self, reach: float, relative_error: Floats | float) -> Floats:
        least = max(LEAST_NOISE, reach) * math.sqrt(self._alike)
        if self.plan.as_weighted:
            least *= math.sqrt(self.plan.as_weighted.spill)
        sampling = SAMPLING_SHARE * relative_error * self.outcome_plan.spread * np.sqrt(self.patients)
        if self.outcome or self.population_plan.subgroup is not None:
            sampling *= math.sqrt(self.plan.room or 1.0)
        least *= self.plan.rows_hidden / self.plan.rows_each
        noise = self.usual_weight * np.maximum(least, sampling * math.sqrt(self.plan.unevenness))
        # In a set of rows, one arm's weights follow the number in the other.
        return np.full(2, noise.max()) if self.plan.as_weighted else floats(noise)

    @property
    def has_imbalance(self) -> bool:
        return bool(self.plan.as_weighted) and not self.plan.is_own

    @property
    def counts_events(self) -> bool:
        return self.is_risk and not self.is_restated and not self.plan.is_own

    @property
    def count_noise(self) -> Floats:
        """That on each arm's unweighted counts."""
        return np.full(2, COUNT_NOISE * self.plan.rows_hidden * math.sqrt(self._alike))

    @property
    def lateness_noise(self) -> Floats:
        """The same, on a sum that grows with a patient's events and not with her rows."""
        if not self.has_sum_bounds:
            return self.count_noise
        events = float((self.sum_bounds[SumKind.MEANS] / self.usual_weight).max()) / (
            CLIP_FACTOR * LEAST_NOISE
        )
        return np.minimum(self.count_noise, events * self.if_even.count_noise)

    @property
    def event_noise(self) -> Floats:
        """That on each arm's count of events. It widens a large study's crude rates by 0.2%."""
        sampling = self.outcome_plan.spread * math.sqrt(self.patients.min() * self.plan.rows_each)
        return np.maximum(self.count_noise, SAMPLING_SHARE / 3 * sampling)

    @cached_property
    def clip_bound(self) -> Floats:
        return CLIP_FACTOR * self.noise

    @cached_property
    def most_weight(self) -> Floats:
        """A patient's, in a sum that has no residual."""
        return CLIP_FACTOR * np.maximum(self.noise, self.rows_noise)

    @cached_property
    def most_rows(self) -> float:
        """The rows of usual weight for which a patient has room in a sum of outcomes."""
        noise = self._noise_for(
            min(self.outcome_plan.reach, _USUAL_REACH), self.unexplained / max(self.outcome_plan.spread, 1.0)
        )
        return float((CLIP_FACTOR * noise / self.usual_weight).min()) * self.plan.rows_each

    @property
    def most_members(self) -> float:
        """A patient with more rows than this counts for only so many in the population."""
        return (
            float(self.sum_bounds[SumKind.ROWS, 0])
            if self.has_sum_bounds
            else max(self.most_rows, self.plan.most_rows)
        )

    @cached_property
    def heaviest(self) -> Heaviest:
        """It leaves room under `furthest` for balancing."""
        if self.has_sum_bounds:
            return Heaviest(self.if_even.heaviest.row, tuple(self.clip_bound.tolist()), has_room=True)
        rows_each = self.plan.rows_each
        usual = self.plan.headline.usual_weight * self.plan.headline.outcome_plan.recorded / rows_each
        of_patient = self.most_weight / usual / _HEADROOM
        of_row = np.minimum(of_patient / rows_each, _MOST_RELATIVE_WEIGHT)
        relative = floats([of_row, of_patient])
        if self.outcome:  # few distinct limits let the other outcomes share their sums
            relative = np.sqrt(np.ldexp(0.5, np.frexp(relative * relative)[1]))
        row, patient = (usual * relative).tolist()
        return Heaviest(tuple(row), tuple(patient))

    @property
    def _place(self) -> int:
        return len(self.plan.populations) + self.outcome - 1 if self.outcome else self.population

    @cached_property
    def _alike(self) -> int:
        """The figures that tell of the same outcome and so share one allowance of privacy."""
        if self.plan.is_own:
            return 2
        if self.population == 0:
            return 1
        others = self.plan.populations[1:]
        return sum((other.subgroup is None) == self.is_restated for other in others)
