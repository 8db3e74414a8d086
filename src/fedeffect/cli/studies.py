"""An analyst's commands, over the Python client."""

import secrets
import sys
from collections.abc import Sequence
from itertools import islice
from pathlib import Path
from typing import get_args

import click

from fedeffect.cli import options
from fedeffect.cli.exits import FAILED
from fedeffect.cli.results import finish, state_cell
from fedeffect.cli.series import finish_series, holds_series, names_series
from fedeffect.cli.terminal import Cell, note, show, table, text
from fedeffect.client import Client, Unreachable
from fedeffect.client.series_table import names_a_table
from fedeffect.console import waits, wording
from fedeffect.console.wording import count, duration
from fedeffect.study.spelling import some_of
from fedeffect.wire.api import State
from fedeffect.wire.network_api import SiteHealth

MOST_PENDING = 10  # the oldest pending studies that `status` lists


@click.command()
@options.study_file
@options.home
@click.option("--key", metavar="K", help="Your name for this submission. The same key never queues it twice.")
@click.option("--wait", is_flag=True, help="Wait until the study has an estimate, or has ended without one.")
@options.full
@options.as_json
def submit(study: Path, home: Path, key: str | None, wait: bool, full: bool, as_json: bool) -> None:
    """Queue the study in the file STUDY, and print its result, pending or not."""
    if holds_series(study):
        _submit_series(study, home, secrets.token_hex(8) if key is None else key, wait, as_json)
        return
    with Client(home) as client:
        result = client.submit(study, key=key)
        if wait and result.state == "pending":
            note(f"Queued as {result.id}. It goes on if you stop waiting.")
            result = client.wait(result)
    finish(result, as_json, full=full)
    if wait and result.state == "cancelled":
        sys.exit(FAILED)


def _submit_series(study: Path, home: Path, key: str, wait: bool, as_json: bool) -> None:
    with Client(home) as client:
        try:
            result = client.series.submit(study, key=key)
        except (Unreachable, KeyboardInterrupt):
            note(f"Some of its studies may be queued. To queue just the rest, submit it with --key {key}")
            raise
        if wait and result.state == "pending":
            note(f"Queued as {result.id}. It goes on if you stop waiting.")
            result = client.series.wait(result)
        finish_series(result, as_json)
    if wait and result.state == "cancelled":
        sys.exit(FAILED)


@click.command("dry-run")
@options.study_file
@options.home
@options.as_json
def dry_run(study: Path, home: Path, as_json: bool) -> None:
    """Check the study in the file STUDY and count each site's cohort, without fitting anything."""
    with Client(home) as client:
        if holds_series(study):
            finish_series(client.series.dry_run(study), as_json)
            return
        finish(client.wait(client.submit(study, dry_run=True)), as_json)


@click.command("show")
@options.study_id
@options.home
@options.version
@click.option("--wait", is_flag=True, help="If the study is pending, wait until it is not.")
@click.option("--arm", help="Of a screen, show only the pairs that have this arm.")
@options.full
@options.as_json
def show_study(
    study: str, home: Path, version: int | None, wait: bool, arm: str | None, full: bool, as_json: bool
) -> None:
    """Print the latest acknowledged estimate of a study, or an explicit pending state."""
    with Client(home) as client:
        if names_series(study, version):
            finish_series(client.series.wait(study) if wait else client.series.show(study), as_json, arm)
            return
        result = client.show(study, version=version)
        finish(client.wait(study) if wait and result.state == "pending" else result, as_json, full=full)


@click.command("list")
@options.home
@click.option("--state", type=click.Choice(get_args(State)), help="Only studies in this state.")
@click.option("--owner", metavar="NAME", help="Only this analyst's studies.")
@click.option("--limit", type=click.IntRange(min=1), default=50, metavar="N", show_default=True)
@options.as_json
def list_studies(home: Path, state: State | None, owner: str | None, limit: int, as_json: bool) -> None:
    """List studies, newest first."""
    with Client(home) as client:
        studies = list(islice(client.studies(owner=owner, state=state), min(limit, sys.maxsize)))
    if as_json:
        return options.print_json(studies)
    rows = (
        (s.study, state_cell(s.state), wording.moment(s.submitted), s.owner, s.title, waits.standing(s))
        for s in studies
    )
    return show(table(["<Study", "<State", "Submitted", "Owner", "Title", "Note"], rows))


@click.command()
@options.study_id
@options.home
@options.as_json
def cancel(study: str, home: Path, as_json: bool) -> None:
    """Stop a pending study, at the sites too."""
    with Client(home) as client:
        if names_series(study):
            finish_series(client.series.cancel(study), as_json)
            return
        status = client.cancel(study)
    options.print_json(status) if as_json else show(f"Study {status.study} is {status.state}.")


@click.command()
@options.study_id
@options.home
@options.as_json
def close(study: str, home: Path, as_json: bool) -> None:
    """Make a published study's latest version its last: late sites no longer add to it."""
    with Client(home) as client:
        if names_series(study):
            finish_series(client.series.close(study), as_json)
            return
        status = client.close(study)
    options.print_json(status) if as_json else show(
        f"Study {status.study} is closed at version {status.versions}."
    )


