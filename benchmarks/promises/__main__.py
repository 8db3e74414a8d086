"""Records what clients are told while faults are injected, and checks it against the promises.

\b
python -m benchmarks.promises record FLEET FOLDER --seconds 1800    # FLEET is from benchmarks.promises.fleet
python -m benchmarks.promises check FLEET FOLDER
python -m benchmarks.promises local FOLDER --coordinators 5         # both, with faults, on this machine
"""

import asyncio
import os
import sys
from pathlib import Path
from typing import Any

import click

from benchmarks.promises import cold, faults, nemesis, nodes, outages, resizing, run, verdict, wrong_disks
from benchmarks.promises.estimates import Counts
from benchmarks.promises.fleet import Fleet
from benchmarks.promises.record import Record, read_lines

SHOWN = 8
INSIDE = "PROMISES_IN_PRIVATE_NAMESPACES"


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("fleet", type=Path)
@click.argument("folder", type=Path)
@click.option("--seconds", default=60.0, help="How long the load lasts. Heal all faults by about then.")
@click.option("--submitters", default=4, help="Each keeps one study pending.")
@click.option("--patience", default=300.0, help="Afterwards, give up once nothing has moved for this long.")
@click.option("--seed", default=0)
def record(fleet: Path, folder: Path, seconds: float, submitters: int, patience: float, seed: int) -> None:
    """Load a running network, wait for every study, then read and audit every version."""
    settings = run.Settings(submitters, seed, patience, auditors=max(1, len(os.sched_getaffinity(0)) - 1))
    asyncio.run(run.record(Fleet(fleet), folder, lambda _: asyncio.sleep(seconds), settings))


@main.command()
@click.argument("fleet", type=Path)
@click.argument("folder", type=Path)
def check(fleet: Path, folder: Path) -> None:
    """Print the probe's waits and the verdict. Exits with 1 if a promise was broken."""
    record = Record.of(read_lines(folder))
    print(*outages.gaps(record), *outages.by_fault(record), *verdict.extent(record), sep="\n")
    found = verdict.violations(record, Counts.of_each_question(Fleet(fleet).world))
    for name, sentences in found.items():
        print(f"{f'FAILED {len(sentences)}' if sentences else 'ok':10} {name}")
        for sentence in sentences[:SHOWN]:
            print(f"    {sentence}")
    sys.exit(any(found.values()))


@main.command()
@click.argument("folder", type=Path)
@click.option("--coordinators", default=3)
@click.option("--scenario", default="demo")
@click.option("--scale", default=0.05)
@click.option("--hosts", is_flag=True, help="Give each node its own network, disk and clock. Needs root.")
@click.option("--faults", "count", default=20, help="How many strike the coordinators, one after another.")
@click.option("--seconds", default=float("inf"), help="Start no fault after this long.")
@click.option(
    "--only",
    multiple=True,
    type=click.Choice([*faults.ON_HOSTS, *resizing.KINDS, *wrong_disks.KINDS]),
    help="A kind of fault to use.",
)
@click.option("--too-much", is_flag=True, help="End by rolling every disk back. The check must fail.")
@click.option("--submitters", default=3)
@click.option("--probe-every", default=0.4, help="Seconds between the probe's studies. Sites start on each.")
@click.option(
    "--repeats", is_flag=True, help="Pose near-repeats; strike sites' helpers and refresh their tables."
)
@click.option("--cold", "rerun", is_flag=True, help="Run studies again, each alone in a new network.")
@click.option("--seed", default=0)
def local(
    folder: Path,
    count: int,
    only: tuple[str, ...],
    too_much: bool,
    rerun: bool,
    submitters: int,
    seed: int,
    **trial: Any,
) -> None:
    """Start a network on this machine, record it under faults, and check the record."""
    if trial["hosts"]:
        if INSIDE not in os.environ:
            reaper = ["sh", "-c", '"$@"; exit $?', "sh"]
            os.execvpe("unshare", [*nodes.PRIVATE, *reaper, *sys.orig_argv], os.environ | {INSIDE: "1"})
        nodes.make_hub()
    kinds = nemesis.schedule(
        only
        or [
            *(faults.ON_HOSTS if trial["hosts"] else faults.ON_LOOPBACK),
            *resizing.KINDS,
            *wrong_disks.KINDS,
        ],
        count,
        seed,
    )
    trial["encore"] = [] if too_much else kinds[: 1 + count // 4]
    kinds += ["kill-all", "pause", faults.TOO_MUCH] if too_much else []
    settings = run.Settings(
        submitters, seed, probe_every_s=trial.pop("probe_every"), repeats=trial.pop("repeats")
    )
    fleet = asyncio.run(nemesis.torment(folder, nemesis.Trial(kinds, **trial), settings))
    if rerun:
        cold.add_estimates(fleet.world, folder)
    click.get_current_context().invoke(check, fleet=fleet.path, folder=folder)


if __name__ == "__main__":
    main()
