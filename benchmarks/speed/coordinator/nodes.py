"""Real coordinator processes with toy statistics, and processes that each play many sites."""

import asyncio
import multiprocessing
import os
import random
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import uvloop

from fedeffect import coordinator
from fedeffect.coordinator import node
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home
from fedeffect.identity.pki import Identity
from fedeffect.identity.roles import Role
from fedeffect.local.ports import LOOPBACK, Ports
from fedeffect.wire import api, network_api, routes, site_api
from fedeffect.wire.dial import Dialler
from fedeffect.wire.endpoint import Rejected
from fedeffect.wire.stream import ANSWERS_AT_ONCE
from tests.coordinator import toy

SITES_A_PROCESS = 125
FOREVER_S = 1e6


@dataclass(frozen=True)
class Habits:
    took_s: float
    failing: float

    def dies(self, site: str) -> bool:
        number = int(site.removeprefix("site-"))
        return int((number + 1) * self.failing) > int(number * self.failing)


def _coordinator(home: Path) -> None:
    os.dup2(os.open(home / "node.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
    node.Workers = lambda ledger, _: toy.ToyCompute(ledger, took_s=0)
    coordinator.serve(home)


async def _site(home: Home, habits: Habits) -> None:
    site, cursor, states = home.path.name, "", {}
    uploads = asyncio.Semaphore(ANSWERS_AT_ONCE)

    async def answer(task: site_api.Task, is_carried: bool) -> None:
        key, parts = (task.study, task.round), {"study": task.study, "round": task.round}
        with suppress(Rejected):
            if not is_carried:
                await dialler.fetch(routes.REQUEST, **parts, request=task.request)
            states[key] = "computing"
            await asyncio.sleep(took_s := random.uniform(0, habits.took_s))
            states[key] = "sending"
            summary = toy.summary_of(site, task.request, 1000)
            async with uploads:
                await dialler.call(
                    routes.SUMMARY, summary, {"computed_s": took_s}, **parts, request=task.request
                )
        del states[key]

    async with Dialler(home, FOREVER_S) as dialler, asyncio.TaskGroup() as group:
        await dialler.call(routes.REGISTER, site_api.Registration(rows=1000, columns=toy.COLUMNS))
        while True:
            in_hand = dict(states)
            activity = tuple(
                site_api.Activity(study=s, round=r, state=state) for (s, r), state in in_hand.items()
            )
            poll = site_api.Poll(cursor=cursor, activity=activity, protocol=api.PROTOCOL, node=site)
            told = await dialler.poll(poll)
            work = msgspec.json.decode(told.body, type=site_api.Work)
            cursor = work.cursor
            if work.tasks and habits.dies(site):
                return
            for task in work.tasks:
                if (key := (task.study, task.round)) not in in_hand | states:
                    states[key] = "queued"
                    group.create_task(answer(task, task.request in told.requests))


def _sites(homes: list[Home], habits: Habits) -> None:
    async def play() -> None:
        await asyncio.gather(*(_site(home, habits) for home in homes))

    uvloop.run(play())


@dataclass
class Nodes:
    analyst: Home
    homes: list[Path]
    coordinators: list[multiprocessing.Process] = field(default_factory=list)
    cores: list[int] = field(default_factory=list)

    def member(self, role: Role) -> Home:
        folder = self.analyst.path.parent
        return Authority(folder / "authority").enrol(folder / role, Identity(role, "probe"))

    def pin(self, process: multiprocessing.Process, place: int) -> None:
        if place < len(self.cores):
            os.sched_setaffinity(process.pid, {self.cores[place]})

    def signal(self, process: multiprocessing.Process, number: int) -> None:
        """To its workers too, as when the whole machine is struck."""
        children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
        for pid in (process.pid, *map(int, children)):
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def cpu_s(self) -> float:
        """What the coordinators' own processes have used, without their workers."""
        stats = (Path(f"/proc/{process.pid}/stat").read_text().split() for process in self.coordinators)
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def memory_mib(self, kind: str = "VmRSS") -> int:
        return max(memory_mib(process.pid, kind) for process in self.coordinators)


def memory_mib(pid: int, kind: str = "VmRSS") -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition(f"{kind}:")[2].split()[0]) >> 10


def lay_out(folder: Path, ports: Ports, replicas: int) -> Nodes:
    addresses = [Replica(f"c{n}", LOOPBACK, ports.claim(), ports.claim()) for n in range(replicas)]
    authority = Authority.create(folder / "authority", Network("bench", tuple(addresses)))
    homes = [authority.enrol(folder / r.name, Identity("coordinator", r.name)).path for r in addresses]
    return Nodes(authority.enrol(folder / "ann", Identity("analyst", "ann")), homes)


async def _confirm(authority: Authority, operator: Home) -> None:
    """The ledger is a restored one, so it serves only on the authority's word."""
    async with Dialler(operator, FOREVER_S) as dialler:
        word = network_api.Confirmation(
            era=(await dialler.call(routes.COORDINATORS)).era, revoked=(), accepts_loss=True
        )
        await dialler.call(
            routes.CONFIRM, msgspec.structs.replace(word, signature=authority.signature(word.signed))
        )


@contextmanager
def started(nodes: Nodes, sites: int, habits: Habits) -> Iterator[float]:
    """Yields the time at which the sites were started."""
    folder = nodes.analyst.path.parent
    authority = Authority(folder / "authority")
    with ExitStack() as stack:

        def start(target: object, *arguments: object) -> multiprocessing.Process:
            process = multiprocessing.get_context("fork").Process(target=target, args=arguments)
            process.start()
            stack.callback(_stop, process)
            return process

        began = time.monotonic()
        nodes.coordinators = [start(_coordinator, home) for home in nodes.homes]
        for place, process in enumerate(nodes.coordinators):
            nodes.pin(process, place)
        uvloop.run(_confirm(authority, authority.enrol(folder / "olga", Identity("operator", "olga"))))
        print(f"first answer after {time.monotonic() - began:.1f} s")
        homes = [authority.enrol(folder / f"site-{n}", Identity("site", f"site-{n}")) for n in range(sites)]
        began = time.monotonic()
        for first in range(0, sites, SITES_A_PROCESS):
            start(_sites, homes[first : first + SITES_A_PROCESS], habits)
        yield began


def _stop(process: multiprocessing.Process) -> None:
    if process.is_alive():
        process.terminate()
        os.kill(process.pid, signal.SIGCONT)
    process.join()
