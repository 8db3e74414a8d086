"""What both ends of a round agree on: a hospital's limits, and the ways in which a site can drop out."""

from typing import Literal

from msgspec import Struct

SMALLEST_CELL = 11
"""The "rule of 11" of health statistics: a site's default `min_cell`, and the least count that a result
shows. Stored estimates are recomputed with it, so another value needs a new method."""


class Limits(Struct, frozen=True, kw_only=True):
    """A hospital's disclosure limits, which its policy may change. See docs/hospital.md."""

    min_cell: int = SMALLEST_CELL
    rows_per_entry: float = 3.0
    """The least rows behind each entry of a vector, and the least values behind each entry of a matrix."""
    mu: float = 1.0
    """One usual patient moves a summary by at most this many standard deviations of its noise."""
    secret: str = ""
    """The key of the noise. It identifies the version of the whole table, and never leaves the site."""


class BadSummary(ValueError):
    """A summary of the wrong shape, size or range."""


class NonContributor(Struct, frozen=True, kw_only=True):
    """A site that is in the study but did not contribute to the Score round."""

    site: str
    status: Literal["absent", "declined", "not_estimable"]
    reason: str
    rows: int
    """Its cohort's size if that is known, or else its whole table's."""
