"""SAS and Stata keep dates and times as numbers. Only a column's display format says what they count."""

import re
from typing import Any, Literal

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedeffect.data.sources.datetimes import DATE
from fedeffect.data.sources.unusable import LENGTHS_OF_TIME, set_aside

Family = Literal["date", "datetime", "clock"]

_DAY_S = 86_400
_ORIGIN = np.datetime64("1960-01-01", "us")
_FARTHEST_S = 10_000 * 366 * _DAY_S
_EXCEL_DAYS = -21_916, -21_915  # 30 and 31 December 1899, on which a spreadsheet's times of day fall
_LONGEST_WAIT_S = 366 * _DAY_S  # beyond this, what is shown as a time of day is a datetime

_ISO, _SEPARATOR = "(B|E|IS|ND)8601", "[BCDNPS]?"
_SAS: dict[Family, str] = {
    "datetime": rf"DATETIME|DATEAMPM|MDYAMPM|DT(DATE|MONYY|WEEKV|WKDATX|YEAR|YYQC)|{_ISO}(D[NTXZ]|LX)"
    r"|NLDATM[A-Z]*|[A-Z]{3}DFDT",
    "clock": rf"TIME|TIMEAMPM|TOD|HHMM|HOUR|MMSS|{_ISO}(T[MXZ]|LZ)|NLTIME|NLTIMAP",
    "date": rf"DATE|DAY|DOWNAME|(DDMMYY|MMDDYY|YYMMDD|MMYY|YYMM|YYQ|YYQR){_SEPARATOR}|{_ISO}DA|JULDAY|JULIAN"
    r"|PDJUL[GI]|MONNAME|MONTH|MONYY|QTRR?|WEEKDAT[EX]|WEEKDAY|(YY)?WEEK[UVW]|WORDDAT[EX]|YEAR|YYMON|YYQZ"
    r"|NLDATE[A-Z]*|[A-Z]{3}DF(DD|DE|DN|DWN|MN|MY|WDX|WKX)|NENGO|MINGUO|HDATE|HEBDATE",
}
_STATA = re.compile(r"%-?(?:t([cCdb])|(d))(.*)")
_STATA_CLOCK = re.compile(r"([Hh]{2}|[Mm]{2}|[Ss]{2,3}|\.s|[AaPp]\.?[Mm]\.?|[^A-Za-z])+")
_JANUARIES = (*range(1973, 1981), 1988, 1990, 1991, 1996, 1999, 2006, 2009, 2017)
_JULIES = (1972, 1981, 1982, 1983, 1985, 1992, 1993, 1994, 1997, 2012, 2015)
_LEAP_SECONDS = np.sort(np.array([*(f"{y}-01" for y in _JANUARIES), *(f"{y}-07" for y in _JULIES)], "M8[M]"))
"""The months that began just after a leap second. Stata's %tC counts those."""


def from_sas(cells: Any, shown_as: str) -> Any:
    """Dates or times if the format is of such a family, and otherwise the cells as they are."""
    name = shown_as.upper().rstrip("0123456789.")
    family = next((family for family, names in _SAS.items() if re.fullmatch(names, name)), None)
    if family is None or pa.types.is_string(cells.type):
        return cells
    return _moments(_numbers(cells) * (_DAY_S if family == "date" else 1), family)


def from_stata(cells: Any, shown_as: str) -> Any:
    """As `from_sas`. Weeks, months, quarters and half-years stay counts, as they are in Stata's own sums."""
    if not (parts := _STATA.fullmatch(shown_as)) or pa.types.is_string(cells.type):
        return cells
    unit, values = parts[1] or parts[2], _numbers(cells)
    if unit == "b":
        return set_aside("holds the days of a business calendar. Save them as dates", len(cells))
    if unit in "cC":
        seconds = values / 1000
        if unit == "C":
            leaps = _seconds(_LEAP_SECONDS) + np.arange(len(_LEAP_SECONDS))
            seconds -= np.searchsorted(leaps, seconds, "right")
        return _moments(seconds, "clock" if _STATA_CLOCK.fullmatch(parts[3]) else "datetime")
    return _moments(values * _DAY_S, "date")


def _numbers(cells: Any) -> NDArray[np.float64]:
    return np.asarray(cells.cast(pa.float64()).to_numpy(zero_copy_only=False))


def _seconds(moments: NDArray[Any]) -> NDArray[np.float64]:
    return np.asarray((moments.astype("M8[s]") - _ORIGIN.astype("M8[s]")).astype(np.float64))


def _moments(seconds: NDArray[np.float64], family: Family) -> Any:
    blank = np.isnan(seconds)
    filled = seconds[~blank]
    if (np.abs(filled) > _FARTHEST_S).any():
        return set_aside("has the format of a date, but numbers too large to be one", len(seconds))
    if family == "clock" and any((filled // _DAY_S == day).all() for day in _EXCEL_DAYS):
        seconds, filled = seconds % _DAY_S, filled % _DAY_S
    if family == "date":
        seconds = np.floor(seconds / _DAY_S) * _DAY_S
    whole, fraction = np.divmod(np.nan_to_num(seconds), 1)
    micros = whole.astype(np.int64) * 1_000_000 + np.rint(fraction * 1e6).astype(np.int64)
    if family == "clock" and ((filled >= 0) & (filled <= _DAY_S)).all():
        return pa.array(micros, mask=blank).view(pa.time64("us"))
    if family == "clock" and (np.abs(filled) < _LONGEST_WAIT_S).any():
        return set_aside(LENGTHS_OF_TIME, len(seconds))
    return pa.array(micros + _ORIGIN.astype(np.int64), mask=blank).view(DATE)
