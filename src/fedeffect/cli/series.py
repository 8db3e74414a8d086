"""A series, as a terminal shows it: one table with a forest plot in it, and then the warnings."""

import sys
from collections.abc import Iterator
from pathlib import Path

import click
from rich.console import RenderableType

from fedeffect.cli.exits import FAILED
from fedeffect.cli.terminal import Cell, console, laid_out, show, table, text
from fedeffect.client.series import SeriesResult
from fedeffect.console import screens
from fedeffect.console import series as compare
from fedeffect.study.model import StudyError
from fedeffect.study.spelling import some_of, unknown
from fedeffect.study.strict import read_toml
from fedeffect.wire.api import SERIES_PREFIX
from fedeffect.wire.study_api import Series

_OUTCOME_WIDTH = 30  # of a heat map's first column


def holds_series(study: Path) -> bool:
    from fedeffect.study.series import is_series

    return is_series(read_toml(study, StudyError))


def names_series(id: str, version: int | None = None) -> bool:
    if id.startswith(SERIES_PREFIX) and version is not None:
        raise click.UsageError("A series has no versions. Give the id of one of its studies.")
    return id.startswith(SERIES_PREFIX)


def finish_series(result: SeriesResult, as_json: bool, arm: str | None = None) -> None:
    """Print a series, and exit with 1 if any of its studies failed or was never queued."""
    if as_json:
        click.echo(result.json())
    else:
        show(*_parts(result.status, arm))
    if any(member.state in ("failed", "unsubmitted") for member in result.status.members):
        sys.exit(FAILED)


def _parts(whole: Series, arm: str | None) -> Iterator[RenderableType]:
    if arm is not None and arm not in screens.arms(whole):
        raise click.UsageError(unknown("arm", arm, screens.arms(whole)))
    series, arm = screens.with_one_arm(whole, arm)
    yield ""
    yield table(
        ["Study", "<Id", "Changes and limits"],
        ([member.name, member.study, "; ".join(compare.definition(member))] for member in series.members),
    )
    for comparison in compare.comparisons(series):
        yield laid_out(comparison, annotated=False)
    if heat := screens.heat_map(series):
        yield from _heat_map(heat)
    yield from map(laid_out, compare.guesses(series))
    for sentence, names in compare.alerts(series):
        whose = "Every study" if len(names) == len(series.members) else some_of(names, 6, "; ")
        yield text("! ", "bold red") + text(f"{whose}: {sentence}", "not bold default")
    if arm:
        these = f"These are the {len(series.members)} of {len(whole.members)} studies that have {arm}."
        yield text(f"\n{these} See another's with `fedeffect show ID --arm NAME`, or export them all.")
    yield f"\n{whole.title or 'The series'}: {whole.series} is {compare.standing(whole)}."


def _heat_map(heat: screens.HeatMap) -> Iterator[RenderableType]:
    """The pairs go by number, as many at a time as fit."""
    yield ""
    yield text(heat.title, "bold")
    yield text("; ".join(f"({number}) {pair}" for number, pair in enumerate(heat.pairs, 1)))
    width = 3 + max(len(cell.text) for _, cells in heat.rows for cell in cells)
    fitting = max((console().width - _OUTCOME_WIDTH) // width, 1)
    for start in range(0, len(heat.pairs), fitting):
        columns = range(len(heat.pairs))[start : start + fitting]
        rows = ([text(name), *(_marked(cells[column]) for column in columns)] for name, cells in heat.rows)
        yield table(["Outcome", *(f">({column + 1})" for column in columns)], rows)
    yield text(f"* marks a 95% interval that excludes no effect. {screens.CAUTION}", "dim")


def _marked(cell: screens.Cell) -> Cell:
    if not cell.shade:
        return text(cell.text)
    return text(f"*{cell.text}", "bold yellow" if cell.shade > 0 else "bold cyan")
