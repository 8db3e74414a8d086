"""The order of the learner's rounds.

    propose     large sites search alone, and send the terms that they find, and perhaps the first fit
    train       where terms cannot follow the models, large sites take turns at a neural network
    fit         a Newton step for every model, which also chooses among the terms on offer
    survey      histograms and a Fourier transform of the pooled residuals, which give the next fit its offers
    imbalance   how far the weights are from balancing the terms and the Fourier features
    multiply    a step of the solver that corrects them

If every site misses a round, the models stay as they were. journal/fewer-rounds.md has the trials.
"""

import math
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace

import numpy as np

from fedeffect.exact.maths import floats
from fedeffect.exact.message import Message
from fedeffect.learner.planning import neural_averaging, newton, variation
from fedeffect.learner.planning.balancing import Solver
from fedeffect.learner.planning.interface import Grouping, Sites
from fedeffect.learner.planning.offers import offers_of
from fedeffect.learner.planning.proposals import merge
from fedeffect.learner.planning.sizing import Panel
from fedeffect.learner.planning.trust import Groups
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.neural_features import Deep, DeepColumns
from fedeffect.messages.learner.plan import enough_rows
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.learner.request import LEAST_GROUPS, Request, Stage
from fedeffect.messages.learner.terms import DesignColumns, Term, unpack
from fedeffect.messages.sums import ARMS, Total

_PROGRESS = 0.15
"""For another cycle to follow, one must gain a term's cost and this times the root of the rows, in
chi-squared. Terms that gain so little can move the estimate by under a tenth of a standard error."""
_MOST_ROWS = 3_200_000  # to fit on, over all sites
_WEAK_BIAS = 0.8
"""If weak terms remove so many standard errors of bias, the fit takes its most rows."""
_MOST_PROPOSED, _MOST_SURVEYED = 200, 96  # offers in one fit, whose answers grow as the square of its terms

_SETTLING: tuple[Stage, ...] = ("fit", "fit")
_CYCLE: tuple[Stage, ...] = ("survey", "fit")
_SEARCH = _CYCLE * 5
_ENDING: tuple[Stage, ...] = ("fit", "imbalance", "multiply", "multiply")
_NO_DIRECTIONS = np.zeros((0, 0))


@dataclass(frozen=True, eq=False)
class State:
    """A `Fitting`."""

    request: Request
    plan: tuple[Stage, ...]  # the rounds still to come
    sizes: dict[str, int]
    panel: Panel
    is_fitted: bool = False
    offered: int = 0  # how many of the request's learned terms, at their end, are only on offer
    waiting: tuple[Term, ...] = ()  # offers for the next fit
    trust: tuple[tuple[str, float], ...] = ()  # of the sites that their last fit left in doubt
    absent: tuple[str, ...] = ()  # the sites that missed a turn at training, and get no other
    solver: Solver | None = None

    @property
    def asked(self) -> tuple[str, ...] | None:
        is_sample = len(self.panel.sites) < len(self.sizes)
        return self.request.speakers or (self.panel.sites if is_sample else None)

    @property
    def settled(self) -> SharedModels | None:
        """The models, if only the balancing is left."""
        is_settled = self.request.stage in ("imbalance", "multiply")
        return _final(replace(self, solver=None), self.request.models) if is_settled else None

    def batches(self, groups: Grouping) -> tuple[Sites, ...]:
        return groups(self.request.speakers if self.request.is_first_fit else self.panel.sites)

    def advanced(self, totals: Sequence[Total], summaries: Mapping[str, Message]) -> "State | SharedModels":
        state, request, models = self, self.request, self.request.models
        heard = (site for site in sorted(request.speakers) if site in summaries)
        spoken = {
            site: summaries[site] for site in heard if np.any(summaries[site].arrays.get("spoke", True))
        }
        if request.stage == "train":
            return _next(*_after_training(state, spoken))
        groups = _groups(state, totals)
        if request.stage == "propose":
            if request.is_first_fit and len(groups.totals) >= LEAST_GROUPS:
                state, models = _after_fit(state, groups)
                state = replace(state, plan=state.plan[state.is_fitted :])
            state, models = _with_proposals(state, models, spoken)
        elif request.stage == "fit":
            state, models = _after_fit(state, groups)
        elif request.stage == "survey" and groups.trusted_rows:
            state = replace(state, waiting=(*state.waiting, *offers_of(request.survey, groups)))
            models = variation.tuned(models, models, groups)
        elif request.stage == "survey":
            state = replace(state, plan=state.plan[1:])  # the fit of its offers
        elif request.stage == "imbalance" and groups.trusted_rows:
            state = replace(state, solver=Solver.of(models, groups.agreeing_on("imbalance")))
        elif request.stage == "multiply" and groups.trusted_rows and state.solver:
            state = replace(state, solver=state.solver.given(request.directions, groups))
        return _next(state, models)


