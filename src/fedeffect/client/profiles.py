"""The effect for given patients, computed on this machine from a bundle."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.combining import dispatch
from fedeffect.combining.bundle import Bundle
from fedeffect.combining.combine import intervals_of
from fedeffect.combining.estimate.types import Interval
from fedeffect.combining.estimate.unseen import PredictionError
from fedeffect.combining.profile_columns import FLAG_WORDS, ProfileColumns
from fedeffect.data.sources import zone_evidence, zones
from fedeffect.data.sources.cells import is_string
from fedeffect.data.sources.datetimes import LOOKS_LIKE, from_text, from_typed
from fedeffect.data.sources.mapping import AS_IDENTIFIER, MappedColumns, MappedSource
from fedeffect.data.sources.readers import is_number
from fedeffect.data.sources.source import Source
from fedeffect.data.sources.texts import as_text
from fedeffect.study.dates import AS_OFFSETS
from fedeffect.study.spelling import some_of
from fedeffect.study.table import fold


def read_profiles(path: Path, bundle: Bundle) -> pa.Table:
    """Reads a file of profiles as a hospital's table is read, so that the same text gives the same values.

    Instants that are on several clocks each bring a column of their offsets.
    """
    columns = _columns(bundle)
    source = MappedSource(Source(path=str(path)), columns.coded, columns.needed)
    parts = source.read(lambda parts: [_whole(part) for part in parts], keep_blank_rows=True)
    for column in sorted(source.problems.keys() & columns.needed):
        raise PredictionError(f"Column {column!r} of {path} {source.problems[column]}.")
    for guess in source.guesses():  # a prediction has nowhere to list one
        if guess.setting == "decimal" and guess.column in columns.needed:
            raise PredictionError(
                f"Column {guess.column!r} cannot be read, since its decimal mark is not certain. Write "
                "numbers with a decimal point, and nothing between thousands."
            )
    table = pa.concat_tables(parts, promote_options="default")
    for name in columns.coded.intersection(table.column_names) - columns.worded:
        digits = pa.array([FLAG_WORDS.get(cell, cell) for cell in table[name].to_pylist()], pa.string())
        table = table.set_column(table.column_names.index(name), name, digits)
    return table


def needed(bundle: Bundle) -> set[str]:
    return _columns(bundle).needed


def _columns(bundle: Bundle) -> ProfileColumns:
    return dispatch.profile_columns(bundle.estimate.method, bundle.request, LOOKS_LIKE)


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
    read = _columns(bundle)
    given = zip(profiles.column_names, profiles.columns, strict=True)
    wanted = {name: each for name, each in given if fold(name).removeprefix(AS_OFFSETS) in read.needed}
    columns = {name: _cells(each, fold(name) in read.coded) for name, each in wanted.items()}
    columns |= _zoned(wanted, columns)
    method = bundle.estimate.method
    return dispatch.answers(
        method, bundle.request, bundle.summaries, columns, profiles.num_rows, site, bundle.opening
    )


def _zoned(stored: Mapping[str, pa.ChunkedArray], read: Mapping[str, np.ndarray]) -> dict[str, np.ndarray]:
    """The dates that still have their zones, as a data frame's do, and the offsets that they need."""
    dated = (name for name in read if read[name].dtype == "datetime64[us]")
    written = {
        name: zones.Moments(pa.array(read[name]), zones.offsets(stored[name].combine_chunks()))
        for name in dated
    }
    tallies = {name: zone_evidence.Tally(zones.Reading()) for name in written}
    for name, tally in tallies.items():
        tally.add(written[name])
    readings = {name: zone_evidence.weigh(tally).reading for name, tally in tallies.items()}
    moments = {name: zones.read(written[name], readings[name]) for name in written}
    columns = {name: each.shown for name, each in moments.items()}
    for name in zone_evidence.on_several_clocks(tallies, readings):
        columns[AS_OFFSETS + fold(name)] = moments[name].offsets
    return {name: each.to_numpy(zero_copy_only=False) for name, each in columns.items()}


def _dated(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Text as dates or times, if every cell can be read as one in only one way."""
    texts = as_text(column.combine_chunks().cast(pa.string()))
    texts = pc.if_else(pc.equal(texts, ""), None, texts)
    if pc.all(pc.match_substring_regex(texts, LOOKS_LIKE)).as_py():
        with suppress(pa.ArrowInvalid):
            return pa.chunked_array([from_text(texts, None)])
    return column


def _cells(column: pa.ChunkedArray, is_coded: bool) -> np.ndarray:
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if is_string(column.type) and not is_coded:
        column = _dated(column)
    if pa.types.is_time(column.type) or pa.types.is_timestamp(column.type):
        return from_typed(column.combine_chunks()).to_numpy(zero_copy_only=False)
    if pa.types.is_temporal(column.type):
        return column.to_numpy()
    return column.cast(pa.float64() if is_number(column.type) else pa.string(), safe=False).to_numpy()
