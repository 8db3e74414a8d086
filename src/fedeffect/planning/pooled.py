"""The rounds after Profile, for a study that is estimated from totals: the learner's, Census and Score.

For OMOP tables, the learner begins with the sparse stage, whose model every later request carries.
If the covariates do not decide every subgroup, the learner first runs for each set of their indicators.
The models of secondary outcomes and negative controls come last.
"""

import dataclasses
from bisect import bisect_left
from collections.abc import Iterable, Mapping
from itertools import accumulate

from msgspec.structs import replace

from fedeffect.designs.plan import plan_of
from fedeffect.exact.message import Message
from fedeffect.exact.typed_message import from_message, to_message
from fedeffect.learner.planning import further as further_fit
from fedeffect.learner.planning import pipeline
from fedeffect.learner.planning.sparse import pipeline as sparse
from fedeffect.learner.planning.sparse.naming import named
from fedeffect.messages import pooled
from fedeffect.messages.cohort.concept_counts import ConceptName
from fedeffect.messages.cohort.encoding import Category
from fedeffect.messages.learner import subgroup_models
from fedeffect.messages.learner.further import FurtherModels
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.regressions import Problem, problem_of
from fedeffect.messages.learner.sparse.model import SparseModel, with_scores
from fedeffect.messages.methods import METHOD
from fedeffect.messages.request import Header, header_of, with_header
from fedeffect.messages.score.census import are_many_rows, is_well_predicted
from fedeffect.messages.score.odds import may_be_uneven
from fedeffect.messages.score.plan import ScorePlan
from fedeffect.planning.barred_subgroups import barred
from fedeffect.planning.groups import groups_of
from fedeffect.planning.rehearsed import rehearsed
from fedeffect.planning.score_plan import Counted, score_plan
from fedeffect.planning.step import Step
from fedeffect.planning.width import check_width
from fedeffect.study.model import StudyError
from fedeffect.study.omop.design import design_of
from fedeffect.study.other_outcomes import modelled, other_outcomes
from fedeffect.study.roles import unadjusted_subgroups

_MEMO = "pooled"
_MANY_SITES = 256  # journal/score-bytes.md
_COUNTED_SHARE = 0.8  # of the rows
_SURELY_COUNTED = 2000
"""A subgroup or outcome with fewer rows there may be mostly at the other sites, so then all are counted."""


@dataclasses.dataclass(frozen=True)
class _SubgroupModels:
    indicators: tuple[int, ...]
    models: SharedModels
    findings: Message = dataclasses.field(default_factory=Message)  # the design's, under these models

    def message(self) -> Message:
        return self.models.message() | self.findings


@dataclasses.dataclass(frozen=True)
class _Memory:
    """What the planner carries from one round to the next: `screening`, then `learning`, then `models`."""

    sizes: dict[str, int]
    unheard_rows: float  # that the sites which missed Profile are thought to have in the cohort
    treated_share: float
    concept_names: tuple[ConceptName, ...]  # until the sparse model has taken what it needs
    indicators: tuple[int, ...]  # the subgroups that need models of their own
    fitted_by: tuple[str, ...] | None = None  # the sites that have answered every round of the sparse stage
    sparse_model: SparseModel | None = None
    screening: sparse.State | None = None
    learning: pipeline.State | None = None
    models: SharedModels | None = None
    further: tuple[_SubgroupModels, ...] = ()
    fitting_others: further_fit.State | None = None
    other_models: FurtherModels | None = None
    counted_rows: int = 0  # of the sites that answered the Census

    def groups(self, sites: Iterable[str]) -> tuple[tuple[str, ...], ...]:
        smaller_share = min(self.treated_share, 1 - self.treated_share)
        return tuple(groups_of({site: self.sizes[site] for site in sites}, smaller_share))

    def with_earlier_models(self, message: Message) -> Message:
        """With the sparse model and the further outcomes' models, if there are any yet."""
        every = [message, *(each.message() for each in (self.sparse_model, self.other_models) if each)]
        return Message(
            {key: value for each in every for key, value in each.meta.items()},
            {name: array for each in every for name, array in each.arrays.items()},
        )


def begin(
    header: Header,
    sizes: Mapping[str, int],
    unheard_rows: float,
    treated_share: float,
    concept_names: tuple[ConceptName, ...],
) -> Step:
    assert header.encoding is not None
    check_width(_problem(header), header.encoding)
    memory = _Memory(
        dict(sizes), unheard_rows, treated_share, concept_names, tuple(unadjusted_subgroups(header.question))
    )
    if not header.question.intake.has_history:
        return _first_learning(header, memory)
    windows = len(design_of(header.question).windows)
    return _sparse_step(header, memory, sparse.begin(_problem(header), windows, sizes))


