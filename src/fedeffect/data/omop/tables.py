"""A store's tables as studies read them: in arrays, or copied to the engine, a few records at a time."""

from collections.abc import Collection, Iterable, Iterator
from itertools import chain, count
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedeffect.data.omop import pages
from fedeffect.data.omop.arrays import Places, Whole, is_among, pieces_of, ranges, run_starts
from fedeffect.data.omop.cdm import CdmTable
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.fields import types
from fedeffect.data.omop.pages import EVER, Excerpt, Stretch
from fedeffect.data.omop.store import Page, Store
from fedeffect.support import checkpoints

PICKED_ROWS = 1 << 21  # that are looked at together, if people are asked for many times each
KEYLESS = range(0)
"""In place of keys, it asks for the rows that have none."""
_COPIED_ROWS = 1 << 18
_FOCUS_PART = 4  # of the engine's memory
_names = count()

Flags = NDArray[np.bool_]


class Among(NamedTuple):
    """Only rows whose field is among the ids of this query are needed. It is run at once."""

    field: str
    query: str


class Meanings(NamedTuple):
    """What a table's codes stand for, in their order. A code has one meaning for each concept it maps to."""

    code: Whole
    stored: Whole
    source: Whole
    concept: Whole
    is_mapped_anew: Whole


class Picks(NamedTuple):
    """Rows of one page, in the order of their owners."""

    stretch: Stretch
    keys: Whole | None
    """Of the owners. None if these rows have none."""
    places: Whole
    """Of the owners, among the keys that were asked for."""
    rows: Places
    owners: Places
    meanings: Places
    days: Places

    def only(self, kept: NDArray[Any]) -> "Picks":
        return Picks(*self[:3], *(each[kept] for each in self[3:]))

    def whole(self, name: str) -> Whole:
        """A blank is 0."""
        values, cells = self.stretch.whole(name, self.rows)
        return values if cells is None else values * (cells != 0)

    def values(self, name: str, kind: Any) -> Any:
        return self.stretch.values(name, kind, self.rows)


