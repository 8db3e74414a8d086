"""The public figures that fix the noise on a Score round's totals, and the most that a patient can add.

They come from earlier noisy totals and from declared bounds, never from a site's own rows. They need only be
roughly right. A site refuses figures that no cohort could have, since they would lower its noise.
journal/summary-format.md has the reasons for the constants.
"""

import math
from dataclasses import dataclass
from functools import lru_cache
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import replace

from ...exact.maths import Floats, floats
from ...messages.sums import COUNT_NOISE
from ...study.model import Estimand, OutcomeType
from ...support.caching import cached_property

LEAST_NOISE = 2.0
"""In usual patients' contributions. Each figure then tells a quarter of a mu squared about one of them."""
SAMPLING_SHARE = 0.2
"""The noise is at least this share of the sum's sampling error, which widens an interval by 2%."""
FURTHEST = 2.5
"""No patient moves a sum by more than so many times its noise. Since the noise grows with the sampling error,
lowering the weights that would do so biases an arm by at most half of a standard error."""
_USUAL_REACH = 5.0  # of a normal outcome's default bounds

LEAST_UNEXPLAINED = 0.05
MOST_LOSS = 8.0

CURVE_POINTS = 10
FINE_EDGES = (0.0, 0.02, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1.0)
COARSE_EDGES = (0.0, 0.05, 0.2, 0.4, 0.7, 1.0)
"""Shares of the horizon that cut follow-up into intervals: for the headline, and for every other figure."""
LATE = 0.85  # the middle of the last coarse interval


class PopulationPlan(Struct, frozen=True):
    """Whom a figure is for: the whole cohort or one subgroup, weighted towards an estimand."""

    rows: tuple[float, float]  # control, treated
    estimand: Estimand
    subgroup: int | None = None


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


class ScorePlan(Struct, frozen=True, cache_hash=True):
    """The first population is the headline's. The first outcome is the main one, which alone has a model."""

    populations: tuple[PopulationPlan, ...]
    outcomes: tuple[OutcomePlan, ...]
    rows_each: Annotated[float, Meta(ge=1)] = 1.0
    """The mean number of a patient's rows."""
    rows_in_cluster: float = 0.0
    """The mean number of a cluster's rows, if the study names a column of clusters."""
    time_scale: tuple[float, ...] = ()
    """For survival: the share of the main outcome's cumulative hazard that has accrued at `FINE_EDGES`."""
    patient_scale: tuple[float, ...] = ()
    """The same for one patient. The network's hazard also falls as its sickest patients leave."""
    uncensored: tuple[tuple[float, ...], ...] = ()
    """For survival: each arm's chance of not having been censored, in each of those intervals."""
    has_short_sites: bool = False
    """Whether some sites follow few of their patients to the horizon."""
    has_competing: bool = True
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
    is_own: bool = False
    """Whether it is for the sums that one site sends in the open, and not for the network's."""

    def for_site(self, rows: tuple[float, float]) -> "ScorePlan":
        """The plan of a site's own effect, given its noisy rows in each arm."""
        population = PopulationPlan(rows, self.populations[0].estimand)
        return replace(
            self, populations=(population,), outcomes=self.outcomes[:1], evidence=0, shares=(), is_own=True
        )

    @property
    def headline(self) -> "Measure":
        return self.measures()[0]

    @property
    def is_survival(self) -> bool:
        return bool(self.time_scale)

    def subgroups(self) -> list["Measure"]:
        return [each for each in self.measures()[: len(self.populations)] if each.whom.subgroup is not None]

    def measures(self) -> tuple["Measure", ...]:
        """The main outcome in every population, and then each other outcome in the first."""
        return _measures(self)


@lru_cache(maxsize=16)
def _measures(plan: ScorePlan) -> tuple["Measure", ...]:
    places = [(population, 0) for population in range(len(plan.populations))]
    places += [(0, outcome) for outcome in range(1, len(plan.outcomes))]
    return tuple(Measure(plan, population, outcome) for population, outcome in places)


