"""A store's tables as studies read them: in arrays, or copied to the engine, a few records at a time.

Every reading goes through `Tables.each`, which gives out no barred record.
"""

from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import chain, count
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedeffect.data.omop import pages
from fedeffect.data.omop.arrays import Places, Whole, is_among, pieces_of, ranges, run_starts
from fedeffect.data.omop.barred import BLANKED, DECIDING, Bars
from fedeffect.data.omop.cdm import UNREAD, CdmTable
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.fields import types
from fedeffect.data.omop.pages import EVER, has_text
from fedeffect.data.omop.store import Page, Store
from fedeffect.data.omop.stretches import Excerpt, Stretch, excerpt_of, matched

PICKED_ROWS = 1 << 20
"""About so many are read and looked at together. With fewer, threads would wait for the interpreter."""
_MOST_PAGES = 16  # that are read together. A few patients may have most of their rows
_PROBED_ROWS = 1 << 14  # which show what share of the rows a search will find
_COPIED_ROWS = 1 << 18
_FOCUS_PART = 4  # of the engine's memory
_names = count()

T = TypeVar("T")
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
    """Rows of one stretch, in the order of their owners."""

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
        return self.stretch.whole(name, self.rows)[0]

    def values(self, name: str, kind: Any) -> Any:
        return self.stretch.values(name, kind, self.rows)


