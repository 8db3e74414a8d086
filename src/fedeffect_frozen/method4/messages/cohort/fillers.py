"""Conventions that catch filler values, which an extract writes where it has no data.

They are a flag of all zeros, one word for everyone, a column of blanks, one outcome for everyone, and a pile
of zeros in a measurement. The limits come from journal/miscodings.md.
"""

from collections.abc import Mapping, Sequence

from msgspec import Struct

from ...exact.maths import coarse
from ...messages.cohort.description import PROBABILITIES, Description, Kind
from ...study.roles import Role

LEAST_EXPECTED = 20
"""A flag of all zeros is doubted if the site would be expected to have this many patients with it, at the
lowest rate among the sites that record it."""
_SHOWN = 20  # expected zeros at which a profile nearly always shows some


class Recorded(Struct, frozen=True, tag=True):
    """A flag or a category varies between patients elsewhere, so a site with one value does not record it."""

    column: str
    least_share: float  # of patients without the commonest value, over the sites where it varies
    is_usual: bool  # most sites record it

    @classmethod
    def among(cls, column: str, sites: Sequence[Description]) -> "Recorded | None":
        """The convention for this column, if one of these sites is doubted."""
        found = cls.of(column, sites)
        return found if found and any(map(found.is_doubted, sites)) else None

    @classmethod
    def of(cls, column: str, sites: Sequence[Description]) -> "Recorded | None":
        """The convention for this column, or None if it varies nowhere.

        Requests carry it though no site is doubted, since one may come back with another table.
        """
        if not (varied := [share for site in sites if (share := _varied_share(site))]):
            return None
        return cls(column, float(coarse(min(varied), 4)), 2 * len(varied) >= len(sites))

    def is_doubted(self, site: Description) -> bool:
        is_plain = site.kind == Kind.TEXT or site.share("0") > 0.5
        return is_plain and not _varied_share(site) and self.least_share * site.filled >= LEAST_EXPECTED


class Filled(Struct, frozen=True, tag=True):
    """A column has values elsewhere, so a site where it is blank throughout does not record it."""

    column: str
    role: Role
    least_share: float  # of patients with a value other than a flag's no, over the sites that have any
    is_usual: bool  # most sites record it
    instead: tuple[str, ...]  # the role's columns that other sites have in its place

    @classmethod
    def among(
        cls, column: str, role: Role, described: Mapping[str, Mapping[str, Description]]
    ) -> "Filled | None":
        """`described` has the role's columns, by site. None if no site records this one."""
        users = {
            name: {site for site, own in sites.items() if _marked_share(own)}
            for name, sites in described.items()
        }
        if not (own := users[column]):
            return None
        least = min(_marked_share(described[column][site]) for site in own)
        instead = tuple(name for name in users if 2 * len(users[name] & own) < len(own))
        return cls(column, role, float(coarse(least, 4)), 2 * len(own) >= len(described[column]), instead)


class Varied(Struct, frozen=True, tag=True, omit_defaults=True):
    """What would make it a fault, were the study's outcome the same for all of a site's patients."""

    column: str  # the first that the outcome reads
    unusual: tuple[float, ...]  # a condition's answers, 0 or 1, that at most sites are a minority's
    measured: tuple[str, ...]  # the outcome's columns in which, at most sites, no value is a majority's
    least_noes: float | None = None
    """If the outcome reads one flag, which has both answers at most sites: the least share of 0 at those."""


class Positive(Struct, frozen=True, tag=True):
    """A measurement is never 0 at some sites, so a pile of zeros apart from its values stands for unknown."""

    column: str

    @classmethod
    def among(cls, column: str, sites: Sequence[Description]) -> "Positive | None":
        measured = [site for site in sites if site.kind == Kind.NUMBER and site.filled >= 100]
        zeroed = [share for site in measured if (share := _share_of_zeros(site))]
        # A site with too few zeros to show in its profile has no say.
        voters = [s for s in measured if _share_of_zeros(s) or min(zeroed, default=1) * s.filled >= _SHOWN]
        positive = sum(site.cuts[0] > 0 and not site.levels for site in voters)
        return cls(column) if positive and 4 * positive >= len(voters) else None


def _marked_share(site: Description) -> float:
    """The share of all patients with a value other than a flag's no."""
    filled = (site.kind != Kind.BLANK) * (1 - site.blanks / max(site.patients, 1))
    if site.kind == Kind.FLAG:
        return filled * site.share("1")
    return filled * (_varied_share(site) if len(site.levels) == 2 else 1)


def _share_of_zeros(site: Description) -> float:
    """Roughly, for a measurement that is never negative. More lie between the last such cut and the next."""
    zeros = site.cuts.count(0) * (site.cuts[0] == 0)
    return float(PROBABILITIES[zeros - 1 : zeros + 1].mean()) + _SHOWN / 2 / site.filled if zeros else 0.0


def _varied_share(site: Description) -> float:
    """The share of patients without the default value: 0 for a flag, and otherwise the commonest level.

    It is 0 for a measurement, and for a fact about the hospital, which is the same for all of its patients.
    """
    if site.kind == Kind.FLAG:
        return site.share("1") * (site.share("0") > 0.02)
    counts = sorted(site.levels.values())
    return sum(counts[:-1]) / site.filled
