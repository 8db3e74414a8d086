"""All that sites and coordinators know of the statistics."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from msgspec import Struct
from numpy.typing import ArrayLike

from fedeffect.estimation.reuse import Memo
from fedeffect.exact.message import Message


@dataclass(frozen=True)
class Step:
    """One round. A step is a pure function of the step before it and that round's summaries."""

    name: str
    request: Message
    asked: tuple[str, ...] | None = None
    """The sites whose answers this round can use; None is every site."""
    memo: Message = field(default_factory=Message)
    """What the planner carries to its next step. No site sees it."""
    final: bool = False
    """The Score round: its request stands alone, and its summaries make the estimate."""


class Limits(Struct, frozen=True, kw_only=True):
    """What a hospital allows in a summary."""

    min_cell: int = 11
    rows_per_entry: float = 3.0
    """The least rows behind each entry of a vector, and the least values behind each entry of a matrix."""
    mu: float = 1.0
    """One usual patient moves a summary by at most this many standard deviations of its noise."""
    secret: str = ""
    """Keys the noise. It names the version of the whole table, and never leaves the site."""


@dataclass(frozen=True)
class Workspace:
    """What a site lends to a computation. Nothing here can change its result."""

    folder: Path
    """Kept between the rounds of one study on one snapshot, but may be found empty at any round.

    Its files are not synced, so each must be written and read through `checked`.
    """
    threads: int = 1
    checkpoint: Callable[[], None] = lambda: None
    """Called between blocks of rows. It raises if the work is no longer wanted."""
    common: Path | None = None
    """Like `folder`, but for every study of the snapshot, and perhaps lent to two at once."""
    memo: Memo = field(default_factory=Memo)
    """For every study of the snapshot too, but in memory."""
    crowded: Callable[[], bool] = bool  # always False, and unlike a lambda it can cross to another process
    """Whether another task wants the cores just now. More than one thread would then only slow both."""


@dataclass(frozen=True)
class Part:
    """The size of one vector or matrix in a summary, against the data behind it."""

    name: str
    entries: int
    behind: int
    """Rows for a vector; rows times columns for a matrix."""


@dataclass(frozen=True)
class Draft:
    """A summary that has not left the site, with the evidence that the release gate checks."""

    summary: Message
    cells: Mapping[str, ArrayLike] = field(default_factory=dict)
    """Patients in each group whose sums the summary gives, directly or by subtraction."""
    parts: tuple[Part, ...] = ()
    """Every part that is not withheld."""


class NotEstimable(Exception):
    """This site cannot contribute to the study. The message is a sentence that is safe to release."""

    def __init__(self, reason: str, cohort_rows: int | None = None) -> None:
        """`cohort_rows` is 0 for a cohort too small to count, and None if the cohort was not counted."""
        super().__init__(reason)
        self.cohort_rows = cohort_rows


class BadSummary(ValueError):
    """A summary of the wrong shape, size or range."""


class Bystander(Struct, frozen=True, kw_only=True):
    """A site that is in the study but did not contribute to the Score round."""

    site: str
    status: Literal["absent", "declined", "not_estimable"]
    reason: str
    rows: int
    """Its cohort's size if that is known, or else its whole table's."""
