"""A second set of models, for a study with subgroups that its covariates do not decide.

They are learned just as the first, with each such subgroup's indicator as a further covariate. They score
those subgroups and the profiles. The headline keeps the study's own covariates: journal/subgroup-models.md.
"""

from msgspec.structs import replace

from fedeffect.exact.message import Message
from fedeffect.messages.learner.problem import Covariate
from fedeffect.messages.learner.regressions import Problem

_KEY = "given_subgroups"


def with_indicators(problem: Problem, count: int) -> Problem:
    """The problem, when so many indicators lead the other rows of `ModelRows.codes`."""
    return replace(problem, covariates=(Covariate(levels=2),) * count + problem.covariates)


def joined(models: Message, given_subgroups: Message, indicators: tuple[int, ...]) -> Message:
    arrays = {f"{_KEY}.{name}": array for name, array in given_subgroups.arrays.items()}
    return Message(
        {**models.meta, _KEY: {**given_subgroups.meta, "indicators": indicators}}, {**models.arrays, **arrays}
    )


def separated(request: Message) -> tuple[Message, Message | None]:
    """The request with its first models alone, and with any second ones in their place."""
    if _KEY not in request.meta:
        return request, None
    meta = {key: value for key, value in request.meta.items() if key != _KEY}
    arrays = {name: array for name, array in request.arrays.items() if not name.startswith(_KEY)}
    second = {name.removeprefix(f"{_KEY}."): request.arrays[name] for name in request.arrays.keys() - arrays}
    return Message(meta, arrays), Message(meta | request.meta[_KEY], arrays | second)
