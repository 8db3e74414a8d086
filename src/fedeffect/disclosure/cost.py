"""What a Score summary tells of a usual patient, worked out from its layout.

There is one rule. A fact about her costs the squares of how far it moves each sum, in deviations of that
sum's noise, added up. That is the squared z-score of the best guess at it, by a reader who knows all else.
"""

import math
from collections.abc import Iterable
from functools import lru_cache

import numpy as np
from msgspec import UNSET, Struct
from msgspec.structs import astuple, replace
from numpy.typing import ArrayLike

from fedeffect.designs.sums import sums_of
from fedeffect.disclosure.profile import ROWS_COST
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.messages.cohort import dry_run_summary
from fedeffect.messages.learner.further import FIRST_TERM, FIT_NOISE
from fedeffect.messages.learner.sparse.further import further_targets, noise_multiples
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score import history_balance, sealed
from fedeffect.messages.score.plan import Measure, OutcomePlan, PopulationPlan, ScorePlan
from fedeffect.messages.score.traits import MEMBERSHIP_COST, cost_of_compared, cost_of_traits
from fedeffect.messages.summaries import unsealed_layout
from fedeffect.messages.sums import COUNT_NOISE, Layout
from fedeffect.study.model import OutcomeType, Question
from fedeffect.study.other_outcomes import other_outcomes
from fedeffect.study.roles import subgroup_families, worked_out

_HALF = 0.5
"""The share of her follow-up that an event takes away, and about what weighting adds to a usual patient."""


class Cost(Struct, frozen=True, omit_defaults=True):
    """The mu squared that each kind of fact costs. Where a study has several of a kind, each costs this."""

    outcome: float = 0.0
    """Her main outcome, in the sums over her arm."""
    subgroup: float = 0.0
    """The same, in the sums over a subgroup."""
    other_outcome: float = 0.0
    member: float = 0.0
    """That she is in the cohort, or in an arm."""
    side: float = 0.0
    """That she is in a subgroup."""
    covariate: float = 0.0
    modifier: float = 0.0
    """Beyond what it costs as a covariate."""
    criterion: float = 0.0
    """That one of the cohort's criteria excludes her."""
    modelled: float = 0.0
    """That she is among those on whom the models are fitted, or in an arm of them."""
    competing: float = 0.0
    """Her competing event, in the sums over her arm."""
    subgroup_competing: float = 0.0
    other_competing: float = 0.0
    """The same, in the sums of all the other outcomes together."""
    lost: float = 0.0
    """That she is outside the cohort, in the count of those who are."""
    whole: float = 0.0
    """The part of `member` that is told by sums over all on whom the models are fitted."""
    stated: float = 0.0
    """The part of `member` that is told by the site's stated rows, whose noise is never raised."""
    described: float = 0.0
    """Her value of a formula that Profile describes. Its sample is never made thinner."""

    def __add__(self, other: "Cost") -> "Cost":
        return Cost(*(floats(astuple(self)) + floats(astuple(other))).tolist())

    def __mul__(self, factor: float) -> "Cost":
        return Cost(*(floats(astuple(self)) * factor).tolist())


_GRADIENT = 1 / (FIT_NOISE * FIT_NOISE)
"""Of an event, in the last gradient of a further outcome's model."""

PLANNING = Cost(
    outcome=0.1, other_outcome=0.04 + _GRADIENT, member=0.1, side=0.02, covariate=0.02, competing=0.1
)
"""Of the rounds before Score, as far as they show in its request: the shared models, and the Census's
figures. journal/privacy-of-totals.md measures it. A further outcome's 0.04 is for its two counts."""

_HISTORIES = Cost(modelled=3.0, covariate=0.05)
"""The same of an OMOP study's sparse models, for a reader who knows her whole history and sees every total.
The count and the tally tell about 1, and the steps 2: journal/finishing-the-score.md."""
_SHARING_HISTORIES = Cost(modelled=0.5)
"""Of the further sparse models that share their noise, which tell a quarter as much as one model's steps."""

