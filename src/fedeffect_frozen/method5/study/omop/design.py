"""All in a study that decides the cohort which a site compiles for it."""

import math
from collections.abc import Iterable

from msgspec import Struct

from ...study.model import Question
from ...study.omop import columns
from ...study.omop.sections import ConceptSet, Entry, Lookback, NewUsers, as_set


class Design(Struct, frozen=True):
    """It holds no condition, so studies that differ in `cohort`, subgroups or modifiers share one table."""

    new_users: NewUsers | None
    entry: Entry | None
    concepts: dict[str, ConceptSet]
    lookbacks: dict[str, Lookback]
    outcomes: tuple[str, ...]
    """The main outcome first, then the secondary ones and the negative controls."""
    horizon: int

    @property
    def index(self) -> NewUsers | Entry:
        section = self.new_users or self.entry
        assert section
        return section

    @property
    def arms(self) -> tuple[str, str]:
        """The concept sets that decide day 0 and the treatment."""
        if isinstance(self.index, NewUsers):
            return self.index.target, self.index.comparator
        return self.index.event, self.index.treatment

    @property
    def landmark(self) -> int:
        """Time at risk starts after this day."""
        return self.index.landmark_days or 0

    @property
    def censoring(self) -> tuple[str, ...]:
        return self.index.censor_at or ()

    def places(self, names: Iterable[str]) -> list[int]:
        """The numbers by which queries know these concept sets, in rising order."""
        wanted = set(names)
        return [place for place, name in enumerate(self.concepts) if name in wanted]

    def with_settings(self, names: Iterable[str]) -> set[str]:
        """These concept sets, and those `during` which they count."""
        return {each for name in names for each in (name, self.concepts[name].during) if each}

    def flag(self, name: str) -> str:
        """The column that says whether a concept set was recorded before day 0."""
        return columns.prior(name) if name in self.outcomes else name

    def columns_of(self, name: str) -> list[str]:
        """Every column that is worked out from this concept set."""
        found = [self.flag(name)]
        if name in self.outcomes:
            found += [name, columns.days_to(name)]
        if name == self.outcomes[0]:
            found.append(columns.NO_PRIOR_OUTCOME)
        found += [column for column, lookback in self.lookbacks.items() if lookback.concepts == name]
        return found


def design_of(question: Question) -> Design:
    """For a question that `is_omop`."""
    assert question.follow_up
    concepts = {name: as_set(given) for name, given in sorted((question.concepts or {}).items())}
    lookbacks = dict(sorted((question.lookbacks or {}).items()))
    horizon = math.floor(question.follow_up.horizon)
    return Design(
        question.new_users or None,
        question.entry or None,
        concepts,
        lookbacks,
        outcomes_of(question),
        horizon,
    )


def outcomes_of(question: Question) -> tuple[str, ...]:
    return tuple(
        dict.fromkeys((question.outcome, *(question.secondary_outcomes or ()), *question.negative_controls))
    )
