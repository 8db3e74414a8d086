"""The hashes that put a table's rows in their canonical order."""

import functools
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedeffect.exact.random import GOLDEN, Keys, hash64, mix
from fedeffect.study.table import Labels, Values, fold

_IN_CACHE = 1 << 15  # rows at a time, so that the temporaries stay in cache
_SHORT_BYTES = 64
_POWERS = 10 ** np.arange(17)
_KEPT_BYTES = np.array([(1 << 8 * n) - 1 for n in range(9)], np.uint64)


def identifier_hashes(cells: Any) -> Keys:
    """`text_hashes` of whole numbers or strings. Numbers are made digits here, which is faster than Arrow."""
    numbers = cells.to_numpy() if pa.types.is_integer(cells.type) else np.zeros(0)
    if len(numbers) and numbers.min() >= 0 and int(numbers.max()) < 10**16:
        starts = range(0, len(numbers), _IN_CACHE)
        return np.concatenate([_hashes(_spelt(numbers[at : at + _IN_CACHE])) for at in starts])
    return text_hashes(cells.cast(pa.string()))


@functools.cache
def _four_digits() -> Keys:
    """The ASCII digits of each number under 10,000, packed in a word."""
    digits = np.arange(10_000)[:, None] // _POWERS[3::-1] % 10 + ord("0")
    return digits.astype(np.uint8).view("<u4").ravel().astype(np.uint64)


def _spelt(numbers: NDArray[Any]) -> list[Keys]:
    """Their decimal digits, eight to a word, padded with zero bytes."""
    numbers = numbers.astype(np.int64, copy=False)
    fewest, most = (len(str(end)) for end in (numbers.min(), numbers.max()))
    lengths = fewest + sum((numbers >= power).view(np.int8) for power in _POWERS[fewest:most])
    rest, words = numbers * _POWERS.take(16 - lengths), []
    for start in range(0, most, 8):
        halves = []
        for power in _POWERS[12 - start], _POWERS[8 - start]:
            halves.append(_four_digits().take(leading := rest // power, mode="wrap"))
            rest -= leading * power
        words.append(
            (halves[0] | halves[1] << np.uint64(32)) & _KEPT_BYTES.take(lengths - start, mode="clip")
        )
    return words


def _hashes(words: Sequence[Keys]) -> Keys:
    hashes = np.zeros(len(words[0]), np.uint64)
    for word in words:
        mixed = mix(hashes ^ word, int(GOLDEN))
        hashes = mixed if word.all() else np.where(word != 0, mixed, hashes)
    return hashes


def text_hashes(texts: Any) -> Keys:
    """A hash of each string of an Arrow array. Strings of like length are hashed together, so that one long
    note does not make all as long."""
    lengths = pc.binary_length(texts).to_numpy()
    if lengths.max(initial=0) < _SHORT_BYTES:
        return _padded_hashes(texts)
    hashes, bands = np.zeros(len(texts), np.uint64), np.frexp(lengths // _SHORT_BYTES)[1]
    for band in np.unique(bands):
        hashes[bands == band] = _padded_hashes(texts.filter(bands == band))
    return hashes


def _padded_hashes(texts: Any) -> Keys:
    """Padding is skipped, so no hash depends on the other strings' lengths."""
    if len(texts) == 0:
        return np.zeros(0, np.uint64)
    width = 8 * (pc.max(pc.binary_length(texts)).as_py() // 8 + 1)
    padded = pc.ascii_rpad(texts, width, "\0").buffers()[2]
    words = np.frombuffer(padded, "<u8", len(texts) * width // 8).reshape(len(texts), -1)
    return np.concatenate(
        [_hashes(list(words[at : at + _IN_CACHE].T)) for at in range(0, len(texts), _IN_CACHE)]
    )


def fold_texts(texts: Any) -> Any:
    """`fold`, for an Arrow array of any type that has a text form. Fixed-width exports pad with NULs."""
    texts = pc.utf8_trim_whitespace(pc.ascii_rtrim(pc.cast(texts, pa.string()), "\0"))
    if pc.string_is_ascii(texts).false_count == 0:
        return pc.ascii_lower(texts)
    return pa.array([text and fold(text) for text in texts.to_pylist()], pa.string())


def content_sums(columns: Iterable[tuple[str, Values]], rows: int) -> Keys:
    """For each row, the sum of its cells' hashes. `content_keys` and `tie_breakers` order rows by it."""
    hashes = np.zeros(rows, np.uint64)
    for name, values in columns:
        if isinstance(values, Labels):
            cells = text_hashes(pa.array([*values.levels, ""]))[values.codes]
        else:
            cells = np.where(np.isnan(values), np.inf, values + 0.0).view(np.uint64)
        hashes += mix(cells, hash64("column", name))
    return hashes


def content_keys(content: Keys) -> Keys:
    """The keys of rows that have no identifier, from their `content_sums`.

    Within a range of the unmixed sums, each column depends on the others, so no page would be a sample.
    """
    return mix(content, hash64("row"))


def tie_breakers(keys: Keys, content: Keys) -> Keys:
    """What orders one patient's rows. By content alone, like patients would all put the same row first."""
    return mix(keys ^ content)


def separate_twins(ranked: Keys) -> Keys:
    """Give rows with equal content, whose hashes are sorted, different keys by numbering them.

    Twins are interchangeable, so which gets which number does not matter. Left together they would all
    fall in one fold, and a table of a few flags would have folds that depend on the outcome.
    """
    position = np.arange(len(ranked), dtype=np.uint64)
    starts = np.ones(len(ranked), bool)
    starts[1:] = ranked[1:] != ranked[:-1]
    first = np.maximum.accumulate(np.where(starts, position, 0))
    return np.where(starts, ranked, mix(ranked + (position - first) * GOLDEN))
