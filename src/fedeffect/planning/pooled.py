"""The rounds after Profile, for a study that is estimated from totals: the learner's, Census and Score."""

from collections.abc import Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from fedeffect.exact.message import Message
from fedeffect.exact.typed_message import from_message, to_message
from fedeffect.learner.planning.stages import pipeline
from fedeffect.messages import pooled
from fedeffect.messages.learner.stages.models import SharedModels
from fedeffect.messages.learner.stages.problem import problem_of
from fedeffect.messages.methods import METHOD
from fedeffect.messages.request import Header, header_of
from fedeffect.planning.groups import groups_of
from fedeffect.planning.score_plan import score_plan
from fedeffect.planning.step import Step
from fedeffect.study.other_outcomes import modelled

_MEMO = "pooled"


@dataclass(frozen=True)
class _Memory:
    """What the planner carries from one round to the next. It has `learning` until it has `models`."""

    sizes: dict[str, int]
    unheard_rows: float  # that the sites which missed Profile are thought to have in the cohort
    learning: pipeline.State | None = None
    models: SharedModels | None = None


def begin(header: Header, sizes: Mapping[str, int], unheard_rows: float, treated_share: float) -> Step:
    assert header.encoding is not None
    problem = problem_of(modelled(header.question), header.encoding, header.question.whom)
    groups = groups_of(sizes, min(treated_share, 1 - treated_share))
    header = replace(header, groups=tuple(groups))
    return _step(header, dict(sizes), unheard_rows, pipeline.begin(problem, sizes))


def advance(step: Step, summaries: Mapping[str, Message]) -> Step:
    header = header_of(step.request)
    memory = from_message(step.memo, _MEMO, _Memory)
    if memory.learning is not None:
        spoken = {}
        for site in memory.learning.request.speakers:
            if site in summaries and summaries[site].arrays["spoke"].any():
                spoken[site] = summaries[site]
        following = pipeline.advance(memory.learning, step.totals, spoken)
        return _step(header, memory.sizes, memory.unheard_rows, following)

    assert header.encoding is not None and memory.models is not None
    counted = sum(memory.sizes.get(site, 0) for total in step.totals if total.sums for site in total.sites)
    expected = sum(memory.sizes.values()) + memory.unheard_rows
    layout = pooled.sums_layout(step.request)
    plan = score_plan(header, layout, step.totals, expected / max(counted, 1))
    header = replace(header, step="score", totals=plan, features=memory.models.features, method=METHOD)
    return Step("score", header.request(memory.models.message()), final=True)


def _step(
    header: Header, sizes: dict[str, int], unheard_rows: float, state: pipeline.State | SharedModels
) -> Step:
    if isinstance(state, SharedModels):
        memo = to_message(_Memory(sizes, unheard_rows, models=state), _MEMO)
        return Step("census", replace(header, step="census", groups=()).request(), memo=memo)
    memo = to_message(_Memory(sizes, unheard_rows, learning=state), _MEMO)
    request = replace(header, step="learn").request(state.request.message())
    asked = state.request.speakers if state.request.stage == "train" else None
    return Step("learn", request, asked, memo)
