"""A hospital's commands: run its node, and see and control what leaves."""

import asyncio
import os
import sys
from contextlib import suppress
from pathlib import Path

import click
import msgspec
import tomli_w

from fedeffect.cli import options
from fedeffect.cli.exits import BAD_INPUT, FAILED, Failure
from fedeffect.cli.held import print_held
from fedeffect.cli.terminal import note, show, table, text
from fedeffect.console.wording import count, plural
from fedeffect.site import operator, serve, without_pandas
from fedeffect.site.access.coordinators import Coordinators, Seating
from fedeffect.site.home import SiteHome
from fedeffect.support import heap
from fedeffect.wire.api import SERIES_PREFIX

_SEVERITY_STYLES = {"error": "bold red", "warning": "yellow", "note": "dim"}
_NOT_TOLD = "The network has NOT been told. Leave the node running until it is, or run this command again."


@options.node_command
def site(home: Path) -> None:
    """Run a hospital's node until Ctrl-C or SIGTERM. It only dials out."""
    serve(home)


@site.command()
@options.node_home
@options.as_json
def check(home: Path, as_json: bool) -> None:
    """Say what is wrong with the table or the policy. Nothing leaves the site."""
    findings = operator.check_table(home)
    errors = sum(finding.severity == "error" for finding in findings)
    if as_json:
        options.print_json(findings)
    else:
        rows = ((text(f.severity, _SEVERITY_STYLES[f.severity]), f.column or "", f.message) for f in findings)
        verdict = f"Fix {plural(errors, 'error')} before joining." if errors else "The site can join."
        show(table(["", "Column", "Finding"], rows), f"\n{verdict}")
    sys.exit(BAD_INPUT if errors else 0)


def _row_counts(_context: click.Context, _option: click.Parameter, given: tuple[str, ...]) -> dict[str, int]:
    counts = {table.lower(): rows for table, _, rows in (each.rpartition("=") for each in given)}
    if not all(rows.strip().isdecimal() for rows in counts.values()):
        raise click.BadParameter("Give a whole number, such as 5000 or person=5000.")
    return {table: int(rows) for table, rows in counts.items()}


@site.command()
@options.node_home
@click.option(
    "--rows",
    metavar="[TABLE=]N",
    multiple=True,
    callback=_row_counts,
    help="Load nothing unless the table has so many rows. Give it once for each OMOP table.",
)
@options.as_json
def refresh(home: Path, rows: dict[str, int], as_json: bool) -> None:
    """Say that the source is whole, and load it. Make this the last line of the job that exports it."""
    os.umask(0o077)
    without_pandas.keep_out()
    heap.keep_between_blocks()
    manifest = operator.refresh(home, rows)
    if as_json:
        return options.print_json(
            {"refreshed": manifest.refreshed, "parts": manifest.parts, "absent": manifest.absent}
        )
    columns = {
        "Table": [part.table for part in manifest.parts],
        "Read from": [part.name for part in manifest.parts],
        "Written": [str(part.written or "") for part in manifest.parts],
        ">Rows": ["not loaded" if part.rows is None else count(part.rows) for part in manifest.parts],
    }
    columns = {heading: cells for heading, cells in columns.items() if any(cells)}
    return show(
        table([*columns], zip(*columns.values(), strict=True)),
        f"\nAbsent: {', '.join(manifest.absent)}." * bool(manifest.absent)
        + "\nNew studies use these rows, and nothing else is read.",
    )


@site.command()
@options.node_home
@click.option("--accept", is_flag=True, help="Lift every restriction that this machine's policy.toml lacks.")
@click.option("--resume", is_flag=True, help="Stop waiting for a lost machine to mend its policy.toml.")
def policy(home: Path, accept: bool, resume: bool) -> None:
    """Print the policy in force: what policy.toml and the hospital's log of decisions both allow."""
    if resume and not operator.resume(home):
        note(_NOT_TOLD)
    if accept and not operator.accept_policy(home):
        note(_NOT_TOLD)
    if not (accept or operator.tell_policy(home)):
        note(_NOT_TOLD)
    in_force = operator.policy_in_force(home)
    click.echo(tomli_w.dumps(msgspec.to_builtins(in_force)), nl=False)
    if in_force != SiteHome(home).policy():
        note("policy.toml allows more. Copy these restrictions into it, or lift them with --accept.")


