"""The effect for given patients, computed on this machine from a bundle."""

import re
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa

from fedeffect.combining.bundle import Bundle
from fedeffect.combining.estimate.assemble import PredictionError, effects_or_causes, intervals_of
from fedeffect.combining.estimate.types import Interval
from fedeffect.data.sources.datetimes import LOOKS_LIKE, from_typed
from fedeffect.data.sources.mapping import AS_IDENTIFIER, MappedColumns, MappedSource
from fedeffect.data.sources.readers import is_number
from fedeffect.data.sources.source import Source
from fedeffect.messages.cohort.encoding import Category, Number
from fedeffect.messages.request import ScoreRequest, question_of
from fedeffect.study.codes import are_spelt_numbers, is_numeral
from fedeffect.study.computing import WithDerived
from fedeffect.study.derived import behind
from fedeffect.study.memory import MemoryTable
from fedeffect.study.roles import every_test, formulas, named, operands, reads
from fedeffect.study.spelling import some_of
from fedeffect.study.table import Table, fold

_POSITION = "\0position"
_FLAG_WORDS = {"true": "1", "false": "0"}


def read_profiles(path: Path, bundle: Bundle) -> pa.Table:
    """Reads a file of profiles as a hospital's table is read, so that the same text gives the same values.

    Codes that were text in the study stay text, though a short file may hold only those that are numerals.
    """
    request = ScoreRequest.read(bundle.request)
    source = MappedSource(Source(path=str(path)), coded := _coded(request), needed(bundle))
    parts = source.read(lambda parts: [_whole(part) for part in parts], keep_blank_rows=True)
    for column in sorted(source.problems.keys() & needed(bundle)):
        raise PredictionError(f"Column {column!r} of {path} {source.problems[column]}.")
    table = pa.concat_tables(parts, promote_options="default")
    for name in coded.intersection(table.column_names) - _worded(request):
        digits = pa.array([_FLAG_WORDS.get(cell, cell) for cell in table[name].to_pylist()], pa.string())
        table = table.set_column(table.column_names.index(name), name, digits)
    return table


def needed(bundle: Bundle) -> set[str]:
    """The columns that an effect may depend on. A profile's others are never read."""
    return {name for role, name in reads(question_of(bundle.request)) if role in ("modifier", "subgroup")}


def _coded(request: ScoreRequest) -> set[str]:
    question, columns = request.question, request.encoding.columns
    quoted = {
        test.column
        for _, test in every_test(question)
        if test.constants and test.is_of_text and not re.match(LOOKS_LIKE, str(test.constants[0]))
    }
    quoted -= {name for _, name in operands(question)} | {
        each.name for each in columns if isinstance(each, Number)
    }
    return quoted | {
        each.name
        for each in columns
        if isinstance(each, Category)
        and not (all(map(is_numeral, each.levels)) and are_spelt_numbers(each.levels))
    }


def _worded(request: ScoreRequest) -> set[str]:
    """The columns in which true and false are words. In any other, a site reads them as 1 and 0."""
    tested = [(test.column, test.constants) for _, test in every_test(request.question)]
    seen = [(each.name, each.levels) for each in request.encoding.columns if isinstance(each, Category)]
    return {name for name, words in (*tested, *seen) if not _FLAG_WORDS.keys().isdisjoint(words)}


def _whole(part: MappedColumns) -> pa.Table:
    columns = {name: list(pieces) for name, pieces in part.items() if not name.startswith(AS_IDENTIFIER)}
    return pa.table({name: pa.chunked_array(pieces or [pa.nulls(0)]) for name, pieces in columns.items()})


def effects(bundle: Bundle, profiles: pa.Table, site: str | None) -> list[Interval | None]:
    """One interval for each profile, in the profiles' order, or None where the study has no answer."""
    return intervals_of(answers(bundle, profiles, site))


def causes(found: Sequence[Interval | str]) -> list[str]:
    """A sentence for each reason why some profiles have no effect."""
    rows: dict[str, list[str]] = {}
    for number, answer in enumerate(found, 1):
        if isinstance(answer, str):
            rows.setdefault(answer, []).append(str(number))
    return [f"No effect for profile {some_of(numbers, 8)}. {cause}" for cause, numbers in rows.items()]


def answers(bundle: Bundle, profiles: pa.Table, site: str | None) -> list[Interval | str]:
    given = zip(profiles.column_names, profiles.columns, strict=True)
    wanted = _used(bundle, {*map(fold, profiles.column_names)})
    columns = {name: _cells(column) for name, column in given if fold(name) in wanted}
    table = MemoryTable.of(columns | {_POSITION: np.arange(profiles.num_rows)})
    intervals = effects_or_causes(
        bundle.request, bundle.summaries, _completed(bundle, table), site, bundle.estimate.method
    )
    return [intervals[row] for row in np.argsort(np.asarray(table.columns[_POSITION]))]


def _used(bundle: Bundle, given: set[str]) -> set[str]:
    """The `needed` columns, less those that only feed derived ones which the profiles give themselves."""
    question = question_of(bundle.request)
    derived = {name: each for name, each in formulas(question).items() if name not in given}
    direct = (name for role, name in named(question) if role in ("modifier", "subgroup"))
    return {each for name in direct for each in behind(name, derived)}


def _completed(bundle: Bundle, profiles: Table) -> Table:
    """The profiles, with any of the study's derived columns that they do not give themselves."""
    derived = formulas(question_of(bundle.request))
    return WithDerived(profiles, {name: each for name, each in derived.items() if name not in profiles.kinds})


def _cells(column: pa.ChunkedArray) -> np.ndarray:
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if pa.types.is_time(column.type):
        return from_typed(column.combine_chunks()).to_numpy(zero_copy_only=False)
    if pa.types.is_timestamp(column.type):
        return from_typed(column).to_numpy()
    if pa.types.is_temporal(column.type):
        return column.to_numpy()
    return column.cast(pa.float64() if is_number(column.type) else pa.string(), safe=False).to_numpy()
