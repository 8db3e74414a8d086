"""`synth`: synthetic hospitals with known effects."""

import threading
from collections.abc import Callable, Sequence
from pathlib import Path

import click

from fedeffect.cli import options
from fedeffect.cli.exits import BAD_INPUT, Failure
from fedeffect.cli.terminal import note
from fedeffect.client.progress import Steps
from fedeffect.console.wording import plural
from fedeffect.synth import SCENARIOS, Truth, World, make_world, omop, write
from fedeffect.synth.omop import stays

seed = click.option(
    "--seed", type=click.IntRange(min=0), default=0, metavar="N", help="Draws another network."
)

_DESCRIPTIONS = {name: scenario.description for name, scenario in (SCENARIOS | omop.SCENARIOS).items()}
_DESCRIPTIONS[stays.NAME] = stays.DESCRIPTION
_WIDTH = max(map(len, _DESCRIPTIONS))
_SCENARIOS = "\b\nScenarios:\n" + "\n".join(
    f"  {name:<{_WIDTH}}  {text}" for name, text in _DESCRIPTIONS.items()
)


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
    if scenario not in _DESCRIPTIONS:
        raise Failure(
            f"No scenario is named {scenario!r}. Choose from: {', '.join(_DESCRIPTIONS)}.", BAD_INPUT
        )
    try:
        with Steps() as steps:
            if scenario == stays.NAME:
                truth = stays.write_stays(stays.Stays.scaled(scale, seed), out, sites or None)
                count = len({*sites} or truth["sites"])
            elif scenario in omop.SCENARIOS:
                network = omop.SCENARIOS[scenario].network(scale, seed)
                count = len(write_omop(network, out, steps, sites or None).sites)
            else:
                count = len(write_tables(make_world(scenario, scale, seed), out, steps, sites or None).sites)
    except ValueError as error:
        raise Failure(error, BAD_INPUT) from error
    written = plural(count, "hospital")
    note(f"Wrote {written}. Next: fedeffect run {out / 'study.toml'} --sites {out}")


def write_tables(world: World, out: Path, steps: Steps, names: Sequence[str] | None = None) -> Truth:
    total = sum(site.rows for site in (map(world.site, names) if names else world.sites))
    return write(world, out, sites=names, progress=_progress(steps, total, "rows"))


def write_omop(
    network: omop.Network, out: Path, steps: Steps, names: Sequence[str] | None = None
) -> omop.Truth:
    """Returns the truth of study.toml."""
    total = sum(site.patients for site in network.chosen(names))
    return omop.write(network, out, sites=names, progress=_progress(steps, total, "patients"))["study"]


def _progress(steps: Steps, total: int, unit: str) -> Callable[[int], None]:
    done, one_at_a_time = 0, threading.Lock()

    def advance(rows: int) -> None:
        nonlocal done
        with one_at_a_time:
            done += rows
            steps.show("Making hospitals", done, total, f"{done:,} of {total:,} {unit}")

    advance(0)
    return advance
