"""The rounds after Profile: the learner's, Census and Score.

The Census shares a round with the last of the learner's, as soon as it has what it needs of the models.
"""

import dataclasses
from bisect import bisect_left
from collections.abc import Mapping, Sequence
from itertools import accumulate

from msgspec.structs import replace

from fedeffect.designs.plan import plan_of
from fedeffect.exact.message import Message
from fedeffect.exact.typed_message import from_message, to_message
from fedeffect.messages import pooled
from fedeffect.messages.cohort.concept_counts import ConceptName
from fedeffect.messages.cohort.encoding import Category
from fedeffect.messages.learner import subgroup_models
from fedeffect.messages.learner.further import FurtherModels
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.methods import METHOD
from fedeffect.messages.request import MOST_SECTIONS, Header, header_of, with_header
from fedeffect.messages.score.census import are_many_rows, is_well_predicted
from fedeffect.messages.score.odds import may_be_uneven
from fedeffect.messages.score.plan import ScorePlan
from fedeffect.messages.sections import Section, answered, joined_request
from fedeffect.messages.sums import Total
from fedeffect.planning.barred_subgroups import barred
from fedeffect.planning.fitting import Fits, Indicators, problem_in
from fedeffect.planning.pilot import after_pilot
from fedeffect.planning.score_plan import Counted, score_plan
from fedeffect.planning.step import Step
from fedeffect.planning.width import check_width
from fedeffect.study.model import StudyError
from fedeffect.study.roles import unadjusted_subgroups

_MEMO = "pooled"
_MANY_SITES = 256  # journal/score-bytes.md
_COUNTED_SHARE = 0.8  # of the rows
_SURELY_COUNTED = 2000
"""A subgroup or outcome with fewer rows there may be mostly at the other sites, so then all are counted."""


@dataclasses.dataclass(frozen=True)
class _Memory:
    """What the planner carries from one round to the next."""

    fits: Fits
    unheard_rows: float  # that the sites which missed Profile are thought to have in the cohort
    census: tuple[Total, ...] | None = None  # its totals, while the last fits end
    counts_all: bool = False  # the largest sites have proved too few for the Census
    findings: tuple[
        tuple[Indicators, Message], ...
    ] = ()  # the design's, under each set of the subgroups' models
    counted_rows: int = 0  # of the sites that answered the Census


def begin(
    header: Header,
    sizes: Mapping[str, int],
    unheard_rows: float,
    treated_share: float,
    concept_names: tuple[ConceptName, ...],
) -> Step:
    assert header.encoding is not None
    check_width(problem_in(header), header.encoding)
    fits = Fits(dict(sizes), treated_share, tuple(unadjusted_subgroups(header.question)), concept_names)
    return _following(header, _Memory(fits, unheard_rows))


def advance(step: Step, summaries: Mapping[str, Message]) -> Step:
    header, memory = header_of(step.request), from_message(step.memo, _MEMO, _Memory)
    design = plan_of(header.question)
    if header.bridging:
        return _scoring(design.with_subgroups(step.request, step.totals), memory)
    if header.totals:
        missed_rows = memory.counted_rows - _rows_in(step.totals, memory)
        pilot = Counted(pooled.sums_layout(step.request), [each for each in step.totals if each.sums])
        plan = after_pilot(
            header.totals, pilot, is_whole=not are_many_rows(missed_rows, memory.counted_rows, 0.0)
        )
        return _scoring(with_header(step.request, replace(header, totals=plan)), memory)
    for place, (request, its_summaries) in enumerate(answered(step.request, summaries)):
        its, totals = header_of(request), tuple(each for each in step.totals if each.section == place)
        if its.step == "learn":
            memory = dataclasses.replace(memory, fits=memory.fits.advanced(its, totals, its_summaries))
        elif its.indicators:
            found = its.indicators, design.findings(request, totals)
            memory = dataclasses.replace(memory, findings=(*memory.findings, found))
        else:
            memory = dataclasses.replace(memory, census=totals)
    shared = replace(header, groups=(), indicators=(), fits_others=False, sections=())
    return _following(shared, memory)


