"""A whole fleet on this machine, with each node pinned to its share of the cores."""

import os
import signal
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.promises.fleet import Fleet
from benchmarks.speed.links import Link, relay
from benchmarks.speed.trouble import family
from fedeffect import coordinator, site
from fedeffect.client.progress import Steps
from fedeffect.data.sources.source import Source
from fedeffect.identity.home import write_toml
from fedeffect.local.network import prepare_to_fork, wait_until_ready
from fedeffect.local.ports import Ports
from fedeffect.local.processes import NodeProcess, Processes
from fedeffect.site.access.policy import open_policy
from fedeffect.site.home import SiteHome

COORDINATORS_SHARE = 6 / 32


@dataclass(frozen=True)
class Cores:
    load: list[int]
    relay: list[int]
    coordinators: list[int]
    sites: list[int]

    @classmethod
    def divide(cls) -> "Cores":
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) < 8:
            return cls(cores, cores, cores, cores)
        first_site = 2 + round(COORDINATORS_SHARE * len(cores))
        return cls(cores[:1], cores[1:2], cores[2:first_site], cores[first_site:])

    def seat(self, rows: Mapping[str, int], each: int) -> dict[str, list[int]]:
        """Largest site first, each on the cores that hold fewest rows so far."""
        held = {tuple(self.sites[at : at + each]): 0 for at in range(0, len(self.sites) - each + 1, each)}
        seats = {}
        for name in sorted(rows, key=rows.__getitem__, reverse=True):
            emptiest = min(held, key=held.__getitem__)
            held[emptiest] += rows[name]
            seats[name] = list(emptiest)
        return seats


@dataclass(frozen=True)
class Machine:
    cores: Cores
    sites: dict[str, int]
    coordinators: dict[str, int]
    """Process ids, by name."""

    def kill_a_coordinator(self) -> None:
        os.kill(self.coordinators.popitem()[1], signal.SIGKILL)

    def cpu_s(self) -> dict[str, float]:
        """With each node's workers, living or ended. A crash loses a site's."""
        nodes = (self.sites | self.coordinators).items()
        return {name: sum(sum(process.cpu_times()[:4]) for process in family(pid)) for name, pid in nodes}

    def peak_mib(self) -> dict[str, float]:
        def peak_kib(process: psutil.Process) -> int:
            return int(Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2].split()[0])

        nodes = (self.sites | self.coordinators).items()
        return {name: sum(map(peak_kib, family(pid))) / 1024 for name, pid in nodes}


def _pinned(cores: list[int], serve: Callable[[Path], object], home: Path) -> None:
    os.sched_setaffinity(0, cores)
    serve(home)


def pinned_node(
    fleet: Fleet, name: str, role: str, cores: list[int], serve: Callable[[Path], object]
) -> NodeProcess:
    home = fleet.home(name)
    return NodeProcess(
        name, role, home.path, home.data, home.path / "node.log", partial(_pinned, cores, serve)
    )


def _reroute(home: SiteHome, ports: Ports) -> Link:
    network = home.network()
    relayed = tuple(replace(replica, port=ports.claim()) for replica in network.coordinators)
    write_toml(home.path / "network.toml", replace(network, coordinators=relayed))
    return Link({near.port: far.port for near, far in zip(relayed, network.coordinators, strict=True)})


@contextmanager
def started(
    fleet: Fleet, tables: Mapping[str, Path], ports: Ports, site_cores: int, far: bool
) -> Iterator[Machine]:
    """Yields once every site has read its table. This forks, so call it before any thread starts."""
    cores, homes = Cores.divide(), {name: SiteHome(fleet.home(name).path) for name in tables}
    prepare_to_fork("coordinator")
    prepare_to_fork("site")
    with ExitStack() as stack:
        processes = Processes()
        stack.callback(processes.stop)
        stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        machine = Machine(cores, {}, {})
        for replica in fleet.home("operator").network().coordinators:
            coordinator.found(fleet.home(replica.name).path)
            node = pinned_node(fleet, replica.name, "coordinator", cores.coordinators, coordinator.serve)
            machine.coordinators[replica.name] = processes.start(node)
        if far:
            links = [_reroute(home, ports) for home in homes.values()]
            processes.start(
                pinned_node(fleet, "links", "relay", cores.relay, lambda _: uvloop.run(relay(links)))
            )
        for name, seat in cores.seat({s.name: s.rows for s in fleet.world.sites}, site_cores).items():
            homes[name].configure(Source(path=str(tables[name].absolute())), open_policy())
            node = pinned_node(fleet, name, "site", seat, site.serve)
            machine.sites[name] = processes.start(node, waits_its_turn=True)
        os.sched_setaffinity(0, cores.load)
        with Steps() as steps:
            wait_until_ready(fleet.home("operator").path, processes, len(cores.sites), steps)
        try:
            yield machine
        finally:
            for pid in set(machine.sites.values()) - processes.running.keys():  # started again after a crash
                os.kill(pid, signal.SIGKILL)
