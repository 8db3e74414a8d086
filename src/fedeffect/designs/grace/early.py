"""Outcomes that come in the grace period, while a patient can still start.

Her later choices cannot have changed such an outcome, so for it she keeps the weights of that day. A timed
main outcome needs none of this, since it ends her choices. journal/grace-periods.md has the trials.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.flat.selection import numbers
from fedeffect.cohort.rows import Places
from fedeffect.exact.maths import Floats, floats
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.events import Choices, CohortTable
from fedeffect.study.omop.measures import measures_behind
from fedeffect.study.other_outcomes import every_outcome


class Early(NamedTuple):
    """The entries that had one outcome by their last day of choice, in rising order, and its day in each."""

    entries: Places
    days: NDArray[np.intp]

    def weights(self, choices: Choices, chances: Floats, after_choice: float, grace: int) -> Floats:
        """(arms, entries), or NaN where the usual weight stands. `chances` of a start are (entries, days).

        The share `after_choice` of a day's events could have come after its starts.
        """
        rows = np.arange(len(self.days))
        before = np.multiply.accumulate(np.column_stack([np.ones(len(rows)), 1 - chances]), axis=1)
        control = (1 + after_choice * self.odds(chances)) / before[rows, self.days]
        treated = np.where(self.days < grace, 1.0, 1 - after_choice)
        return np.where(self.on_start(choices), np.nan, floats([control, treated]))

    def odds(self, chances: Floats) -> Floats:
        """Of a start on the outcome's day."""
        on_the_day = chances[np.arange(len(self.days)), self.days]
        return floats(on_the_day / (1 - on_the_day))

    def on_start(self, choices: Choices) -> Mask:
        return np.asarray(choices.started[self.entries] & (choices.last[self.entries] == self.days))


def early_outcomes(question: Question, table: CohortTable, choices: Choices) -> dict[int, Early]:
    """By the outcome's number, for those that have any."""
    found = {}
    for number, names in _settling(question):
        if all(name in table.kinds for name in names):
            days = np.max(
                [numbers(table, columns.first_day_of(name), 0, table.rows) for name in names], axis=0
            )
            if len(entries := np.flatnonzero(days <= choices.last)):
                found[number] = Early(entries, days[entries].astype(np.intp))
    return found


def _settling(question: Question) -> Iterator[tuple[int, list[str]]]:
    """Each outcome that is settled once there is a record of some sets or measures."""
    for number, (text, kind, _) in enumerate(every_outcome(question)):
        if not question.measures:
            yield from [(number, [text])] * bool(number)
            continue
        names = measures_behind(question, text, is_number=kind == "continuous")
        if all(question.measures[name].take == "any" for name in names):
            yield number, names
