"""What the trials that run on separate machines have in common. The machines share only a fleet's folder."""

import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import click
import psutil

from benchmarks.promises.fleet import Fleet
from benchmarks.speed.trouble import family
from fedeffect import coordinator
from fedeffect.identity.addresses import Replica
from fedeffect.identity.home import Home
from fedeffect.local.network import prepare_to_fork
from fedeffect.local.ports import LOOPBACK, Ports
from fedeffect.local.processes import NodeProcess, Processes

Command = Callable[..., None]
Decorator = Callable[[Command], Command]


def together(*options: Decorator) -> Decorator:
    def decorate(command: Command) -> Command:
        for option in reversed(options):
            command = option(command)
        return command

    return decorate


plan_options = together(
    click.argument("fleet", type=Path),
    click.option("--coordinators", required=True, help="Their hosts, separated by commas."),
    click.option("--port", default=7443, help="The first of the ports to use, three for each coordinator."),
)
machine_options = together(
    click.argument("fleet", type=Path),
    click.argument("work", type=Path),
    click.option("--role", type=click.Choice(["coordinator", "sites", "client"]), required=True),
    click.option("--index", default=0, help="Among the machines of that role, from 0."),
    click.option("--of", default=1, help="The machines that hold sites."),
    click.option("--out", type=Path, help="For logs and results. Unless given, WORK."),
)


def replicas_at(hosts: str, port: int) -> tuple[Replica, ...]:
    return tuple(
        Replica(f"coordinator-{at + 1}", host, *range(port + 3 * at, port + 3 * at + 2))
        for at, host in enumerate(hosts.split(","))
    )


def replicas_here(ports: Ports, count: int = 3) -> tuple[Replica, ...]:
    names = (f"coordinator-{at + 1}" for at in range(count))
    return tuple(Replica(name, LOOPBACK, ports.claim(), ports.claim()) for name in names)


@dataclass(frozen=True)
class Host:
    fleet: Fleet
    work: Path
    out: Path
    case: str

    def result(self, name: str) -> Path:
        self.out.mkdir(parents=True, exist_ok=True)
        return self.out.absolute() / f"{self.case}-{name}"

    def fresh_home(self, name: str) -> Path:
        """Its log is a link, so that a node which is started again writes to the same file."""
        home = self.work / "homes" / name
        shutil.rmtree(home, ignore_errors=True)
        shutil.copytree(self.fleet.home(name).path, home)
        log = self.result(f"{name}.log")
        log.write_bytes(b"")
        (home / "node.log").symlink_to(log)
        return home

    @contextmanager
    def coordinating(
        self, index: int, settings: str = "", *, again: bool = False
    ) -> Iterator[tuple[Home, int]]:
        """Yields a coordinator's home and process id, and kills it afterwards. It is new, unless `again`."""
        name = self.fleet.home("operator").network().coordinators[index].name
        home = self.work / "homes" / name
        if not again:
            coordinator.found(self.fresh_home(name))
        (home / "coordinator.toml").write_text(settings)
        prepare_to_fork("coordinator")
        with until_stopped() as (processes, pids):
            pids[home.name] = processes.start(node_at(home, "coordinator", coordinator.serve))
            yield Home(home), pids[home.name]


def node_at(home: Path, role: str, serve: Callable[[Path], object]) -> NodeProcess:
    return NodeProcess(home.name, role, home, Home(home).data, home / "node.log", serve)


@contextmanager
def until_stopped() -> Iterator[tuple[Processes, dict[str, int]]]:
    """SIGTERM ends the nodes, whose process ids go in the dictionary."""
    pids: dict[str, int] = {}
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        yield Processes(), pids
    finally:
        for process in [each for pid in pids.values() for each in family(pid)]:
            with suppress(psutil.Error):
                process.kill()


def run_here(command: Sequence[str | os.PathLike[str]], coordinators: int, site_machines: int) -> int:
    """Runs a `machine` command in every role, and gives the client's exit code."""
    parts = [("coordinator", at) for at in range(coordinators)]
    parts += [("sites", at) for at in range(site_machines)]
    machines = [
        subprocess.Popen([*command, f"--role={role}", f"--index={at}", f"--of={site_machines}"])
        for role, at in parts
    ]
    try:
        return subprocess.call([*command, "--role=client"])
    finally:
        for each in machines:
            each.terminate()
        for each in machines:
            each.wait()
