"""Times OMOP studies at 40 hospitals of 60M patients, audits each, and compares it with the truth.

A `week` has studies of 80 outcomes and some dry runs. A `screen` has 1,200 estimates, and two dry runs.
`legend` has 30,030, of 231 pairs, and another analyst's studies meanwhile.

\b
python -m benchmarks.speed.omop local WORK week --scale 0.05 --offline 3 --slow 2 --kill

On separate machines, enrol the members once, copy FLEET to each, and give all the same case and options.
Each makes its own tables, in about a minute for 8M patients on eight cores, and keeps them in WORK.
The trial starts when every site has registered.

\b
python -m benchmarks.speed.omop plan FLEET --coordinators a,b,c
python -m benchmarks.speed.omop machine FLEET WORK week --role coordinator --index 0
python -m benchmarks.speed.omop machine FLEET WORK week --role sites --index 0 --of 10
python -m benchmarks.speed.omop machine FLEET WORK week --role client

The client prints the report and ends. The others run until they get SIGTERM.
"""

import shutil
import sys
from pathlib import Path
from typing import Any

import click

from benchmarks.promises.fleet import Fleet
from benchmarks.speed import hosts, logs
from benchmarks.speed.omop import analysts, traffic, world
from benchmarks.speed.omop.machines import Machine, Trial
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity
from fedeffect.local.ports import Ports

SITES = click.option("--sites", default=40)
trial_options = hosts.together(
    click.argument("case", type=click.Choice(["week", "screen", "legend"])),
    click.option("--scale", default=1.0, help="Multiplies every hospital's patients."),
    SITES,
    click.option("--seed", default=0, help="For the tables, the studies and the faults."),
    click.option("--arms", default=22, help="In `legend`."),
    click.option("--studies", default=40),
    click.option("--an-hour", default=40.0, help="The rate at which they arrive."),
    click.option("--offline", default=0, help="Sites that are frozen or crashed at one time, on average."),
    click.option("--slow", default=0, help="Sites that run 2 to 10 times slower at one time, on average."),
    click.option("--kill", is_flag=True, help="Kill a coordinator at the peak."),
)


def enrol(folder: Path, replicas: tuple[Replica, ...], sites: int) -> None:
    authority = Authority.create(folder / "authority", Network("omop", replicas))
    for identity in [
        *(Identity("coordinator", replica.name) for replica in replicas),
        *(Identity("site", each.name) for each in world.network(1, sites, 0).sites),
        *(Identity("analyst", name) for name in traffic.ANALYSTS),
        Identity("auditor", "auditor"),
        Identity("operator", "operator"),
    ]:
        authority.enrol(Fleet(folder).home(identity.name).path, identity)


@click.group(help=__doc__, context_settings={"show_default": True})
def main() -> None:
    pass


@main.command()
@hosts.plan_options
@SITES
def plan(fleet: Path, coordinators: str, port: int, sites: int) -> None:
    """Enrol every member. FLEET holds every private key, so it suits a test and nothing else."""
    enrol(fleet, hosts.replicas_at(coordinators, port), sites)


@main.command()
@hosts.machine_options
@trial_options
def machine(fleet: Path, work: Path, role: str, index: int, of: int, out: Path | None, **trial: Any) -> None:
    """Play one machine's part."""
    this = Machine(Trial(**trial), hosts.Host(Fleet(fleet), work, out or work, trial["case"]))
    if role == "coordinator":
        this.coordinate(index)
    elif role == "sites":
        this.serve_sites(index, of)
    else:
        raise SystemExit(not this.ask())


@main.command()
@click.argument("work", type=Path)
@trial_options
def local(work: Path, **options: Any) -> None:
    """Run every machine's command here."""
    trial = Trial(**options)
    world.write(trial.network(), trial.network().sites, trial.tables(work), trial.is_branded)
    fleet = work / "fleet"
    shutil.rmtree(fleet, ignore_errors=True)
    command = [sys.executable, "-m", __package__, "machine", fleet, work, options.pop("case")]
    command += ["--kill"] * options.pop("kill")
    command += [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    with Ports() as ports:
        enrol(fleet, hosts.replicas_here(ports), trial.sites)
        status = hosts.run_here(command, coordinators=3, site_machines=2)
    for used in sorted(work.glob(f"{trial.case}-*.used")):
        print(used.read_text(), end="")
    logs.report_rounds(work.glob(f"{trial.case}-*.log"))
    raise SystemExit(status)


@main.command()
@click.argument("record", type=Path)
def report(record: Path) -> None:
    """Report a client's record, even one that was cut off."""
    raise SystemExit(not analysts.report(record))


if __name__ == "__main__":
    main()
