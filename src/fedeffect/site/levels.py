"""The levels of a study's modifiers, which the Score round sums over just as it does over subgroups."""

from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.cohort.sample import Sample
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.table import Labels, Table, Values, is_blank

_MOST_LEVELS = 16
_MOST_NUMBERS = 4
"""A number with so few values is as good as a category: its terms can tell each value's sum."""


@dataclass(frozen=True)
class Level:
    column: str
    value: float | None
    """A number or a label's code. None is a blank."""

    def rows(self, table: Table, start: int, stop: int) -> Mask:
        values = table.read(self.column, start, stop)
        return is_blank(values) if self.value is None else np.equal(_plain(values), self.value)


def modifier_levels(question: Question, table: Table) -> tuple[Level, ...]:
    """All but each modifier's commonest, which is what the others leave, with any that are too rare."""
    if not question.modifiers or not table.rows:
        return ()
    sample, found = Sample.of(question, table), []
    for column in question.modifiers:
        values = sample.read(column)
        blank = is_blank(values)
        distinct, counts = np.unique(_plain(values)[~blank], return_counts=True)
        if isinstance(values, Labels) or len(distinct) <= _MOST_NUMBERS:
            others = distinct[np.argsort(-counts, kind="stable")][1 : 1 + _MOST_LEVELS]
            found += [Level(column, value) for value in others.tolist()]
        found += [Level(column, None)] * bool(blank.any())
    return tuple(found)


def _plain(values: Values) -> np.ndarray:
    return values.codes if isinstance(values, Labels) else values