def _problem(header: Header) -> Problem:
    assert header.encoding is not None
    return problem_of(modelled(header.question), header.encoding, header.question.whom)


def advance(step: Step, summaries: Mapping[str, Message]) -> Step:
    header = header_of(step.request)
    memory = from_message(step.memo, _MEMO, _Memory)
    if memory.screening is not None:
        earlier = summaries if memory.fitted_by is None else memory.fitted_by
        heard = dataclasses.replace(memory, fitted_by=tuple(sorted(summaries.keys() & earlier)))
        return _sparse_step(header, heard, sparse.advance(memory.screening, step.totals))
    if memory.learning is not None:
        spoken = {}
        for site in memory.learning.request.speakers:
            if site in summaries and summaries[site].arrays["spoke"].any():
                spoken[site] = summaries[site]
        following = pipeline.advance(memory.learning, step.totals, spoken)
        return _step(header, memory, following)

    if memory.fitting_others is not None:
        return _others_step(header, memory, further_fit.advance(memory.fitting_others, step.totals))

    design = plan_of(header.question)
    if header.bridging:
        return _scoring(design.with_subgroups(step.request, step.totals), memory)
    if header.indicators:
        last = dataclasses.replace(memory.further[-1], findings=design.findings(step.request, step.totals))
        return _first_learning(header, dataclasses.replace(memory, further=(*memory.further[:-1], last)))

    assert header.encoding is not None and memory.models is not None
    counted = sum(memory.sizes.get(site, 0) for total in step.totals if total.sums for site in total.sites)
    expected = sum(memory.sizes.values()) + memory.unheard_rows
    layout = pooled.sums_layout(step.request)
    census = Counted(layout, [each for each in step.totals if each.sums])
    if header.totals:
        plan = rehearsed(
            header.totals,
            census,
            is_whole=not are_many_rows(memory.counted_rows - counted, memory.counted_rows, 0.0),
        )
        return _scoring(with_header(step.request, replace(header, totals=plan)), memory)
    learned = {each.indicators: each for each in memory.further}
    further = [learned[each] for each in subgroup_models.model_sets(header.question, memory.indicators)]
    if found := {
        at for each in further[1:] or further for at in barred(each.indicators, each.models, census)
    }:
        others = tuple(at for at in memory.indicators if at not in found)
        return _first_learning(header, dataclasses.replace(memory, indicators=others))
    bounded, plan = score_plan(
        header, layout, step.totals, expected / max(counted, 1), memory.models, counted, memory.indicators
    )
    if plan.repeats and plan.repeats.has_more and (recoded := _with_unnamed_values(header)):
        return _first_learning(
            recoded, dataclasses.replace(memory, models=None, further=(), other_models=None)
        )
    header = bounded
    rows = [sum(each.rows) for each in plan.populations]
    if header.groups and min(*rows, *(rows[0] * each.recorded for each in plan.outcomes)) < _SURELY_COUNTED:
        return Step("census", with_header(step.request, replace(header, groups=())), memo=step.memo)
    plan = replace(_with_blanks(plan, memory.other_models), has_many_sites=len(memory.sizes) > _MANY_SITES)
    if features := pooled.effect_features(header, plan):
        plan = replace(plan, features=(features.plain, features.size, len(features.counted)))
    models = memory.with_earlier_models(memory.models.message()) | design.findings(step.request, step.totals)
    models = subgroup_models.joined(models, {each.indicators: each.message() for each in further})
    header = replace(header, totals=plan, features=memory.models.features, method=METHOD)
    memory = dataclasses.replace(memory, counted_rows=counted)
    if design.counts_subgroups_again and header.question.subgroups:
        return Step("census", replace(header, bridging=True).request(models), memo=to_message(memory, _MEMO))
    return _scoring(header.request(models), memory)


def _with_blanks(plan: ScorePlan, models: FurtherModels | None) -> ScorePlan:
    blank = {1 + each.place for each in (models.regressions if models else ()) if each.label == "missing"}
    outcomes = (
        replace(each, has_blanks=True) if at in blank else each for at, each in enumerate(plan.outcomes)
    )
    return replace(plan, outcomes=tuple(outcomes))


def _with_unnamed_values(header: Header) -> Header | None:
    """With a level in every flag for the values that too few patients have to be named, if that is new.

    Where a handful of patients have many of the rows, their values can confound.
    """
    assert header.encoding is not None
    columns = (
        replace(each, other=True) if isinstance(each, Category) else each for each in header.encoding.columns
    )
    encoding = replace(header.encoding, columns=tuple(columns))
    recoded = replace(header, encoding=encoding)
    try:
        check_width(_problem(recoded), encoding)
    except StudyError:
        return None
    return None if encoding == header.encoding else recoded


