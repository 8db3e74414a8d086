"""The part of a dictionary that is drafted for each study: how its columns look at most sites.

The planner drafts it from the standing profiles, and every request carries it. A convention's `doubt` takes a
site's coarse description of its whole table, as the site registers it. So the answer depends on neither the
cohort nor the effect, and needs no noise of its own. It is what is unusual there, or None.

A doubt is only a question, which a line of the dictionary settles. The limits are judgements, and
journal/dictionary.md counts the questions that sound sites are asked.
"""

import math
from collections.abc import Sequence
from fnmatch import fnmatchcase

import numpy as np
from msgspec import Struct

from fedeffect.exact.maths import coarse
from fedeffect.exact.message import sha256
from fedeffect.messages.cohort.description import PROBABILITIES, Description, Kind
from fedeffect.messages.cohort.encoding import LARGE_FACTOR, Typical

NAMEABLE = 33  # expected patients at which a site surely names a level: 3 times the default smallest cell
LEAST_EXPECTED = 20
"""A column that never varies counts as lacking, if the lowest rate elsewhere gives so many exceptions."""
SURELY_EXPECTED = 50
"""The same, for a site to be asked about it."""
BLANK = ""
"""Stands for a blank among a column's values."""
REVERSED = "seems to be the other way round here than at other sites, as when 0 and 1 are swapped"

_LEAST_PATIENTS = 20  # with fewer values, a site's units and its commoner value are not judged
_NEXT_TO_NONE, _TRACE = 30, 0.01
"""Patients, and their share. Noise can give a value of under eleven patients so many, and so a name."""
_MANY_PATIENTS = 220  # among whom the few that a description hides are a small share
_MOST_MOVED = 0.03  # of the patients whom a threshold selects, who may depend on the units
_NEAREST_TIME_UNITS = 4.0  # times. No two are nearer than a week and a month
_OTHER_RISK = 0.25  # a gap between two sites' shares of events, which no rounding or noise makes
_HELD = {"date": "dates", "time": "times of day", "number": "numbers"}


class Threshold(Struct, frozen=True):
    """A number that a condition compares a column with, and the usual share of patients below it."""

    value: float
    below: float
    keeps_higher: bool

    def is_moved(self, own: Description) -> bool:
        here = share_below(own, self.value)
        selected = 1 - min(here, self.below) if self.keeps_higher else max(here, self.below)
        return abs(here - self.below) > _MOST_MOVED * selected


def share_below(site: Description, value: float) -> float:
    """To the nearest quantile."""
    place = int(np.searchsorted(site.quantiles, value))
    return float(np.r_[0.0, PROBABILITIES[:-1], 1.0][place])


class Units(Struct, frozen=True, tag=True, omit_defaults=True):
    """A number's usual scale."""

    column: str
    typical: Typical
    thresholds: tuple[Threshold, ...] = ()
    """If these are all that the study makes of it, units that select the same patients do no harm."""
    events: float = 0.0
    """For a follow-up time, the usual share of patients with the event."""

    def doubt(self, own: Description, events: float = 0.0) -> str | None:
        """`events` is the site's own share, if known."""
        if own.kind != Kind.NUMBER or own.filled < _LEAST_PATIENTS or not self._is_rescaled(own):
            return None
        if self.thresholds and not any(each.is_moved(own) for each in self.thresholds):
            return None
        if self._is_other_follow_up(own, events):
            return None
        is_larger = (abs(own.centre), own.spread) > (abs(self.typical.centre), self.typical.spread)
        size = "larger" if is_larger else "smaller"
        return f"seems to be in other units here: its values are far {size} than at other sites"

    def _is_rescaled(self, own: Description) -> bool:
        if own.spread and self.typical.spread:
            return self.typical.in_other_units(own.centre, own.spread)
        low, high = sorted((abs(own.centre), abs(self.typical.centre)))
        return high >= LARGE_FACTOR * low > 0 and max(own.spread, self.typical.spread) <= high / 10

    def _is_other_follow_up(self, own: Description, events: float) -> bool:
        """Times are short where follow-up stops early, so that few have the event, or where the event comes
        early, so that few are censored. Other units change neither share."""
        if not (self.events and own.centre * self.typical.centre > 0):
            return False
        longer = own.centre / self.typical.centre
        if 1 / _NEAREST_TIME_UNITS < longer < _NEAREST_TIME_UNITS:
            return True
        if not events:
            return False
        more = [events / self.events]
        if abs(events - self.events) > _OTHER_RISK and self.events < 1:
            more.append((1 - events) / (1 - self.events))
        return max(more) > math.sqrt(longer) if longer > 1 else min(more) < math.sqrt(longer)


class Clock(Struct, frozen=True, tag=True):
    """What a column in a formula usually holds. A difference of dates is in days, and of times in hours."""

    column: str
    kind: str

    def doubt(self, kind: str) -> str | None:
        if kind == self.kind or kind not in _HELD:
            return None
        return f"holds {_HELD[kind]} here, but {_HELD[self.kind]} at other sites"