def _following(header: Header, memory: _Memory) -> Step:
    fits = memory.fits.begun(header)
    memory = dataclasses.replace(memory, fits=fits)
    counts = [] if fits.has_speakers else _censuses(header, memory)
    sections = [*fits.sections(header, MOST_SECTIONS - bool(counts)), *counts][:MOST_SECTIONS]
    if not sections:
        return _after_census(header, memory)
    request = joined_request(sections)
    named = [each.sites for each in sections if each.sites is not None]
    asked = (
        tuple(dict.fromkeys(site for sites in named for site in sites))
        if len(named) == len(sections)
        else None
    )
    return Step(header_of(request).step, request, asked, to_message(memory, _MEMO))


def _censuses(header: Header, memory: _Memory) -> list[Section]:
    """Those that can be taken now: any that a design needs of the subgroups' models, and last the study's."""
    fits, sections = memory.fits, []
    if plan_of(header.question).counts_subgroups_again and not fits.dense_fits:
        for indicators, models in fits.sets(header):
            if indicators not in dict(memory.findings):
                under = replace(header, step="census", indicators=indicators)
                sections.append(Section(under.request(_without_further(fits).beside(models))))
    if memory.census is None and (settled := fits.settled):
        has_predictors = fits.further_fit is None or fits.further_fit.fits
        if not _needs_models(header, settled) or (fits.models and has_predictors):
            sections.append(_census(header, memory, fits.models or settled))
    return sections


def _without_further(fits: Fits) -> Fits:
    return dataclasses.replace(fits, further_fit=None, further_models=None)


def _needs_models(header: Header, models: SharedModels) -> bool:
    question = header.question
    is_modelled = plan_of(question).has_findings or bool(question.follow_up)
    return is_modelled or is_well_predicted(question, models) or may_be_uneven(question, models)


def _census(header: Header, memory: _Memory, models: SharedModels) -> Section:
    counted = None if memory.counts_all else _counted_sites(header, memory.fits.sizes)
    carried = memory.fits.beside(models) if _needs_models(header, models) else None
    return Section(
        replace(header, step="census", groups=(counted,) if counted else ()).request(carried), counted
    )


def _rows_in(totals: Sequence[Total], memory: _Memory) -> int:
    return sum(memory.fits.sizes.get(site, 0) for total in totals if total.sums for site in total.sites)


def _after_census(header: Header, memory: _Memory) -> Step:
    """The Score round, unless the Census shows that something must be done again."""
    fits, totals, design = memory.fits, memory.census, plan_of(header.question)
    assert fits.models is not None and totals is not None
    request, sampled = _census(header, memory, fits.models)
    layout, counted = pooled.sums_layout(request), _rows_in(totals, memory)
    census, sets = Counted(layout, [each for each in totals if each.sums]), list(fits.sets(header))
    if found := {at for each in sets[1:] or sets for at in barred(*each, census)}:
        others = tuple(at for at in fits.indicators if at not in found)
        return _following(
            header, dataclasses.replace(memory, fits=dataclasses.replace(fits, indicators=others))
        )
    growth = (sum(fits.sizes.values()) + memory.unheard_rows) / max(counted, 1)
    bounded, plan = score_plan(
        header_of(request), layout, totals, growth, fits.models, counted, fits.indicators
    )
    if plan.repeats and plan.repeats.has_more and (recoded := _with_unnamed_values(header)):
        afresh = dataclasses.replace(_without_further(fits), dense_models=())
        return _following(recoded, _Memory(afresh, memory.unheard_rows))
    rows = [sum(each.rows) for each in plan.populations]
    if sampled and min(*rows, *(rows[0] * each.recorded for each in plan.outcomes)) < _SURELY_COUNTED:
        return _following(header, dataclasses.replace(memory, census=None, counts_all=True))
    plan = replace(_with_blanks(plan, fits.further_models), has_many_sites=len(fits.sizes) > _MANY_SITES)
    if features := pooled.effect_features(bounded, plan):
        plan = replace(plan, features=(features.plain, features.size, len(features.counted)))
    findings = dict(memory.findings)
    further = {indicators: each.message() | findings.get(indicators, Message()) for indicators, each in sets}
    models = subgroup_models.joined(fits.beside(fits.models) | design.findings(request, totals), further)
    header = replace(bounded, totals=plan, features=fits.models.features, method=METHOD)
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
        check_width(problem_in(recoded), encoding)
    except StudyError:
        return None
    return None if encoding == header.encoding else recoded


def _scoring(request: Message, memory: _Memory) -> Step:
    """The Score round, or its pilot round if the plan needs one."""
    header = header_of(request)
    if header.totals and header.totals.is_pilot:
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
