"""`synth`: synthetic hospitals with known effects."""

import threading
from collections.abc import Sequence
from pathlib import Path

import click

from fedeffect.cli import options
from fedeffect.cli.exits import BAD_INPUT, Failure
from fedeffect.cli.terminal import note
from fedeffect.client.progress import Steps
from fedeffect.console.wording import plural
from fedeffect.synth import SCENARIOS, Truth, World, make_world, write

seed = click.option(
    "--seed", type=click.IntRange(min=0), default=0, metavar="N", help="Draws another network."
)

_WIDTH = max(map(len, SCENARIOS))
_SCENARIOS = "\b\nScenarios:\n" + "\n".join(f"  {n:<{_WIDTH}}  {s.description}" for n, s in SCENARIOS.items())


@click.command(epilog=_SCENARIOS)
@click.argument("scenario")
@click.option("--out", type=options.FOLDER, required=True, help="The folder to write; it serves as --sites.")
@click.option("--scale", type=float, default=1.0, metavar="F", help="Multiplies every hospital's rows.")
@seed
@click.option(
    "--site", "sites", multiple=True, metavar="NAME", help="Write only this hospital. May be repeated."
)
def synth(scenario: str, out: Path, scale: float, seed: int, sites: Sequence[str]) -> None:
    """Write a scenario's site tables, study.toml and truth.json."""
    try:
        with Steps() as steps:
            truth = write_tables(make_world(scenario, scale, seed), out, steps, sites or None)
    except ValueError as error:
        raise Failure(error, BAD_INPUT) from error
    written = plural(len(truth.sites), "hospital")
    note(f"Wrote {written}. Next: fedeffect run {out / 'study.toml'} --sites {out}")


def write_tables(world: World, out: Path, steps: Steps, names: Sequence[str] | None = None) -> Truth:
    total = sum(site.rows for site in (map(world.site, names) if names else world.sites))
    done, one_at_a_time = 0, threading.Lock()

    def advance(rows: int) -> None:
        nonlocal done
        with one_at_a_time:
            done += rows
            steps.show("Making hospitals", done, total, f"{done:,} of {total:,} rows")

    advance(0)
    return write(world, out, sites=names, progress=advance)
