"""Faults on real processes, on one machine, within what docs/replication.md says is tolerated."""

import asyncio
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import aiohttp

from benchmarks import fleet as fleets
from benchmarks.fleet import Fleet
from benchmarks.promises import run
from fedeffect.local.ports import LOOPBACK, Ports
from fedeffect.wire import api
from fedeffect.wire.home import Replica

FAULTS = ("kill", "pause", "old disk", "empty disk", "kill all")


class Node:
    def __init__(self, fleet: Fleet, role: str, name: str) -> None:
        self.name, self.role = name, role
        self.home = fleet.path / "nodes" / name
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        command = [sys.executable, "-m", "fedeffect", self.role, "--home", str(self.home)]
        with self.home.with_suffix(".log").open("ab") as log:
            self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def signal(self, number: signal.Signals) -> None:
        assert self._process is not None
        if self._process.poll() is not None:
            raise RuntimeError(f"{self.name} ended by itself, with code {self._process.returncode}")
        self._process.send_signal(number)

    def kill(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._process.wait()

    def swap_disk(self, other: Path | None) -> None:
        """Renaming, since a dead node's helpers may take a moment to stop writing."""
        discarded = (self.home / "data").rename(self.home / f"discarded-{time.monotonic_ns()}")
        if other:
            shutil.copytree(other, self.home / "data")
        shutil.rmtree(discarded, ignore_errors=True)


@contextmanager
def local_fleet(folder: Path, scenario: str, scale: float, coordinators: int) -> Iterator[Fleet]:
    with Ports() as ports:
        first = ports.claim()
        while any(ports.claim(port) != port for port in range(first + 1, first + 3 * coordinators)):
            first = ports.claim()
        hosts = ",".join([LOOPBACK] * coordinators)
        options = [f"--coordinators={hosts}", f"--port={first}", f"--scale={scale}", "--analysts=5"]
        fleets.plan.main([str(folder), scenario, *options], standalone_mode=False)
        yield Fleet(folder)


async def torment(fleet: Fleet, out: Path, faults: int, settings: run.Settings) -> None:
    """Start every node, and record the network while `faults` strike its coordinators in turn."""
    nemesis = Nemesis(fleet, settings)
    try:
        for node in nemesis.nodes:
            fleets.prepare.main([str(fleet.path), node.name, str(node.home)], standalone_mode=False)
            node.start()
        await run.record(fleet, out, lambda: nemesis.strike(faults), settings)
        for node in nemesis.nodes:
            node.signal(signal.SIGCONT)  # raises if it has crashed
    finally:
        for node in nemesis.nodes:
            node.kill()


class Nemesis:
    def __init__(self, fleet: Fleet, settings: run.Settings) -> None:
        self._operator = fleet.home("operator")
        self._replicas = self._operator.network().coordinators
        self._coordinators = [Node(fleet, "coordinator", replica.name) for replica in self._replicas]
        self._sites = [Node(fleet, "site", site.name) for site in fleet.world.sites]
        self._settings = settings
        self._healed = asyncio.Event()
        self.nodes = self._coordinators + self._sites

    async def strike(self, faults: int) -> None:
        """Every kind of fault comes once before any comes twice. Returns with everything running."""
        draw = random.Random(self._settings.seed)
        lanes = max(2, len(self._sites) // 8)
        async with asyncio.TaskGroup() as group:
            for lane in range(lanes):
                group.create_task(self._impair(self._sites[lane::lanes], random.Random(draw.random())))
            kinds = [kind for _ in range(faults) for kind in draw.sample(FAULTS, len(FAULTS))]
            for kind in kinds[:faults]:
                await self._until_whole()
                await asyncio.sleep(draw.uniform(0, 4))
                victims = draw.sample(self._coordinators, draw.randint(1, len(self._coordinators) // 2))
                struck = self._coordinators if kind == "kill all" else victims
                await asyncio.gather(*(self._fault(node, kind, draw.uniform(0.2, 6)) for node in struck))
            self._healed.set()

    async def _impair(self, sites: list[Node], draw: random.Random) -> None:
        while not self._healed.is_set():
            kind = draw.choice(["kill", "pause", "pause", "empty disk"])
            await self._fault(draw.choice(sites), kind, draw.uniform(0.5, 14))
            await asyncio.sleep(draw.uniform(0, 4))

    async def _fault(self, node: Node, kind: str, seconds: float) -> None:
        """An old disk is the one that the node had when it was last killed, before it served again."""
        old = node.home / "old"
        if kind == "old disk" and not old.exists():
            await self._fault(node, "kill", 0)
            await self._until_whole()
            await asyncio.sleep(seconds)
        _say(f"{node.name}: {kind}")
        if kind == "pause":
            node.signal(signal.SIGSTOP)
            await asyncio.sleep(seconds)
            node.signal(signal.SIGCONT)
        else:
            node.signal(signal.SIGKILL)
            await asyncio.to_thread(node.kill)
            await asyncio.sleep(seconds)
            if kind.endswith("disk") and (node.home / "data").exists():
                await asyncio.to_thread(node.swap_disk, old if kind == "old disk" else None)
            elif node.role == "coordinator":
                await asyncio.to_thread(_keep, node.home / "data", old)
            node.start()
        _say(f"{node.name}: back")

    async def _until_whole(self) -> None:
        """A disk counts as damaged until its coordinator serves, so the next fault waits for that."""
        connector = aiohttp.TCPConnector(ssl=self._operator.client_context())
        async with aiohttp.ClientSession(connector=connector) as session:

            async def serves(replica: Replica) -> bool:
                try:
                    async with session.get(replica.url + api.HEALTH.path) as response:
                        return len((await response.json()).get("reachable", ())) == len(self._replicas)
                except aiohttp.ClientError:
                    return False

            async with asyncio.timeout(self._settings.patience_s):
                while not all(await asyncio.gather(*map(serves, self._replicas))):
                    await asyncio.sleep(0.2)
        _say("every coordinator serves")


def _keep(data: Path, copy: Path) -> None:
    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(data, copy, ignore=shutil.ignore_patterns("*etcd*", "arbiter*"))


def _say(text: str) -> None:
    print(f"{time.time():.2f} {text}", file=sys.stderr, flush=True)