_DESCRIBED = Cost(described=0.2)
"""Of a formula's quantiles, if she moves from tail to tail: journal/bugs/formulas-quantiles.md."""

_UNREAD = 1.35
"""What the sums tell, over what `cost_of` reads in them, since she also moves their squares, the checks'
counts and other patients' weights. It is just over the most that was measured. An outcome with no follow-up
tells less than is read."""

_COUNTED = 1 / (dry_run_summary.NOISE * dry_run_summary.NOISE)
DRY_RUN = Cost(
    outcome=_COUNTED,
    competing=_COUNTED,
    member=ROWS_COST + 1 / (COUNT_NOISE * COUNT_NOISE),
    criterion=_COUNTED,
    lost=_COUNTED,
)


def cost_of(request: PooledScore, summary: Message, layout: Layout) -> Cost:
    """At a mu of 1. `layout` is that of the sums that add up, as if the site were alone in its batch."""
    step = _outcome_step(request.question, request.plan)
    cost = PLANNING + _Reading(request.plan, layout, step).cost()
    cost += _of_traits(int(summary.arrays["rows"][0]))
    cost += _of_compared(int(summary.arrays["rows"][0]), len(request.compared))
    if own := request.own_plan(summary):
        cost += _Reading(own, sealed.score_layout(own), step).cost()
    return _with_displaced(request.question, cost) + _of_further_models(request.question)


def _with_displaced(question: Question, cost: Cost) -> Cost:
    """She also shows in the sums of those whom she displaces, or of her copies."""
    sums = sums_of(question)
    theirs = sums.displaced * cost.member
    return cost * sums.copies + Cost(member=theirs, covariate=theirs)


def _of_further_models(question: Question) -> Cost:
    """Beyond `PLANNING`. Several families' sets have the noise to tell as much as one."""
    of_design = Cost(**sums_of(question).census_cost)
    of_family = replace(PLANNING, other_outcome=PLANNING.other_outcome - _GRADIENT) + of_design
    # Her usual residuals in all the further outcomes' gradients tell at most as much as one event does.
    residuals = min(sum(1.0 if each.kind == "continuous" else 0.25 for each in other_outcomes(question)), 1.0)
    of_others = Cost(member=_GRADIENT, whole=_GRADIENT, covariate=_GRADIENT / FIRST_TERM) * residuals
    of_subgroups = replace(of_design, side=of_design.member) * bool(question.subgroups)
    return of_design + of_subgroups + of_family * min(len(subgroup_families(question)), 2) + of_others


def charged(question: Question, cost: Cost) -> Cost:
    """What a budget counts for an answer of this cost."""
    if cost == DRY_RUN:
        return cost
    raised = cost * _UNREAD + _HISTORIES * question.intake.has_history
    raised += _SHARING_HISTORIES * (max(noise_multiples(further_targets(question)), default=1.0) > 1)
    raised += _DESCRIBED * (not worked_out(question).isdisjoint(question.described))
    raised += Cost(stated=min(ROWS_COST, cost.member))
    return raised if question.follow_up else replace(raised, outcome=cost.outcome, subgroup=cost.subgroup)


def noise_and_cost(request: Message, summary: Message, *, seals: bool) -> tuple[float, Cost]:
    """The multiple of the usual noise that a Score summary has, and its cost then. Both are public.

    A policy from before sealing allowed mu for the whole summary, so without it no fact may cost more.
    """
    asked = PooledScore.read(request)
    if seals:
        return 1.0, cost_of(asked, summary, asked.layout)
    cost = cost_of(asked, summary, unsealed_layout(request, summary))
    dearest = max(cost.outcome + cost.subgroup, cost.member)
    excess = max((dearest - PLANNING.outcome) / (1 - PLANNING.outcome), 1.0)
    return math.sqrt(excess), cost * (1 / excess) + PLANNING * (1 - 1 / excess)


