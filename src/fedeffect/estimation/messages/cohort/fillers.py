"""What an extract writes where it has no value: a flag of zeros, one word for everyone, or a pile of zeros.

The limits come from journal/miscodings.md.
"""

from collections.abc import Sequence

from msgspec import Struct

from fedeffect.estimation.messages.cohort.description import Description, Kind
from fedeffect.exact.maths import coarse

LEAST_EXPECTED = 20
"""Patients whom a site would have with a flag, at the lowest rate of the sites that record it."""


class Recorded(Struct, frozen=True, tag=True):
    """A flag or a category varies between patients. A site that says no for everyone does not record it."""

    column: str
    least_share: float  # of patients without the commonest value, over the sites where it varies
    is_usual: bool  # most sites record it

    @classmethod
    def among(cls, column: str, sites: Sequence[Description]) -> "Recorded | None":
        """Only where some site may be at fault."""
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
    """0 for a measurement, and for a fact about the hospital, which is the same for all of its patients."""
    if site.kind == Kind.FLAG:
        return site.share("1") * (site.share("0") > 0.02)
    counts = sorted(site.levels.values())
    return sum(counts[:-1]) / site.filled
