"""What a compiled cohort holds beyond a `Table`'s columns: each outcome's events, and patients' history."""

from typing import Any, NamedTuple, Protocol

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fedeffect.exact.random import Keys, hash64, mix
from fedeffect.exact.sparse import SparseFlags
from fedeffect.study.omop.domains import Domain
from fedeffect.study.table import Table

Rows = NDArray[np.intp]
"""Rows of the table, in rising order."""


class Events(NamedTuple):
    """One outcome in a range of rows. Rows count from the range's start."""

    rows: Rows
    days: NDArray[np.float64]  # on which those rows first had it, while at risk
    excluded: Rows  # they had it before they were at risk


class Choices(NamedTuple):
    """For each row of a cohort with a grace period."""

    last: NDArray[np.int8]
    """The last day on which it could have started, which is the day of any start. -1 if there was none."""
    discharged: NDArray[np.int8]
    """The last day of its stay, or that of the grace period if it lasted longer or is no stay."""
    ending: NDArray[np.int8]
    """1 for the main outcome and 2 for a death, on the day of the start or in the period with none."""
    started: NDArray[np.bool_]

    def days(self, keys: Keys, grace: int) -> tuple[NDArray[np.int32], NDArray[np.int8]]:
        """The row and the day of each choice.

        Some sums read only a patient's first, so that is of a random day. The others follow in order.
        """
        counts = self.last.astype(np.int32) + 1
        rows = np.arange(len(counts), dtype=np.int32).repeat(counts)
        places = (np.arange(len(rows)) - (counts.cumsum() - counts)[rows]).astype(np.int8)
        lots = (mix(keys, hash64("first choice")) % np.uint64(grace + 1)).astype(np.int8)
        leading = np.minimum(lots, self.last)[rows]
        return rows, np.where(places == 0, leading, places - (places <= leading))


class Cells(NamedTuple):
    """Sparse columns as a request fixes them. A concept's cell is the first `bits` bits of its hash.

    Column `place * windows + window` flags any concept of the cell at that place of `listed`, in that window.
    """

    bits: int
    listed: NDArray[np.int64]  # in rising order


class History(Protocol):
    """Each row's concepts in the covariates' windows, with their ancestors. Safe for several threads."""

    @property
    def windows(self) -> int: ...

    def patients(self, rows: Rows, bits: int, most: float = ...) -> tuple[NDArray[np.float64], float]:
        """For each of the `2**bits` cells, the weight of the rows that have a concept of it in any window.

        Then all the rows' weight. A row weighs 1, or less so that its squares add up to no more than `most`.
        """

    def flags(self, rows: Rows, cells: Cells) -> SparseFlags:
        """It reads from the first of the rows to the last, so give it a block at a time."""


class Doubt(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Records that a study may need, and that a site drops, cuts short or cannot be sure of."""

    reason: str  # among `reasons.REASONS`
    concept_set: str | None  # None if it bears on the whole cohort
    patients: int | None  # None if it is everyone's, whatever their records
    tolerated: int | None
    """The most patients that could not move the answer. None if the hospital has accepted it."""
    only_warns: bool = False
    """Whether a site stays in with this many, though its reason would leave it out with more."""
    column: str | None = None  # the only one that it bears on
    unless: tuple[str, ...] = ()
    """Other columns that read these records. There is no doubt if the study uses them as it does `column`."""
    domain: Domain | None = None  # whose table the site lacks
    example: tuple[str, int | None] | None = None
    """The name of the commonest concept behind it, and that one's patients."""

    @property
    def could_matter(self) -> bool:
        return self.tolerated is not None and (self.patients is None or self.patients >= self.tolerated)


class Home(Struct, frozen=True):
    """A table that holds some of a set's records, though none of the ids that the set lists belongs there."""

    concept_set: str
    domain: Domain
    patients: int
    tolerated: int  # as for a `Doubt`


class Provenance(Struct, frozen=True, omit_defaults=True):
    """What a cohort was compiled from. Its counts are exact, and stay at the site."""

    vocabulary: str
    release: str
    """The data's own version: the CDM's, and the date of its release."""
    set_hashes: dict[str, int]
    """Of what each set resolves to, whatever it is called. A set that cannot be used here is absent."""
    set_patients: dict[str, int]
    """The patients with any record in each set."""
    measurement_names: dict[str, str]
    """By column, as the vocabulary names the concept and the unit."""
    unmapped: dict[Domain, tuple[int, int]]
    """Over the patients with a record in the covariates' windows: the sum of each one's share of records
    that have no standard concept, and their number."""
    people: int
    """In the whole database."""
    outcomes: dict[str, tuple[int, Domain | None]]
    """The people in the whole database with a record of each, and the domain that holds most of them."""
    domains: tuple[Domain, ...]
    """Those that the policy allows, and whose table has rows for nearly all of the cohort's time."""
    has_deaths: bool
    """Whether their table has a row."""
    has_outage: bool
    """Whether some months were taken out of observation, since a table has no records in them."""
    barred_hashes: tuple[int, ...]
    """Of the concepts that the policy lists as barred. The first bits of each are its cell."""
    losses: tuple[dict[str, Any], ...] = ()
    """Only in a cohort that release 0.6.0 stored, whose version covers them."""
    homes: tuple[Home, ...] = ()
    set_people: dict[str, int] = {}
    """The people in the whole database with a record of each set that is used."""
    doubts: tuple[Doubt, ...] = ()
    accepts_scales: bool = False
    """Whether the hospital says that its values are right, though unlike the other sites'."""
    local_names: dict[str, str] = {}
    """What the vocabulary calls the local ids that each set lists, unless the set says what they must be."""
    judged: dict[str, int] = {}
    """For a set that was not sought in the whole database, the people among whom it was counted."""
    by_design: tuple[str, ...] = ()
    """The sets whose `set_people` depend on the design's own patients."""
    extract: str = ""
    """The same for every cohort of one extract of the tables."""

    def people_for(self, name: str) -> int:
        return self.judged.get(name, self.people)


class CohortTable(Table, Protocol):
    """One row for each day 0. A patient's rows have one key. `columns` names what can be read from it."""

    @property
    def history(self) -> History: ...

    @property
    def provenance(self) -> Provenance: ...

    def events(self, outcome: str, start: int, stop: int) -> Events | None:
        """None if the site cannot resolve that outcome's concepts."""

    def at_risk(self, start: int, stop: int) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
        """Each row's last day at risk if no outcome ends it, and whether death does."""

    def measurements(self) -> dict[str, int]:
        """Each measurement's column, with the number of patients who have a value."""

    def choices(self) -> Choices:
        """In the `history`, each of their `days` has a row of its own, after the table's rows."""

    def at_choices(self, measurement: str, start: int, stop: int) -> NDArray[np.float64]:
        """Its latest value on each of these of the choices' `days`."""
