"""Finds the studies for one page of a listing. It reads the archive a few hundred at a time."""

import asyncio
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing

from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.archive import ArchiveEntry
from fedeffect.coordinator.state.ledger_cache import LAST, PAGE, LedgerCache
from fedeffect.ledger import View

TWINS = 4096
"""More studies than can be submitted at one moment, and so share a place."""
_AFTER_ANY_ID = "~"


async def newest_first(
    ledger_cache: LedgerCache, before: int | None
) -> AsyncGenerator[tuple[int, ArchiveEntry], None]:
    """All studies, or those older than the one whose cursor is `before`, each with its own cursor.

    That is its place, and how many of the studies with that place a listing has passed once it shows this.
    """
    place, passed = (LAST[0], 0) if before is None else divmod(before, TWINS)
    bound, twins = (place, _AFTER_ANY_ID), 0
    while lines := ledger_cache.beyond(bound, PAGE, older=True):
        for line in lines:
            twins = twins + 1 if line.place == bound[0] else 1
            bound = line.turn()
            if line.place < place or twins > passed:
                yield line.place * TWINS + twins, line
        await asyncio.sleep(0)


async def page(
    ledger_cache: LedgerCache, limit: int, before: int | None, row_of: Callable[[ArchiveEntry], str | None]
) -> tuple[dict[str, list[ArchiveEntry]], int | None]:
    """So many rows with the studies of each, and the next page's cursor. A study may be in no row."""
    rows: dict[str, list[ArchiveEntry]] = {}
    async with aclosing(newest_first(ledger_cache, before)) as lines:
        async for after, line in lines:
            if (row := row_of(line)) is None:
                continue
            if len(rows) == limit and row not in rows:
                return rows, before
            rows.setdefault(row, []).append(line)
            before = after
    return rows, None


def mentions(view: View, line: ArchiveEntry, words: list[str]) -> bool:
    """Whether the study's id, series, owner and title hold every word."""
    if not words:
        return True
    key = records.STUDIES + line.id
    submitted = records.decode_submitted(view.get(key) or view.lacks(key))
    text = f"{line.id} {submitted.series or ''} {line.owner} {submitted.title}".casefold()
    return all(word in text for word in words)
