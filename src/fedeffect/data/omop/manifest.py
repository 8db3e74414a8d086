"""What a compiled cohort's folder holds."""

import datetime

import numpy as np
from msgspec import UNSET, Struct, UnsetType

from fedeffect.data.sources.source import TableError
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.domains import DOMAINS, Domain
from fedeffect.study.omop.events import Provenance

FORMAT = 2
"""Of the files' layout."""
RULES = 3
"""Of compiling. A release that could make another cohort of the same tables raises it."""

ENTRY = np.dtype([("row", "<i4"), ("value", "<f4")])
PRIOR = -1
"""An outcome's value for a patient who had it before being at risk. For others it is the event's day."""
BEFORE_DAY_1 = 0.5
"""The time of whatever ends follow-up on the day of discharge, or on day 0 of a grace period.

At one time deaths and events count first, and both they and that day's censoring precede day 1's events. A
death in hospital has this time too, so it follows any censoring there.
"""


class Allowance(Struct, frozen=True):
    """What the engine may use."""

    threads: int = 2
    memory_mb: int = 512
    disk_mb: int = 20_480


class OverDisk(TableError):
    def __init__(self) -> None:
        super().__init__("The work needs more disk than `resources.disk_mb` in policy.toml allows.")


class Access(Struct, frozen=True):
    """What a hospital lets studies read. A barred concept's descendants are barred too."""

    domains: tuple[Domain, ...] = DOMAINS
    barred: tuple[int, ...] = ()

    def allows(self, other: "Access") -> bool:
        return {*other.domains} <= {*self.domains} and {*self.barred} <= {*other.barred}


class Problem(Struct, frozen=True):
    """Why a concept set cannot be used here. It depends on no patient's record."""

    reason: str
    is_denied: bool = False


class Unusable(Exception):
    """A study needs a concept set that has a problem."""

    def __init__(self, problem: Problem) -> None:
        super().__init__(problem.reason)
        self.is_denied = problem.is_denied


class CohortManifest(Struct, frozen=True, kw_only=True):
    format: int
    design: Design
    access: Access
    rows: int
    dense: tuple[str, ...]
    """The columns of the file `dense`, one after another, in single precision."""
    levels: dict[str, tuple[str, ...]] | UnsetType = UNSET
    """Of those among them that are text, but for sex."""
    sparse: dict[str, tuple[int, int]]
    """Where each column's entries start and stop in the file `sparse`. A column with none is absent."""
    members: dict[str, tuple[int, int]]
    """The same for each usable set's concepts, in the file `members`."""
    problems: dict[str, Problem]
    provenance: Provenance
    extract_date: datetime.date
    rules: int | UnsetType = UNSET
    """The cohort's version covers neither this nor the date."""
