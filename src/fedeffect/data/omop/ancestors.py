"""Writes the history of a cohort's patients, in which each record stands for all its ancestors too."""

from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.history import MOST_CONCEPTS, WINDOW_BITS, Words, places_of, united
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.sources.source import TableError
from fedeffect.exact.sparse import concept_hashes
from fedeffect.support import checked

_BATCH_RECORDS = 1 << 15  # so that they stay in cache with their ancestors
_PARTS = 8  # each costs a scan of the records, and the sort spills only one at a time
_LEAST_PART_ROWS = 1 << 16


def write_history(engine: Engine, tables: Tables, rows: int, folder: Path) -> None:
    concepts, firsts, ancestors = _ancestry(engine, tables)
    lengths = np.zeros(rows + 1, np.int64)

    def entries() -> Iterator[NDArray[np.uint32]]:
        for words in _whole_rows(_sorted_words(engine, rows)):
            words = _with_ancestors(united(words), firsts, ancestors)
            first, last = int(words[0] >> 32), int(words[-1] >> 32)
            edges = np.searchsorted(words, np.arange(first, last + 2) << 32)
            lengths[first + 1 : last + 2] = np.diff(edges)
            yield words.astype(np.uint32)

    checked.write(folder / "history", entries())
    checked.write(folder / "starts", [lengths.cumsum()])
    checked.write(folder / "concepts", [concepts])


def _sorted_words(engine: Engine, rows: int) -> Iterator[Words]:
    step = max(rows // _PARTS + 1, _LEAST_PART_ROWS)
    for start in range(0, rows, step):
        query = f"""SELECT (row::BIGINT << 32) + (place << {WINDOW_BITS}) + windows AS word
            FROM covariates JOIN places USING (concept)
            WHERE row >= {start} AND row < {start + step} ORDER BY word"""
        for batch in engine.batches(query, _BATCH_RECORDS):
            yield batch["word"]


def _ancestry(
    engine: Engine, tables: Tables
) -> tuple[NDArray[np.int64], NDArray[np.intp], NDArray[np.int64]]:
    """The concepts in order. Place p stands for the places `ancestors[firsts[p] : firsts[p + 1]]`."""
    engine.run("CREATE TEMP TABLE seen AS SELECT DISTINCT concept FROM covariates")
    among = Among("descendant", "SELECT concept FROM seen")
    pairs = engine.arrays(
        f"""SELECT descendant, ancestor FROM {tables.read(cdm.ANCESTOR, among)}
        WHERE descendant IN ({among.query}) AND ancestor <> 0 AND ancestor NOT IN (SELECT concept FROM arms)
        UNION SELECT concept, concept FROM seen"""
    )
    concepts = np.unique(pairs["ancestor"])
    if len(concepts) > MOST_CONCEPTS:
        raise TableError(f"The cohort's records have over {MOST_CONCEPTS:,} different concepts.")
    order = np.argsort(concept_hashes(concepts))
    places = np.argsort(order)
    engine.put("places", {"concept": concepts, "place": places})
    owners = places[np.searchsorted(concepts, pairs["descendant"])]
    by_owner = np.argsort(owners)
    firsts = np.searchsorted(owners[by_owner], np.arange(len(concepts) + 1))
    return concepts[order], firsts, places[np.searchsorted(concepts, pairs["ancestor"])][by_owner]


def _whole_rows(batches: Iterable[Words]) -> Iterator[Words]:
    """The same sorted words, in batches that never split a row."""
    rest = np.zeros(0, np.int64)
    for batch in batches:
        words = np.concatenate([rest, batch])
        cut = np.searchsorted(words, words[-1] >> 32 << 32)
        rest = united(words[cut:])
        if cut:
            yield words[:cut]
    if len(rest):
        yield rest


def _with_ancestors(words: Words, firsts: NDArray[np.intp], ancestors: NDArray[np.int64]) -> Words:
    places = places_of(words)
    counts = firsts[places + 1] - firsts[places]
    skips = firsts[places] - (counts.cumsum() - counts)
    spread = np.repeat(words - (places << WINDOW_BITS), counts)
    spread += ancestors[np.arange(len(spread)) + np.repeat(skips, counts)] << WINDOW_BITS
    spread.sort()
    return united(spread)