def begin(problem: Problem, sizes: Mapping[str, int], treated_share: float = 0.5) -> State:
    """`sizes` has the cohorts' rows, as far as they are known."""
    sizes = {site: int(sizes[site]) for site in sorted(sizes) if sizes[site] > 0}
    models = _unfitted(problem, max(sum(sizes.values()), 1))
    panel = Panel.of(problem, sizes, min(enough_rows(models.rows, treated_share), _MOST_ROWS))
    search = _SEARCH if len(models.leading) else ()
    opening: tuple[Stage, ...] = ("propose",) if search and panel.searching else ()
    first, *plan = *opening, *_SETTLING, *search, *_ENDING
    speakers = panel.searching if first == "propose" else ()
    request = Request(first, 0, models, panel.rows_each(sizes, first), speakers, _NO_DIRECTIONS)
    return State(request, tuple(plan), sizes, panel)


def _next(state: State, models: SharedModels) -> State | SharedModels:
    if not state.plan or (state.plan[0] == "multiply" and not state.solver):
        return _final(state, models)
    stage, *plan = state.plan
    offers: list[Term] = []
    if stage == "fit" and state.is_fitted:
        offers = [term for term in dict.fromkeys(state.waiting) if term not in models.terms]
        most = _MOST_SURVEYED if state.request.stage == "survey" else _MOST_PROPOSED
        offers = offers[: min(_room(state) * 3 // 2 - len(models.learned), most)]
        state = replace(state, waiting=())
    speakers = state.panel.searching if stage == "propose" else ()
    if stage == "train" and models.deep:
        speakers = _trainers(state, models.deep)
    directions = state.solver.directions(models) if state.solver else _NO_DIRECTIONS
    rows = state.panel.rows_each(state.sizes, stage)
    request = Request(stage, state.request.number + 1, _offering(models, offers), rows, speakers, directions)
    return replace(state, request=request, plan=tuple(plan), offered=len(offers))


def _final(state: State, models: SharedModels) -> SharedModels:
    """If no round was answered, each site is left free to fit its own slopes."""
    if not state.is_fitted:
        return replace(models, own_variances=variation.own_variances(models, 25.0, 0.1))
    if state.solver and len(state.solver.basis):
        return replace(models, balance=state.solver.solution())
    return models


def _groups(state: State, totals: Sequence[Total]) -> Groups:
    """A fit judges each group afresh. In another round, a group has its sites' mean trust at the last fit."""
    request = state.request
    opened = [_with_rounding(request, each) for each in totals if len(each.sums) == len(request.layout.parts)]
    opened.sort(key=lambda each: sorted(each.sites))
    doubts = {} if request.stage == "fit" else dict(state.trust)
    trust = [math.fsum(doubts.get(site, 1.0) for site in each.sites) / len(each.sites) for each in opened]
    return Groups(opened, floats([_rows_of(state, each) for each in opened]), floats(trust))


def _with_rounding(request: Request, group: Total) -> Total:
    """Each site's rounding counts as noise, which matters where a policy adds none."""
    variances = dict(group.variances)
    for part in request.layout.parts:
        if part.is_narrow:
            rounding = len(group.sites) * np.square(part.unit) / 12
            variances[part.name] = np.broadcast_to(variances[part.name][..., :1] + rounding, part.shape)
    return replace(group, variances=variances)


def _rows_of(state: State, group: Total) -> float:
    """The group's own count is used only if Profile missed one of its sites."""
    most = state.request.rows
    if all(site in state.sizes for site in group.sites):
        return sum(min(state.sizes[site], most) for site in group.sites)
    return min(float(group.patients[ARMS[0]] + group.patients[ARMS[1]]), most * len(group.sites))


def _after_fit(state: State, groups: Groups) -> tuple[State, SharedModels]:
    asked = state.request.models
    if groups.totals:
        groups = newton.vetted(asked, groups)
    if not groups.trusted_rows:
        return state, _withdrawing(asked, state.offered)
    scored = sum(state.sizes.values())
    step = newton.stepped(asked, groups, state.offered, _room(state), scored)
    models = replace(step.models, treated_share=groups.treated_share)
    if state.is_fitted:
        models = variation.tuned(asked, models, groups)
    else:
        models = replace(models, own_variances=variation.own_variances(models))
    judged = zip(groups.totals, groups.trust.tolist(), strict=True)
    trust = dict(state.trust) | {site: trust for group, trust in judged for site in group.sites}
    doubted = tuple(sorted(pair for pair in trust.items() if pair[1] < 1))
    larger = None
    if step.weak_bias > _WEAK_BIAS and "survey" in state.plan:  # then fainter terms may confound too
        larger = state.panel.enlarged(models.problem, state.sizes, _MOST_ROWS)
    if larger:
        proposing: tuple[Stage, ...] = ("propose", "fit") if larger.searching else ()
        state = replace(state, panel=larger, plan=(*proposing, *state.plan))
    else:
        state = replace(state, plan=_plan_after_fit(state, step))
    return replace(state, is_fitted=True, trust=doubted), models


def _plan_after_fit(state: State, step: newton.Step) -> tuple[Stage, ...]:
    """The search ends when a survey's offers gain little. A last fit has no offers, so less noise.

    Unless weak terms confound, a settled fit needs none, and the solver needs only one step.
    """
    has_surveyed = state.plan.count("survey") < _SEARCH.count("survey")
    enough = newton.KEEP + _PROGRESS * math.sqrt(state.request.models.rows)
    if step.gain >= enough or not (state.is_fitted and has_surveyed and "fit" in state.plan):
        return state.plan
    return _ENDING if step.weak_bias > _WEAK_BIAS else _ENDING[step.is_settled : -1]


def _with_proposals(
    state: State, models: SharedModels, spoken: Mapping[str, Message]
) -> tuple[State, SharedModels]:
    """The sites' terms wait until the lines are fitted. They may also show the need for a neural network."""
    proposals = []
    for part in spoken.values():
        with suppress(ValueError):  # one site's unsound terms must not end the study
            pairs = zip(unpack(part.arrays, models.columns), part.arrays["worth"].tolist(), strict=True)
            proposals.append([(term, worth) for term, worth in pairs if term])
    deep = None if models.deep else neural_averaging.start(models.problem, state.sizes, proposals)
    training: list[Stage] = ["train" for _ in range(deep.schedule.turns if deep else 0)]
    slowest = models.ladders[: min(2 * len(models.columns.curved), _MOST_PROPOSED // 3)]
    waiting = (*slowest, *merge(proposals))
    return replace(state, waiting=waiting, plan=(*training, *state.plan)), replace(
        models, deep=deep or models.deep
    )


def _after_training(state: State, spoken: Mapping[str, Message]) -> tuple[State, SharedModels]:
    """After the last turn, the network's outputs go on offer like any other term."""
    models = state.request.models
    results = [part.arrays["weights"] for part in spoken.values() if part.arrays["weights"].any()]
    if models.deep and results:
        models = replace(models, deep=neural_averaging.averaged(models.deep, results))
    missed = [site for site in state.request.speakers if site not in spoken]
    state = replace(state, absent=(*state.absent, *missed))
    if models.deep and not _trainers(state, models.deep):
        state = replace(state, plan=state.plan[state.plan.count("train") :])
    if "train" in state.plan or not (models.deep and isinstance(models.columns, DeepColumns)):
        return state, models
    if not models.deep.schedule.done:
        return state, replace(models, deep=None)
    return replace(state, waiting=(*models.columns.terms, *state.waiting)), models


def _trainers(state: State, deep: Deep) -> tuple[str, ...]:
    chosen = neural_averaging.trainers(state.request.models.problem, state.sizes, deep.schedule.done)
    return tuple(site for site in chosen if site not in state.absent)


def _unfitted(problem: Problem, rows: int) -> SharedModels:
    count = len(problem.models)
    terms = 2 + DesignColumns(problem.covariates).treatment
    models = SharedModels(
        problem=problem,
        rows=rows,
        treated_share=0.5,
        learned=(),
        deep=None,
        coefficients=np.zeros((count, terms)),
        coarse=np.zeros((2, terms)),
        mean_squares=np.full(terms, 0.25),
        own_variances=np.zeros((count, terms + 1)),
        centres=np.zeros(count),
        dispersions=np.ones(count),
        information=floats([1.0 if model.link == "identity" else 0.25 for model in problem.models]),
        freedom=0.0,
        balance=np.zeros(0),
    )
    return replace(models, own_variances=variation.own_variances(models, intercepts=25.0))


def _offering(models: SharedModels, offers: Sequence[Term]) -> SharedModels:
    padding = (0, 0), (0, len(offers))
    return replace(
        models,
        learned=(*models.learned, *offers),
        coefficients=np.pad(models.coefficients, padding),
        coarse=np.pad(models.coarse, padding),
        mean_squares=np.append(models.mean_squares, np.full(len(offers), 0.25)),
    )


def _withdrawing(models: SharedModels, offered: int) -> SharedModels:
    terms = len(models.terms) - offered
    return replace(
        models,
        learned=models.learned[: len(models.learned) - offered],
        coefficients=models.coefficients[:, :terms],
        coarse=models.coarse[:, :terms],
        mean_squares=models.mean_squares[:terms],
    )


def _room(state: State) -> int:
    """The most learned terms. A fit has room for half as many again, so there is always some for offers."""
    return min(70 + sum(state.sizes.values()) // 2000, 280)
