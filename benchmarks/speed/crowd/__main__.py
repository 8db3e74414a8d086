"""Times real coordinators that face a crowd of light sites, and checks and audits the answers.

\b
python -m benchmarks.speed.crowd local WORK                            # three studies in turn, at 1,000 sites
python -m benchmarks.speed.crowd local WORK --queued 800 --for-s 1200  # then studies an hour, and reads

There each coordinator reaches all its sites through one link of 40 ms and 100 Mbit/s. On separate machines,
slow the links yourself. Enrol the members once, copy FLEET to each machine, and start them in any order.

\b
python -m benchmarks.speed.crowd plan FLEET --coordinators a,b,c --tables 1000
python -m benchmarks.speed.crowd machine FLEET WORK --role coordinator --index 0
python -m benchmarks.speed.crowd machine FLEET WORK --role sites --index 0 --of 16
python -m benchmarks.speed.crowd machine FLEET WORK --role client --queued 800 --for-s 1200

The client prints its figures and ends. The others run until they get SIGTERM. `report` then says what each
machine used. To try faults, give `--faults-s`, and cause them once the client says so. A coordinator that was
killed starts from its own disk with `--again`.

With fewer tables than sites, sites hold copies, and each seals its own sums. Copies add no evidence, so an
error is judged against an interval that is widened by the square root of their number.
"""

import shutil
import sys
from pathlib import Path
from typing import Any

import click
import msgspec
import uvloop

from benchmarks.promises.fleet import Fleet
from benchmarks.speed import hosts, logs
from benchmarks.speed.crowd import meter
from benchmarks.speed.crowd.analysts import Phase, Trial
from benchmarks.speed.crowd.network import Crowd, host_sites, reroute
from benchmarks.speed.links import relay
from fedeffect.local.ports import Ports
from fedeffect.local.processes import Processes

crowd_options = hosts.together(
    click.option("--sites", default=1000),
    click.option("--tables", default=8),
    click.option("--scale", default=0.05, help="Multiplies every table's rows."),
    click.option("--failing", default=0.05, help="The share of sites that are down, or take 10 s a task."),
    click.option("--lacking", default=0.38, help="The share of sites that lack a lab."),
)
trial_options = hosts.together(
    click.option("--studies", default=3, help="These come first, one at a time."),
    click.option("--queued", default=0, help="Then keep this many pending."),
    click.option("--for-s", default=180.0, help="How long to keep them."),
    click.option("--faults-s", default=0.0, help="And for how much longer, with figures of their own."),
    click.option("--audit-s", default=300.0, help="The longest that a phase's audits may take."),
    click.option("--wait-s", default=0.0),
    click.option("--covariates", default=50, help="With fewer, the estimates are confounded."),
)


@click.group(help=__doc__, context_settings={"show_default": True})
def main() -> None:
    pass


@main.command()
@hosts.plan_options
@crowd_options
def plan(fleet: Path, coordinators: str, port: int, **crowd: Any) -> None:
    """Enrol every member. FLEET holds every private key, so it suits a test and nothing else."""
    Crowd(**crowd).enrol(fleet, hosts.replicas_at(coordinators, port))


@main.command()
@hosts.machine_options
@click.option("--places", type=int, help="A coordinator's `running_studies`.")
@click.option("--again", is_flag=True, help="A coordinator keeps its disk.")
@trial_options
def machine(
    fleet: Path,
    work: Path,
    role: str,
    index: int,
    of: int,
    out: Path | None,
    places: int | None,
    again: bool,
    **trial: Any,
) -> None:
    """Play one machine's part."""
    host = hosts.Host(Fleet(fleet.absolute()), work.absolute(), out or work, "crowd")
    if role == "coordinator":
        settings = f"running_studies = {places}" if places else ""
        with host.coordinating(index, settings, again=again) as (home, pid):
            host.result(f"{home.path.name}.pid").write_text(str(pid))  # for a profiler
            meter.keep(
                host.result(f"{home.path.name}.meter"), meter.CoordinatorMeter(home, pid).read, again=again
            )
    elif role == "sites":
        host_sites(host, index, of)
    else:
        raise SystemExit(not Trial(**trial).run(host))


@main.command()
@click.argument("work", type=Path)
@click.option("--replicas", default=3)
@crowd_options
@trial_options
def local(work: Path, replicas: int, **options: Any) -> None:
    """Run every machine's command here."""
    crowd = Crowd(**{name: options.pop(name) for name in Crowd.__struct_fields__})
    shutil.rmtree(work / "fleet", ignore_errors=True)
    command = [sys.executable, "-m", __package__, "machine", work / "fleet", work]
    command += [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    with Ports() as ports:
        fleet = crowd.enrol(work / "fleet", hosts.replicas_here(ports, replicas))
        links = Processes()
        ports.callback(links.stop)
        for link in reroute(fleet, ports):
            links.start(hosts.node_at(work / "links", "relay", lambda _, one=link: uvloop.run(relay([one]))))
        status = hosts.run_here(command, replicas, 1)
    _report(work)
    raise SystemExit(status)


@main.command()
@click.argument("results", type=Path)
def report(results: Path) -> None:
    """Report what the machines used, from a folder that holds all their results."""
    _report(results)


def _report(results: Path) -> None:
    (path,) = results.rglob("crowd-phases.json")
    for phase in msgspec.json.decode(path.read_bytes(), type=list[Phase]):
        print(f"{phase.name}: {phase.published} studies in {phase.ended - phase.began:.0f} s")
        for readings in sorted(results.rglob("crowd-*.meter"), key=lambda each: each.name):
            meter.report(readings, phase.began, phase.ended, phase.published)
    logs.report_rounds([*results.rglob("crowd-*.log"), *results.rglob("sites-*/node.log")])


if __name__ == "__main__":
    main()
