"""A result, as a terminal shows it: the answer and its warnings fit one screen."""

import sys
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from textwrap import shorten
from typing import TYPE_CHECKING, NamedTuple

import click
from rich.console import Group, RenderableType
from rich.panel import Panel
from rich.table import Table
from rich.text import Text

from fedeffect.cli.exits import FAILED
from fedeffect.cli.terminal import Cell, laid_out, note, show, table, text
from fedeffect.console import power, waits, wording
from fedeffect.console.exhibits import TextTable, table_of
from fedeffect.console.guesses import guesses_table
from fedeffect.console.wording import count, plural
from fedeffect.study.spelling import some_of
from fedeffect.wire.shown import Shown
from fedeffect.wire.study_api import SiteCount

if TYPE_CHECKING:
    from fedeffect.console.paper.answer import Paper

_MOST_NAMED = 50
_FEW = 6  # subgroups or secondary outcomes, which then fit under the answer
_STYLES = {
    "included": "green",
    "published": "green",
    "online": "green",
    "pending": "cyan",
    "cancelled": "dim",
}


class Truths(NamedTuple):
    """The true effects of a synthetic network, to print beside the estimates."""

    effect: float
    subgroups: Mapping[str, float]


def finish(result: Shown, as_json: bool, truths: Truths | None = None, *, full: bool = False) -> None:
    """Print a result, and exit with 1 if the study failed."""
    if as_json:
        for piece in result.in_full():
            click.echo(piece, nl=False)
        click.echo()
    elif result.has_estimate:
        show(*_published(result, truths, full))
    else:
        show(*_unpublished(result))
    if result.state == "failed":
        if as_json:
            note(f"The study failed: {result.status.reason}")
        sys.exit(FAILED)


def state_cell(state: str) -> Text:
    return text(state.replace("_", " "), _STYLES.get(state, "bold red"))


def _unpublished(result: Shown) -> Iterator[RenderableType]:
    if (status := result.status).counts is not None:
        yield _counts(status.counts)
        if totals := result.totals:
            from fedeffect.console.paper.patients import attrition, concept_sets

            yield laid_out(attrition(totals))
            if totals.concept_sets:
                yield laid_out(concept_sets(totals))
        counted = [c.rows or 0 for c in status.counts if c.status == "included"]
        sites = f"{len(counted):,} of {plural(len(status.counts), 'site')}"
        yield f"\nThe cohort has {plural(sum(counted), 'row')} at {sites}."
        if totals:
            yield power.cohort_in_words(totals)
            yield from (text(f"! {warning}", "bold") for warning in totals.warnings or ())
        return
    yield (
        f"Study {status.study} is {status.state}."
        if status.state != "failed"
        else f"Study {status.study} failed."
    )
    if status.reason:
        yield status.reason
    if status.state == "pending" and (progress := status.progress):
        answers = f": {progress.answered:,} of {progress.asked:,} sites have answered" * bool(progress.round)
        yield f"{wording.step_name(progress.step)}{answers}. It is {waits.overall(progress)}."
        yield from waits.holds(progress)
        if status.waiting_for and progress.round:
            yield f"Waiting for {some_of(waits.awaited(status), 20)}."


def _counts(counts: Sequence[SiteCount]) -> Table:
    """A dry run's table, with a column for each step where some site excludes rows or hides the count."""
    from fedeffect.console.paper.patients import is_kept

    lost = [{step["step"]: step["lost"] for step in site.attrition or ()} for site in counts]
    counted = dict.fromkeys(step for each in lost for step, rows in each.items() if rows != 0)
    steps = [step for step in counted if not is_kept(step)]
    rows: list[list[Cell]] = []
    for site, each in zip(counts, lost, strict=True):
        numbers = map(count, [*map(each.get, steps), site.rows, site.treated, site.control])
        rows.append([site.site, state_cell(site.status), *numbers, site.reason or ""])
    headings = [*map(wording.label, steps), "Cohort", "Treated", "Control"]
    return table(["Site", "Status", *(f">{heading}" for heading in headings), "Reason"], rows)


def _published(result: Shown, truths: Truths | None, full: bool) -> Iterator[RenderableType]:
    # Here, since they load NumPy, which `--json` can do without.
    from fedeffect.console.paper import contents, effects, methods, sites
    from fedeffect.console.paper.answer import Paper

    paper = Paper.of(result)
    title = text(result.status.title or "Result", "bold")
    yield Panel(_headline(paper, truths), title=title, title_align="left")
    if alerts := paper.alerts():
        lines = Table.grid(padding=(0, 1))
        for alert in alerts:
            lines.add_row(text("!", "bold red"), text(alert, "bold"))
        title = text(plural(len(alerts), "warning").upper(), "bold white on red")
        yield Panel(lines, title=title, title_align="left", border_style="red")
    for (status, reason), names in sites.not_included(paper).items():
        yield state_cell(status) + text(f": {some_of(names, _MOST_NAMED)}. {reason}", "not bold default")
    if full:
        for exhibit in contents.exhibits(paper).values():
            if numbers := table_of(exhibit):
                yield laid_out(numbers)
    elif paper.estimate.secondary_outcomes and len(paper.estimate.secondary_outcomes) < _FEW:
        yield laid_out(_effects_alone(effects.outcomes(paper)))
    if paper.publication.guesses and not full:
        yield laid_out(guesses_table(paper.publication.guesses, len(paper.estimate.sites)))
    if paper.estimate.subgroups and (truths or (not full and len(paper.estimate.subgroups) < _FEW)):
        made = _effects_alone(effects.subgroups(paper))
        if truths:
            true = [_true(paper, truths.subgroups.get(line.name)) for line in made.lines]
            made = made.beside("Truth", true)
        yield laid_out(made)
    yield ""
    if result.status.series:
        yield f"It is one of {result.status.series}."
    yield from methods.exceptions(result.status)
    sizes = plural(paper.estimate.features, "feature"), plural(paper.publication.replicas, "coordinator")
    yield f"Study {result.id}, version {paper.publication.version}; {'; '.join(sizes)}."
    yield f"Digest {paper.publication.digest}"
    if not full:
        yield text("Add --full for Table 1, each hospital and every other table.", "dim")


def _headline(paper: "Paper", truths: Truths | None) -> Group:
    grid = Table.grid(padding=(0, 2))
    effect = paper.difference.text(paper.estimate.effect)
    grid.add_row(text(f"{paper.difference.heading} (95% CI)", "bold"), text(effect, "bold cyan"))
    if truths:
        grid.add_row(text("True effect", "bold"), text(_true(paper, truths.effect), "bold green"))
    for name, value in paper.key_figures():
        grid.add_row(text(name, "dim"), text(value))
    return Group(text(f"{paper.question()}.", "dim"), text(paper.answer()), "", grid)


def _true(paper: "Paper", effect: float | None) -> str:
    return wording.number(effect and effect * paper.difference.factor)


def _effects_alone(made: TextTable) -> TextTable:
    """Without the counts, which come before the difference."""
    first = next((place for place, heading in enumerate(made.headings) if " difference" in heading), 1)
    lines = [
        replace(line, cells=line.cells[first - 1 :], remark=shorten(line.remark, 100)) for line in made.lines
    ]
    return replace(made, headings=[made.headings[0], *made.headings[first:]], lines=lines, notes=())