def _scoring(request: Message, memory: _Memory) -> Step:
    """The Score round, or its rehearsal if the plan needs one."""
    header = header_of(request)
    if header.totals and header.totals.is_rehearsal:
        return Step(
            "census", with_header(request, replace(header, groups=())), memo=to_message(memory, _MEMO)
        )
    return Step("score", with_header(request, replace(header, step="score")), final=True)


def _counted_sites(header: Header, sizes: Mapping[str, int]) -> tuple[str, ...] | None:
    """Of very many sites, the largest are enough to scale the noise.

    A design's findings, a continuous outcome's bounds and the finding of short follow-up need them all.
    """
    question = header.question
    if len(sizes) <= _MANY_SITES or plan_of(question).has_findings or question.outcome_type != "binary":
        return None
    ranked = sorted(sizes, key=lambda site: (-sizes[site], site))
    rows = list(accumulate(sizes[site] for site in ranked))
    count = max(bisect_left(rows, _COUNTED_SHARE * rows[-1]) + 1, _MANY_SITES // 4)
    return tuple(sorted(ranked[:count]))


def _sparse_step(header: Header, memory: _Memory, state: sparse.State | SparseModel) -> Step:
    if isinstance(state, sparse.State):
        memo = to_message(dataclasses.replace(memory, screening=state), _MEMO)
        header = replace(header, step="learn", groups=state.batches(memory.groups(memory.sizes)))
        return Step("learn", header.request(state.request.message()), memo=memo)
    model = named(state, memory.concept_names) if len(state.checked) else None
    memory = dataclasses.replace(memory, concept_names=(), sparse_model=model, screening=None)
    return _first_learning(replace(header, fitted_by=memory.fitted_by or ()), memory)


def _first_learning(header: Header, memory: _Memory) -> Step:
    """The first round of the subgroups' models, or of the study's, or else Census: whichever is still due."""
    learned = {each.indicators for each in memory.further}
    sets = subgroup_models.model_sets(header.question, memory.indicators)
    indicators = next((each for each in sets if each not in learned), ())
    header = replace(header, indicators=indicators)
    if memory.models and not indicators:
        return _step(header, memory, memory.models)
    problem = subgroup_models.with_indicators(_problem(header), len(indicators))
    if memory.sparse_model:
        problem = with_scores(problem, memory.sparse_model)
    return _step(header, memory, pipeline.begin(problem, memory.sizes, memory.treated_share))


def _others_step(header: Header, memory: _Memory, state: further_fit.State | FurtherModels) -> Step:
    assert memory.models is not None
    if isinstance(state, FurtherModels):
        fitted = dataclasses.replace(memory, fitting_others=None, other_models=state)
        return _step(replace(header, fits_others=False), fitted, memory.models)
    memo = to_message(dataclasses.replace(memory, fitting_others=state), _MEMO)
    header = replace(header, step="learn", groups=(), fits_others=True)
    return Step(
        "learn", header.request(memory.with_earlier_models(state.request.message())), state.asked, memo
    )


def _step(header: Header, memory: _Memory, state: pipeline.State | SharedModels) -> Step:
    if isinstance(state, SharedModels):
        if header.indicators:
            further = *memory.further, _SubgroupModels(header.indicators, state)
            memory = dataclasses.replace(memory, learning=None, further=further)
            if not plan_of(header.question).counts_subgroups_again:
                return _first_learning(header, memory)
        else:
            memory = dataclasses.replace(memory, learning=None, models=state)
            kinds = [each.kind for each in other_outcomes(header.question)]
            if kinds and memory.other_models is None:
                return _others_step(header, memory, further_fit.begin(state, kinds, memory.sizes))
        memo = to_message(memory, _MEMO)
        needs_models = plan_of(header.question).has_findings or bool(header.question.follow_up)
        needs_models = needs_models or is_well_predicted(header.question, state)
        needs_models = needs_models or may_be_uneven(header.question, state)
        models = memory.with_earlier_models(state.message()) if needs_models else None
        counted = _counted_sites(header, memory.sizes)
        request = replace(header, step="census", groups=(counted,) if counted else ()).request(models)
        return Step("census", request, counted, memo)
    memo = to_message(dataclasses.replace(memory, learning=state), _MEMO)
    header = replace(header, step="learn", groups=memory.groups(state.panel.sites))
    request = header.request(memory.with_earlier_models(state.request.message()))
    return Step("learn", request, state.asked, memo)
