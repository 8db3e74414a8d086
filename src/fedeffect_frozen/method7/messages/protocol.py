"""What both ends of a round agree on: a hospital's limits, and the ways in which a site can drop out."""

from typing import Literal

from msgspec import Struct

SMALLEST_CELL = 11
"""The "rule of 11" of health statistics: a site's default `min_cell`, and the least count that a result
shows."""


class Limits(Struct, frozen=True, kw_only=True):
    """A hospital's disclosure limits, which its policy may change. See docs/hospital.md."""

    min_cell: int = SMALLEST_CELL
    rows_per_entry: float = 3.0
    """The least rows behind each entry of a vector, and the least values behind each entry of a matrix."""
    mu: float = 1.0
    """One usual patient moves a summary by at most this many standard deviations of its noise."""
    secret: str = ""
    """The key of the noise. It identifies the version of the whole table, and never leaves the site."""
    lasting_secret: str = ""
    """A key that is the same for every version of the table, at a site with a secret of its own."""
    seals: bool = True
    """The site seals its additive sums, so the floor and the noise apply to a total of sites. If not, it
    applies them to its own."""
    further_noise: float = 1.0
    """It multiplies the noise on sums, but unlike a lower `mu` it raises no threshold."""
    more_noise: tuple[int, int] = (1, 1)
    """Multiples of its variance that the privacy budget asks for: on sums of outcomes, and on the rest."""
    seating: str = ""
    """Names the coordinators in their seats, at a site with a secret of its own. Others get other seeds."""


class BadSummary(ValueError):
    """A summary of the wrong shape, size or range."""


class ImpossibleTotal(BadSummary):
    """Sealed summaries add up to something that no sound ones could."""


class NonContributor(Struct, frozen=True, kw_only=True):
    """A site that is in the study but did not contribute to the Score round."""

    site: str
    status: Literal["absent", "declined", "not_estimable"]
    reason: str
    rows: int
    """Its cohort's size if that is known, or else its whole table's."""
