"""The effect for given patients, by the present method."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from ..combining.combine import effects_or_causes
from ..combining.estimate.types import Interval
from ..combining.estimate.unseen import study_levels
from ..dictionary.blanks import with_declared_blanks
from ..exact.message import Message
from ..messages.pooled import PooledScore
from ..messages.request import header_of, question_of
from ..study.computing import WithDerived
from ..study.dates import AS_OFFSETS
from ..study.derived import behind
from ..study.memory import MemoryTable
from ..study.model import Question
from ..study.roles import formulas, named
from ..study.table import Table, fold, to_precision

_POSITION = "\0position"


def answers(
    request: Message,
    summaries: Mapping[str, Message],
    profiles: Mapping[str, np.ndarray],
    rows: int,
    site: str | None,
    opening: Message | None,
) -> list[Interval | str]:
    """An interval for each profile, in their order, or a sentence that says why there is none."""
    question = question_of(request)
    wanted = _used(question, {*map(fold, profiles)})
    columns = {
        name: cells for name, cells in profiles.items() if fold(name).removeprefix(AS_OFFSETS) in wanted
    }
    table = MemoryTable.of(columns | {_POSITION: np.arange(rows)})
    table = _as_declared(table, request)
    found = effects_or_causes(request, summaries, _completed(question, table), site, opening)
    return [found[row] for row in np.argsort(np.asarray(table.columns[_POSITION]))]


def _as_declared(profiles: MemoryTable, request: Message) -> MemoryTable:
    """A cell means in a profile what it meant in the study's tables."""
    columns = dict(profiles.columns)
    levels = study_levels(PooledScore.read(request))
    for name, entry in header_of(request).dictionary.columns.items():
        if profiles.kinds.get(name) in ("number", "text", "blank"):
            missing = to_precision(np.array(entry.missing or (), float))
            values = profiles.read(name, 0, profiles.rows)
            columns[name] = with_declared_blanks(values, entry, missing, levels.get(name, ()))
    return replace(profiles, columns=columns)


def _used(question: Question, given: set[str]) -> set[str]:
    """The needed columns, less those that only feed derived ones which the profiles give themselves."""
    derived = {name: each for name, each in formulas(question).items() if name not in given}
    direct = (name for role, name in named(question) if role in ("modifier", "subgroup"))
    return {each for name in direct for each in behind(name, derived)}


def _completed(question: Question, profiles: Table) -> Table:
    """The profiles, with any of the study's derived columns that they do not give themselves."""
    derived = formulas(question)
    return WithDerived(profiles, {name: each for name, each in derived.items() if name not in profiles.kinds})
