"""Plans a study whose models are fitted on a wider cohort, and passes any other to the planner.

After its own Profile, such a study runs the wider one's rounds up to Score. Those requests differ from the
wider study's own only in `on_behalf_of`, so a site that has answered one has the answer at hand. The study
depends on no other having run, though it can skip those rounds if one has. See journal/series.md.
"""

from collections.abc import Mapping
from dataclasses import replace as changed
from typing import Any

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.dictionary.studies import entries_for
from fedeffect.exact.message import Message
from fedeffect.learner.planning.sizing import make_plan, reach_of, searching_sites
from fedeffect.messages.cohort.encoding import Category, Encoding, Number
from fedeffect.messages.learner import design
from fedeffect.messages.learner.plan import NuisancePlan
from fedeffect.messages.learner.regressions import problem
from fedeffect.messages.request import Header, header_of, with_header
from fedeffect.messages.score.bias_evidence import USUAL_REACH
from fedeffect.planning import planner
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.planning.effect_basis import plan_basis
from fedeffect.planning.step import Step
from fedeffect.study.model import Question
from fedeffect.study.nesting import cutting_columns, wider

WIDER_SCORE = ""
"""A key that no site's name can equal. If the wider study has reached Score, a coordinator may pass its
request under this key, among the Profile summaries."""
LEAST_SHARE, NEARLY_ALL = 0.1, 0.85
"""Shares of the wider models' rows. They may fit a cohort with less than the first poorly, and with the
second they are nearly its own. Both are judgements."""


class _Own(msgspec.Struct, frozen=True):
    """What the study's own Profile gave."""

    header: Header
    sizes: dict[str, int]


def first_step(question: Question, registered: RegisteredSites | None = None, dry_run: bool = False) -> Step:
    step = planner.first_step(question, registered, dry_run)
    if dry_run or question.fit_cohort is UNSET or question.is_pooled:
        return step
    then = planner.first_step(wider(question), registered)
    return _noting(step, wider={"request": then.request.meta, "memo": then.memo.meta})


def next_step(step: Step, summaries: Mapping[str, Message]) -> Step:
    noted = step.memo.meta
    if "wider" in noted:
        own = _Own(*planner.profiled(step, _without_wider(summaries)))
        if WIDER_SCORE in summaries:
            return _following(Step("score", summaries[WIDER_SCORE], final=True), own)
        then = Step("profile", Message(noted["wider"]["request"]), memo=Message(noted["wider"]["memo"]))
        return _on_behalf(then, own)
    if "own" not in noted:
        return planner.next_step(step, _without_wider(summaries))
    own, header = msgspec.convert(noted["own"], _Own), replace(header_of(step.request), on_behalf_of=None)
    memo = Message({key: value for key, value in noted.items() if key != "own"}, step.memo.arrays)
    step = changed(step, request=with_header(step.request, header), memo=memo)
    return _following(planner.next_step(step, summaries), own)


def _without_wider(summaries: Mapping[str, Message]) -> Mapping[str, Message]:
    if WIDER_SCORE not in summaries:
        return summaries
    return {site: summaries[site] for site in summaries if site != WIDER_SCORE}


def _following(then: Step, own: _Own) -> Step:
    """The study's next step, given the wider study's. It plans for itself if the wider models do not suit."""
    if not _suits(own, then.request):
        return planner.begin(own.header, own.sizes)
    return _scored(then, own) if then.final else _on_behalf(then, own)


def _noting(step: Step, **notes: Any) -> Step:
    """The step, with more entries in its memo."""
    return changed(step, memo=Message({**step.memo.meta, **msgspec.to_builtins(notes)}, step.memo.arrays))


def _on_behalf(step: Step, own: _Own) -> Step:
    """One of the wider study's steps, as a round of this study.

    The wider Profile is named "map", because a round named "profile" sets the sites' sizes in the coverage
    rule.
    """
    request = with_header(step.request, replace(header_of(step.request), on_behalf_of=own.header.question))
    name = "map" if step.name == "profile" else step.name
    return _noting(changed(step, name=name, request=request, borrowed=step.name == "profile"), own=own)


def _suits(own: _Own, request: Message) -> bool:
    """Whether the wider models can serve this cohort.

    They must be able to learn what confounds it, and their codes must mean the same in it and name no kind of
    patient that it lacks.
    """
    mine, theirs, question = own.header.encoding, header_of(request).encoding, own.header.question
    assert mine is not None and theirs is not None
    cut_by = cutting_columns(question) & {*question.modifiers}
    return (
        _can_learn(
            make_plan(problem(question, mine), own.sizes), own.sizes, design.DesignHeader.of(request).plan
        )
        and mine.outcome.unknown <= theirs.outcome.unknown
        and header_of(request).dictionary == entries_for(wider(question), own.header.dictionary)
        and not theirs.crowded
        and all(map(_is_alike, mine.columns, theirs.columns))
        and all(
            isinstance(each, Number) and each.continuous for each in theirs.columns if each.name in cut_by
        )
    )


def _can_learn(mine: NuisancePlan, sizes: Mapping[str, int], theirs: NuisancePlan) -> bool:
    """A narrow cohort's main effects are interactions to the wider models. Only a large search finds them."""
    reach = reach_of(mine.problem, [sizes[site] for site in searching_sites(mine.problem, sizes)])
    is_searched = theirs.room.terms > 0 and reach >= USUAL_REACH
    return mine.rows >= (LEAST_SHARE if is_searched else NEARLY_ALL) * theirs.rows > 0


def _is_alike(mine: Number | Category, theirs: Number | Category) -> bool:
    """Whether the wider cohort's codes, which may be of an earlier extract, can express this one's values."""
    if mine.blanks > theirs.blanks:
        return False
    if isinstance(mine, Category) and isinstance(theirs, Category):
        return mine.other <= theirs.other and {*mine.levels} <= {*theirs.levels}
    if isinstance(mine, Number) and isinstance(theirs, Number):
        return bool(mine.typical and theirs.typical)
    return False


def _scored(step: Step, own: _Own) -> Step:
    """The wider study's Score step, made over for this study's question and effect basis."""
    header, question = header_of(step.request), own.header.question
    assert header.encoding is not None and own.header.encoding is not None
    encoding = _narrowed(header.encoding, own.header.encoding)
    header = replace(
        header,
        question=question,
        conventions=own.header.conventions,
        dictionary=own.header.dictionary,
        source_columns=own.header.source_columns,
        encoding=encoding,
        # The bias and the ablations are gauged on the models' own scale, so sites refit for another horizon.
        fit_encoding=header.encoding if question.fit_horizon is UNSET else None,
        basis=plan_basis(question, encoding, list(own.sizes.values())),
    )
    return changed(step, request=with_header(step.request, header))


def _narrowed(theirs: Encoding, mine: Encoding) -> Encoding:
    """The wider cohort's codes, with this one's ranges, by which profiles and sites' units are judged."""
    columns = tuple(
        replace(wide, bounds=own.bounds, typical=own.typical)
        if isinstance(wide, Number) and isinstance(own, Number)
        else wide
        for wide, own in zip(theirs.columns, mine.columns, strict=True)
    )
    return replace(theirs, columns=columns)
