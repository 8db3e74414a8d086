"""A series, as a terminal shows it: one table with a forest plot in it, and then the warnings."""

import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

import click
from rich.console import RenderableType
from rich.table import Table

from fedeffect.cli.exits import FAILED
from fedeffect.cli.terminal import Cell, console, show, table, text
from fedeffect.client.series import SeriesResult
from fedeffect.console import series as compare
from fedeffect.console import wording
from fedeffect.study.model import StudyError
from fedeffect.study.spelling import some_of
from fedeffect.study.strict import read_toml
from fedeffect.wire.api import SERIES_PREFIX
from fedeffect.wire.study_api import Member, Series

_PLOT_WIDTH, _LEAST_WIDTH_FOR_RATIOS = 21, 120


def holds_series(study: Path) -> bool:
    from fedeffect.study.series import is_series

    return is_series(read_toml(study, StudyError))


def names_series(id: str, version: int | None = None) -> bool:
    if id.startswith(SERIES_PREFIX) and version is not None:
        raise click.UsageError("A series has no versions. Give the id of one of its studies.")
    return id.startswith(SERIES_PREFIX)


def finish_series(result: SeriesResult, as_json: bool) -> None:
    """Print a series, and exit with 1 if any of its studies failed or was never queued."""
    if as_json:
        click.echo(result.json())
    else:
        show(*_parts(result.status))
    if any(member.state in ("failed", "unsubmitted") for member in result.status.members):
        sys.exit(FAILED)


def _parts(series: Series) -> Iterator[RenderableType]:
    yield ""
    yield table(
        ["Study", "<Id", "Changes"],
        ([member.name, member.study, "; ".join(member.changes)] for member in series.members),
    )
    for measure, members in compare.by_measure(series).items():
        yield ""
        yield text("Cohorts" if series.dry_run else f"{measure}, treated minus control", "bold")
        yield _comparison(members, "State" if series.dry_run else "Effect (95% interval)")
    for sentence, names in compare.alerts(series):
        whose = "Every study" if len(names) == len(series.members) else some_of(names, 6, "; ")
        yield text("! ", "bold red") + text(f"{whose}: {sentence}", "not bold default")
    yield f"\n{series.title or 'The series'}: {series.series} is {series.state}."


def _comparison(members: Sequence[Member], heading: str) -> Table:
    effects = [compare.effect(member) for member in members]
    places, ends = wording.decimals(*effects), [0.0]
    ends += [end for each in effects if each for end in (each.low, each.high) if end is not None]
    ratios = [member.figures.risk_ratio if member.figures else None for member in members]
    has_ratios = any(ratios) and console().width >= _LEAST_WIDTH_FOR_RATIOS
    rows: list[list[Cell]] = []
    for member, effect, ratio in zip(members, effects, ratios, strict=True):
        counts = wording.count(member.figures.rows if member.figures else None), compare.sites(member)
        name = text(member.name, "" if member.state in ("published", "pending") else "bold red")
        rows.append([name, *counts, compare.outcome(member, places), _whisker(effect, min(ends), max(ends))])
        rows[-1] += [wording.ratio(ratio) if ratio else ""] * has_ratios
    headings = ["Study", ">Rows", ">Sites", f">{heading}", "<" + "| is no effect" * any(effects)]
    return table(headings + [">Risk ratio"] * has_ratios, rows)


def _whisker(effect: wording.Estimated | None, low: float, high: float) -> str:
    if effect is None or effect.estimate is None or effect.low is None or effect.high is None:
        return ""
    left, middle, right, zero = (
        round((_PLOT_WIDTH - 1) * (value - low) / (high - low or 1.0))
        for value in (effect.low, effect.estimate, effect.high, 0.0)
    )
    marks = dict.fromkeys(range(left, right + 1), "-") | {zero: "|"} | {middle: "o"}
    return "".join(marks.get(place, " ") for place in range(_PLOT_WIDTH))
