"""Tells a second export of a flat table from rows that were added to it. The limits are judgements."""

from collections.abc import Iterator, Sequence
from itertools import chain, pairwise
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from fedeffect.data.sources.unusable import problem_of
from fedeffect.exact.random import Keys, mix
from fedeffect.study.keys import text_hashes

_ROWS, _COLUMNS = 1 << 16, 16  # that are held at once
_LEAST_SHARED = 40  # different rows
_LONGEST_EXPORT = 3  # different days

_Run = Sequence[Path]


def is_repeated(runs: Sequence[_Run]) -> bool:
    """Whether later runs of Parquet files have far more rows of earlier ones than other patients would.

    One export may be any number of runs. The rows' order does not count, nor does a column in which the two
    halves, or else the first run and the last, share no value, such as a date of export. Dates of care do.
    """
    cuts = sorted({0, 1, half := len(runs) // 2, len(runs) - 2, len(runs) - 1, len(runs)})
    groups = [[*chain(*runs[start:stop])] for start, stop in pairwise(cuts)]
    sides = (runs[0], runs[-1]), ([*chain(*runs[:half])], [*chain(*runs[half:])])
    try:
        names = _names([*chain(*runs)])[:_COLUMNS]
        stamps = _stamps(runs[0][0], runs[-1][-1], names)
        choices = {(*_overlapping(each, [name for name in names if name not in stamps]),) for each in sides}
        return any(_have_a_cut(_counts(groups, [*alike])) for alike in choices if alike)
    except (ValueError, EOFError):  # which its reader will explain
        return False


def _have_a_cut(counts: NDArray[np.float64]) -> bool:
    pairs = [np.add.reduceat(counts, [0, cut]) for cut in range(1, len(counts))]
    return any(_share_rows(pair[:, pair.any(axis=0)]) for pair in (*pairs, counts[[0, -1]], counts[-2:]))


def _share_rows(counts: NDArray[np.float64]) -> bool:
    fewer, more = sorted(counts, key=np.sum)
    once, twice = np.count_nonzero(fewer == 1), np.count_nonzero(fewer == 2)
    by_chance = 2 * (twice + 1) * more.sum() / max(fewer.sum(), 1)  # after Good and Turing
    if np.count_nonzero(more[fewer == 1]) > max(once / 2 + by_chance, _LEAST_SHARED):
        return True
    # Where rows repeat, two sets of patients would differ in their counts by about 1 for each different row.
    return bool(len(more) > _LEAST_SHARED and np.mean(np.square(more - fewer) / (more + fewer)) < 0.25)


def _names(files: _Run) -> list[str]:
    """The usable columns that all have."""
    first, *rest = (
        [each.name for each in pq.read_schema(file) if not problem_of(each.type)] for file in files
    )
    return sorted(set(first).intersection(*rest), key=first.index)


def _stamps(oldest: Path, newest: Path, names: list[str]) -> set[str]:
    """The columns that have one value in the oldest file, and another in the newest."""
    heads = [_head([file], names) for file in (oldest, newest)]
    filled = (name for name in names if all(head[name] for head in heads))
    values = {name: np.concatenate([np.unique(_hashes(head[name])) for head in heads]) for name in filled}
    return {name for name, each in values.items() if len(each) == 2 and each[0] != each[1]}


def _overlapping(runs: Sequence[_Run], names: list[str]) -> list[str]:
    """The columns that date the rows, or that share a value and do more than number them."""
    heads = [_head(run, names) for run in runs]
    found = {
        name: [_hashes(head[name]) for head in heads]
        for name in names
        if all(head[name] and not _counts_up(head[name]) for head in heads)
    }
    return [
        name
        for name, cells in found.items()
        if pc.is_in(*map(pa.array, cells)).true_count or any(_has_many_days(head[name]) for head in heads)
    ]


def _has_many_days(pieces: Sequence[Any]) -> bool:
    texts = pa.chunked_array([each.cast(pa.string()) for each in pieces])
    dates = texts.filter(pc.match_substring_regex(texts, r"^\d{4}-\d\d-\d\d"))
    return len(pc.utf8_slice_codeunits(dates, 0, 10).unique()) > _LONGEST_EXPORT


def _counts(runs: Sequence[_Run], names: list[str]) -> NDArray[np.float64]:
    """How often each run has each row. Those with the least hashes are a sample that no order changes."""
    sample, counts = np.zeros(0, np.uint64), np.zeros((len(runs), 0))
    for at, run in enumerate(runs):
        for batch in _batches(run, names):
            rows = _row_hashes([_hashes([batch[name]]) for name in names])
            rows = rows[rows <= sample[-1]] if len(sample) == _ROWS else rows
            distinct, places = np.unique(np.r_[sample, rows], return_inverse=True)
            merged = np.zeros((len(runs), len(distinct)))
            merged[:, places[: len(sample)]] = counts
            merged[at] += np.bincount(places[len(sample) :], minlength=len(distinct))
            sample, counts = distinct[:_ROWS], merged[:, :_ROWS]
    return counts


def _head(run: _Run, names: list[str]) -> dict[str, list[Any]]:
    """The first rows of each column, in pieces."""
    batches, rows = [], 0
    for batch in _batches(run, names):
        batches.append(batch)
        if (rows := rows + len(batch)) >= _ROWS:
            break
    return {name: [batch[name] for batch in batches] for name in names}


def _batches(run: _Run, names: list[str]) -> Iterator[Any]:
    for file in run:
        with pq.ParquetFile(file) as parquet:
            yield from parquet.iter_batches(_ROWS, columns=names)


def _hashes(pieces: Sequence[Any]) -> Keys:
    def hashed(cells: Any) -> Keys:
        if pa.types.is_integer(cells.type) or pa.types.is_floating(cells.type):
            return mix(cells.cast(pa.float64(), safe=False).fill_null(np.nan).to_numpy().view(np.uint64))
        coded = cells.cast(pa.string()).fill_null("").dictionary_encode()
        return text_hashes(coded.dictionary)[coded.indices.to_numpy()]

    return np.concatenate([*map(hashed, pieces)])


def _row_hashes(columns: Sequence[Keys]) -> Keys:
    rows = np.zeros(1, np.uint64)
    for cells in columns:
        rows = mix(rows + cells)
    return rows


def _counts_up(pieces: Sequence[Any]) -> bool:
    cells = pieces[0]
    return pa.types.is_integer(cells.type) and not pc.greater(cells[1:], cells[:-1]).false_count
