"""The hashes that put a table's rows in their canonical order."""

from collections.abc import Iterable
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.exact.random import GOLDEN, Keys, hash64, mix
from fedeffect.study.table import Labels, Values, fold


def text_hashes(texts: Any) -> Keys:
    """One hash for each string of an Arrow array. Padding adds nothing, so other strings don't count."""
    if len(texts) == 0:
        return np.zeros(0, np.uint64)
    width = 8 * (pc.max(pc.binary_length(texts)).as_py() // 8 + 1)
    padded = pc.ascii_rpad(texts, width, "\0").buffers()[2]
    hashes = np.zeros(len(texts), np.uint64)
    for word in np.frombuffer(padded, "<u8", len(texts) * width // 8).reshape(len(texts), -1).T:
        hashes = np.where(word != 0, mix(hashes ^ word, int(GOLDEN)), hashes)
    return hashes


def fold_texts(texts: Any) -> Any:
    """`fold`, for an Arrow array of any type that has a text form. Fixed-width exports pad with NULs."""
    texts = pc.utf8_trim_whitespace(pc.ascii_rtrim(pc.cast(texts, pa.string()), "\0"))
    if pc.string_is_ascii(texts).false_count == 0:
        return pc.ascii_lower(texts)
    return pa.array([text and fold(text) for text in texts.to_pylist()], pa.string())


def content_hashes(columns: Iterable[tuple[str, Values]], rows: int) -> Keys:
    """A hash of each row's values, whatever the order of the columns."""
    hashes = np.zeros(rows, np.uint64)
    for name, values in columns:
        if isinstance(values, Labels):
            cells = text_hashes(pa.array([*values.levels, ""]))[values.codes]
        else:
            cells = np.where(np.isnan(values), np.inf, values + 0.0).view(np.uint64)
        hashes += mix(cells, hash64("column", name))
    return hashes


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
