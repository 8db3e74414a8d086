"""How the network codes the columns that a study's conditions and measures read.

The planner takes the conventions from the standing profiles, and every request carries them. A site checks
its whole table against them, so the verdict depends on neither the cohort nor the effect. Each rule looks for
the signature of another coding, since a site that merely has different patients must pass. A convention's
`fault` returns a sentence for the hospital, or None if the column conforms.

journal/coding.md and journal/miscodings.md give the evidence for the limits on a change of units (1.7, 20,
1.15 and 2.5). The other limits are judgements, which trade missed miscodings against refusals of sound sites.
`benchmarks.refusals` counts those refusals.
"""

import math
import re
from collections.abc import Collection, Iterable
from fnmatch import fnmatchcase
from typing import NamedTuple

from msgspec import UNSET, Struct, UnsetType, structs

from fedeffect.frozen.messages.cohort.column_names import LEAST_TIME_FACTOR
from fedeffect.frozen.messages.cohort.description import Description, Kind
from fedeffect.frozen.messages.cohort.encoding import Typical
from fedeffect.frozen.messages.cohort.fillers import Filled, Positive, Recorded, Varied
from fedeffect.frozen.exact.message import sha256
from fedeffect.frozen.study.codes import among

_LEAST_PATIENTS = 20  # with fewer values, a site's units and its commoner value are not judged
_LEAST_TIGHT_FACTOR, _TIGHT_SPREADS = 1.15, 2.5
"""For a measurement that varies little between patients: the least ratio of medians, and the least gap
between them in standard deviations, that count as other units."""
_HELD = {"date": "dates, whose differences are days", "time": "times of day, whose differences are hours"}
_NUMBERED = re.compile(r"(?!(\d)\1+$)\d{3}(\d|\.\d\d?)?")
_LETTERED = re.compile(r"[a-df-uw-z]\d\d(\d|\.\w{1,4})?")
"""Codes that are surely shaped as ICD-9's or ICD-10's. Both have codes in E and V, 999 may be a filler, and
one system of procedures has both 99213 and J1745."""
NAMEABLE = 33  # expected patients at which a site surely names a level: 3 times the default smallest cell


class Leeway(NamedTuple):
    """One secret die that moves every threshold of a rule the same way, so that no patient decides it.

    A count may miss a pattern by `spare` patients, and must pass a threshold near which sound sites lie by
    `short`, which is the rest of the die. Any other threshold moves by `either_way`.
    """

    spare: int = 0
    short: int = 0

    @property
    def either_way(self) -> float:
        return (self.spare - self.short) / 2


_NONE = Leeway()


def _patients(own: Description, levels: Iterable[str]) -> int:
    return sum(own.levels.get(level, 0) for level in levels)


class Units(Struct, frozen=True, tag=True):
    """A numeric column's usual median and spread.

    A change of units multiplies both by the same factor. A different mix of patients, as at a children's
    hospital, does not.
    """

    column: str
    typical: Typical
    least_factor: float = 1.5
    of_text: bool = False  # the study also reads numerals in text as amounts
    events: float = 0.0  # for a follow-up time, the usual share of patients with the event

    def fault(self, own: Description, events: float = 0.0) -> str | None:
        """`events` is the site's own share, if known."""
        if own.kind != Kind.NUMBER or own.filled < _LEAST_PATIENTS or not self._rescaled(own):
            return None
        if self._is_other_period(own, events):
            return None
        larger = (abs(own.centre), own.spread) > (abs(self.typical.centre), self.typical.spread)
        return (
            f"Column {self.column!r} seems to be in other units here: its values are far "
            f"{'larger' if larger else 'smaller'} than at other sites. Convert it in the site's mapping."
        )

    def _is_other_period(self, own: Description, events: float) -> bool:
        """A site that follows its patients for less time sees fewer events. Other units change none."""
        if not (events and self.events and own.centre * self.typical.centre > 0):
            return False
        longer, more = own.centre / self.typical.centre, events / self.events
        return more > math.sqrt(longer) if longer > 1 else more < math.sqrt(longer)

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