def expected_cost(question: Question) -> Cost:
    """The cost of a small study of this question, before it is planned. A larger one has more noise."""
    others = sorted(other.kind for other in other_outcomes(question))
    kinds = (question.outcome_type, *others[:1], *others[1:][-1:])
    families = len(subgroup_families(question))
    cost = _of_small_study(kinds, len(question.subgroups), families, bool(question.modifiers))
    cost += _of_compared(100, (len(kinds) - 1) * question.intake.is_mapped)
    return _with_displaced(question, cost) + _of_further_models(question)


@lru_cache(maxsize=64)
def _of_small_study(
    kinds: tuple[OutcomeType, ...], subgroups: int, families: int, has_modifiers: bool
) -> Cost:
    rows = (50.0, 50.0)
    populations = [PopulationPlan(rows, "ate"), PopulationPlan(rows, "att"), PopulationPlan(rows, "overlap")]
    for at in range(subgroups):
        family = 1 + at % families if families > 1 else UNSET
        populations.append(PopulationPlan(rows, "ate", at, families > 0, family))
    plan = ScorePlan(
        tuple(populations),
        tuple(OutcomePlan(kind, 0.0, 0.0) for kind in kinds),
        time_scale=(0.0, 1.0) if kinds[0] == "survival" else (),
        criteria=1,
        shares=(0.0,),
        features=(1, 1, 1) if has_modifiers or subgroups else (0, 0, 0),
    )
    plans = plan, plan.for_site(rows)
    return sum(
        (_Reading(each, sealed.score_layout(each), 1.0).cost() for each in plans), PLANNING + _of_traits(100)
    )


def _of_traits(rows: int) -> Cost:
    return Cost(outcome=cost_of_traits(rows), member=MEMBERSHIP_COST, whole=MEMBERSHIP_COST)


def _of_compared(rows: int, compared: int) -> Cost:
    outcome, member = cost_of_compared(rows, compared)
    return Cost(other_outcome=outcome, member=member, whole=member)


def _outcome_step(question: Question, plan: ScorePlan) -> float:
    """An event, or a standard deviation.

    A formula can be written to take one patient to its bound.
    """
    return plan.outcomes[0].reach if question.outcome in (question.derived or {}) else 1.0


