"""What a column's name says, where its values cannot tell other patients from another coding.

A maternity hospital's ages are as kilograms are to pounds, and a women's hospital's `male` is all zeros.
"""

import re

LEAST_TIME_FACTOR = 5.0  # weeks are 7 days, and one site may well follow its patients for 4 times as long

_AGE = re.compile(r"(.*[^a-z])?age(|[^a-z].*)")
_SEX = re.compile(r"((is|sex|gender|patient)_)?(male|female|man|woman|sex|gender)|(sex|gender)_[mf]")


def least_factor(column: str) -> float:
    """The least by which its units can differ. An age is a time."""
    return LEAST_TIME_FACTOR if _AGE.fullmatch(column) else 1.5


def is_sex(column: str) -> bool:
    """Every hospital records it, and some treat only one."""
    return bool(_SEX.fullmatch(column))
