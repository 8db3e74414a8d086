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
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.events import Choices, CohortTable
from fedeffect.study.omop.measures import measures_behind
from fedeffect.study.other_outcomes import every_outcome

HEAVIEST = 1e4
_MOST_CHANCE, _MOST_FACTOR = 0.99, 4.0


class Starting(NamedTuple):
    """What the model of starting expects."""

    chances: Floats  # (an outcome's early entries, days)
    rows: Floats  # by day: all the entries that had that choice
    starts: Floats  # and the sum of their chances


class Settled(NamedTuple):
    """One outcome's weights."""

    entries: Places
    theirs: Floats  # (arms, entries), or NaN where they are as the others'
    factors: Floats  # (arms, days + 1): on the others' usual weights, by their number of choices

    def weights(
        self, usual: Floats, entries: NDArray[np.int32], treated: Mask, last: NDArray[np.int8]
    ) -> Floats:
        """Of some rows, which copy these entries."""
        places = np.minimum(self.entries.searchsorted(entries), len(self.entries) - 1)
        arms = treated.astype(np.intp)
        theirs = self.theirs[arms, places]
        is_theirs = (self.entries[places] == entries) & ~np.isnan(theirs)
        return np.where(is_theirs, theirs, usual * self.factors[arms, last + 1])


class Early(NamedTuple):
    """The entries that had one outcome by their last day of choice, in rising order, and its day in each."""

    entries: Places
    days: NDArray[np.intp]

    def settled(self, choices: Choices, starting: Starting, after_choice: float) -> "Settled":
        """The share `after_choice` of a day's events could have come after its starts."""
        usual, factors = self._recalibrated(choices, starting, after_choice)
        chances, rows = np.minimum(starting.chances * factors, _MOST_CHANCE), np.arange(len(self.days))
        before = np.multiply.accumulate(np.column_stack([np.ones(len(rows)), 1 - chances]), axis=1)
        control = (1 + after_choice * self.odds(chances)) / before[rows, self.days]
        treated = np.where(self.days < len(usual) - 1, 1.0, 1 - after_choice)
        theirs = np.where(self.on_start(choices), np.nan, floats([np.minimum(control, HEAVIEST), treated]))
        waiting = np.multiply.accumulate((1 - usual) / (1 - np.minimum(usual * factors, _MOST_CHANCE)))
        on_last = np.append(np.ones(len(usual)), 1 / factors[-1])
        return Settled(self.entries, theirs, floats([np.append(1.0, waiting), on_last]))

    def _recalibrated(
        self, choices: Choices, starting: Starting, after_choice: float
    ) -> tuple[Floats, Floats]:
        """For each day: the mean chance of a start in those who have not had it yet, and its correction.

        The model also read the days after the outcome, so the starts that those lacked belong to the others.
        """
        days, last = np.arange(starting.chances.shape[1]), choices.last[self.entries, None]
        is_past = (days > self.days[:, None]) + (1 - after_choice) * (days == self.days[:, None])
        is_past *= days <= last
        starts = choices.started[self.entries, None] & (days == last)
        past, expected, seen = total(is_past * floats([np.ones_like(starts), starting.chances, starts]), 1)
        rows, chances = starting.rows - past + 1, starting.starts - expected + 1
        factors = (1 + (expected - seen) / chances).clip(1 / _MOST_FACTOR, _MOST_FACTOR)
        return np.minimum(chances / rows, _MOST_CHANCE), factors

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