class _Reading:
    """One layout, read for one patient in whichever arm hides her less."""

    def __init__(self, plan: ScorePlan, layout: Layout, outcome_step: float) -> None:
        self._plan = plan
        self._step = outcome_step
        self._noise = {part.name: floats(part.noise).reshape(part.shape) for part in layout.parts}
        self._noise["counts"] = np.broadcast_to(floats(layout.count_noise), layout.counts)

    def cost(self) -> Cost:
        rows = self._plan.rows_each
        measures = self._plan.measures()
        whole = [each for each in measures if each.outcome == 0 and each.population_plan.subgroup is None]
        subgroups = [each for each in measures if each.population_plan.subgroup is not None]
        others = [each for each in measures if each.outcome]

        outcome = sum(map(self._outcome, whole))
        outcome += 2 * self._told("last seen", rows)
        outcome += self._told("pull", self._step * self._plan.headline.usual_weight.max())

        counts = [self._told("counts", 1.0, slice(2)), self._told("table", rows, (..., -1))]
        counts += [self._told(name, rows) for name in (f"rows {whole[0].name}", "time at risk")]
        member = _with_common_noise([*counts, *map(self._count, others)])
        in_others = _with_common_noise(map(self._member, others))
        member += sum(map(self._member, whole)) + in_others
        member += sum(self._count(each) + _HALF * self._inside(each) for each in subgroups)
        member += self._terms() + self._told("last seen", rows)
        member += self._told("propensities", rows) + self._told("eligible", rows)
        traits = self._told("gram", _HALF * rows) + self._told("mix", rows) + self._told("bins", rows)

        term = max(self._told("table", rows), self._told(history_balance.NAME, 1.0))
        return Cost(
            outcome=outcome,
            subgroup=max(map(self._outcome, subgroups), default=0.0),
            other_outcome=max(map(self._other_outcome, others), default=0.0),
            member=member + traits,
            side=max((2 * self._count(each) + self._inside(each) for each in subgroups), default=0.0),
            covariate=term * (1 + _HALF * _HALF),
            modifier=traits,
            criterion=self._told("excluded", rows),
            lost=self._told("lost", rows),
            competing=self._competing(whole[0]) + 2 * self._told("last seen", rows),
            subgroup_competing=max(map(self._competing, subgroups), default=0.0),
            other_competing=_with_common_noise(map(self._competing, others)),
            whole=in_others,
        )

    def _competing(self, measure: Measure) -> float:
        name, weight = measure.name, measure.usual_weight
        return (
            self._told(f"competing {name}", weight)
            + self._told(f"leaving {name}", weight, sealed.NUMERATORS)
            + self._told(f"intervals {name}", weight[:, None], sealed.COMPETING)
            + self._told(f"rates {name}", _HALF * weight, sealed.DENOMINATORS)
        )

    def _outcome(self, measure: Measure) -> float:
        name, weight = measure.name, measure.usual_weight
        return (
            self._told(f"means {name}", weight * (1.0 if measure.outcome else self._step), sealed.NUMERATORS)
            + self._told(f"effects {name}", weight * (1.0 if measure.outcome else self._step), 1)
            + self._told(f"rates {name}", weight, sealed.NUMERATORS)
            + self._told(f"leaving {name}", weight, sealed.NUMERATORS)
            + self._told(f"intervals {name}", weight[:, None], sealed.EVENTS)
            + self._told(f"events {name}", self._plan.rows_each)
            + self._told(f"lateness {name}", self._plan.rows_each)
        )

    def _other_outcome(self, measure: Measure) -> float:
        return self._outcome(measure) + self._told(f"adjusted {measure.name}", measure.usual_weight)

    def _member(self, measure: Measure) -> float:
        name, weight = measure.name, measure.usual_weight
        intervals = len(measure.edges) - 1
        # She adds about half of her weight to each arm's sum. A further outcome's squares tell as much again.
        means = self._told(f"means {name}", weight, sealed.DENOMINATORS) * (1.0 if measure.outcome else _HALF)
        return (
            means
            + self._told(f"imbalance {name}", weight, 0)
            + self._told(f"imbalance {name} by time", _HALF * weight)
            + self._told(f"effects {name}", self._plan.rows_each, 0)
            + self._told(f"rates {name}", weight, sealed.DENOMINATORS)
            + self._told(f"uncarried {name}", self._plan.rows_each, sealed.MEMBERS) * 2
            + self._told(f"leaving {name}", weight, sealed.DENOMINATORS)
            + self._told(f"intervals {name}", weight[:, None], sealed.EXPOSED) * intervals * _HALF
        )

    def _inside(self, subgroup: Measure) -> float:
        return self._member(subgroup) + self._told(f"rows {subgroup.name}", self._plan.rows_each)

    def _terms(self) -> float:
        """Table 1's terms together, for a reader who knows her covariates. A number has two."""
        if "table" not in self._noise:
            return 0.0
        shares = floats(self._plan.shares)
        variances = np.where(shares < 1, shares * (1 - shares), _HALF)
        return float(total(variances * np.square(self._plan.rows_each / self._noise["table"][0])).max())

    def _count(self, measure: Measure) -> float:
        subgroup = measure.population_plan.subgroup
        if subgroup is None:
            return self._told("counts", 1.0, list(sealed.outcome_counts(self._plan, measure.outcome)))
        return self._told("counts", 1.0, list(sealed.subgroup_counts(subgroup)))

    def _told(self, part: str, move: ArrayLike, entries: object = ...) -> float:
        """By the one of these entries that has the least noise for her move. A part may be absent."""
        if part not in self._noise:
            return 0.0
        noise: Floats = self._noise[part][entries]  # type: ignore[call-overload]
        sets = self._plan.model_sets if part in sealed.GIVEN_SUBGROUPS else ()
        again = sum(self._told(sealed.given_subgroups(part, each), move, entries) for each in sets)
        return float(np.square(floats(move) / noise).max(initial=0.0)) + again


def _with_common_noise(costs: Iterable[float]) -> float:
    """Sums that have half of their noise's variance in common tell less than two of them would apart."""
    return sum(sorted(costs)[-2:])