class Tables:
    def __init__(self, store: Store, engine: Engine, part: int | None = None) -> None:
        """While a store is loaded, one `part` of the source can be read by itself."""
        self.store = store
        self._engine = engine
        self._part = part
        self._excerpts: dict[tuple[Path, int], Excerpt] = {}
        self.focus(np.zeros(0, np.int64))

    def has(self, table: CdmTable, field: str | None = None) -> bool:
        is_there = table.name in self.store.index.tables
        return is_there and (field is None or any(self._parts_with(table, field)))

    def has_in_part(self, table: CdmTable, field: str) -> bool:
        """Whether some parts have its column, and some do not."""
        return self.has(table, field) and not all(self._parts_with(table, field))

    def _parts_with(self, table: CdmTable, field: str) -> list[bool]:
        return [table.fields[field].column in columns for columns in self.store.table(table).parts]

    def has_rows(self, table: CdmTable) -> bool:
        return bool(self.pages(table))

    def pages(self, table: CdmTable) -> list[Page]:
        return [page for page in self.store.table(table).pages if self._part in (None, page.part)]

    def keys(self, table: CdmTable) -> Iterator[tuple[Whole, Whole]]:
        """For each page, its keys and how many rows each has."""
        for page in (page for page in self.pages(table) if page.span):
            keys, starts = pages.keys_of(self.store.folder / table.name, page)
            yield keys, np.diff(starts)

    def meanings(self, table: CdmTable, as_stored: bool = False) -> Meanings:
        """A table that has no concepts has one, which is 0."""
        if not (table.is_coded and self.has_rows(table)):
            return Meanings(*np.zeros((5, 1), np.int64))
        if not as_stored:
            return Meanings(*self.store.arrays(f"{table.name}.meanings"))
        stored, source = self.store.arrays(f"{table.name}.codings")
        return Meanings(np.arange(len(stored)), stored, source, stored, np.zeros_like(stored))

    def focus(self, people: Whole) -> None:
        """These people's codes and days will be kept in memory once read, as far as there is room."""
        self._focus, self._excerpts, self._room = people, {}, self._engine.memory_bytes // _FOCUS_PART

    def picks(
        self,
        table: CdmTable,
        keys: Whole | range | None = None,
        wanted: Flags | None = None,
        days: tuple[Whole, Whole] | None = None,
        *,
        as_stored: bool = False,
        needs_days: bool = True,
    ) -> Iterator[Picks]:
        """The rows of those keys, once for each of their `wanted` meanings.

        The keys must not fall, but may repeat. Each may have its own first and last of `days`.
        """
        codes = self.meanings(table, as_stored).code
        wanted = np.ones(len(codes), bool) if wanted is None else wanted
        firsts = np.arange(len(codes) + 1)
        by_code = np.zeros(max(len(codes), 1 << 16), bool)
        if has_several := codes[-1] < len(codes) - 1:
            firsts = np.append(run_starts(codes), len(codes))
        by_code[codes[wanted]] = True
        path = self.store.folder / table.name
        is_focused = table.is_coded and isinstance(keys, np.ndarray) and is_among(keys, self._focus).all()

        def of_page(page: Page) -> Iterator[Picks]:
            if is_focused:
                excerpt = self._focused(path, page)
            else:
                excerpt = _excerpt(path, page, keys if page.span else None, needs_days)
            places = own = np.arange(len(excerpt.keys))
            if isinstance(keys, np.ndarray):
                places, own = _matched(keys, excerpt.keys)
            sizes = np.append(0, np.diff(excerpt.starts)[own].cumsum())
            for piece in pieces_of(sizes, PICKED_ROWS):
                at = places[piece]
                ends = (
                    (days[0][at], days[1][at]) if days else (np.full(len(at), -EVER), np.full(len(at), EVER))
                )
                found = excerpt.pick(own[piece], by_code, *ends)
                yield Picks(excerpt.stretch, excerpt.keys[own[piece]] if page.span else None, at, *found)

        read = [page for page in self.pages(table) if _meets(keys, page)] if wanted.any() else []
        for picks in chain.from_iterable(map(of_page, read)):
            checkpoints.check()
            if has_several:
                own = firsts[picks.meanings]
                counts = firsts[picks.meanings + 1] - own
                meanings = ranges(own, counts).astype(np.int32)
                is_wanted = wanted[meanings]
                picks = picks.only(np.repeat(np.arange(len(own)), counts)[is_wanted])
                picks = picks._replace(meanings=meanings[is_wanted])
            if len(picks.rows):
                yield picks

    def _focused(self, path: Path, page: Page) -> Excerpt:
        if (excerpt := self._excerpts.get((path, page.at))) is None:
            excerpt = _excerpt(path, page, self._focus, True)
            if self._room > 0:
                excerpt = self._excerpts[path, page.at] = excerpt.only(_matched(self._focus, excerpt.keys)[1])
                self._room -= sum(each.nbytes for each in excerpt[1:])
        return excerpt

    def days(self, table: CdmTable) -> range:
        """From the first of its records to the last."""
        [days, _] = self.store.arrays(f"{table.name}.days")
        days = days[days != pages.NO_DAY]
        return range(days[0], days[-1] + 1) if len(days) else range(0)

    def read(
        self,
        table: CdmTable,
        among: Among | None = None,
        people: Among | None = None,
        fields: Collection[str | None] | None = None,
        as_stored: bool = True,
    ) -> str:
        """Copies rows to the engine, and names their table. One that is absent has no rows.

        Events also have the concept that was `stored`, and whether it `is_mapped_anew`. Their `concept` and
        `source` are 0 if they have none. Ask for no more `fields` than are needed, if rows are many.
        If they are read `as_stored`, no concept is mapped, and each record has one row.
        """
        meanings = self.meanings(table, as_stored)
        kinds = types(table) | (
            {"stored": pa.int64(), "is_mapped_anew": pa.bool_()} if table.is_coded else {}
        )
        schema = pa.schema({name: kind for name, kind in kinds.items() if fields is None or name in fields})
        ids = {each.field: self._ids(each.query) for each in (among, people) if each}
        if among and people and among.field == people.field:
            ids[among.field] = np.intersect1d(self._ids(among.query), ids[among.field])
        keys, wanted = ids.pop(table.key or "", None), np.ones(len(meanings.code), bool)
        for name in ids.keys() & meanings._fields if table.is_coded else ():
            wanted &= np.isin(getattr(meanings, name), ids.pop(name))

        def column(picks: Picks, name: str) -> Any:
            if name == table.key:
                return (
                    pa.nulls(len(picks.rows), pa.int64()) if picks.keys is None else picks.keys[picks.owners]
                )
            if table.is_coded and name in meanings._fields:
                return pa.array(getattr(meanings, name)[picks.meanings]).cast(kinds[name])
            if name == "day":
                return pa.array(picks.days, mask=picks.days == pages.NO_DAY)
            return picks.values(name, kinds[name])

        def batches() -> Iterator[Any]:
            for picks in self.picks(
                table, keys, wanted, as_stored=as_stored, needs_days="day" in schema.names
            ):
                for name, own in ids.items():
                    is_among = pc.is_in(picks.values(name, kinds[name]), pa.array(own))
                    picks = picks.only(is_among.to_numpy(zero_copy_only=False))
                yield pa.table([column(picks, name) for name in schema.names], schema=schema)

        return self.copied(schema, batches())

    def copied(self, schema: Any, batches: Iterable[Any]) -> str:
        """The name of a new table of the engine's, with those rows of Arrow's."""
        name, waiting, rows = f"copied_{next(_names)}", [schema.empty_table()], 0
        for batch in batches:
            waiting.append(batch)
            if (rows := rows + len(batch)) >= _COPIED_ROWS:
                self._engine.append(name, pa.concat_tables(waiting))
                waiting, rows = waiting[:1], 0
        self._engine.append(name, pa.concat_tables(waiting).combine_chunks())
        return name

    def _ids(self, query: str) -> Whole:
        ids = self._engine.arrays(
            f"SELECT sought::BIGINT AS id FROM ({query}) ids(sought) WHERE sought NOTNULL"
        )
        found = np.sort(ids["id"])
        return found[run_starts(found)]


