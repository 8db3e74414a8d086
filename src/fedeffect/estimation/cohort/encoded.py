"""A site's encoded cohort: written once for a study, then read in blocks by every round."""

from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation import blocks
from fedeffect.estimation.cohort import rates, spill
from fedeffect.estimation.cohort.columns import Columns
from fedeffect.estimation.cohort.encoder import Encoder
from fedeffect.estimation.cohort.encoding import Codes, Encoding, Number
from fedeffect.estimation.cohort.packing import (
    BYTES,
    FACTS,
    FLAGS,
    LEVELS,
    MEASURES,
    NUMBERS,
    PLACES,
    RATES,
    Packer,
    fields_of,
)
from fedeffect.estimation.cohort.sample import Sample
from fedeffect.estimation.cohort.selection import Census, Ending, take_census
from fedeffect.estimation.cohort.vetting import vet
from fedeffect.estimation.extremes import cohort_fence
from fedeffect.estimation.nuisance.inputs import (
    BLANK,
    CODE_LIMIT,
    CODE_UNIT,
    Covariate,
    Model,
    Problem,
    Rows,
)
from fedeffect.estimation.protocol import Limits, Workspace
from fedeffect.estimation.proximal.measures import Measures
from fedeffect.estimation.request import Header
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.exact.random import hash64
from fedeffect.exact.rows import look_up
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.table import Table, spans

_FORMAT = 4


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
    covariates += (Covariate(),) * (len(encoding.plain) + len(encoding.crowded))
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
    plain: Codes  # the covariates in `Encoding.plain`, on their own scale; then the `crowded` ones' rates
    matched: Mask  # false where a rare level of a crowded category happens to hold only this row's arm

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
        blank = np.isnan(self.proxies)
        labels = np.array([*leading, *self.controls, *np.where(blank, 0.0, self.proxies)], float)
        known = np.ones(labels.shape, bool)
        known[1] = self.known | survival
        known[len(leading) :] = np.vstack([self.controls_known, ~blank])
        codes = np.vstack([self.codes, self.plain]) if len(self.plain) else self.codes
        return Rows(codes, self.treated, labels, known, self.lots, self.first)


class _Note(msgspec.Struct, frozen=True):
    census: Census
    encoder: Encoder


def _line(encoding: Encoding, index: int) -> Codes:
    """A table from code to value, at half the usual gain so that a long tail fits. A blank gives 0."""
    column, line = encoding.columns[index], np.zeros(-2 * BLANK, np.int16)
    assert isinstance(column, Number)
    values = np.clip(np.rint(column.standard_values() * CODE_UNIT / 2), -CODE_LIMIT, CODE_LIMIT)
    line[np.arange(-CODE_LIMIT, CODE_LIMIT + 1)] = values
    return line


class EncodedCohort:
    def __init__(
        self, question: Question, encoding: Encoding, stored: spill.Spill, table: Table, workspace: Workspace
    ) -> None:
        self.checkpoint, self._measures = workspace.checkpoint, Measures(question, encoding)
        note = msgspec.msgpack.decode(stored.note, type=_Note)
        self.workspace = workspace
        self.census, self.odd_columns, self.rows = note.census, note.encoder.odd, sum(note.census.rows)
        self.filled, self.miscoded = note.encoder.filled, note.encoder.miscoded
        self._crowded = len(encoding.crowded)
        self.models = problem(question, encoding).models
        self._question, self._stored, self._fields = question, stored, np.array(fields_of(encoding), int)
        self._columns = Columns(note.encoder, table, workspace)
        self._lines = {index: _line(encoding, index) for index in encoding.plain}
        self._places = np.zeros(len(self._fields), int)
        for field in (FLAGS, LEVELS, NUMBERS):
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
        members = {field: np.flatnonzero(self._fields[chosen] == field) for field in (FLAGS, LEVELS, NUMBERS)}
        groups, controls = len(self._question.subgroups), len(self._question.negative_controls)
        codes = np.empty((len(chosen), stop - start), np.int16)
        facts = np.empty((4 + groups + 2 * controls, stop - start), bool)
        small, outcome = np.empty((2, stop - start), np.uint8), np.empty(stop - start)
        plain = np.empty((len(self._lines) + self._crowded, stop - start), np.int16)
        for rows, piece in self._stored.pieces(start, stop):
            plain[len(self._lines) :, rows] = piece.values(RATES)
            facts[:, rows], small[:, rows] = piece.bits(FACTS), piece.values(BYTES)
            outcome[rows] = (
                facts[3, rows] if self._question.outcome_type == "binary" else piece.values(MEASURES)[0]
            )
            places = piece.values(PLACES)[0]
            for field, here in members.items():
                if field == NUMBERS and len(places):
                    kept, outputs = (places - places[0]).astype(np.intp), [codes[at, rows] for at in here]
                    self._columns.fill(outputs, chosen[here].tolist(), int(places[0]), kept)
                elif len(here):
                    wanted = slice(None) if columns is None else self._places[chosen[here]].tolist()
                    codes[here, rows] = (piece.bits if field == FLAGS else piece.values)(field, wanted)
        subgroups, holds, known = np.split(facts[4:], [groups, groups + controls])
        proxies = np.empty((0, stop - start))
        if columns is None:
            codes, proxy_codes = np.split(codes, [len(self._question.covariates)])
            proxies = self._measures.labels(proxy_codes)
            for row, (index, line) in zip(plain, self._lines.items(), strict=False):
                look_up(line, codes[index], row)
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
            plain if columns is None else plain[:0],
            rates.matched(plain[len(self._lines) :]),
        )


@contextmanager
def encoded_cohort(
    header: Header, table: Table, limits: Limits, workspace: Workspace
) -> Iterator[EncodedCohort]:
    """Raises NotEstimable for a site with too few patients, or with a column that cannot be used."""
    question, encoding = header.question, header.encoding
    assert encoding is not None
    name = sha256(
        canonical_json([_FORMAT, question, header.conventions, encoding, limits.min_cell, table.rows])
    )
    path = workspace.folder / f"cohort-{name[:32]}"
    if not path.exists():
        miscoded = vet(question, header.conventions, table, limits)
        census = take_census(question, table, workspace)
        census.check(limits)
        sample = Sample.of(question, table)
        fence = cohort_fence(question, sample, limits, workspace)
        encoder = Encoder.of(question, encoding, sample, fence, miscoded, limits)
        packer = Packer.of(question, encoder, table, sum(census.rows), workspace)
        chunks = blocks.each_block(packer.chunk, spans(table, packer.chunk_rows), workspace)
        spill.create(path, chunks, msgspec.msgpack.encode(_Note(census, encoder)))
    with closing(spill.Spill(path)) as stored:
        yield EncodedCohort(question, encoding, stored, table, workspace)
