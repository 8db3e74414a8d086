"""Names in messages: one that is not known, and the first few of a long list."""

import difflib
from collections.abc import Iterable


def unknown(what: str, name: str, known: Iterable[str]) -> str:
    """A sentence such as "Unknown column 'agee'. Did you mean 'age'?"."""
    options = sorted(known)
    sentence = f"Unknown {what} {name[:100]!r}."
    # A short list helps more than a loose guess, such as 'exclude' for 'include', or 'floor' for 'log'.
    cutoff = 0.75 if len(options) < 8 else 0.5
    if nearest := difflib.get_close_matches(name[:100], options, n=1, cutoff=cutoff):
        return f"{sentence} Did you mean {nearest[0]!r}?"
    if 0 < len(options) <= 20:
        return f"{sentence} The choices are {', '.join(map(repr, options))}."
    return sentence


def some_of(names: Iterable[str], most: int, separator: str = ", ") -> str:
    """Such as "a, b and 3 more". Estimates hold these words, so a change to them changes digests."""
    listed = list(names)
    more = f" and {len(listed) - most} more" if len(listed) > most else ""
    return separator.join(listed[:most]) + more
