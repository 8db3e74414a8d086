"""Tells a slip for a known value of a column from another value, which may be too rare to register."""

import difflib
import re
from collections.abc import Collection, Sequence
from functools import lru_cache
from typing import NamedTuple

_CODE = re.compile(r"[a-z]?\d\d[\w.]*")
_ALIKE = 0.55  # the share of letters in common, as 'mdcr' has with 'medicare'; a judgement
_PIECE = re.compile(r"\d+|[^\W\d_]+|.")
_BOUND = re.compile(r"(?<!\d)\d++ ?(?:-|to) ?\d+|(?<=[<>=]) ?\d+|(?<!\d)\d++\+(?!\d)")
"""Of a band, such as '1-4', '<5' or '3+'. One with other bounds may overlap it, so is no sibling."""
_SERIES = re.compile(r"(\d)|(i{1,3}|iv|vi{0,3})|([a-e]|ab|o)|([-+])|([<>])")
"""Each group is a series of marks that tell one value from the next: grades, stages, types and signs."""
_DIRECTED = frozenset(("to", "into", "from", "before", "after", "then", "without"))


def may_be_a_slip(value: str, levels: Collection[str]) -> bool:
    """A word that is anything like a level may stand for it, unless it is spelt as that level's sibling."""
    others = [level for level in levels if not _is_sibling(value, level)]
    if any(_has_same_words(value, level) for level in others):
        return True
    return not _CODE.fullmatch(value) and bool(difflib.get_close_matches(value[:100], others, 1, _ALIKE))


class _Parts(NamedTuple):
    letters: str
    words: list[str]  # sorted
    pieces: list[str]
    bounds: list[str]


@lru_cache(maxsize=1 << 13)
def _parts(text: str) -> _Parts:
    """Kept, since each value of a list is compared with each level."""
    words = re.findall(r"[^\W_]+", text)
    return _Parts("".join(words), sorted(words), _PIECE.findall(text), _BOUND.findall(text))


def _has_same_words(value: str, level: str) -> bool:
    """Whether the two differ only in punctuation, or in the order of their words."""
    mine, theirs = _parts(value), _parts(level)
    return mine.letters == theirs.letters or mine.words == theirs.words


def _is_sibling(value: str, level: str) -> bool:
    """Whether they are the same to the letter, but for marks of one series, or two words changing sides."""
    mine, theirs = _parts(value).pieces, _parts(level).pieces
    if len(mine) != len(theirs) or _parts(value).bounds != _parts(level).bounds:
        return False
    places = [at for at in range(len(mine)) if mine[at] != theirs[at]]
    return all(_are_of_a_series(mine[at], theirs[at]) for at in places) or _is_turned(mine, theirs, places)


def _are_of_a_series(mark: str, other: str) -> bool:
    first, second = _SERIES.fullmatch(mark), _SERIES.fullmatch(other)
    return bool(first and second and first.lastindex == second.lastindex)


def _is_turned(mine: Sequence[str], theirs: Sequence[str], places: Sequence[int]) -> bool:
    """As 'ward to icu' is, from 'icu to ward'."""
    is_exchange = len(places) == 2 and sorted(mine) == sorted(theirs)
    return is_exchange and not _DIRECTED.isdisjoint(mine[places[0] + 1 : places[1]])