class Clock(Struct, frozen=True, tag=True):
    """Whether a column that the study subtracts holds dates or times of day, which give days or hours."""

    column: str
    kind: str

    def fault(self, kind: str) -> str | None:
        if kind == self.kind or kind not in _HELD:
            return None
        return (
            f"Column {self.column!r} holds {_HELD[kind]}, but at other sites {_HELD[self.kind]}. Export it "
            "as they do."
        )


class Codes(Struct, frozen=True, tag=True):
    """The usual values of a coded column.

    A site is at fault if it lacks a value that the study needs, and in its place has values that no other
    site uses.
    """

    column: str
    needed: dict[str, float]  # with each one's usual share of patients
    known: tuple[str, ...]
    covered: float  # the usual share of patients with a known value
    text: bool
    instead: tuple[str, ...] = ()  # words that the condition lists too, and those sites do not use
    or_more: str | UnsetType = UNSET  # the highest code, if the study treats any higher number alike

    def fault(self, own: Description, leeway: Leeway = _NONE, called: str = "") -> str | None:
        """`called` stands for a needed value that the analyst did not write, which no refusal may quote."""
        if (own.kind == Kind.TEXT) != self.text or not own.levels:
            return None
        if self.text:  # its column may have lost the ".0" that theirs have, or kept it
            spelt = zip(among(self.known, tuple(own.levels)), self.known, strict=True)
            usual = {its: theirs for its, theirs in spelt if its not in self.known}
            own = structs.replace(own, levels={usual.get(level, level): n for level, n in own.levels.items()})
        enough = min(self.needed.values()) * own.filled / 2
        if _patients(own, self.instead) > max(enough - leeway.short, leeway.spare):
            return None
        lacking = [value for value in self.needed if self._replaced(own, value, leeway)]
        if not lacking:
            return None
        what = called or (repr(lacking[0]) if self.text else "one of the codes that other sites use")
        return (
            f"Column {self.column!r} is coded differently here: it seldom or never has {what}, but has "
            "values that other sites do not use. Recode it in the site's mapping"
            f"{', or name those values in the condition too' * self.text}."
        )

    def is_foreign(self, own: Description, value: str, has: int, leeway: Leeway) -> bool:
        """Whether the site has under a tenth of the patients due, both with `value` and with known codes."""
        is_rare = has <= self.needed[value] * own.filled / 10 + leeway.spare
        return is_rare and _patients(own, self.known) < self.covered * own.filled / 10 + leeway.either_way

    def _is_shifted(self, own: Description, by: int, leeway: Leeway) -> bool:
        """Whether some have the code that this shift brings in, and it explains every common one.
        Beside two codes, it need not explain one for unknown, such as 9."""
        codes = {float(code) for code in self.known}
        shifted, found = {code + by for code in codes}, {float(level): n for level, n in own.levels.items()}
        common = {code for code, patients in found.items() if patients > own.filled / 100 + leeway.spare}
        if len(codes) == 2:
            common = {code for code in common if code <= max(codes) + 2}
        return common <= shifted and sum(found.get(code, 0) for code in shifted - codes) > leeway.short

    def _replaced(self, own: Description, value: str, leeway: Leeway) -> bool:
        filled, (spare, short), give = own.filled, leeway, leeway.either_way
        has, usual, known = own.levels.get(value, 0), self.needed[value] * filled, _patients(own, self.known)
        # Among several codes, or where they may be a count's start, only a shift by one is a sure sign.
        may_be_count = not self.text and (len(self.known) > 2 or value == self.or_more)
        if may_be_count and not any(self._is_shifted(own, by, leeway) for by in (-1, 1)):
            return False
        is_foreign = self.is_foreign(own, value, has, leeway)
        if self.covered < 0.9:  # of many codes, such as diagnoses, a site may lack any, but not nearly all
            return is_foreign and self.covered * (filled + give) >= NAMEABLE
        if filled - known <= short:
            return False
        strange = self.covered * filled - known
        # Chance leaves a sound site with few of a rare value, so a few stand for none only if many are due.
        is_absent = is_foreign or has <= min(spare, (usual - 5) / 2 - short)
        if is_absent and self.needed[value] * (filled + give) >= 5 and strange >= usual / 10 - give:
            return True
        is_scarce = has < usual / 2 + (spare - 3 * short) / 4  # between `give` and `-short`
        return is_scarce and max((usual - has) / 2, 2) - give <= strange <= 3 * usual + give


