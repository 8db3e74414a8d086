"""Finds names in text however people spell them: "Guy's & St Thomas'" is `guys_and_st_thomas`."""

import re
from collections.abc import Iterator, Sequence
from itertools import accumulate

from anyascii import anyascii

_DISTINCTIVE = 8
"""By judgement, a name with so many letters does not turn up by chance inside another word, or as a near
spelling of one."""

_GAP = r"[\W_]{0,3}"
_NUMBER_EDGE = r"(?!(?<=\d)\d)"
_WORD_EDGE = _NUMBER_EDGE + r"(?!(?<=[A-Za-z])[a-z])(?!(?<=[A-Z])[A-Z](?![a-z]))"  # camel case has edges too
_SAME_WORD = {"and": r"(?:and|&|\+)?", "st": "s(?:ain)?t", "saint": "s(?:ain)?t"}


def letters(name: str) -> str:
    """A name's letters and digits in plain lower case, so that "St. Éloi" and "st_eloi" give the same."""
    return "".join(_words(name))


def is_distinctive(name: str) -> bool:
    return len(letters(name)) >= _DISTINCTIVE


class Spellings:
    def __init__(self, names: Sequence[str]) -> None:
        self._names = sorted(names, key=lambda name: -len(letters(name)))
        self._pattern = re.compile("|".join(f"({_pattern(name)})" for name in self._names) or "(?!)")

    def find(self, text: str) -> Iterator[tuple[int, int, str]]:
        """Where each name starts and stops in the text, and which name it is."""
        plain = [anyascii(character) for character in text]
        places = {offset: place for place, offset in enumerate(accumulate(map(len, plain), initial=0))}
        offsets = range(sum(map(len, plain)) + 1)
        place = list(accumulate((places.get(offset, 0) for offset in offsets), max))
        for match in self._pattern.finditer("".join(plain)):
            yield place[match.start()], place[match.end()], self._names[(match.lastindex or 0) - 1]


def _words(name: str) -> list[str]:
    spaced = re.sub(r"(?<=[a-z])(?=[A-Z])", " ", anyascii(name).replace("&", " and "))
    return re.findall(r"[a-z\d]+", spaced.lower())


def _pattern(name: str) -> str:
    if not is_distinctive(name):
        words = [_SAME_WORD[word] if word in ("st", "saint") else _GAP.join(word) for word in _words(name)]
        return f"{_WORD_EDGE}(?i:{_GAP.join(words)}){_WORD_EDGE}"
    # An umlaut may be written as its vowel, or as that vowel and an e.
    words = [
        _SAME_WORD.get(word) or _GAP.join(c + "e?" * (c in "aou") for c in re.sub("(?<=[aou])e", "", word))
        for word in _words(name)
    ]
    return f"{_NUMBER_EDGE}(?=[^\\W_])(?i:{_GAP.join(words)}){_NUMBER_EDGE}"
