"""Finds the column that says which rows are one patient's."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from fedeffect.data.sources.cells import MOST_ROUND
from fedeffect.data.sources.identifier_names import is_personal, is_sure, rank
from fedeffect.data.sources.source import Source, Unreadable
from fedeffect.data.sources.texts import count_rounded
from fedeffect.dictionary.guesses import Guess
from fedeffect.site.tables.columns import StoredColumn
from fedeffect.site.tables.scratch import Scratch
from fedeffect.study.keys import identifier_hashes
from fedeffect.study.model import IDENTIFIER
from fedeffect.study.table import fold

_FEWEST_PATIENTS = 50
"""By judgement, a column with fewer values is more likely a flag, a ward or a trial's name than a list of
people."""

_MOST_ROWS, _STANDS_OUT = 10_000, 10
"""By judgement, no patient has more rows than this, unless so many others have at least a tenth as many."""

_REMEDY = (
    f'Under [columns], set {IDENTIFIER} = "{{}}" if it identifies patients, or else give it another name.'
)


@dataclass
class Candidate:
    """A column that may be the identifier, as a file of its cells' hashes."""

    name: str
    scratch: Scratch
    file: str
    first_blank: int | None = None
    """The first blank row, counted from 1. It is reported last, as a reader's error for it says more."""
    rows: int = 0
    filled: int = 0
    rounded: int = 0

    def __post_init__(self) -> None:
        self.scratch.create(self.file)

    def add(self, cells: Any) -> None:
        if cells.null_count and self.first_blank is None:
            self.first_blank = self.rows + cells.is_null().index(True).as_py() + 1
        hashes = identifier_hashes(cells.drop_null())
        self.scratch.append(self.file, hashes)
        self.filled += len(hashes)
        self.rounded += count_rounded(cells)
        self.rows += len(cells)

    def count(self) -> tuple[int, int]:
        """Its different values, and the rows that repeat one."""
        hashes = self.scratch.load(StoredColumn(self.file, "uint64"), 0, self.filled)
        hashes.sort()
        repeats = int(np.count_nonzero(hashes[1:] == hashes[:-1]))
        return len(hashes) - repeats, repeats

    def has_placeholder(self) -> bool:
        hashes = self.scratch.load(StoredColumn(self.file, "uint64"), 0, self.filled)
        hashes.sort()
        if not len(crowded := hashes[_MOST_ROWS:][hashes[_MOST_ROWS:] == hashes[:-_MOST_ROWS]]):
            return False
        others = hashes[hashes != crowded[0]]
        tenth = (len(hashes) - len(others)) // _STANDS_OUT
        rivals = others[tenth:][others[tenth:] == others[:-tenth]]
        return len(np.unique(rivals)) < _STANDS_OUT


def choose(candidates: Iterable[Candidate]) -> Candidate | None:
    """The identifier column, or None if there is none. Raises if rows repeat patients ambiguously."""
    chosen = _surest(candidates)
    if chosen and chosen.rounded > MOST_ROUND and chosen.count()[1]:
        raise Unreadable(
            f"{chosen.name} holds long numbers that have lost their last digits, as 1.23457E+12 has, so "
            "different patients share one. Export it again as text."
        )
    if chosen and chosen.has_placeholder():
        raise Unreadable(
            f"One value of {chosen.name} has over {_MOST_ROWS:,} rows, far more than most, so it seems to "
            "stand for unknown patients. Give each of those rows its own value, or remove them."
        )
    return chosen


def guesses(chosen: Candidate | None, source: Source) -> Iterator[Guess]:
    if chosen is None:
        sentence = "The table has no identifier, so each row is taken for another patient."
        yield Guess(setting="row", value="patient", sentence=sentence)
    elif not is_sure(chosen.name) and chosen.name not in (IDENTIFIER, fold(source.identifier or "")):
        sentence = "A column is taken to identify patients, by its name and its repeats."
        yield Guess(setting="identifier", value=chosen.name, sentence=sentence)


def _surest(candidates: Iterable[Candidate]) -> Candidate | None:
    named = {each.name: each for each in candidates}
    stated = named.pop(IDENTIFIER, None)
    others = sorted(named.values(), key=lambda each: (rank(each.name), each.name))
    if stated:
        _check_stated(stated, [each for each in others if is_sure(each.name)])
        return stated
    unrepeated, doubts = None, []
    for each in others:
        values, repeats = each.count()
        if not is_sure(each.name) and (unrepeated or values < _FEWEST_PATIENTS or not repeats):
            continue
        if not repeats:
            unrepeated = unrepeated or (None if each.first_blank else each)
        elif values == 1:
            doubts.append(f"Column {each.name!r} has one value only. {_REMEDY.format(each.name)}")
        elif each.first_blank:
            doubts.append(
                f"Rows repeat patients by {each.name}, which is blank in data row {each.first_blank:,}. "
                "Fill it in, or remove the row. If it does not identify patients, rename it under [columns]."
            )
        elif not unrepeated:
            return each if is_sure(each.name) else _broadest(each, others)
    if doubts and not unrepeated:
        raise Unreadable(doubts[0])
    return unrepeated


def _broadest(surest: Candidate, others: list[Candidate]) -> Candidate:
    """A patient may have several records or charts, but none of those has several patients."""
    personal = [each for each in others if is_personal(each.name) and not each.first_blank]
    values = {each.name: each.count()[0] for each in (surest, *personal)}
    return min(
        (each for each in (surest, *personal) if values[each.name] >= _FEWEST_PATIENTS),
        key=lambda each: values[each.name],
    )


def may_group_rows(hashes: StoredColumn, identifier: Candidate | None, scratch: Scratch, rows: int) -> bool:
    """Whether rows repeat those hashes, though they repeat no identifier."""
    if identifier and identifier.count()[1]:
        return False
    ordered = scratch.load(hashes, 0, rows)
    ordered.sort()
    return bool((ordered[1:] == ordered[:-1]).any())


def _check_stated(stated: Candidate, others: list[Candidate]) -> None:
    """Refuses a `patient_id` that has blanks, or that only numbers the rows while another id repeats."""
    if stated.first_blank:
        raise Unreadable(
            f"{IDENTIFIER} is blank in data row {stated.first_blank:,}. Fill it in, or remove the row."
        )
    for each in others:
        values, repeats = each.count()
        if repeats and values >= _FEWEST_PATIENTS and not stated.count()[1]:
            raise Unreadable(
                f"Rows repeat patients by {each.name}, but each has its own {IDENTIFIER}. Under [columns], "
                f'set {IDENTIFIER} = "{each.name}" or {IDENTIFIER} = "{IDENTIFIER}" to say which is right.'
            )
