"""Records what clients are told while faults are injected, and checks it against the promises.

\b
python -m benchmarks.promises record FLEET OUT --seconds 1800    # FLEET is from benchmarks.fleet
python -m benchmarks.promises check FLEET OUT
python -m benchmarks.promises local OUT --coordinators 5         # both, with faults, on this machine
"""

import asyncio
import os
import sys
from pathlib import Path

import click

from benchmarks.fleet import Fleet
from benchmarks.promises import nemesis, outages, run, verdict
from benchmarks.promises.estimates import Counts
from benchmarks.promises.record import Record, read_lines

SHOWN = 8


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("fleet", type=Path)
@click.argument("out", type=Path)
@click.option("--seconds", default=60.0, help="How long the load lasts. Heal all faults by about then.")
@click.option("--submitters", default=4, help="Each keeps one study pending.")
@click.option("--patience", default=300.0, help="Afterwards, give up once nothing has moved for this long.")
@click.option("--seed", default=0)
def record(fleet: Path, out: Path, seconds: float, submitters: int, patience: float, seed: int) -> None:
    """Load a running network, wait for every study, then read and audit every version."""
    settings = run.Settings(submitters, seed, patience, auditors=max(1, len(os.sched_getaffinity(0)) - 1))
    asyncio.run(run.record(Fleet(fleet), out, lambda: asyncio.sleep(seconds), settings))


@main.command()
@click.argument("fleet", type=Path)
@click.argument("out", type=Path)
def check(fleet: Path, out: Path) -> None:
    """Print the probe's waits and the verdict. Exits with 1 if a promise was broken."""
    record = Record.of(read_lines(out))
    print(*outages.gaps(record), *verdict.extent(record), sep="\n")
    found = verdict.violations(record, Counts.of_each_question(Fleet(fleet).world))
    for name, sentences in found.items():
        print(f"{f'FAILED {len(sentences)}' if sentences else 'ok':10} {name}")
        for sentence in sentences[:SHOWN]:
            print(f"    {sentence}")
    sys.exit(any(found.values()))


@main.command()
@click.argument("out", type=Path)
@click.option("--coordinators", default=3)
@click.option("--scenario", default="demo")
@click.option("--scale", default=0.1)
@click.option("--faults", default=20, help="How many strike the coordinators, one after another.")
@click.option("--submitters", default=3)
@click.option("--seed", default=0)
@click.option("--too-much", is_flag=True, help="End by rolling every disk back. The check must fail.")
@click.pass_context
def local(
    context: click.Context,
    out: Path,
    coordinators: int,
    scenario: str,
    scale: float,
    faults: int,
    submitters: int,
    seed: int,
    too_much: bool,
) -> None:
    """Start a network on loopback, record it under faults, and check the record."""
    kinds = nemesis.schedule(faults, seed) + (["kill all", "pause", nemesis.TOO_MUCH] if too_much else [])
    with nemesis.local_fleet(out / "fleet", scenario, scale, coordinators) as fleet:
        asyncio.run(nemesis.torment(fleet, out, kinds, run.Settings(submitters, seed)))
    context.invoke(check, fleet=fleet.path, out=out)


if __name__ == "__main__":
    main()
