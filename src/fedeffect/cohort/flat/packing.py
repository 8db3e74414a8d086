"""How a range of table rows becomes one chunk of the encoded cohort."""

from collections.abc import Iterator
from functools import partial
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.flat.codes import Coder, CovariateCodes
from fedeffect.cohort.flat.encoder import Encoder
from fedeffect.cohort.flat.membership import CohortMembership
from fedeffect.cohort.flat.selection import condition_masks, select
from fedeffect.cohort.flat.spill import Fields
from fedeffect.cohort.model_rows import LOTS
from fedeffect.cohort.table.cache import TableCache
from fedeffect.cohort.table.masks import Masks, stored_flag
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.random import hash64, mix
from fedeffect.exact.rows import Bytes, count_bits, take_bits, unpack
from fedeffect.messages.cohort.encoding import Category
from fedeffect.messages.learner.request import LEADING_ROWS
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question
from fedeffect.study.table import Table
from fedeffect.support.caching import cached_property
from fedeffect.support.checked import FixedWidthFile

BYTES, FACTS, MEASURES, FLAGS, CODES, SPAN, KEPT, ROWS = range(8)
"""A chunk's fields. BYTES has the lot and, for survival, how follow-up ended. MEASURES has an outcome that is
not binary. FACTS has bits: treated, first row, outcome known, event, and each subgroup.
FLAGS has a bit a flag, and CODES two bytes for each of `coders`.

Looking a code up in the table's own files takes about as long as reading it back, unless the cohort is
sparse. So most chunks have no CODES. Their ROWS in the table are not stored, as they follow from SPAN, a
range of the table, and its KEPT bits."""

# Both are judgements. Chunks trade memory against calls, and stored codes trade disk against repeated
# look-ups.
_CHUNK_BYTES = 1 << 24
_SPARSE = 3  # from so many table rows to a cohort row, the leading chunks' codes are stored


def is_flag(column: object) -> bool:
    return isinstance(column, Category) and column.size == 2


def coders(encoder: Encoder) -> list[Coder]:
    """A coder for each column that is not a flag, then for each plain one, and then each `LevelRates`."""
    described = encoder.encoding.described
    found: list[Coder] = [
        (column.name, partial(encoder.encode, index))
        for index, column in enumerate(described)
        if not is_flag(column)
    ]
    plain = enumerate(encoder.encoding.plain)
    found += [(described[index].name, partial(encoder.plain, place)) for place, index in plain]
    return found + [(rates.column, rates.encode) for rates in encoder.rates]


