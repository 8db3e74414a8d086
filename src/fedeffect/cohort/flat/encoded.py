"""A site's encoded cohort: written once for a study, then read in blocks by every round."""

from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from dataclasses import replace
from functools import cache, partial
from itertools import pairwise

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.flat import level_rates, spill, unforeseen
from fedeffect.cohort.flat.chunks import Chunks, Piece
from fedeffect.cohort.flat.codes import CovariateCodes, stretches_held
from fedeffect.cohort.flat.encoder import Encoder
from fedeffect.cohort.flat.levels import Levels
from fedeffect.cohort.flat.membership import CohortMembership
from fedeffect.cohort.flat.packing import BYTES, CODES, FACTS, FLAGS, MEASURES, ROWS, Packer, coders, is_flag
from fedeffect.cohort.flat.selection import Census
from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.profile.sample import CHECKED_PATIENTS, PatientSample
from fedeffect.cohort.rows import Block
from fedeffect.cohort.store import Pieces, WorkStore
from fedeffect.cohort.vetting.columns import vet
from fedeffect.cohort.workspace import Workspace
from fedeffect.designs.models import models_of
from fedeffect.exact.message import sha256
from fedeffect.exact.rows import spread_bits
from fedeffect.messages.cohort.encoding import Codes, Encoding
from fedeffect.messages.learner.regressions import problem_of
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import Header
from fedeffect.study.model import Question
from fedeffect.study.table import Table

_FORMAT = 9  # part of the stored file's name; raise it when the file's contents change


class _Note(msgspec.Struct, frozen=True):
    """What is stored beside the chunks, so that a later round need not compute it again."""

    census: Census
    encoder: Encoder
    stops: list[int]  # of its chunks


