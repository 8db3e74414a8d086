"""Reads the rows of some keys, or of some codes, from several `pages` at once."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedeffect.data.omop import blocks
from fedeffect.data.omop.arrays import Places, Whole, ranges, run_starts
from fedeffect.data.omop.blocks import Column
from fedeffect.data.omop.pages import CODE, NO_DAY
from fedeffect.data.omop.store import Page
from fedeffect.exact import native

_ALL = np.ones(1 << 16, bool)


class Stretch(NamedTuple):
    """Pages whose rows are counted as one's. Only the blocks that hold the rows asked for are read."""

    path: Path
    pages: Sequence[Page]

    def columns(self, name: str) -> list[Column]:
        return [page.columns.get(name) or Column(page.rows, has_blanks=True) for page in self.pages]

    def keys(self) -> tuple[Whole, Whole]:
        """With the row at which each starts. The last start is the end of all."""
        keys, sizes = (blocks.read(self.path, self.columns(name))[0] for name in ("keys", "sizes"))
        starts = np.zeros(len(sizes) + 1, np.int64)
        np.cumsum(sizes, out=starts[1:])
        return keys, starts

    def whole(self, name: str, *rows: NDArray[Any]) -> tuple[Whole, NDArray[np.bool_] | None]:
        """As `blocks.read`. A blank is 0."""
        return blocks.read(self.path, self.columns(name), *rows)

    def may_hold(self, name: str, values: Whole) -> bool:
        """Whether a column may have any of these rising values, by what its pages say of themselves."""
        held = [page.columns[name] for page in self.pages if name in page.columns]
        words = [each.words for each in held if each.words]
        return any(
            values.searchsorted(each.base) < values.searchsorted(each.base + each.most, "right")
            for each in held
            if not each.words
        ) or bool(words and np.isin(blocks.read(self.path, words)[0], values).any())

    def values(self, name: str, kind: Any, *rows: NDArray[Any]) -> Any:
        """The same, as Arrow's."""
        if kind == pa.string():
            texts = pa.concat_arrays([self._texts(page, name) for page in self.pages])
            return texts.take(ranges(*rows) if rows[1:] else rows[0])
        values, filled = self.whole(name, *rows)
        bits = None if filled is None else pa.py_buffer(np.packbits(filled, bitorder="little"))
        data = values.astype(f"i{kind.byte_width}", copy=False)
        return pa.Array.from_buffers(kind, len(values), [bits, pa.py_buffer(data)])

    def _texts(self, page: Page, name: str) -> Any:
        if name not in page.columns:
            return pa.nulls(page.rows, pa.string())
        data, _ = blocks.read(self.path, [page.columns[name]], kind=np.uint8)
        return pa.ipc.open_stream(data.data).read_next_batch()[0]

    def narrow(self, name: str, *rows: NDArray[Any]) -> tuple[NDArray[Any], int]:
        """Codes or days in few bytes, and what to add to them. A blank day is 0. There may be no cells."""
        held = [page.columns[name] for page in self.pages if name in page.columns]
        if not held:
            return np.zeros(0, np.uint16), 0
        origin = min(each.base for each in held) - (name != CODE)
        kind = np.uint32 if max(each.base + each.most for each in held) - origin >> 16 else np.uint16
        return blocks.read(self.path, self.columns(name), *rows, kind=kind, origin=origin)[0], origin

    def days(self, rows: Places) -> Places:
        return blocks.read(self.path, self.columns("day"), rows, kind=np.int32, blank=NO_DAY)[0]

    def find(self, wanted: NDArray[np.bool_]) -> tuple[Whole, Places, Places, Places]:
        """The keys that have a wanted code. Then those rows, their owners among these keys, and codes."""
        rows, codes = blocks.find(self.path, self.columns(CODE), wanted)
        sizes, _ = blocks.read(self.path, self.columns("sizes"), kind=np.uint32)
        if native.kernels:
            owners, own = np.empty_like(rows), np.empty(len(rows), np.int64)
            own = own[: native.kernels.find_owners(sizes, rows, owners, own)]
        else:
            own, owners = np.unique(sizes.cumsum().searchsorted(rows, "right"), return_inverse=True)
        return self.whole("keys", own)[0], rows, owners.astype(np.int32, copy=False), codes

    def count_days(self) -> Whole:
        """Its days, and the rows of each."""
        cells, origin = self.narrow("day")
        if native.kernels and cells.itemsize == 2:
            native.kernels.count_cells(cells, counts := np.zeros(1 << 16, np.int64))
        else:
            counts = np.bincount(cells, minlength=1)
        counts[0] += sum(page.rows for page in self.pages) - len(cells)
        held = np.flatnonzero(counts)
        return np.array([np.where(held, held + origin, NO_DAY), counts[held]])


class Excerpt(NamedTuple):
    """The codes and days of some keys' rows in a stretch."""

    stretch: Stretch
    keys: Whole
    starts: Whole
    """Of each key's cells. The last is the end of all."""
    origins: Whole
    """Each key's first row in the stretch."""
    codes: NDArray[Any]
    days: NDArray[Any]
    day_origin: int

    def pick(self, own: Whole, wanted: NDArray[np.bool_] | None, earliest: Whole, latest: Whole) -> Places:
        """The rows of the keys at these places whose codes are wanted, and whose days lie between that key's.

        It gives four arrays: the rows, their keys' places in `own`, their codes and their days. `wanted` must
        be long enough for any code of two bytes, or else None for all.
        """
        firsts, stops, origins = self.starts[own], self.starts[own + 1], self.origins[own]
        lengths = stops - firsts
        if native.kernels:
            found = np.empty((4, lengths.sum()), np.int32)
            cells = self.codes.view(np.uint8), self.days.view(np.uint8)
            layout = np.array([self.starts[-1], self.day_origin, wanted is None], np.int64)
            given = (
                firsts,
                stops,
                origins,
                earliest,
                latest,
                *cells,
                _ALL if wanted is None else wanted,
                layout,
            )
            picked = found[:, : native.kernels.pick_rows(*given, found)]
            return picked if 2 * picked.size > found.size else picked.copy()  # or a few would hold it all
        at, owners = ranges(firsts, lengths), np.repeat(np.arange(len(own)), lengths)
        codes, days = (each[at] if len(each) else np.zeros_like(at) for each in (self.codes, self.days))
        days = np.where(days, days.astype(np.int64) + self.day_origin, NO_DAY)
        is_kept = (wanted is None or wanted[codes]) & (days >= earliest[owners]) & (days <= latest[owners])
        return np.array([each[is_kept] for each in (ranges(origins, lengths), owners, codes, days)], np.int32)


def excerpt_of(stretch: Stretch, asked: Whole | None, has_days: bool) -> Excerpt:
    keys, starts = stretch.keys()
    origins, rows = starts, list[Whole]()
    if asked is not None:
        own = matched(asked, keys)[1]
        own = own[run_starts(own)]
        keys, origins = keys[own], starts[own]
        rows = [origins, starts[own + 1] - origins]
        starts = np.append(0, rows[1].cumsum())
    codes, _ = stretch.narrow(CODE, *rows)
    return Excerpt(stretch, keys, starts, origins, codes, *stretch.narrow("day" if has_days else "", *rows))


def matched(asked: Whole, keys: Whole) -> tuple[Whole, Whole]:
    """The places of the keys that both have, in each."""
    if not len(keys):
        return keys, keys
    places = np.arange(asked.searchsorted(keys[0]), asked.searchsorted(keys[-1], "right"))
    own = keys.searchsorted(asked[places])
    is_held = keys[own] == asked[places]
    return places[is_held], own[is_held]
