"""Further sets of models, for a study with subgroups that its covariates do not decide.

They are learned just as the first, with subgroups' indicators as further covariates. Set 0 has them all. If
they fall into several families, by their columns, each family has a set of its own too, which scores it. The
headline keeps the study's own covariates: journal/subgroup-models.md.
"""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from fedeffect.exact.message import Message
from fedeffect.messages.learner.problem import Covariate
from fedeffect.messages.learner.regressions import Problem
from fedeffect.study.model import Question
from fedeffect.study.roles import subgroup_families

_KEY = "given_subgroups"


def model_sets(question: Question, indicators: Sequence[int]) -> list[tuple[int, ...]]:
    """Which of these indicators each set reads."""
    families = (tuple(at for at in each if at in indicators) for each in subgroup_families(question))
    return [*dict.fromkeys(filter(None, [tuple(indicators), *families]))]


def with_indicators(problem: Problem, count: int) -> Problem:
    """The problem, when so many indicators lead the other rows of `ModelRows.codes`."""
    return replace(problem, covariates=(Covariate(levels=2),) * count + problem.covariates)


def joined(models: Message, further: Mapping[tuple[int, ...], Message]) -> Message:
    """`further` has each set, by its indicators."""
    meta, arrays = dict(models.meta), dict(models.arrays)
    for number, (indicators, its) in enumerate(further.items()):
        meta[_key(number)] = {**its.meta, "indicators": indicators}
        arrays |= {f"{_key(number)}.{name}": array for name, array in its.arrays.items()}
    return Message(meta, arrays)


def separated(request: Message) -> list[Message]:
    """The request with its first models alone, and then with each further set in their place."""
    if _KEY not in request.meta:
        return [request]
    meta = {key: value for key, value in request.meta.items() if not key.startswith(_KEY)}
    arrays = {name: array for name, array in request.arrays.items() if not name.startswith(_KEY)}
    requests = [Message(meta, arrays)]
    for key in map(_key, range(len(request.meta) - len(meta))):
        names = (name for name in request.arrays if name.startswith(f"{key}."))
        its = {name.removeprefix(f"{key}."): request.arrays[name] for name in names}
        requests.append(Message(meta | request.meta[key], arrays | its))
    return requests


def _key(number: int) -> str:
    return f"{_KEY}{number or ''}"
