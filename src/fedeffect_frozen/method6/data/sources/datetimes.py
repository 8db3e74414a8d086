"""Reads dates and times of day, from typed cells or from text.

A date comes out as a timestamp with no zone, and a time of day as the duration since midnight.
"""

_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_MONTH = rf"(?:{'|'.join(_MONTHS)})[a-z]*\.?"
_CLOCK = r"\d\d?:\d\d(?::\d\d(?:\.\d+)?)?(?: ?[ap]m)?"
_ZONE = r" ?(?:z|utc|gmt|[-+]\d\d(?::?\d\d(?::\d\d)?)?)"
_DAYS = (
    r"\d{4}[-/.]\d\d?[-/.]\d\d?",
    r"\d\d?[-/.]\d\d?[-/.]\d{4}",
    r"\d\d?/\d\d?/\d\d",
    rf"\d\d?[- ]?{_MONTH}[- ]?\d\d(?:\d\d)?",
    rf"{_MONTH} \d\d?,? \d{{4}}",
)
LOOKS_LIKE = rf"^(?:(?:{'|'.join(_DAYS)})(?:(?:,? |t|:){_CLOCK}(?:{_ZONE})?)?|{_CLOCK})$"
"""Folded text that is meant as a date or a time, whether or not it can be read as one."""
