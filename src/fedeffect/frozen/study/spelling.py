"""Names in messages: one that is not known, and the first few of a long list."""

import difflib
import re
from collections.abc import Iterable

_WORD = re.compile(r"\d+|[^\W\d_]+|[+<>=≤≥]|(?<=\w)-(?!\w)|^-")  # a number, letters, or a sign
_NUMBERED = re.compile(r"\d+|[ivx]+[abc]?")
_MARK = re.compile(r".|ab")  # a sign or a lone letter, as in 'hepatitis b', or that blood group
_DIRECTED = frozenset({"to", "into", "from", "before", "after", "then", "without"})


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


def misspells(word: str, known: str) -> bool:
    """Whether the two are nearly the same. Those that differ in a number, a sign or a lone letter are not."""
    mine, theirs = (_WORD.findall(each[:100]) for each in (word, known))
    numbers, marks = (
        [[each for each in words if is_kind(each)] for words in (mine, theirs)]
        for is_kind in (_NUMBERED.fullmatch, _MARK.fullmatch)
    )
    if sorted(mine) == sorted(theirs) and _is_turned_round(mine, theirs):
        return False
    is_reordered = sorted(mine) == sorted(theirs) and marks[0] == marks[1] and numbers[0] == numbers[1]
    if is_reordered or "".join(mine) == "".join(theirs):
        return True
    is_jumbled = len(word) >= 4 and word.isalpha() and sorted(word) == sorted(known)
    is_alike = is_jumbled or bool(difflib.get_close_matches(word[:100], [known], cutoff=0.8))
    return is_alike and numbers[0] == numbers[1] and not (all(marks) and marks[0] != marks[1])


def _is_turned_round(mine: list[str], theirs: list[str]) -> bool:
    """Whether two words have changed sides, as in 'ward to icu' and 'icu to ward'."""
    for word in _DIRECTED.intersection(mine):
        here, there = mine.index(word), theirs.index(word)
        left, other_left = set(mine[:here]), set(theirs[:there])
        if left - other_left and other_left - left:
            return True
    return False


def some_of(names: Iterable[str], most: int, separator: str = ", ") -> str:
    """Such as "a, b and 3 more". Estimates hold these words, so a change to them changes digests."""
    listed = list(names)
    more = f" and {len(listed) - most} more" if len(listed) > most else ""
    return separator.join(listed[:most]) + more
