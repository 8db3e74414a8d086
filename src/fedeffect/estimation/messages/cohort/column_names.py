"""What a column's name says, where its values cannot tell other patients from another coding.

A maternity hospital's ages are as kilograms are to pounds, and a women's hospital's `male` is a flag of zeros.
"""

import re

_AGE = re.compile(r"(.*[^a-z])?age(|[^a-z].*)")
_SEX = re.compile(r"((is|sex|gender|patient)_)?(male|female|man|woman|sex|gender)|(sex|gender)_[mf]")


def is_age(column: str) -> bool:
    """An age is a time, so its units differ by large factors only."""
    return bool(_AGE.fullmatch(column))


def is_sex(column: str) -> bool:
    """Every hospital records it, and some treat only one."""
    return bool(_SEX.fullmatch(column))
