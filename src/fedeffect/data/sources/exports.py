"""Tells a second export of a flat table from rows that were added to it. The limits are judgements."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedeffect.data.sources.unusable import problem_of
from fedeffect.exact.random import Keys, mix
from fedeffect.study.keys import text_hashes

_ROWS, _COLUMNS = 1 << 18, 16  # that are read
_LEAST_SHARED = 40  # different rows


def share_rows(files: Sequence[Path], others: Sequence[Path]) -> bool:
    """Whether two sets of Parquet files have far more rows in common than two sets of patients would.

    Their order does not count, nor does a column in which they share no value, such as a date of export.
    """
    try:
        ours, theirs = _cells(files), _cells(others)
    except (ValueError, EOFError):  # which its reader will explain
        return False
    names = [name for name in ours if name in theirs and np.isin(ours[name], theirs[name]).any()]
    if not names:
        return False
    rows, size = np.zeros(1, np.uint64), len(ours[names[0]])
    for name in names:
        rows = mix(rows + np.r_[ours[name], theirs[name]])
    distinct, places = np.unique(rows, return_inverse=True)
    counts = (np.bincount(each, minlength=len(distinct)) for each in np.split(places, [size]))
    fewer, more = sorted(counts, key=np.sum)
    once, twice = np.count_nonzero(fewer == 1), np.count_nonzero(fewer == 2)
    by_chance = 2 * (twice + 1) * more.sum() / fewer.sum()  # after Good and Turing
    if np.count_nonzero(more[fewer == 1]) > max(once / 2 + by_chance, _LEAST_SHARED):
        return True
    # Where rows repeat, two sets of patients would differ in their counts by about 1 for each different row.
    return bool(len(distinct) > _LEAST_SHARED and np.mean(np.square(more - fewer) / (more + fewer)) < 0.25)


def _cells(files: Sequence[Path]) -> dict[str, Keys]:
    """Their hashes, but for a column that only numbers the rows."""
    batches = [*_batches(files)]
    found = {}
    for name in batches[0].schema.names if batches else ():
        if all(name in batch.schema.names for batch in batches) and not _counts_up(batches[0][name]):
            texts = (batch[name].cast(pa.string()).fill_null("") for batch in batches)
            found[name] = np.concatenate([*map(text_hashes, texts)])
    return found


def _batches(files: Sequence[Path]) -> Iterator[Any]:
    rows = 0
    for file in files:
        with pq.ParquetFile(file) as parquet:
            names = [each.name for each in parquet.schema_arrow if not problem_of(each.type)]
            for batch in parquet.iter_batches(columns=names[:_COLUMNS]):
                yield batch
                if (rows := rows + len(batch)) >= _ROWS:
                    return


def _counts_up(cells: Any) -> bool:
    return pa.types.is_integer(cells.type) and not pc.greater(cells[1:], cells[:-1]).false_count