@dataclass(frozen=True, eq=False)
class Measure:
    """One outcome in one population. Its arrays run (control, treated)."""

    plan: ScorePlan
    population: int
    outcome: int

    @cached_property
    def name(self) -> str:
        return f"{self.population}.{self.outcome}"

    @cached_property
    def whom(self) -> PopulationPlan:
        return self.plan.populations[self.population]

    @cached_property
    def what(self) -> OutcomePlan:
        return self.plan.outcomes[self.outcome]

    @property
    def is_headline(self) -> bool:
        return self.population == self.outcome == 0

    @property
    def is_restated(self) -> bool:
        """Whether it is the headline again, for another estimand."""
        return self.population > 0 and self.whom.subgroup is None

    @property
    def is_risk(self) -> bool:
        return self.what.kind != "continuous"

    @property
    def has_means(self) -> bool:
        """Another outcome's risk by the horizon follows from its hazards."""
        return self.outcome == 0 or self.what.kind != "survival"

    @property
    def unexplained(self) -> float:
        return 1.0 if self.outcome else self.plan.unexplained

    @property
    def has_hazards(self) -> bool:
        return self.what.kind == "survival" and not self.is_restated

    @property
    def has_late_weights(self) -> bool:
        return self.has_hazards and self.population == 0 and not self.plan.is_own

    @property
    def usual_rate(self) -> float:
        """That on which events are centred. A higher one would let a survivor move their sum too far."""
        return min(max(self.what.rate, 0.0), 1.0)

    @property
    def edges(self) -> Floats:
        return floats(FINE_EDGES if self.is_headline else COARSE_EDGES)

    @cached_property
    def usual_weight(self) -> Floats:
        """That of a usual patient with a recorded outcome, over all of her rows."""
        rows = np.maximum(floats(self.whom.rows), 1.0)
        control, treated = rows.tolist()
        stands_for = {
            "ate": control + treated,
            "att": treated,
            "overlap": control * treated / (control + treated),
        }
        return stands_for[self.whom.estimand] / rows * self.plan.rows_each / self.what.recorded

    @cached_property
    def patients(self) -> Floats:
        """About how many have a recorded outcome."""
        return floats(self.whom.rows) / self.plan.rows_each * self.what.recorded

    @cached_property
    def noise(self) -> Floats:
        """The standard deviation of the noise on each arm's weighted sum of the outcome."""
        return self._noise_for(self.what.reach, self.unexplained)

    @cached_property
    def rows_noise(self) -> Floats:
        """That on a sum of rows, which far bounds give no reason to raise."""
        return self._noise_for(1.0, 1.0)

    def _noise_for(self, reach: float, unexplained: float) -> Floats:
        least = max(LEAST_NOISE, reach) * math.sqrt(self._alike)
        sampling = SAMPLING_SHARE * unexplained * self.what.spread * np.sqrt(self.patients)
        return self.usual_weight * np.maximum(least, sampling)

    @property
    def counts_events(self) -> bool:
        return self.is_risk and not self.is_restated and not self.plan.is_own

    @property
    def event_noise(self) -> Floats:
        """That on each arm's unweighted counts."""
        return np.full(2, COUNT_NOISE * self.plan.rows_each * math.sqrt(self._alike))

    @cached_property
    def furthest(self) -> Floats:
        return FURTHEST * self.noise

    @cached_property
    def most_rows(self) -> float:
        """A patient with more rows than this counts for only so many."""
        noise = self._noise_for(min(self.what.reach, _USUAL_REACH), self.unexplained)
        return float((FURTHEST * noise / self.usual_weight).min()) * self.plan.rows_each

    @cached_property
    def _alike(self) -> int:
        """The figures that tell of the same outcome and so share one allowance of privacy."""
        if self.plan.is_own:
            return 2
        if self.population == 0:
            return 1
        others = self.plan.populations[1:]
        return sum((other.subgroup is None) == self.is_restated for other in others)
