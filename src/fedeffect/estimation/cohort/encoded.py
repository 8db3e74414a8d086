"""A site's encoded cohort: written once for a study, then read in blocks by every round."""

from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation import blocks
from fedeffect.estimation.cohort import spill
from fedeffect.estimation.cohort.encoder import Encoder
from fedeffect.estimation.cohort.encoding import Codes, Encoding, Number
from fedeffect.estimation.cohort.sample import Sample
from fedeffect.estimation.cohort.selection import Census, Ending, first_rows, select, take_census, truth
from fedeffect.estimation.nuisance.inputs import (
    BLANK,
    CODE_LIMIT,
    CODE_UNIT,
    LOTS,
    Covariate,
    Model,
    Problem,
    Rows,
)
from fedeffect.estimation.protocol import Limits, Workspace
from fedeffect.estimation.proximal.measures import Measures
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.exact.random import hash64, mix
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.table import Table, spans

_FORMAT = 1
_CHUNK_BYTES = 1 << 24
_BYTES, _FACTS, _MEASURES, _FLAGS, _LEVELS, _NUMBERS = range(6)


def problem(question: Question, encoding: Encoding) -> Problem:
    """The regressions that the scores need. `Block.labelled` gives their labels, in the same order."""
    continuous = question.outcome_type == "continuous"
    models = [
        Model("treatment", "logistic", guides=True),
        Model("outcome", "identity" if continuous else "logistic", by_arm=True, guides=True),
    ]
    if question.follow_up:
        models += [Model("censored", "logistic", by_arm=True)]
        models += [Model("competing", "logistic", by_arm=True)] * bool(question.follow_up.competing)
    elif encoding.outcome.unknown:
        models += [Model("observed", "logistic", by_arm=True)]
    models += [Model(f"control {index}", "logistic") for index in range(len(question.negative_controls))]
    models += Measures(question, encoding).models
    covariates = tuple(column.covariate() for column in encoding.columns)
    covariates += (Covariate(),) * len(encoding.plain)
    seed = hash64(question.seed, question.cohort, question.treatment, question.outcome) >> 16
    return Problem(covariates, tuple(models), question.features, seed)


@dataclass(frozen=True)
class Block:
    """Consecutive cohort rows. The last axis of every array runs over them."""

    codes: Codes
    treated: Mask
    first: Mask  # a patient's first row
    known: Mask  # the outcome was recorded
    outcome: Floats  # standardised, and 0 where not known. For survival, the share of follow-up lived through
    ending: NDArray[np.uint8]  # survival only
    lots: NDArray[np.uint8]
    subgroups: Mask
    controls: Mask
    controls_known: Mask
    proxies: Floats  # a label for each of the proxies' models, and NaN for a blank
    plain: Codes  # the covariates in `Encoding.plain`, on their own scale

    def labelled(self, models: Sequence[Model]) -> Rows:
        survival = any(model.name == "censored" for model in models)
        special = {
            "treatment": self.treated,
            "outcome": self.ending == Ending.EVENT if survival else self.outcome,
            "observed": self.known,
            "censored": self.ending == Ending.CENSORED,
            "competing": self.ending == Ending.COMPETING,
        }
        leading = [special[model.name] for model in models if model.name in special]
        labels = np.array([*leading, *self.controls, *np.nan_to_num(self.proxies)], float)
        known = np.ones(labels.shape, bool)
        known[1] = self.known | survival
        known[len(leading) :] = np.vstack([self.controls_known, ~np.isnan(self.proxies)])
        codes = np.vstack([self.codes, self.plain]) if len(self.plain) else self.codes
        return Rows(codes, self.treated, labels, known, self.lots, self.first)


class _Note(msgspec.Struct, frozen=True):
    census: Census
    odd: tuple[int, ...]


def _field(encoding: Encoding) -> list[int]:
    """Where each covariate is stored: a bit for a flag, a byte for a level, two for a number."""
    sizes = [column.covariate().levels for column in encoding.described]
    return [_NUMBERS if size == 0 else _FLAGS if size == 2 else _LEVELS for size in sizes]


def _line(encoding: Encoding, index: int) -> Codes:
    """A table from code to value, at half the usual gain so that a long tail fits. A blank gives 0."""
    column, line = encoding.columns[index], np.zeros(-2 * BLANK, np.int16)
    assert isinstance(column, Number)
    values = np.clip(np.rint(column.standard_values() * CODE_UNIT / 2), -CODE_LIMIT, CODE_LIMIT)
    line[np.arange(-CODE_LIMIT, CODE_LIMIT + 1)] = values
    return line