class Codes(Struct, frozen=True, tag=True, omit_defaults=True):
    """The usual values of a coded column. A site is asked if it has others in place of one that is needed."""

    column: str
    needed: dict[str, float]  # with each one's usual share of patients
    known: tuple[str, ...]
    covered: float  # the usual share of patients with a known value
    text: bool
    also: tuple[str, ...] = ()
    """Patterns for `fnmatch` of the values that the study takes as it takes the needed ones."""

    def doubt(self, own: Description) -> str | None:
        if (own.kind == Kind.TEXT) != self.text or not own.levels:
            return None
        known = set(map(_plain, self.known))
        others = {level: count for level, count in own.levels.items() if _plain(level) not in known}
        allowed = sum(count for level, count in others.items() if self._is_allowed(level))
        strange = sum(others.values()) - allowed
        familiar = sum(own.levels.values()) - strange
        counts = {_plain(level): count for level, count in own.levels.items()}
        for value, share in self.needed.items():
            due = share * own.filled
            has = counts.get(_plain(value), 0) + allowed
            if (
                self.covered < 0.9
            ):  # of many codes, such as diagnoses, a site may lack any, but not nearly all
                usual = self.covered * own.filled
                is_replaced = has < due / 10 and familiar < usual / 10 and usual >= NAMEABLE
            elif self.text:  # a word may be replaced in some rows only
                is_replaced = has < due / 2 and strange >= (due - has) / 2
            else:  # a shift of numbered codes brings in one at the other end, which may be far rarer
                is_replaced = has < due / 10 and strange > 0 and max(due, strange) >= NAMEABLE
            if is_replaced:
                return (
                    "seems to be coded differently here: it seldom has a value that the study depends on, "
                    "and has others that most sites do not use"
                )
        return None

    def _is_allowed(self, level: str) -> bool:
        return any(fnmatchcase(level, pattern) for pattern in self.also)


def _plain(level: str) -> str:
    """One site's codes may have lost the ".0" that another's have kept."""
    return level.removesuffix(".0")


class Majority(Struct, frozen=True, tag=True):
    """The commoner of an outcome's two values. A site is asked if it is rare there."""

    column: str
    value: str
    share: float
    text: bool = False  # the value is a word, and no numeral

    def doubt(self, own: Description) -> str | None:
        if self.value == BLANK:
            if own.blanks or own.patients < _MANY_PATIENTS:
                return None
            return "is never blank here, though it is for most patients at other sites"
        if not 0 < len(own.levels) <= 2 or (own.kind == Kind.TEXT) != self.text:
            return None
        here = own.share(self.value)
        is_rare = self.share >= 0.75 and here < 0.25
        is_absent = here < min(_NEXT_TO_NONE / max(own.filled, 1), _TRACE) and own.filled >= _MANY_PATIENTS
        if is_absent and (1 - self.share) * own.filled >= SURELY_EXPECTED:  # a swap would leave it to those
            return "is the same for nearly every patient here, though not at other sites"
        return REVERSED if own.filled >= _LEAST_PATIENTS and (is_rare or is_absent) else None


class Recorded(Struct, frozen=True, tag=True, omit_defaults=True):
    """A column varies between patients elsewhere, so a site where it never does may not record it."""

    column: str
    least_share: float  # of patients without the commonest value, over the sites where it varies
    is_needed: bool = False
    """Whether it is an outcome or an exclusion. A site can do without any other."""

    @classmethod
    def of(cls, column: str, sites: Sequence[Description]) -> "Recorded | None":
        """None if it varies nowhere."""
        shares = [share for share in map(varied_share, sites) if share]
        return cls(column, float(coarse(min(shares), 4))) if shares else None

    def says_no(self, site: Description) -> bool:
        """Whether it has one word or 0 for everyone there, though several patients should have another."""
        is_plain = (site.kind == Kind.TEXT and len(site.levels) == 1) or site.share("0") == 1
        return is_plain and not varied_share(site) and self.least_share * site.filled >= LEAST_EXPECTED


def varied_share(site: Description) -> float:
    """Roughly, the share of all patients who have a value other than the commonest.

    In a column of one value and blanks, it is the share who have that value.
    """
    filled = (site.kind != Kind.BLANK) * (1 - site.blanks / max(site.patients, 1))
    counts = sorted(count for count in site.levels.values() if count)
    if site.kind == Kind.FLAG and site.blanks and 0 < site.levels["0"] < NAMEABLE <= site.levels["1"]:
        return filled  # rounding may show a few zeros where there are none
    if len(counts) > 1:
        return filled * sum(counts[:-1]) / site.filled
    if site.kind == Kind.NUMBER and not site.is_constant:
        at_median = PROBABILITIES[site.quantiles == site.centre]
        return filled * float(1 - at_median[-1] + at_median[0])
    return filled * (site.blanks > 0) * (site.share("0") < 1)


class Positive(Struct, frozen=True, tag=True):
    """A measurement is never 0 at some sites, so a pile of zeros apart from its values may mean unknown."""

    column: str


Convention = Units | Clock | Codes | Majority | Recorded | Positive


def site_hash(site: str) -> str:
    """A short hash that stands for a site's name in a request, since every site can read a request."""
    return sha256(site.encode())[:16]
