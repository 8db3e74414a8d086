"""Error messages for names that are not known."""

import difflib
from collections.abc import Iterable


def unknown(what: str, name: str, known: Iterable[str]) -> str:
    """A sentence such as "Unknown column 'agee'. Did you mean 'age'?"."""
    options = sorted(known)
    sentence = f"Unknown {what} {name[:100]!r}."
    if nearest := difflib.get_close_matches(name[:100], options, n=1, cutoff=0.5):
        return f"{sentence} Did you mean {nearest[0]!r}?"
    if 0 < len(options) <= 20:
        return f"{sentence} The choices are {', '.join(map(repr, options))}."
    return sentence