@site.command()
@options.node_home
@click.option("--study", metavar="ID", help="Only what left for this study.")
@click.option(
    "--show", "sha256", metavar="SHA256", help="Write this message's exact bytes to standard output."
)
@click.option("--all", "everything", is_flag=True, help="List the polls for work too, as --json always does.")
@options.as_json
def log(home: Path, study: str | None, sha256: str | None, everything: bool, as_json: bool) -> None:
    """List everything that has left this site, with its size. --json gives each message's hash too."""
    if sha256:
        return click.echo(operator.released_bytes(home, sha256), nl=False)
    try:
        whole = operator.release_log(home)
    except operator.LogBroken as error:
        raise Failure(error, FAILED) from error
    entries = [entry for entry in whole if study in (None, entry.study)]
    if as_json:
        return options.print_json(entries)
    listed = [entry for entry in entries if everything or entry.kind != "poll"]
    rows = (
        [count(e.number), e.time, e.kind, e.study or "", e.analyst or "", _size(e), e.note[:60]]
        for e in listed
    )
    gaps = sum(entry.kind == "gap" for entry in entries)
    recovered = sum(entry.recovered for entry in entries)
    is_cut = recovered or any(entry.kind == "gap" for entry in whole)
    polls, size = len(entries) - len(listed), sum(entry.bytes for entry in entries)
    return show(
        table([">No.", "Time", "Kind", "Study", "Analyst", ">Bytes", "Note"], rows),
        f"\n{plural(len(entries) - gaps, 'message')}, {plural(size, 'byte')} in all."
        + f" Of these, {polls:,} only asked for work; --all lists them." * bool(polls)
        + f" The log had lost {recovered:,}, which the network's record restored." * bool(recovered)
        + " The log is not complete: only counted answers can be restored." * bool(is_cut),
    )


def _size(entry: operator.LogEntry) -> str:
    return "restored" if entry.recovered else count(entry.bytes)


@site.command()
@options.node_home
@options.as_json
def held(home: Path, as_json: bool) -> None:
    """List the studies that wait for this hospital's approval, and what each asks."""
    if as_json:
        studies, _ = operator.waiting(home)
        options.print_json(studies)
        return operator.note_shown(home, studies)
    is_any_held = print_held(home)
    if unsealed := operator.waiting_to_seal(home):
        note(
            f"This site has too few patients to answer {', '.join(unsealed)} without sealing its sums, and "
            "may not seal to the present coordinators. See `fedeffect site coordinators`."
        )
    if is_any_held:
        return note("Answer with `fedeffect site approve ID` or `reject ID`.")
    return note("No study is waiting for approval.")


@site.command()
@options.study_id
@options.node_home
def approve(study: str, home: Path) -> None:
    """Let a held study, or all of a held series, run here."""
    operator.approve(home, study)
    note(f"Approved {study}.")


@site.command()
@options.study_id
@options.node_home
def reject(study: str, home: Path) -> None:
    """Decline a study, or stop one that is running. Nothing more of it will leave this site."""
    if not operator.reject(home, study):
        note(_NOT_TOLD)
    if study.startswith(SERIES_PREFIX):
        note("Answers that its studies already have still count, unless you reject each by its own id.")
    with suppress(operator.LogBroken):
        if any((entry.study, entry.kind) == (study, "summary") for entry in operator.release_log(home)):
            raise Failure(
                f"Nothing more of {study} will leave, but summaries have already left, and a version that "
                "was published before now may hold them. `site log --study` lists them.",
                FAILED,
            )
        if operator.stands_by(home):
            raise Failure(
                f"Nothing more of {study} will leave. But this standby cannot tell whether that id is right, "
                "or whether summaries have left. Give the command on the machine that answers to find out.",
                FAILED,
            )
        if operator.is_unheard_of(home, study):
            raise Failure(
                f"This site has not seen a study {study!r}, so check the id. If one comes, it is declined.",
                BAD_INPUT,
            )
    note(f"Declined {study}.")


@site.command()
@options.node_home
@click.option("--accept", metavar="NAME,NAME,...", help="Seal to these from now on. Name them all.")
def coordinators(home: Path, accept: str | None) -> None:
    """Show the network's coordinators, and those that this site has accepted to seal its sums to."""
    known = Coordinators(SiteHome(home))
    committee = asyncio.run(known.fetch())
    names = [name.strip() for name in (accept or "").split(",")]
    if accept is not None and not operator.accept_coordinators(home, committee, names):
        note("The network has NOT been told. Run this command again.")
    present, accepted = Seating.of(committee), known.accepted()
    show(text(f"Present:  {_seated(present)}\nAccepted: {_seated(accepted)}"))
    if known.has_decided() and accepted != present and known.expects_to_seal():
        note(
            "Until you accept the present ones with --accept, the site protects its own sums, and results "
            "are less precise. Studies in which it has too few patients for that wait for it. A majority of "
            "the coordinators, acting together, could read its sealed sums."
        )


def _seated(seating: Seating | None) -> str:
    seats = seating.seats if seating else {}
    return ", ".join(f"{name} (seat {seat})" for name, seat in seats.items()) or "none yet"


@site.command()
@options.node_home
def withdraw(home: Path) -> None:
    """Stop answering at once, and leave the network. What was already released stays released."""
    try:
        is_told = operator.withdraw(home)
    except operator.NodeSilent as error:
        raise Failure(error, FAILED) from error
    note(
        "This site has withdrawn, and its copies of the table are gone. `fedeffect site rejoin` undoes that."
    )
    if not is_told:
        note(_NOT_TOLD)


@site.command()
@options.node_home
def rejoin(home: Path) -> None:
    """Undo `withdraw`, or confirm after a restore of the network that this hospital takes part."""
    if operator.rejoin(home):
        note("This site takes part again whenever its node is running.")
    else:
        note(
            "The network has NOT been told. This site takes part again once its node reaches it, unless the "
            "log there holds a withdrawal or a restore that this machine has not seen. Then run this again."
        )
