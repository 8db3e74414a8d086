"""How a range of table rows becomes one chunk of the encoded cohort."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation import blocks
from fedeffect.estimation.cohort.columns import Columns, prepare_numbers
from fedeffect.estimation.cohort.encoder import Encoder
from fedeffect.estimation.cohort.encoding import Category, Codes, Encoding
from fedeffect.estimation.cohort.flags import Flags
from fedeffect.estimation.cohort.rates import Rates
from fedeffect.estimation.cohort.selection import first_rows, select, truth
from fedeffect.estimation.cohort.spill import Fields
from fedeffect.estimation.nuisance.inputs import LOTS
from fedeffect.estimation.nuisance.plan import FIT_ROWS
from fedeffect.estimation.protocol import Workspace
from fedeffect.exact.features import take
from fedeffect.exact.random import hash64, mix
from fedeffect.study.conditions import Truth
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question
from fedeffect.study.table import Table

BYTES, FACTS, MEASURES, FLAGS, LEVELS, NUMBERS, PLACES, RATES = range(8)
"""A chunk's fields. BYTES has the lot and how follow-up ended; MEASURES, an outcome that is not binary.
FACTS has bits: treated, first row, outcome known, event, each subgroup, each control, each control known.
The rest hold the covariates, at a bit for a flag, a byte for a level and two bytes for a number.
RATES has two bytes for each crowded category.

Rows beyond those that models are fitted on are read only once, to be scored. Storing their numbers would take
longer than encoding them then, so those chunks have no NUMBERS, but each row's place in the table."""

_CHUNK_BYTES = 1 << 24

_MOST_DEFERRED = 128  # numbers. A wider study is read in short blocks, and would spend its time opening files


def fields_of(encoding: Encoding) -> list[int]:
    sizes = [column.covariate().levels for column in encoding.described]
    return [NUMBERS if size == 0 else FLAGS if size == 2 else LEVELS for size in sizes]


@dataclass(frozen=True)
class Packer:
    question: Question
    encoder: Encoder
    table: Table
    flags: Flags
    columns: Columns
    rates: dict[str, Rates]
    stored_rows: int  # of the table; chunks that start beyond them get PLACES

    @classmethod
    def of(
        cls, question: Question, encoder: Encoder, table: Table, rows: int, workspace: Workspace
    ) -> "Packer":
        """`rows` is the size of the cohort."""
        described, stored_rows = encoder.encoding.described, table.rows
        flags = [column for column in described if isinstance(column, Category) and column.size == 2]
        if fields_of(encoder.encoding).count(NUMBERS) <= _MOST_DEFERRED:
            prepare_numbers(encoder.encoding, table, workspace)
            stored_rows = int(1.02 * FIT_ROWS * table.rows / rows) if table.rows < 2**32 else table.rows
        columns = Columns(encoder, table, workspace)
        crowded = [described[index].name for index in encoder.encoding.crowded]
        rates = {name: Rates.of(name, question, table, workspace) for name in crowded}
        return cls(question, encoder, table, Flags(flags, table, workspace), columns, rates, stored_rows)

    @cached_property
    def _fields(self) -> list[int]:
        return fields_of(self.encoder.encoding)

    @property
    def chunk_rows(self) -> int:
        row_bytes = 1 + len(self._fields) // 8 + 2 * (len(self._fields) - self._fields.count(FLAGS))
        return min(4 * blocks.BLOCK_ROWS, _CHUNK_BYTES // row_bytes)

    def chunk(self, start: int, stop: int) -> Fields:
        question, table, scaling = self.question, self.table, self.encoder.encoding.outcome
        selection = select(question, table, start, stop)
        kept = np.flatnonzero(selection.kept)
        keys, rows = table.keys(start, stop).take(kept), len(kept)
        groups = [self._subgroup(text, start, stop) for _, text in sorted(question.subgroups.items())]
        controls = [truth(text, table, start, stop) for text in question.negative_controls]
        facts = [selection.treated, selection.kept, ~np.isnan(selection.outcome), selection.outcome == 1]
        facts += [each.holds for each in groups + controls] + [each.known for each in controls]
        bits = take(np.array(facts).view(np.uint8), kept)
        bits[1] = first_rows(keys)
        small, salt = np.zeros((2, rows), np.uint8), hash64(question.seed, "lots")
        small[0] = (mix(keys, salt) >> np.uint64(32)) * np.uint64(LOTS) >> np.uint64(32)
        small[1] = 0 if selection.ending is None else selection.ending[kept]
        measures = np.empty((0, rows))
        if question.outcome_type != "binary":
            outcome = selection.outcome.take(kept)
            if question.outcome_type == "continuous":
                outcome = self.encoder.fence.top_coded(outcome)
            measures = np.where(bits[2], (outcome[None] - scaling.centre) / scaling.scale, 0.0)
        stored, deferred = (kept, kept[:0]) if start < self.stored_rows else (kept[:0], kept)
        return [
            small,
            np.packbits(bits, axis=1),
            measures,
            self.flags.packed(start, stop, kept),
            self._codes(LEVELS, start, kept).astype(np.uint8),
            self._codes(NUMBERS, start, stored),
            (start + deferred[None]).astype(np.uint32),
            np.array(
                [rates.encode(table.read(name, start, stop)[kept]) for name, rates in self.rates.items()],
                np.int16,
            ).reshape(len(self.rates), rows),
        ]

    def _subgroup(self, text: str, start: int, stop: int) -> Truth:
        if self.encoder.miscoded.isdisjoint(parse_condition(text).columns()):
            return truth(text, self.table, start, stop)
        return Truth(*np.zeros((2, stop - start), bool))

    def _codes(self, field: int, start: int, kept: NDArray[np.intp]) -> Codes:
        members = [index for index, each in enumerate(self._fields) if each == field]
        codes = np.empty((len(members), len(kept)), np.int16)
        if len(kept):
            self.columns.fill(list(codes), members, start, kept)
        return codes
