"""Lays out a synthetic network for separate machines.

    python -m benchmarks.promises.fleet plan FLEET meridian --coordinators a,b,c  # once; then copy FLEET
    python -m benchmarks.promises.fleet prepare FLEET hospital_07 HOME  # on each node's machine
    fedeffect site --home HOME

FLEET holds every private key, so it suits a test and nothing else.
"""

import json
import os
import shutil
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

import click

from benchmarks.promises.clean import secret_of
from fedeffect import coordinator, site, synth
from fedeffect.data.sources.source import Source
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home
from fedeffect.identity.pki import MEMBER_DAYS, Identity
from fedeffect.local.network import prepare_to_fork
from fedeffect.local.processes import NodeProcess, Processes
from fedeffect.site.access.policy import open_policy
from fedeffect.site.home import SiteHome
from fedeffect.support.caching import cached_property
from fedeffect.synth.model import Array, PatientChunk
from fedeffect.synth.scenarios import SCENARIOS

REGISTRIES = {"heart_programme": 0.15, "transplant": 0.015}
"""Flags for cohorts that only every second site has patients in, with their share of those sites' rows."""


def _enrolled(registry: str, rows: PatientChunk) -> Array:
    return rows.chance(registry, REGISTRIES[registry] * (rows.site.rank % 2 == 0))


@dataclass(frozen=True)
class Fleet:
    path: Path

    @cached_property
    def world(self) -> synth.World:
        recipe = json.loads((self.path / "world.json").read_text())
        kept = recipe.pop("sites", None)
        scenario = SCENARIOS[recipe.pop("scenario")]
        if (more := (kept or 0) / (sizes := scenario.sizes).sites) > 1:
            scenario = replace(scenario, sizes=replace(sizes, sites=kept, total=round(more * sizes.total)))
        world = with_registries(scenario.world(**recipe))
        step = len(world.sites) // (kept or len(world.sites))
        return replace(world, sites=world.sites[step // 2 :: step][:kept])

    def home(self, name: str) -> Home:
        return Home(self.path / "homes" / name)

    def analysts(self) -> list[Home]:
        return [Home(path) for path in sorted((self.path / "homes").glob("analyst-*"))]


def with_registries(world: synth.World) -> synth.World:
    world = world.having({registry: partial(_enrolled, registry) for registry in REGISTRIES})
    return replace(world, columns=(*world.columns, *REGISTRIES))


def enrol(
    folder: Path,
    recipe: dict[str, Any],
    replicas: tuple[Replica, ...],
    analysts: int,
    days: float = MEMBER_DAYS,
) -> Fleet:
    authority = Authority.create(folder / "authority", Network(recipe["scenario"], replicas))
    (folder / "world.json").write_text(json.dumps(recipe))
    fleet = Fleet(folder)
    for identity in [
        *(Identity("coordinator", replica.name) for replica in replicas),
        *(Identity("site", each.name) for each in fleet.world.sites),
        *(Identity("analyst", f"analyst-{number:03}") for number in range(analysts)),
        Identity("auditor", "auditor"),
        Identity("operator", "operator"),
    ]:
        authority.enrol(fleet.home(identity.name).path, identity, days)
    return fleet


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("folder", type=Path)
@click.argument("scenario")
@click.option("--coordinators", required=True, help="Their hosts, separated by commas.")
@click.option("--port", default=7443, help="The first of the ports to use, three for each coordinator.")
@click.option("--scale", default=1.0)
@click.option("--seed", default=0)
@click.option("--sites", type=int, help="Fewer or more than the scenario has, spread over the same sizes.")
@click.option("--analysts", default=300)
@click.option("--days", default=float(MEMBER_DAYS), help="How long each certificate lasts.")
def plan(folder: Path, coordinators: str, port: int, analysts: int, days: float, **recipe: Any) -> None:
    """Enrol every member."""
    replicas = tuple(
        Replica(f"coordinator-{number + 1}", host, *range(port + 3 * number, port + 3 * number + 2))
        for number, host in enumerate(coordinators.split(","))
    )
    enrol(folder, recipe, replicas, analysts, days)


@main.command()
@click.argument("folder", type=Path)
@click.argument("name")
@click.argument("home", type=Path)
@click.option("--replacement", is_flag=True, help="A coordinator that joins a network already founded.")
def prepare(folder: Path, name: str, home: Path, replacement: bool) -> None:
    """Make one node's home, and a site's table in it."""
    _prepare(Fleet(folder), name, home, replacement)


def _prepare(fleet: Fleet, name: str, home: Path, replacement: bool = False) -> None:
    shutil.copytree(fleet.home(name).path, home, dirs_exist_ok=True)
    if Home(home).credential().identity.role == "site":
        if not (home / "table" / f"{name}.parquet").exists():
            synth.write(fleet.world, home / "table", sites=[name])
        SiteHome(home).configure(Source(path=f"table/{name}.parquet"), open_policy())
        SiteHome(home).secret_file.write_bytes(secret_of(name))
    elif not replacement:
        coordinator.found(home)


@main.command()
@click.argument("folder", type=Path)
@click.argument("homes", type=Path)
@click.argument("names", nargs=-1, required=True)
def crowd(folder: Path, homes: Path, names: tuple[str, ...]) -> None:
    """Prepare many sites under HOMES, and run them, sharing their code's memory. Each has a file `pid`."""
    processes = Processes()
    with ProcessPoolExecutor(1) as pool:  # it starts threads, and this process has yet to fork
        pool.submit(_prepare_all, folder, homes, names).result()
    prepare_to_fork("site")
    for name in names:
        home = homes / name
        pid = processes.start(NodeProcess(name, "site", home, Home(home).data, home / "node.log", site.serve))
        (home / "pid").write_text(str(pid))
    with suppress(ChildProcessError):
        while True:
            os.wait()


def _prepare_all(folder: Path, homes: Path, names: tuple[str, ...]) -> None:
    fleet = Fleet(folder)
    for name in names:
        _prepare(fleet, name, homes / name)


if __name__ == "__main__":
    main()