class Packer:
    def __init__(
        self,
        question: Question,
        encoder: Encoder,
        members: CohortMembership,
        rows: int,
        columns: CovariateCodes,
        table: Table,
        workspace: Workspace,
    ) -> None:
        """`rows` is the size of the cohort."""
        self._question, self._encoder, self._members, self._table = question, encoder, members, table
        self.columns, self._coders = columns, len(coders(encoder))
        self._lots = _lot_places(question.seed, table)
        flags = [each for each in encoder.encoding.described if isinstance(each, Category) and is_flag(each)]
        self._flags = list(blocks.each(lambda flag: flag_masks(flag, table), flags, workspace))
        self._subgroups = [
            condition_masks(text, table)
            if encoder.miscoded.isdisjoint(parse_condition(text).columns())
            else None
            for _, text in sorted(question.subgroups.items())
        ]
        self._sparsity = table.rows / rows
        # Models read the leading rows many times over, and the rest seldom.
        is_cheap = self.columns.are_listed and self._sparsity < _SPARSE
        self._leading_rows = 1.02 * LEADING_ROWS * self._sparsity
        self._stored_rows = 0 if is_cheap else self._leading_rows

    @cached_property
    def spans(self) -> list[blocks.Span]:
        """Each chunk's range of table rows, in whole words of bits.

        A sparse cohort's are longer, so that its blocks cross few of them.
        """
        bits = 16 + len(self._flags) + len(self._subgroups)
        row_bytes = bits / 8 + 2 * self._coders * bool(self._stored_rows) / self._sparsity
        rows = min(8 * blocks.BLOCK_ROWS * min(self._sparsity, 2), _CHUNK_BYTES / row_bytes)
        step = max(64, 1 << int(rows).bit_length() - 1)
        return [(start, min(start + step, self._table.rows)) for start in range(0, self._table.rows, step)]

    def stops(self) -> list[int]:
        """The cohort row at which each span ends."""
        return list(accumulate(count_bits(self._members.read(*span)[0].kept) for span in self.spans))

    def leading(self, workspace: Workspace) -> Iterator[Fields]:
        """The chunks to be stored."""
        spans = [span for span in self.spans if span[0] < self._leading_rows]
        return (fields[:ROWS] for fields in blocks.each_block(self.chunk, spans, workspace))

    def chunk(self, start: int, stop: int) -> Fields:
        members, first = self._members.read(start, stop)
        kept, nobody = members.kept, np.zeros((1, len(members.kept)), np.uint64)
        facts = [np.array([members.treated, first(lambda rows: rows.kept), members.recorded, members.event])]
        facts += [masks.read(start, stop, 1) if masks else nobody for masks in self._subgroups]
        bits = take_bits(np.vstack(facts + [masks.read(start, stop) for masks in self._flags]), kept)
        rows, is_stored = np.flatnonzero(unpack(kept, 0, stop - start)), start < self._stored_rows
        lots = (
            self._lots.read(start, stop)
            if self._lots
            else _lots(self._question.seed, self._table, start, stop)
        )
        ending, measures = self._outcomes(start, stop, rows)
        small = np.vstack([lots.take(rows), *ending])
        rows += start
        codes = np.empty((self._coders, len(rows) * is_stored), np.int16)
        if is_stored:
            self.columns.fill(codes, 0, {at: at for at in range(self._coders)}, rows)
        fact_bits, flag_bits = np.split(bits, [len(bits) - len(self._flags)])
        span = np.array([[start, stop]], np.int64)
        return [small, fact_bits, measures, flag_bits, codes, span, kept[None], rows[None]]

    def _outcomes(
        self, start: int, stop: int, rows: NDArray[np.intp]
    ) -> tuple[list[Bytes], NDArray[np.float64]]:
        if self._question.outcome_type == "binary":
            return [], np.empty((0, len(rows)))
        selection, scaling = select(self._question, self._table, start, stop), self._encoder.encoding.outcome
        outcome = selection.outcome.take(rows)
        if selection.ending is None:
            outcome = np.clip(outcome.astype(np.float64), *scaling.bounds)
        measures = np.where(np.isnan(outcome), 0.0, (outcome - scaling.centre) / scaling.scale)
        return [] if selection.ending is None else [selection.ending.take(rows)], measures[None]


def _lots(seed: int, table: Table, start: int, stop: int) -> Bytes:
    """Each row's lot, from which its fold follows. It is a hash of the patient and the study's seed."""
    hashes = mix(table.keys(start, stop), hash64(seed, "lots"))
    return ((hashes >> np.uint64(32)) * np.uint64(LOTS) >> np.uint64(32)).astype(np.uint8)


def _lot_places(seed: int, table: Table) -> FixedWidthFile | None:
    if not (table_cache := TableCache.behind(table)):
        return None
    path = table_cache.file("lots", seed, lambda: table_cache.by_row(partial(_lots, seed, table)))
    return FixedWidthFile.at(path, table.rows)


def flag_masks(column: Category, table: Table) -> Masks:
    if column.encode(np.array([0.0, 1.0])).tolist() == [0, 1] and (stored := stored_flag(column.name, table)):
        return stored
    key = ["flag", column.name, column.labels]
    return Masks(table, key, 1, lambda *span: column.encode(table.read(column.name, *span))[None] > 0)
