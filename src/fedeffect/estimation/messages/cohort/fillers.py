"""Conventions that catch filler values, which an extract writes where it has no data.

They are a flag of all zeros, one word for everyone, and a pile of zeros in a measurement. The limits come
from journal/miscodings.md.
"""

from collections.abc import Sequence

from msgspec import Struct

from fedeffect.estimation.messages.cohort.description import Description, Kind
from fedeffect.exact.maths import coarse

LEAST_EXPECTED = 20
"""A flag of all zeros is doubted if the site would be expected to have this many patients with it, at the
lowest rate among the sites that record it."""


class Recorded(Struct, frozen=True, tag=True):
    """A flag or a category varies between patients elsewhere, so a site with one value does not record it."""

    column: str
    least_share: float  # of patients without the commonest value, over the sites where it varies
    is_usual: bool  # most sites record it

    @classmethod
    def among(cls, column: str, sites: Sequence[Description]) -> "Recorded | None":
        """The convention for this column, or None if no site could be at fault."""
        varied = [share for site in sites if (share := _varied_share(site))]
        if not varied or not any(map(cls(column, min(varied), True).is_doubted, sites)):
            return None
        return cls(column, float(coarse(min(varied), 4)), 2 * len(varied) >= len(sites))

    def is_doubted(self, site: Description) -> bool:
        is_plain = site.kind == Kind.TEXT or site.share("0") > 0.5
        return is_plain and not _varied_share(site) and self.least_share * site.filled >= LEAST_EXPECTED


class Positive(Struct, frozen=True, tag=True):
    """A measurement is never 0 at some sites, so a pile of zeros apart from its values stands for unknown."""

    column: str

    @classmethod
    def among(cls, column: str, sites: Sequence[Description]) -> "Positive | None":
        measured = [site for site in sites if site.kind == Kind.NUMBER and site.filled >= 100]
        positive = sum(site.cuts[0] > 0 and not site.levels for site in measured)
        return cls(column) if positive and 4 * positive >= len(measured) else None


def _varied_share(site: Description) -> float:
    """The share of patients without the default value: 0 for a flag, and otherwise the commonest level.

    It is 0 for a measurement, and for a fact about the hospital, which is the same for all of its patients.
    """
    if site.kind == Kind.FLAG:
        return site.share("1") * (site.share("0") > 0.02)
    counts = sorted(site.levels.values())
    return sum(counts[:-1]) / site.filled