def _meets(keys: Whole | range | None, page: Page) -> bool:
    if keys is None or page.span is None:
        return keys is None or keys is KEYLESS
    first, last = page.span
    if isinstance(keys, range):
        return max(keys.start, first) < min(keys.stop, last + 1)
    return bool(keys.searchsorted(first) < keys.searchsorted(last, "right"))


def _excerpt(path: Path, page: Page, asked: Whole | range | None, needs_days: bool) -> Excerpt:
    """From the first key that was asked for to the last."""
    keys, starts = pages.keys_of(path, page)
    if isinstance(asked, np.ndarray):
        own = _matched(asked, keys)[1]
        first, stop = (own[0], own[-1] + 1) if len(own) else (0, 0)
    else:
        first, stop = (
            (keys.searchsorted(asked[0]), keys.searchsorted(asked[-1], "right")) if asked else (0, len(keys))
        )
    stretch, starts = (
        Stretch(path, page, int(starts[first]), int(starts[stop])),
        starts[first : stop + 1] - starts[first],
    )
    cells = stretch.cells(pages.CODE), stretch.cells("day" if needs_days else "")
    return Excerpt(stretch, keys[first:stop], starts, starts, *cells)


def _matched(asked: Whole, keys: Whole) -> tuple[Whole, Whole]:
    """The places of the keys that both have, in each."""
    if not len(keys):
        return keys, keys
    places = np.arange(asked.searchsorted(keys[0]), asked.searchsorted(keys[-1], "right"))
    own = keys.searchsorted(asked[places])
    is_held = keys[own] == asked[places]
    return places[is_held], own[is_held]
