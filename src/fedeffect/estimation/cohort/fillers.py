"""What an extract writes where it has no value: a flag of zeros, one word for everyone, or a pile of zeros.

The limits come from journal/miscodings.md.
"""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from fedeffect.estimation.cohort.description import FEW_VALUES, Description, Kind
from fedeffect.estimation.cohort.sample import in_order
from fedeffect.estimation.disclosure import coarse
from fedeffect.exact.maths import Floats
from fedeffect.study.table import Labels, Table, Values, is_blank, spans

LEAST_EXPECTED = 20
"""Patients whom a site would have with a flag, at the lowest rate of the sites that record it."""

_NOTHING = frozenset(
    ("0", "n", "no", "false", "none", "absent", "negative", "u", "unk", "unknown", "missing", "not recorded")
)
_LEAST_ZEROS, _LEAST_SHARE_OF_ZEROS = 5, 0.001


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

    def is_broken(self, table: Table, least_expected: float, any_word: bool) -> bool:
        """With `any_word`, any one word for everyone counts, and not only those that say no."""
        filled = 0
        for span in spans(table):
            values = table.read(self.column, *span)
            if not _says_nothing(values, any_word):
                return False
            filled += int(np.count_nonzero(~is_blank(values)))
        return self.least_share * filled >= least_expected


class Positive(Struct, frozen=True, tag=True):
    """A measurement is never 0 at some sites, so a pile of zeros apart from its values stands for unknown."""

    column: str

    @classmethod
    def among(cls, column: str, sites: Sequence[Description]) -> "Positive | None":
        measured = [site for site in sites if site.kind == Kind.NUMBER and site.filled >= 100]
        positive = sum(site.cuts[0] > 0 and not site.levels for site in measured)
        return cls(column) if positive and 4 * positive >= len(measured) else None


def has_pile_of_zeros(values: Floats) -> bool:
    """Far more zeros than values near zero. A count, or a level below detection, has plenty of those."""
    ordered = in_order(values)
    above = ordered[ordered > 0]
    zeros, distinct = len(ordered) - len(above), np.unique(above)
    if zeros < max(_LEAST_ZEROS, _LEAST_SHARE_OF_ZEROS * len(ordered)) or len(distinct) <= FEW_VALUES:
        return False
    near = max(above[len(above) // 2] / 4, 2.01 * np.median(np.diff(distinct[: FEW_VALUES + 1])))
    return bool(ordered[0] == 0 and zeros > 10 * np.count_nonzero(above <= near))


def _varied_share(site: Description) -> float:
    """0 for a measurement, and for a fact about the hospital, which is the same for all of its patients."""
    if site.kind == Kind.FLAG:
        return site.share("1") * (site.share("0") > 0.02)
    counts = sorted(site.levels.values())
    return sum(counts[:-1]) / site.filled


def _says_nothing(values: Values, any_word: bool) -> bool:
    if isinstance(values, Labels):
        return len(values.levels) == 1 and (any_word or values.levels[0].lower() in _NOTHING)
    return not np.nan_to_num(values).any()
