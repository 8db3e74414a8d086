"""How the network codes the columns that a study's conditions and measures read.

The planner takes the conventions from the standing profiles, and every request carries them. A site checks
its whole table against them, so the verdict depends on neither the cohort nor the effect. Each rule asks for
the mark of another coding, and not merely for other patients. Its limits come from journal/coding.md.
"""

from fnmatch import fnmatchcase

from msgspec import Struct

from fedeffect.estimation.messages.cohort.description import Description, Kind
from fedeffect.estimation.messages.cohort.encoding import Typical
from fedeffect.estimation.messages.cohort.fillers import Positive, Recorded
from fedeffect.exact.message import sha256

_LEAST_PATIENTS = 20
LEAST_TIME_FACTOR = 5.0  # weeks are 7 days, and one site may well follow its patients for 4 times as long
_LEAST_TIGHT_FACTOR, _TIGHT_SPREADS = 1.15, 2.5  # journal/miscodings.md
NAMEABLE = 33  # a level that so many patients are expected to have is named, under the usual limits


class Units(Struct, frozen=True, tag=True):
    """A change of units multiplies the median and the spread alike. A children's hospital does not."""

    column: str
    typical: Typical
    least_factor: float = 1.5

    def fault(self, own: Description) -> str | None:
        if own.kind != Kind.NUMBER or own.filled < _LEAST_PATIENTS or not self._rescaled(own):
            return None
        larger = (abs(own.centre), own.spread) > (abs(self.typical.centre), self.typical.spread)
        return (
            f"Column {self.column!r} seems to be in other units here: its values are far "
            f"{'larger' if larger else 'smaller'} than at other sites. Convert it in the site's mapping."
        )

    def _rescaled(self, own: Description) -> bool:
        pairs = sorted([(abs(own.centre), own.spread), (abs(self.typical.centre), self.typical.spread)])
        (low, low_spread), (high, high_spread) = pairs
        narrow, wide = sorted((low_spread, high_spread))
        if low < low_spread / 2 and high < high_spread / 2:  # a change from baseline has no level to go by
            return own.cuts[8] < 0 < own.cuts[-9] and wide > 12 * narrow
        if low and self.least_factor < LEAST_TIME_FACTOR and high - low > 6 * self.typical.between:
            # Patients are all much alike in such a measurement, so even a small factor leaves no overlap.
            is_apart = high > _LEAST_TIGHT_FACTOR * low and high - low > _TIGHT_SPREADS * wide
            if is_apart and narrow and 0.75 < (high_spread / low_spread) / (high / low) < 1.33:
                return True
        if low == 0 or high / low < max(
            self.least_factor, 1 + 6 * self.typical.between / abs(self.typical.centre)
        ):
            return False
        if narrow == 0:
            return high >= LEAST_TIME_FACTOR * low and wide <= high / 10
        stretch = (high_spread / low_spread) / (high / low)
        alike = 1 / 1.7 < stretch < 1.7 and high_spread > 1.5 * low_spread
        return (alike and high - low > 3 * low_spread) or high - low > 20 * wide  # the last is Fahrenheit


class Codes(Struct, frozen=True, tag=True):
    """A site lacks a value that matters to the study, and has values that nobody else uses in its place."""

    column: str
    needed: dict[str, float]  # with each one's usual share of patients
    known: tuple[str, ...]
    covered: float  # the usual share of patients with a known value
    text: bool

    def fault(self, own: Description) -> str | None:
        if (own.kind == Kind.TEXT) != self.text or not own.levels:
            return None
        known = sum(map(own.share, self.known))
        lacking = [value for value, usual in self.needed.items() if self._replaced(own, value, usual, known)]
        if not lacking:
            return None
        what = repr(lacking[0]) if self.text else "one of the codes that other sites use"
        return (
            f"Column {self.column!r} is coded differently here: it seldom or never has {what}, but has "
            "values that other sites do not use. Recode it in the site's mapping"
            f"{', or name those values in the condition too' * self.text}."
        )

    def _replaced(self, own: Description, value: str, usual: float, known: float) -> bool:
        share, strange = own.share(value), 1 - known
        if not self.text and len(self.known) > 2:  # among several codes, only a shift by one is a sure sign
            common = {float(level) for level in own.levels if own.share(level) > 0.01}
            if not any(common <= {float(code) + shift for code in self.known} for shift in (-1, 1)):
                return False
        if self.covered < 0.9:  # of many codes, such as diagnoses, a site may lack any, but not nearly all
            return share == 0 and known < self.covered / 10 and self.covered * own.filled >= NAMEABLE
        strange -= 1 - self.covered
        if share == 0 and usual * own.filled >= 5:
            return strange >= usual / 10
        return share < usual / 2 and (usual - share) / 2 <= strange <= 3 * usual and strange * own.filled >= 2


class Prefix(Struct, frozen=True, tag=True):
    """A site has no code that a pattern matches, and has codes of another system, as ICD-9 is to ICD-10."""

    column: str
    patterns: tuple[str, ...]
    codes: Codes

    def fault(self, own: Description) -> str | None:
        matched = any(fnmatchcase(level, pattern) for level in own.levels for pattern in self.patterns)
        return None if matched else self.codes.fault(own)


class Majority(Struct, frozen=True, tag=True):
    """An outcome has two values, and one of them is by far the commoner. A reversed flag mirrors that."""

    column: str
    value: str
    share: float

    def fault(self, own: Description) -> str | None:
        if len(own.levels) > 2 or self.value not in own.levels or own.filled < _LEAST_PATIENTS:
            return None
        return reversed_flag(self.column) if own.share(self.value) < min(3 * (1 - self.share), 0.25) else None


class Prescribing(Struct, frozen=True, tag=True):
    """No site treats the opposite patients to the rest, as it would seem to if its arms were swapped.

    That could be its policy, so it is asked only of a network too small for a site to be found discordant.
    """

    column: str

    def fault(self, own: Description) -> None:
        """Only the shared models can tell, so `direction` checks it."""


Convention = Units | Codes | Prefix | Majority | Prescribing | Recorded | Positive


def reversed_flag(column: str) -> str:
    return (
        f"Column {column!r} seems to be the other way round here than at other sites, as when 0 and 1 are "
        "swapped. Recode it in the site's mapping."
    )


TREATMENT, OUTCOME = 0, 1  # their places among the models


def site_mark(site: str) -> str:
    """Stands for a site in a request, which everyone may read."""
    return sha256(site.encode())[:16]