class EncodedCohort:
    def __init__(
        self,
        question: Question,
        encoding: Encoding,
        stored: spill.Spill,
        table: Table,
        workspace: Workspace,
        packer: Packer | None,
        limits: Limits,
        view: str,
    ) -> None:
        """`packer` is the one that has just stored the leading chunks, if any has."""
        self.checkpoint, self._design_models = workspace.checkpoint, models_of(question, encoding)
        note = msgspec.msgpack.decode(stored.note, type=_Note)
        self.workspace = workspace
        self.census, self.odd_columns, self.rows = note.census, note.encoder.odd, sum(note.census.rows)
        self.filled, self.miscoded = note.encoder.filled, note.encoder.miscoded
        self.one_sided = note.encoder.one_sided
        self.outcome, self._table = encoding.outcome, table
        self.coding = sha256(msgspec.msgpack.encode(note.encoder.adjustments)) + view
        """Names all that the site has changed in the network's encoding."""
        self.models = problem_of(question, encoding, question.resolved_estimand).models
        self.question, self.limits = question, limits
        self._columns = columns = (
            packer.columns if packer else CovariateCodes(coders(note.encoder), table, workspace)
        )
        rows = self.rows

        @cache
        def packing() -> Packer:
            return packer or Packer(
                question, note.encoder, CohortMembership(question, table), rows, columns, table, workspace
            )

        self._chunks = Chunks(
            note.stops, stored, lambda at: packing().chunk(*packing().spans[at]), stretches_held(workspace)
        )
        self._plain = len(encoding.plain)
        self._crowded = [encoding.columns[at].name for at in encoding.crowded]
        self._levels = cache(partial(Levels.of, table))
        self._is_flag = list(map(is_flag, encoding.described)) + [False] * (
            self._plain + len(encoding.crowded)
        )
        flags = np.array(self._is_flag, bool)
        self._places = np.where(flags, np.cumsum(flags), np.cumsum(~flags)) - 1  # in FLAGS, or in CODES
        self._described = len(encoding.described)
        self._has_repeats = self.rows > self.census.eligible_patients

    def read(self, start: int, stop: int) -> ModelRows:
        self.checkpoint()
        block = self._block(start, stop, None)
        return block.labelled(self.models)

    def spans(self) -> list[blocks.Span]:
        """Blocks that never split a patient. They are long, so that threads seldom wait for the GIL."""
        length, stops, start = 2 * blocks.block_rows(self._described), self._chunks.stops, 0
        spans: list[blocks.Span] = []
        for stop in stops:
            if stop - start >= length // 2 or start < stop == self.rows:
                count = -((start - stop) // length)
                cuts = {self._next_patient(start + (stop - start) * at // count) for at in range(count + 1)}
                spans += pairwise(sorted(cuts))
                start = stop
        return spans

    def _next_patient(self, row: int) -> int:
        length = 1
        while self._has_repeats and row < self.rows:
            self.checkpoint()
            if (first := self._block(row, row + length, ()).first).any():
                return row + int(first.argmax())
            row, length = row + len(first), min(8 * length, blocks.block_rows(self._described))
        return row

    def block(self, start: int, stop: int, only: Iterable[int] | None = None) -> Block:
        """With `only`, the other covariates' codes are left unset, and the design's models have no labels."""
        block = self._block(start, stop, only)

        def levels(column: str) -> NDArray[np.int32]:
            return self._levels(column).of_rows(self._table, column, self.table_rows(start, stop))

        if self._crowded:
            block = replace(block, levels=cache(lambda: [*map(levels, self._crowded)]))
        return replace(block, clusters=levels(self.question.cluster)) if self.question.cluster else block

    def _block(self, start: int, stop: int, only: Iterable[int] | None) -> Block:
        question, stop = self.question, min(stop, self.rows)
        wanted = range(self._described) if only is None else {*only} & set(range(len(question.covariates)))
        chosen = sorted({*wanted, *range(self._described, len(self._is_flag))})
        flags = {int(self._places[index]): index for index in chosen if self._is_flag[index]}
        others = {int(self._places[index]): index for index in chosen if not self._is_flag[index]}
        codes = np.empty((len(self._is_flag), stop - start), np.int16)
        facts = np.empty((4 + len(question.subgroups), stop - start), bool)
        small, outcome = np.zeros((2, stop - start), np.uint8), np.empty(stop - start)
        for rows, piece in self._chunks.pieces(start, stop):
            facts[:, rows] = piece.bits(FACTS)
            small[: 1 + bool(question.follow_up), rows] = piece.values(BYTES)
            outcome[rows] = facts[3, rows] if question.outcome_type == "binary" else piece.values(MEASURES)[0]
            self._fill(codes, rows, piece, flags, others)
        count, plain, labels = (
            len(question.covariates),
            codes[self._described :],
            np.empty((0, stop - start)),
        )
        if only is None:
            labels = self._design_models.labels(codes[count : self._described])
        return Block(
            codes[:count],
            facts[0],
            facts[1],
            facts[2],
            outcome,
            small[1],
            small[0],
            facts[4:],
            labels,
            plain,
            level_rates.matched(plain[self._plain :]),
        )

    def table_rows(self, start: int, stop: int) -> NDArray[np.intp]:
        """Where these cohort rows are in the table."""
        pieces = self._chunks.pieces(start, min(stop, self.rows))
        return np.concatenate([piece.values(ROWS)[0] for _, piece in pieces])

    def _fill(
        self, codes: Codes, rows: slice, piece: Piece, flags: dict[int, int], others: dict[int, int]
    ) -> None:
        """`flags` and `others` map places in their fields to rows of `codes`."""
        if flags:
            bits, pairs = piece.whole(FLAGS), np.array(list(flags.items()))
            plans = pairs * (64 * bits.shape[1], codes.shape[1]) + (piece.start, rows.start)
            spread_bits(bits, plans, piece.stop - piece.start, codes.reshape(-1))
        if others and piece.whole(CODES).size:
            stored = piece.values(CODES)
            for place, at in others.items():
                codes[at, rows] = stored[place]
        elif others:
            self._columns.fill(codes, rows.start, others, piece.values(ROWS)[0])

    def close(self) -> None:
        self._chunks.close()
        self._columns.close()


@contextmanager
def encoded_cohort(
    header: Header, table: Table, limits: Limits, workspace: Workspace, view: str = ""
) -> Iterator[EncodedCohort]:
    """Raises NotEstimable for a site with too few patients, or with a column that cannot be used.

    `view` names the table, if it is not the one that the workspace is for.
    """
    question, encoding = header.question, header.encoding
    assert encoding is not None
    vetted = vet(header, table, limits, workspace.store)
    faults = sorted(vetted.miscoded), sorted(vetted.unrecorded), vetted.dictionary
    packer = None

    def pieces() -> Pieces:
        nonlocal packer
        members = CohortMembership(question, table)
        (census := members.census()).check(limits)
        unforeseen.check_outcomes(question, encoding, census, limits)
        sample = PatientSample.of(question, table, CHECKED_PATIENTS)
        own = replace(workspace, store=WorkStore()) if view else workspace
        encoder = Encoder.of(question, encoding, sample, vetted, limits, own)
        columns = CovariateCodes(coders(encoder), table, workspace)
        packer = Packer(question, encoder, members, sum(census.rows), columns, table, workspace)
        note = msgspec.msgpack.encode(_Note(census, encoder, packer.stops()))
        return spill.pieces(packer.leading(workspace), note)

    key = msgspec.msgpack.encode([_FORMAT, question, faults, encoding, repr(limits), table.rows])
    path = workspace.file("cohort", key + view.encode(), pieces)
    with closing(
        EncodedCohort(question, encoding, spill.Spill(path), table, workspace, packer, limits, view)
    ) as cohort:
        yield cohort
