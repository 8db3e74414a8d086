"""What a column's name says, where its values cannot tell other patients from another coding.

A maternity hospital's ages are as kilograms are to pounds, and a women's hospital's `male` is all zeros.
"""

import re

LEAST_TIME_FACTOR = 5.0  # weeks are 7 days, and one site may well follow its patients for 4 times as long

_AGE = re.compile(r"(.*[^a-z])?age(|[^a-z].*)")
_SEX = re.compile(r"((is|sex|gender|patient)_)?(male|female|man|woman|sex|gender)|(sex|gender)_[mf]")
_WAIT = re.compile(r"(.*[^a-z])?(time|minutes|hours|days|weeks|months|years)[^a-z](to|until|till)[^a-z].+")
_DURATION = re.compile(r"(hours|days)[^a-z0-9]\D*|\D*[^a-z0-9](hours|days)")  # but no score_at_90_days


def least_factor(column: str) -> float:
    """The least by which its units can differ. An age is a time."""
    return LEAST_TIME_FACTOR if _AGE.fullmatch(column) else 1.5


def is_sex(column: str) -> bool:
    """Every hospital records it, and some treat only one."""
    return bool(_SEX.fullmatch(column))


def is_duration(column: str) -> bool:
    """The time to an event or its length, which whoever never had that event lacks."""
    return bool(_WAIT.fullmatch(column) or _DURATION.fullmatch(column))