@click.command()
@options.study_id
@options.home
@options.out
@options.version
def export(study: str, home: Path, out: Path, version: int | None) -> None:
    """Write a bundle: the estimate, with all that is needed to recompute it.

    For the study's owner and auditors only. Each export is logged.

    For a series, an --out that ends in .csv or .parquet gets the table of every estimate instead.
    """
    if names_a_table(out) and not names_series(study):
        raise click.UsageError("Only a series is exported as a table. A study's bundle is a .zip file.")
    with Client(home) as client:
        if names_series(study, version):
            written = client.series.export(study, out)
        else:
            client.export(study, out, version=version)
            written = [out]
    hint = "" if names_a_table(out) else " `fedeffect audit` recomputes a bundle, on any machine."
    note(f"Wrote {some_of(map(str, written), 3)}.{hint}")


@click.command()
@options.study_id
@options.home
@options.out
@options.version
@click.option("--hide-names", is_flag=True, help="Call the hospitals Site 1, Site 2, ... everywhere.")
def report(study: str, home: Path, out: Path, version: int | None, hide_names: bool) -> None:
    """Write a study's result page as one self-contained HTML file, with its methods and digest."""
    with Client(home) as client:
        if names_series(study, version):
            client.series.report(study, out, hide_names=hide_names)
        else:
            client.report(study, out, version=version, hide_names=hide_names)
    note(f"Wrote {out}.")


@click.command()
@options.home
@options.as_json
def columns(home: Path, as_json: bool) -> None:
    """List the columns that the hospitals offer to studies."""
    with Client(home) as client:
        offered = client.columns()
    if as_json:
        return options.print_json(offered)
    rows = ([c.name, ", ".join(c.kinds), count(c.sites), some_of(c.missing_at, 4)] for c in offered)
    return show(table(["Column", "Holds", ">Sites", "Not offered by"], rows))


@click.command()
@click.argument("words", nargs=-1)
@options.home
@options.as_json
def concepts(words: tuple[str, ...], home: Path, as_json: bool) -> None:
    """Find OMOP concepts by name, among those that are common at some hospital."""
    with Client(home) as client:
        found = client.concepts(" ".join(words))
    if as_json:
        return options.print_json(found)
    rows = ([str(c.id), c.name, c.domain, count(c.patients), count(c.sites)] for c in found)
    return show(table(["Id", "Concept", "Domain", ">Patients, about", ">Sites"], rows))


@click.command()
@options.home
@click.option("--history", is_flag=True, help="Chart each site's last hour, and list the studies it delays.")
@options.as_json
def status(home: Path, history: bool, as_json: bool) -> None:
    """Show the health of the coordinators and the sites. Exits with 3 unless a majority answers."""
    with Client(home) as client:
        health, sites = client.health(), client.sites()
        oldest = [*client.studies(state="pending")][: -MOST_PENDING - 1 : -1]
    if as_json:
        return options.print_json({"health": health, "sites": sites, "oldest_pending": oldest})
    if history:
        return _hours(sorted(sites, key=waits.concern))
    pending = [
        (s.study, s.owner, duration(s.progress.waited_s if s.progress else None), waits.standing(s))
        for s in oldest
    ]
    rows = map(_site_row, sorted(sites, key=waits.concern))
    return show(
        table(["Site", "State", ">Rows", "Extracted", ">Pace", ">Backlog", "Note"], rows),
        f"\n{health.sites_online:,} of {len(sites):,} sites are online, and {len(health.reachable)} of "
        f"{health.replicas} coordinators. Pending studies: {health.pending_studies:,}.",
        *(text(f"Coordinator {name} is sick: {why}.", "bold red") for name, why in health.sick.items()),
        *(text(warning, "bold yellow") for warning in health.warnings),
        *(
            f"Coordinator {name} is joining. It votes once all new ones have caught up."
            for name in health.joining
        ),
        *(f"Coordinator {name} is leaving, but still has its vote." for name in health.leaving),
        *[table(["Oldest pending", "Analyst", ">Waited", "Now"], pending)] * bool(pending),
    )


def _site_row(site: SiteHealth) -> list[Cell]:
    note = "; ".join(filter(None, (wording.workload(site), waits.delaying(site))))
    size = count(site.rows), site.extract_date or ""
    return [site.site, state_cell(site.state), *size, waits.pace(site), count(site.backlog), note]


def _hours(sites: Sequence[SiteHealth]) -> None:
    rows = (
        [
            site.site,
            waits.blocks(site.history.pace, 4),
            f"{max(filter(None, site.history.pace), default=0):.1f}",
            waits.blocks(site.history.backlog, 10),
            count(max(site.history.backlog, default=0)),
            "".join("x" if each else "·" for each in site.history.offline),
        ]
        for site in sites
    )
    delayed = [[site.site, ", ".join(site.delays)] for site in sites if site.delays]
    show(
        table(["Site", "Pace", ">Most", "Backlog", ">Most", "Offline"], rows),
        "\nEach mark is two minutes, and the last is now.",
        *[table(["Site", "The oldest studies that it delays"], delayed)] * bool(delayed),
    )