class Prefix(Struct, frozen=True, tag=True):
    """The usual system of codes in a column that the study matches with LIKE.

    A site is at fault if next to no code matches a pattern and its codes are of another system, such as
    ICD-9 for ICD-10.
    """

    column: str
    patterns: tuple[str, ...]
    codes: Codes

    def fault(self, own: Description, leeway: Leeway = _NONE) -> str | None:
        matched = {level for level in own.levels for pattern in self.patterns if fnmatchcase(level, pattern)}
        has = _patients(own, matched)
        is_foreign = any(self.codes.is_foreign(own, value, has, leeway) for value in self.codes.needed)
        if has > leeway.spare and not is_foreign:
            return None
        return self.codes.fault(own, leeway, "a code that the study's LIKE matches")


class System(Struct, frozen=True, tag=True):
    """Says that the study, and at least half of the sites, have only one revision of ICD in a column.

    A study may leave out a site's earlier years, so `site.vetting.code_systems` checks its cohort.
    """

    column: str
    lettered: bool

    def is_usual(self, code: str) -> bool:
        return bool((_LETTERED if self.lettered else _NUMBERED).fullmatch(code))

    def is_other(self, code: str) -> bool:
        return bool((_NUMBERED if self.lettered else _LETTERED).fullmatch(code))

    def is_alone_in(self, own: Description) -> bool:
        usual, other = ([*filter(test, own.levels)] for test in (self.is_usual, self.is_other))
        return len(usual) > 1 and _patients(own, other) < _patients(own, usual) / 50


class Majority(Struct, frozen=True, tag=True):
    """The far commoner of an outcome's two values. A site where it is rare has reversed the flag."""

    column: str
    value: str
    share: float
    text: bool = False  # the value is a word, and no numeral

    def fault(self, own: Description, leeway: Leeway = _NONE, known: Collection[str] = ()) -> str | None:
        """`known` are the column's usual values, if the network has agreed on any."""
        has, ranked = own.levels.get(self.value, 0), sorted(own.levels, key=own.share, reverse=True)
        if not ranked or _patients(own, ranked[2:]) > leeway.spare:
            return None
        is_alike = has > leeway.short or ranked[0] in known or {ranked[0], self.value} == {"0", "1"}
        is_rare = has < min(3 * (1 - self.share), 0.25) * own.filled + leeway.spare
        is_large = own.filled + leeway.spare >= _LEAST_PATIENTS
        return reversed_flag(self.column) if is_alike and is_rare and is_large else None


class Prescribing(Struct, frozen=True, tag=True):
    """Asks each site to check that its propensity model does not run opposite to the network's.

    Swapped arms look like that, but so does a contrary policy. So the check is made only in a network too
    small for such a site to be found discordant. It needs the shared models, so `site.vetting.direction`
    makes it.
    """

    column: str


Convention = (
    Units | Clock | Codes | Prefix | System | Majority | Prescribing | Recorded | Filled | Varied | Positive
)


def reversed_flag(column: str) -> str:
    return (
        f"Column {column!r} seems to be the other way round here than at other sites, as when 0 and 1 are "
        "swapped. Recode it in the site's mapping."
    )


TREATMENT, OUTCOME = 0, 1  # their places among the models


def site_mark(site: str) -> str:
    """A short hash that stands for a site's name in a request, since every site can read a request."""
    return sha256(site.encode())[:16]
