"""The sections of a study file that define a cohort over OMOP tables. Days count from day 0, the index date.

Every range of days includes both of its ends.
"""

import datetime
from collections.abc import Callable
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from ...study.errors import StudyError
from ...study.omop.domains import Particular

LONGEST_DAYS = 73_050  # two centuries, so that a window can stand for "at any time"
LONGEST_GRACE = 30  # a site stores a patient's history again for each of its days

EPOCH = datetime.date(1970, 1, 1)


ConceptIds = tuple[Annotated[int, Meta(ge=0, lt=2**53)], ...]
UnitId = Annotated[int, Meta(ge=0, lt=2**53)]
Factor = Annotated[float, Meta(ge=1e-9, le=1e9)]
Day = Annotated[int, Meta(ge=-LONGEST_DAYS, le=LONGEST_DAYS)]
Days = Annotated[int, Meta(ge=0, le=LONGEST_DAYS)]
Window = tuple[Day, Day]


class Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class OnTreatment(Section, frozen=True, kw_only=True):
    """Ends follow-up `lag_days` after the exposure era that began on day 0."""

    gap_days: Days = 30
    """The most days in a row that an era may leave uncovered."""
    lag_days: Days = 0
    censor_at_switch: bool = True


class _Index(Section, frozen=True, kw_only=True):
    prior_observation_days: Days = 365
    covariate_days: tuple[Window, ...] | UnsetType = UNSET
    """Windows in which every domain is read, in place of those of `design.DEFAULT_WINDOWS`."""
    study_period: tuple[datetime.date, datetime.date] | None = None
    washout_days: Days | UnsetType = UNSET
    """A later record can be day 0 too, if it follows so many days without one."""
    outcome_washout_days: Days | UnsetType = UNSET
    """An outcome is a prior one only in so many days before the first day at risk."""
    censor_at: tuple[str, ...] | UnsetType = UNSET
    """Concept sets whose first record after day 0 ends follow-up."""
    excluded_covariates: tuple[str, ...] | UnsetType = UNSET
    """Concept sets that are left out of the history and the common measurements, as the arms' are."""
    labelled: tuple[Particular, ...] | UnsetType = UNSET
    """Which of `columns.LABELLED` the study reads. Parsing sets it."""


class NewUsers(_Index, frozen=True, kw_only=True):
    """Day 0 is the first exposure to either of two drugs."""

    target: str
    comparator: str
    on_treatment: OnTreatment | None = None
    landmark_days: Days | UnsetType = UNSET


class Entry(_Index, frozen=True, kw_only=True):
    """Day 0 is the first `event`. It has either a landmark or a grace period."""

    event: str
    treatment: str
    landmark_days: Days | UnsetType = UNSET
    """Those who are treated by this day are compared with the rest, from then on."""
    grace_days: Annotated[int, Meta(ge=1, le=LONGEST_GRACE)] | UnsetType = UNSET
    """Starting by this day is compared with not doing so, in everyone and from day 0."""
    episodes: Literal["first", "all"] | UnsetType = UNSET
    """With "all", each episode of the event is a row with its own day 0."""


class Lookback(Section, frozen=True, kw_only=True):
    """A column that sums up a concept set's records in a window."""

    concepts: str
    days: Window = (-LONGEST_DAYS, -1)
    take: Literal["any", "count", "latest", "days"] = "any"
    unit: int | None = None
    """The concept of the unit in which the `latest` value must be recorded; 0 for none."""
    other_units: Annotated[tuple[tuple[UnitId, Factor], ...], Meta(max_length=20)] | UnsetType = UNSET
    """Further units that are read, each with the factor that converts its values to `unit`."""
    ignored_units: Annotated[tuple[UnitId, ...], Meta(max_length=100)] | UnsetType = UNSET
    """Units that are known not to be wanted, so that no site asks about them."""

    @property
    def units(self) -> dict[int, float]:
        """Every unit that is read, with its factor."""
        return {} if self.unit is None else {**dict(self.other_units or ()), self.unit: 1.0}

    def check_units(self, owner: str) -> None:
        units = [self.unit, *(unit for unit, _ in self.other_units or ()), *(self.ignored_units or ())]
        if len(units) > 1 and (self.unit is None or len({*units}) < len(units)):
            raise StudyError(
                f"{owner} needs a `unit` beside its `other_units` or `ignored_units`, and may name each unit "
                "only once."
            )

    def units_in_words(self, name: Callable[[int], str]) -> str:
        """A clause that begins with a comma, or nothing."""
        others = (f", or in {name(unit)} times {factor:g}" for unit, factor in self.other_units or ())
        return f", in {name(self.unit)}" * bool(self.unit) + "".join(others) if self.unit is not None else ""