class EncodedCohort:
    def __init__(
        self, question: Question, encoding: Encoding, stored: spill.Spill, workspace: Workspace
    ) -> None:
        self.checkpoint, self._measures = workspace.checkpoint, Measures(question, encoding)
        note = msgspec.msgpack.decode(stored.note, type=_Note)
        self.workspace = workspace
        self.census, self.odd_columns, self.rows = note.census, note.odd, sum(note.census.rows)
        self.models = problem(question, encoding).models
        self._question, self._stored, self._fields = question, stored, np.array(_field(encoding), int)
        self._lines = {index: _line(encoding, index) for index in encoding.plain}
        self._places = np.zeros(len(self._fields), int)
        for field in (_FLAGS, _LEVELS, _NUMBERS):
            self._places[self._fields == field] = np.arange(np.count_nonzero(self._fields == field))

    def read(self, start: int, stop: int) -> Rows:
        self.checkpoint()
        return self.block(start, stop).labelled(self.models)

    def spans(self) -> Iterator[blocks.Span]:
        """Blocks that never split a patient."""
        start, length = 0, blocks.block_rows(len(self._fields))
        while start < self.rows:
            stop = min(start + length, self.rows)
            while stop < self.rows and not self.block(stop, stop + 1, ()).first[0]:
                stop += 1
            yield start, stop
            start = stop

    def block(self, start: int, stop: int, columns: Sequence[int] | None = None) -> Block:
        """With `columns`, only those covariates are read, in that order."""
        stop = min(stop, self.rows)
        chosen = np.arange(len(self._fields)) if columns is None else np.array(columns, int)
        groups, controls = len(self._question.subgroups), len(self._question.negative_controls)
        codes = np.empty((len(chosen), stop - start), np.int16)
        facts = np.empty((4 + groups + 2 * controls, stop - start), bool)
        small, outcome = np.empty((2, stop - start), np.uint8), np.empty(stop - start)
        for rows, piece in self._stored.pieces(start, stop):
            facts[:, rows], small[:, rows] = piece.bits(_FACTS), piece.values(_BYTES)
            outcome[rows] = (
                facts[3, rows] if self._question.outcome_type == "binary" else piece.values(_MEASURES)[0]
            )
            for field, read in ((_FLAGS, piece.bits), (_LEVELS, piece.values), (_NUMBERS, piece.values)):
                here = self._fields[chosen] == field
                codes[here, rows] = read(
                    field, slice(None) if columns is None else self._places[chosen[here]].tolist()
                )
        subgroups, holds, known = np.split(facts[4:], [groups, groups + controls])
        proxies, plain = np.empty((0, stop - start)), codes[:0]
        if columns is None:
            codes, proxy_codes = np.split(codes, [len(self._question.covariates)])
            proxies = self._measures.labels(proxy_codes)
            plain = np.array([line.take(codes[index]) for index, line in self._lines.items()], np.int16)
        return Block(
            codes,
            facts[0],
            facts[1],
            facts[2],
            outcome,
            small[1],
            small[0],
            subgroups,
            holds,
            known,
            proxies,
            plain,
        )


@contextmanager
def encoded_cohort(
    question: Question, encoding: Encoding, table: Table, limits: Limits, workspace: Workspace
) -> Iterator[EncodedCohort]:
    """Raises NotEstimable for a site with too few patients."""
    name = sha256(canonical_json([_FORMAT, question, encoding, limits.min_cell, table.rows]))
    path = workspace.folder / f"cohort-{name[:32]}"
    if not path.exists():
        _write(path, question, encoding, table, limits, workspace)
    with closing(spill.Spill(path)) as stored:
        yield EncodedCohort(question, encoding, stored, workspace)


def _write(
    path: Path, question: Question, encoding: Encoding, table: Table, limits: Limits, workspace: Workspace
) -> None:
    census = take_census(question, table, workspace)
    census.check(limits)
    encoder, fields = Encoder.of(encoding, Sample.of(question, table), limits), _field(encoding)
    salt = hash64(question.seed, "lots")

    def encode(start: int, stop: int) -> spill.Fields:
        selection = select(question, table, start, stop)
        kept = slice(None) if selection.kept.all() else np.flatnonzero(selection.kept)
        keys, outcome = table.keys(start, stop)[kept], selection.outcome[kept]
        known, rows = ~np.isnan(outcome), len(keys)
        controls = [truth(text, table, start, stop) for text in question.negative_controls]
        facts = [selection.treated[kept], first_rows(keys), known, outcome == 1]
        facts += [
            truth(question.subgroups[name], table, start, stop).holds[kept]
            for name in sorted(question.subgroups)
        ]
        facts += [control.holds[kept] for control in controls] + [control.known[kept] for control in controls]
        small = np.zeros((2, rows), np.uint8)
        small[0] = (mix(keys, salt) >> np.uint64(32)) * np.uint64(LOTS) >> np.uint64(32)
        small[1] = 0 if selection.ending is None else selection.ending[kept]
        measures = np.empty((0, rows))
        if question.outcome_type != "binary":
            measures = np.where(known, (outcome - encoding.outcome.centre) / encoding.outcome.scale, 0.0)[
                None
            ]
        stored: list[NDArray[Any]] = [small, np.packbits(facts, axis=1), measures]
        for field, dtype in ((_FLAGS, "uint8"), (_LEVELS, "uint8"), (_NUMBERS, "int16")):
            members = [index for index in range(len(fields)) if fields[index] == field]
            stored.append(np.empty((len(members), (rows + 7) // 8 if field == _FLAGS else rows), dtype))
            for place, index in enumerate(members):
                codes = encoder.encode(index, table.read(encoding.described[index].name, start, stop))[kept]
                stored[-1][place] = np.packbits(codes.astype(bool)) if field == _FLAGS else codes
        return stored

    row_bytes = 1 + len(fields) // 8 + 2 * (len(fields) - fields.count(_FLAGS))
    length = min(2 * blocks.BLOCK_ROWS, _CHUNK_BYTES // row_bytes)
    chunks = blocks.each_block(encode, spans(table, length), workspace)
    spill.write(path, chunks, msgspec.msgpack.encode(_Note(census, encoder.odd)))
