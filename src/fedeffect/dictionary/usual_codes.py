"""The numbers that extracts usually write for a blank. The list is public, so a refusal may name one."""

import re

from fedeffect.dictionary.lines import site_key

_MISSING = re.compile(r"\.missing = \[((?:-?\d+(?:\.\d+)?, )*-?\d+(?:\.\d+)?)\]")
_NINES = [10**digits - 1 for digits in range(2, 10)]
_LARGE = [
    *(nines - less for nines in _NINES for less in (0, 1, 2)),  # 998 and 997 are "not asked" and "refused"
    *(nines // 9 * digit for nines in _NINES for digit in (7, 8)),
    *(float(f"{nines}.{tail}") for nines in _NINES[:4] for tail in (9, 99)),
]
USUAL_CODES: tuple[float, ...] = (*_LARGE, *(-code for code in _LARGE), -9, -8, -7, -1)
NAMEABLE_CODES = (*USUAL_CODES, 0, 9)
"""With those that are codes only in some columns."""


def without_public_parts(reason: str, site: str) -> str:
    """A refusal, less the parts of its lines that hold numbers which are no secret: the site's own name, and
    lists of these codes."""

    def without_codes(listed: re.Match[str]) -> str:
        return "" if set(map(float, listed[1].split(", "))) <= set(NAMEABLE_CODES) else listed[0]

    return _MISSING.sub(without_codes, reason.replace(f".{site_key(site)} = ", ""))
