"""Dates and times as numbers: days since 1970-01-01, and hours since midnight."""

import datetime
import re
from typing import Any

import numpy as np

AS_OFFSETS = "\1"
"""Prefixes the name under which a column of instants has the minutes by which each is ahead of UTC."""

_DATE = re.compile(r"\d{4}-\d\d-\d\d([ t]\d\d:\d\d(:\d\d(\.\d+)?)?)?")
_TIME = re.compile(r"\d\d?:\d\d(:\d\d(\.\d+)?)?")
_ORIGIN = datetime.datetime(1970, 1, 1)


class Temporal(np.ndarray[Any, np.dtype[np.float64]]):
    """Numbers that a condition compares with 'quoted text' in the given `form`.

    They keep double precision, since single precision cannot tell 23:59 from the next day.
    """

    form: str
    unit: np.timedelta64

    @classmethod
    def parse(cls, text: str) -> float:
        """Raises ValueError unless the text is in `form`."""
        raise NotImplementedError


class Dates(Temporal):
    form, unit = "'YYYY-MM-DD' or 'YYYY-MM-DD HH:MM:SS'", np.timedelta64(1, "D")

    @classmethod
    def parse(cls, text: str) -> float:
        if not _DATE.fullmatch(text):
            raise ValueError(text)
        return float(np.timedelta64(datetime.datetime.fromisoformat(text) - _ORIGIN) / cls.unit)


class Times(Temporal):
    form, unit = "'HH:MM' or 'HH:MM:SS'", np.timedelta64(1, "h")

    @classmethod
    def parse(cls, text: str) -> float:
        if not _TIME.fullmatch(text):
            raise ValueError(text)
        moment = datetime.datetime.fromisoformat(f"1970-01-01 {'0' * (text[1] == ':')}{text}")
        return float(np.timedelta64(moment - _ORIGIN) / cls.unit)


TEMPORAL: dict[str, type[Temporal]] = {"date": Dates, "time": Times}
"""By a column's kind."""


def as_numbers(values: np.ndarray[Any, Any]) -> Temporal:
    """From datetime64, or from timedelta64 since midnight. Gives the same bits as `parse`."""
    if values.dtype.kind == "M":
        return ((values.astype("M8[us]") - np.datetime64(_ORIGIN)) / Dates.unit).view(Dates)
    return (values.astype("m8[us]") / Times.unit).view(Times)


def kind_of(values: Temporal) -> Any:
    return next(kind for kind, tagged in TEMPORAL.items() if isinstance(values, tagged))
