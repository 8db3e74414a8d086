"""How a range of table rows becomes one chunk of the encoded cohort."""

from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation import blocks
from fedeffect.estimation.cohort.encoder import Encoder
from fedeffect.estimation.cohort.encoding import Encoding
from fedeffect.estimation.cohort.selection import first_rows, select, truth
from fedeffect.estimation.cohort.spill import Fields
from fedeffect.estimation.nuisance.inputs import LOTS
from fedeffect.exact.random import hash64, mix
from fedeffect.study.model import Question
from fedeffect.study.table import Table

BYTES, FACTS, MEASURES, FLAGS, LEVELS, NUMBERS = range(6)
"""A chunk's fields. BYTES has the lot and how follow-up ended; MEASURES, an outcome that is not binary.
FACTS has bits: treated, first row, outcome known, event, each subgroup, each control, each control known.
The rest hold the covariates, at a bit for a flag, a byte for a level and two bytes for a number."""

_CHUNK_BYTES = 1 << 24

Kept = slice | NDArray[np.intp]


def fields_of(encoding: Encoding) -> list[int]:
    sizes = [column.covariate().levels for column in encoding.described]
    return [NUMBERS if size == 0 else FLAGS if size == 2 else LEVELS for size in sizes]


@dataclass(frozen=True)
class Packer:
    question: Question
    encoder: Encoder
    table: Table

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
        kept = slice(None) if selection.kept.all() else np.flatnonzero(selection.kept)
        keys, outcome = table.keys(start, stop)[kept], selection.outcome[kept]
        known, rows = ~np.isnan(outcome), len(keys)
        groups = [truth(text, table, start, stop) for _, text in sorted(question.subgroups.items())]
        controls = [truth(text, table, start, stop) for text in question.negative_controls]
        facts = [selection.treated[kept], first_rows(keys), known, outcome == 1]
        facts += [each.holds[kept] for each in groups + controls] + [each.known[kept] for each in controls]
        small, salt = np.zeros((2, rows), np.uint8), hash64(question.seed, "lots")
        small[0] = (mix(keys, salt) >> np.uint64(32)) * np.uint64(LOTS) >> np.uint64(32)
        small[1] = 0 if selection.ending is None else selection.ending[kept]
        measures = np.empty((0, rows))
        if question.outcome_type == "continuous":
            outcome = self.encoder.fence.blur(outcome, keys)
        if question.outcome_type != "binary":
            measures = np.where(known, (outcome[None] - scaling.centre) / scaling.scale, 0.0)
        covariates = [
            self._covariates(field, (start, stop), kept, rows) for field in (FLAGS, LEVELS, NUMBERS)
        ]
        return [small, np.packbits(facts, axis=1), measures, *covariates]

    def _covariates(self, field: int, span: blocks.Span, kept: Kept, rows: int) -> NDArray[Any]:
        members = [index for index, each in enumerate(self._fields) if each == field]
        width, dtype = (rows + 7) // 8 if field == FLAGS else rows, "int16" if field == NUMBERS else "uint8"
        stored = np.empty((len(members), width), dtype)
        for row, index in zip(stored, members, strict=True):
            values = self.table.read(self.encoder.encoding.described[index].name, *span)
            codes = self.encoder.encode(index, values)
            row[:] = np.packbits(codes.astype(bool)[kept]) if field == FLAGS else codes[kept]
        return stored