class Tables:
    def __init__(self, store: Store, engine: Engine, part: int | None = None) -> None:
        """While a store is loaded, one `part` of the source can be read by itself."""
        self.store = store
        self.engine = engine
        self.bars = Bars()
        self._part = part
        self._excerpts: dict[tuple[Path, int], Excerpt] = {}
        self.focus(np.zeros(0, np.int64))

    def has(self, table: CdmTable, field: str | None = None) -> bool:
        is_there = table.name in self.store.index.tables
        return is_there and (field is None or any(self._parts_with(table, field)))

    def has_in_part(self, table: CdmTable, field: str) -> bool:
        """Whether some parts have its column, and some do not."""
        return self.has(table, field) and not all(self._parts_with(table, field))

    def has_throughout(self, table: CdmTable, *fields: str) -> bool:
        """Whether every part has one of these columns."""
        parts = (self._parts_with(table, field) for field in fields)
        return self.has(table) and all(map(any, zip(*parts, strict=True)))

    def _parts_with(self, table: CdmTable, field: str) -> list[bool]:
        return [table.fields[field].column in columns for columns in self.store.table(table).parts]

    def has_unread_ends(self, table: CdmTable) -> bool:
        """Whether any record's last day is `UNREAD`. To ask it of some records would tell who has them."""
        ends = (page.columns.get("last_day") for page in self.pages(table))
        return any(each.base + each.most >= UNREAD for each in ends if each)

    def has_rows(self, table: CdmTable) -> bool:
        return bool(self.pages(table))

    def pages(self, table: CdmTable) -> list[Page]:
        return [page for page in self.store.table(table).pages if self._part in (None, page.part)]

    def keys(self, table: CdmTable) -> Iterator[tuple[Whole, Whole]]:
        """For each page, its keys and how many rows each has."""
        for page in (page for page in self.pages(table) if page.span):
            keys, starts = Stretch(self.store.folder / table.name, [page]).keys()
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
        self._focus, self._excerpts, self._room = people, {}, self.engine.memory_bytes // _FOCUS_PART

    def picks(self, *given: Any, **options: Any) -> Iterator[Picks]:
        return self.each(lambda picks: picks, *given, **options)

    def each(
        self,
        work: Callable[[Picks], T],
        table: CdmTable,
        keys: Whole | None = None,
        wanted: Flags | None = None,
        days: tuple[Whole, Whole] | None = None,
        *,
        as_stored: bool = False,
        needs_days: bool = True,
    ) -> Iterator[T]:
        """Works, on several threads, on the rows of those keys, once for each of their `wanted` meanings.

        The keys must not fall, but may repeat. Each may have its own first and last of `days`.
        """
        codes, *held, _ = self.meanings(table, as_stored)
        wanted = np.ones(len(codes), bool) if wanted is None else wanted
        barred = self.bars.concepts
        deciding = [name for name in DECIDING if name in table.fields and len(barred)]
        if len(barred):
            wanted = wanted & ~self.bars.take_out(*held)
        firsts = np.arange(len(codes) + 1)
        by_code = np.zeros(max(len(codes), 1 << 16), bool)
        if has_several := codes[-1] < len(codes) - 1:
            firsts = np.append(run_starts(codes), len(codes))
        by_code[codes[wanted]] = True
        sought = None if wanted.all() else by_code
        path, given = self.store.folder / table.name, self.pages(table) if wanted.any() else []

        def pieces() -> Iterator[tuple[Excerpt, Whole, Whole]]:
            for excerpt in self._excerpts_of(table, given, keys, needs_days):
                places = own = np.arange(len(excerpt.keys))
                if keys is not None:
                    places, own = matched(keys, excerpt.keys)
                sizes = np.append(0, np.diff(excerpt.starts)[own].cumsum())
                yield from ((excerpt, places[at], own[at]) for at in pieces_of(sizes, 2 * PICKED_ROWS))

        def of_piece(piece: tuple[Excerpt, Whole, Whole]) -> list[T]:
            excerpt, at, own = piece
            ends = (days[0][at], days[1][at]) if days else (np.full(len(at), -EVER), np.full(len(at), EVER))
            return worked(Picks(excerpt.stretch, excerpt.keys[own], at, *excerpt.pick(own, sought, *ends)))

        def searched(own: list[Page]) -> list[T]:
            held, rows, *found = (stretch := Stretch(path, own)).find(by_code)
            dates = stretch.days(rows) if needs_days else np.full_like(rows, pages.NO_DAY)
            return worked(Picks(stretch, held, np.arange(len(held)), rows, found[0], found[1], dates))

        def worked(picks: Picks) -> list[T]:
            if has_several:
                own = firsts[picks.meanings]
                counts = firsts[picks.meanings + 1] - own
                meanings = ranges(own, counts).astype(np.int32)
                is_wanted = wanted[meanings]
                picks = picks.only(np.repeat(np.arange(len(own)), counts)[is_wanted])
                picks = picks._replace(meanings=meanings[is_wanted])
            for name in deciding:
                if len(picks.rows) and picks.stretch.may_hold(name, barred):
                    picks = picks.only(~np.isin(picks.whole(name), barred))
            picks = picks if picks.stretch.pages[0].span else picks._replace(keys=None)
            return [work(picks)] if len(picks.rows) else []

        if keys is None and given and sought is not None:
            probed = given[len(given) // 2]
            cells, _ = Stretch(path, [probed]).whole(pages.CODE, np.arange(min(probed.rows, _PROBED_ROWS)))
            share = max(4 * by_code[cells].mean(), 1 / _MOST_PAGES)
            found = self.engine.ahead(searched, _stretches(table, given, None, min(share, 1)))
        else:
            found = self.engine.ahead(of_piece, pieces())
        return chain.from_iterable(found)

    def _excerpts_of(
        self, table: CdmTable, given: list[Page], keys: Whole | None, has_days: bool
    ) -> Iterator[Excerpt]:
        path = self.store.folder / table.name
        is_focused = table.is_coded and keys is not None and is_among(keys, self._focus).all()

        def read(own: list[Page]) -> Excerpt:
            if not (is_focused and ((path, id(own[0])) in self._excerpts or self._room > 0)):
                return excerpt_of(Stretch(path, own), keys, has_days)
            if (excerpt := self._excerpts.get((path, id(own[0])))) is None:
                excerpt = self._excerpts[path, id(own[0])] = excerpt_of(Stretch(path, own), self._focus, True)
                self._room -= sum(each.nbytes for each in excerpt[1:-1])
            return excerpt

        stretches = _stretches(table, given, self._focus if is_focused else keys)
        is_held = is_focused and all((path, id(own[0])) in self._excerpts for own in stretches)
        return (map if is_held else self.engine.ahead)(read, stretches)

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
            if name in BLANKED and len(self.bars.concepts):
                is_barred = np.isin(picks.whole(name), self.bars.concepts)
                return pc.if_else(is_barred, None, picks.values(name, kinds[name]))
            return picks.values(name, kinds[name])

        def batch(picks: Picks) -> Any:
            for name, own in ids.items():
                is_among = pc.is_in(picks.values(name, kinds[name]), pa.array(own))
                picks = picks.only(is_among.to_numpy(zero_copy_only=False))
            return pa.table([column(picks, name) for name in schema.names], schema=schema)

        needs_days = "day" in schema.names
        return self.copied(
            schema, self.each(batch, table, keys, wanted, as_stored=as_stored, needs_days=needs_days)
        )

    def copied(self, schema: Any, batches: Iterable[Any]) -> str:
        """The name of a new table of the engine's, with those rows of Arrow's."""
        name, waiting, rows = f"copied_{next(_names)}", [schema.empty_table()], 0
        for batch in batches:
            waiting.append(batch)
            if (rows := rows + len(batch)) >= _COPIED_ROWS:
                self.engine.append(name, pa.concat_tables(waiting))
                waiting, rows = waiting[:1], 0
        self.engine.append(name, pa.concat_tables(waiting).combine_chunks())
        return name

    def _ids(self, query: str) -> Whole:
        ids = self.engine.arrays(
            f"SELECT sought::BIGINT AS id FROM ({query}) ids(sought) WHERE sought NOTNULL"
        )
        found = np.sort(ids["id"])
        return found[run_starts(found)]


def _stretches(table: CdmTable, given: list[Page], keys: Whole | None, share: float = 1) -> list[list[Page]]:
    """The pages that may hold those keys, in runs whose keys rise. That `share` of their rows is needed."""
    keyed = [page for page in given if page.span]
    firsts, lasts = np.array([page.span for page in keyed], np.int64).reshape(-1, 2).T
    shares = np.full(len(keyed), share)
    if keys is not None:
        shares = (keys.searchsorted(lasts, "right") - keys.searchsorted(firsts)) / [
            each.keys for each in keyed
        ]
    found, rows, most = list[list[Page]](), 0.0, 1 if has_text(table) else _MOST_PAGES
    for at in np.flatnonzero(shares).tolist():
        page, last = keyed[at], found[-1][-1].span if found else None
        if not last or last[1] >= firsts[at] or rows >= PICKED_ROWS or len(found[-1]) == most:
            found.append([])
            rows = 0
        found[-1].append(page)
        rows += shares[at] * page.rows + page.keys
    return found + [[page] for page in given if keys is None and not page.span]
