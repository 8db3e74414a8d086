"""Every estimate of a series as one flat table, with a row for each outcome of each study."""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

from fedeffect.support.disk import replacing
from fedeffect.support.spreadsheets import csv_text
from fedeffect.wire.study_api import OutcomeFigures, Series

if TYPE_CHECKING:
    import pyarrow as pa

SUFFIXES = (".csv", ".parquet")

_RATIOS = ("risk_ratio", "hazard_ratio", "calibrated_risk_ratio", "calibrated_hazard_ratio")
_INTERVALS = {
    "effect": ("estimate", "low", "high"),
    **{ratio: (ratio, f"{ratio}_low", f"{ratio}_high") for ratio in _RATIOS},
}
_TYPES = {
    **dict.fromkeys(("name", "target", "comparator", "outcome", "role"), "string"),
    **{column: "float64" for columns in _INTERVALS.values() for column in columns},
    **dict.fromkeys(("treated_rows", "treated_events", "control_rows", "control_events"), "int64"),
    **dict.fromkeys(("contributed", "sites", "warnings", "version"), "int64"),
    **dict.fromkeys(("state", "reason", "study", "digest"), "string"),
    **dict.fromkeys(("outcome_low", "outcome_high"), "float64"),
    "rows_per_patient": "int64",
}


def names_a_table(path: Path) -> bool:
    return path.suffix.lower() in SUFFIXES


def rows(series: Series) -> Iterator[dict[str, Any]]:
    """A study that has no estimate has one row, which gives its state."""
    for member in series.members:
        row: dict[str, Any] = dict.fromkeys(_TYPES)
        row |= {key: getattr(member, key) for key in ("name", "study", "state", "reason", "version")}
        if member.pair:
            row |= {"target": member.pair.target, "comparator": member.pair.comparator}
        figures = member.figures
        if figures:
            row |= {
                key: getattr(figures, key) for key in ("contributed", "sites", "digest", "rows_per_patient")
            }
            row["warnings"] = len(figures.warnings)
        if figures and figures.outcomes:
            yield from (row | _of_outcome(each) for each in figures.outcomes)
        else:
            yield row


def in_arrow(series: Series) -> "pa.Table":
    import pyarrow as pa

    return pa.Table.from_pylist(list(rows(series)), pa.schema(_TYPES))


def write(series: Series, out: Path) -> None:
    with replacing(out) as scratch:
        if out.suffix.lower() == ".csv":
            scratch.write_bytes(csv_text([_TYPES, *(row.values() for row in rows(series))]).encode())
        else:
            from pyarrow import parquet

            parquet.write_table(in_arrow(series), scratch)


def _of_outcome(figures: OutcomeFigures) -> dict[str, Any]:
    row: dict[str, Any] = {"outcome": figures.outcome, "role": figures.role}
    for field, columns in _INTERVALS.items():
        if span := getattr(figures, field):
            row |= zip(columns, (span.estimate, span.low, span.high), strict=True)
    if bounds := figures.outcome_bounds:
        row |= {"outcome_low": bounds.low, "outcome_high": bounds.high}
    for name in ("treated", "control"):
        if arm := getattr(figures, name):
            row |= {f"{name}_rows": arm.rows, f"{name}_events": arm.events}
    return row
