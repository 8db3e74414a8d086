"""The effect for given patients, computed on this machine from a bundle."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa

from fedeffect.estimation.combining.bundle import Bundle
from fedeffect.estimation.combining.estimate.assemble import PredictionError, effects_or_causes, intervals_of
from fedeffect.estimation.combining.estimate.types import Interval
from fedeffect.estimation.messages.request import question_of
from fedeffect.sources.mapping import AS_IDENTIFIER, MappedColumns, MappedSource
from fedeffect.sources.source import Source
from fedeffect.study.computing import WithDerived
from fedeffect.study.memory import MemoryTable
from fedeffect.study.roles import formulas
from fedeffect.study.spelling import some_of
from fedeffect.study.table import Table

_POSITION = "\0position"


def read_profiles(path: Path) -> pa.Table:
    """Reads a file of profiles as a hospital's table is read, so that the same text gives the same values."""
    source = MappedSource(Source(path=str(path)))
    parts = source.read(lambda parts: [_whole(part) for part in parts], keep_blank_rows=True)
    for column, problem in source.problems.items():
        raise PredictionError(f"Column {column!r} of {path} {problem}.")
    return pa.concat_tables(parts, promote_options="default")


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
    columns = {
        name: _cells(column) for name, column in zip(profiles.column_names, profiles.columns, strict=True)
    }
    table = MemoryTable.of(columns | {_POSITION: np.arange(profiles.num_rows)})
    intervals = effects_or_causes(
        bundle.request, bundle.summaries, _completed(bundle, table), site, bundle.estimate.method
    )
    return [intervals[row] for row in np.argsort(np.asarray(table.columns[_POSITION]))]


def _completed(bundle: Bundle, profiles: Table) -> Table:
    """The profiles, with any of the study's derived columns that they do not give themselves."""
    derived = formulas(question_of(bundle.request))
    return WithDerived(profiles, {name: each for name, each in derived.items() if name not in profiles.kinds})


def _cells(column: pa.ChunkedArray) -> np.ndarray:
    if pa.types.is_temporal(column.type):
        return column.to_numpy()
    is_number = (pa.types.is_integer, pa.types.is_floating, pa.types.is_boolean, pa.types.is_null)
    kind = pa.float64() if any(test(column.type) for test in is_number) else pa.string()
    return column.cast(kind, safe=False).to_numpy()
