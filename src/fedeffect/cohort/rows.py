"""The one form of a study's rows: columns, and any number of outcomes.

Nothing that reads it knows whether the rows came from a flat table or from event tables.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from functools import cache
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.blocks import Span
from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.maths import Floats
from fedeffect.messages.cohort.encoding import Codes
from fedeffect.messages.learner.problem import Model
from fedeffect.messages.learner.regressions import CENSORED, EVENT, OBSERVED
from fedeffect.study.conditions import Mask

Places = NDArray[np.intp]
"""Rows of a block, in rising order."""
Alike = tuple[int, ...]
"""The places of some further outcomes whose follow-up ends at the same times."""


class Ending(IntEnum):
    """How a patient's follow-up ended."""

    EVENT = 0
    COMPETING = 1
    CENSORED = 2
    HORIZON = 3


@dataclass(frozen=True)
class FollowUp:
    """How long some rows were followed, as a share of the horizon, and the `Ending` of each."""

    lived: Floats
    ending: NDArray[np.uint8]


@dataclass(frozen=True)
class Counting:
    """Some rows' follow-up, in days, for an outcome that counts records in a window."""

    days: Floats  # that each was followed for
    needed: Floats  # to know the outcome: until the window's end, a death, or a record that settles it
    lost: Mask  # before then
    first: Floats  # the day of the first record that counts, or else the `last_day`
    last_day: int


@dataclass(frozen=True)
class OtherOutcome:
    """A secondary outcome or a negative control. It lists few rows, so it costs only its own events.

    A row that it does not list has the value 0. In a survival study, such a row has the block's `at_risk`.
    """

    rows: Places
    values: Floats  # of those rows: 1 for an event, or a standardised number
    follow_up: FollowUp | None  # of those rows, in a survival study
    missing: Places  # the outcome was not recorded
    excluded: Places  # not at risk of this outcome, as after an earlier one

    def is_present(self, rows: int) -> Mask:
        """Whether each of the block's rows is at risk of it, and has it recorded."""
        present = np.ones(rows, bool)
        present[self.missing] = present[self.excluded] = False
        return present

    def of_everyone(self, at_risk: FollowUp) -> FollowUp:
        assert self.follow_up is not None
        followed = FollowUp(at_risk.lived.copy(), at_risk.ending.copy())
        followed.lived[self.rows] = self.follow_up.lived
        followed.ending[self.rows] = self.follow_up.ending
        return followed


class Unread(Sequence[OtherOutcome]):
    """Outcomes that are read when they are first used, since many passes need none."""

    def __init__(self, read: Callable[[], list[OtherOutcome]]) -> None:
        self._read = cache(read)

    def __len__(self) -> int:
        return len(self._read())

    def __getitem__(self, at: Any) -> Any:
        return self._read()[at]


@dataclass(frozen=True)
class Block:
    """Consecutive cohort rows. The last axis of every array runs over them."""

    codes: Codes
    treated: Mask
    first: Mask  # a patient's first row
    known: Mask  # the outcome was recorded
    outcome: Floats  # standardised, and 0 where not known. For survival, the share of follow-up lived through
    ending: NDArray[np.uint8]  # if the outcome has no time, it is COMPETING for those known to have died
    lots: NDArray[np.uint8]
    subgroups: Mask
    design_labels: Floats  # one for each of the design's own models, and NaN for a blank
    plain: Codes  # the covariates in `Encoding.plain`, on their own scale; then the `crowded` ones' rates
    matched: Mask  # false where a rare level of a crowded category happens to hold only this row's arm
    others: Sequence[OtherOutcome] = ()
    at_risk: FollowUp | None = None  # for the `others` of a survival study: follow-up if no outcome ended it
    excluded: Mask | None = None  # in the cohort for the `others`, but not at risk of the main outcome
    early: Mask | None = None  # the `excluded` who had it after day 0, as treatment may have decided
    clusters: NDArray[np.int32] | None = None  # the site's own numbers for them, if the study names a column
    levels: Callable[[], list[NDArray[np.int32]]] = field(default=list)
    """The site's own numbers for the levels of each of `Encoding.crowded`."""
    counting: Callable[[int], Counting | None] = field(default=lambda _: None)
    """For an outcome's number, in which the main one is 0. It is None unless that outcome counts records."""

    @property
    def prior(self) -> Mask:
        """The `excluded` who had the main outcome by day 0."""
        if self.excluded is None:
            return np.zeros(len(self.first), bool)
        return self.excluded if self.early is None else self.excluded & ~self.early

    def follow_up_of(self, place: int) -> FollowUp:
        """For one of the `others`. A row that is absent from it is censored at the start."""
        assert self.at_risk is not None
        followed = self.others[place].of_everyone(self.at_risk)
        absent = ~self.others[place].is_present(len(self.first))
        followed.lived[absent], followed.ending[absent] = 0.0, Ending.CENSORED
        return followed

    def model_codes(self) -> Codes:
        return np.vstack([self.codes, self.plain]) if len(self.plain) else self.codes

    def labelled(self, models: Sequence[Model]) -> ModelRows:
        """The rows as the nuisance models read them, with a label for each of these models."""
        survival = any(model.name in CENSORED for model in models)
        special = {
            "treatment": self.treated,
            "outcome": self.ending == Ending.EVENT if survival else self.outcome,
            **dict.fromkeys(OBSERVED, self.known),
            **dict.fromkeys(CENSORED, self.ending == Ending.CENSORED),
            "competing": self.ending == Ending.COMPETING,
            EVENT: self.outcome,
        }
        leading = [special[model.name] for model in models if model.name in special]
        blank = np.isnan(self.design_labels)
        labels = np.array([*leading, *np.where(blank, 0.0, self.design_labels)], float)
        known = np.ones(labels.shape, bool)
        known[1] = self.known | survival
        for m, model in enumerate(models):
            for by_arm in CENSORED, OBSERVED:
                if model.name in by_arm:
                    known[m] = self.treated == by_arm.index(model.name)
        known[len(leading) :] = ~blank
        return ModelRows(self.model_codes(), self.treated, labels, known, self.lots, self.first)


class Cohort(Protocol):
    """A site's rows for one study. A patient's rows are adjacent, and any prefix is a uniform sample.

    Its methods are safe to call from several threads.
    """

    @property
    def rows(self) -> int: ...

    @property
    def workspace(self) -> Workspace: ...

    def spans(self) -> list[Span]:
        """Blocks that never split a patient."""

    def block(self, start: int, stop: int, only: Iterable[int] | None = None) -> Block:
        """With `only`, the codes of the other covariates may be left unset."""

    def read(self, start: int, stop: int) -> ModelRows:
        """The same rows as the learner sees them."""
