"""The hashes that put a table's rows in their canonical order."""

import hashlib
from collections.abc import Iterable

import numpy as np

from fedeffect.exact.random import GOLDEN, Keys, hash64, mix


def text_hashes(texts: Iterable[str]) -> Keys:
    digests = (hashlib.blake2b(text.encode(), digest_size=8).digest() for text in texts)
    return np.frombuffer(b"".join(digests), "<u8")


def number_hashes(numbers: np.ndarray) -> Keys:
    """A number's bits, with one pattern for every blank and one for both zeros."""
    return np.where(np.isnan(numbers), np.inf, numbers.astype(np.float64) + 0.0).view(np.uint64)


def cell_hashes(column: str, value_hashes: Keys) -> Keys:
    """A row's content hash is the sum of these over its columns, so the columns' order does not count."""
    return mix(value_hashes, hash64("column", column))


def separate_twins(keys: Keys) -> Keys:
    """Give rows with equal content different keys, by numbering them.

    Twins are interchangeable, so which gets which number does not matter. Left together they would all
    fall in one fold, and a table of a few flags would have folds that depend on the outcome.
    """
    order = np.argsort(keys)
    ranked = keys[order]
    position = np.arange(len(keys), dtype=np.uint64)
    first = np.maximum.accumulate(np.where(np.r_[True, ranked[1:] != ranked[:-1]], position, 0))
    separated = np.empty_like(keys)
    separated[order] = mix(ranked + (position - first) * GOLDEN)
    return separated
