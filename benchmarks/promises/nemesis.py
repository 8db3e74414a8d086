"""Faults on real processes, on one machine, within what docs/replication.md says is tolerated."""

import asyncio
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import product
from pathlib import Path

import aiohttp

from benchmarks import fleet as fleets
from benchmarks.fleet import Fleet
from benchmarks.promises import run
from benchmarks.promises.links import Links
from fedeffect.local.ports import LOOPBACK, Ports
from fedeffect.wire import api
from fedeffect.wire.home import Home, Replica

PARTITIONS = ("cut", "cut one way", "cut some links")
FAULTS = ("kill", "pause", "freeze", "old disk", "empty disk", "kill all", *PARTITIONS)
"""A pause stops a coordinator's own process; a freeze stops its etcd and its workers too."""
TOO_MUCH = "all disks old"
"""Not tolerated, so it shows that the checker notices a real loss."""


class Node:
    def __init__(self, fleet: Fleet, role: str, name: str) -> None:
        self.name, self.role = name, role
        self.home = fleet.path / "nodes" / name
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        command = [sys.executable, "-m", "fedeffect", self.role, "--home", str(self.home)]
        with self.home.with_suffix(".log").open("ab") as log:
            self._process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0
            )

    def signal(self, number: signal.Signals, *, helpers: bool = False) -> None:
        assert self._process is not None
        if self._process.poll() is not None:
            raise RuntimeError(f"{self.name} ended by itself, with code {self._process.returncode}")
        (os.killpg if helpers else os.kill)(self._process.pid, number)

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


def schedule(faults: int, seed: int) -> list[str]:
    """Every kind of fault comes once before any comes twice."""
    draw = random.Random(seed)
    return [kind for _ in range(faults) for kind in draw.sample(FAULTS, len(FAULTS))][:faults]


async def torment(fleet: Fleet, out: Path, faults: Sequence[str], settings: run.Settings) -> None:
    """Start every node, and record the network while `faults` strike its coordinators in turn."""
    nemesis = Nemesis(fleet, settings)
    try:
        for node in nemesis.nodes:
            fleets.prepare.main([str(fleet.path), node.name, str(node.home)], standalone_mode=False)
        async with nemesis.links:
            await nemesis.links.interpose()
            for node in nemesis.nodes:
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
        self.links = Links({node.name: Home(node.home) for node in self._coordinators})
        self.nodes = self._coordinators + self._sites

    async def strike(self, faults: Sequence[str]) -> None:
        """Returns with everything running."""
        draw = random.Random(self._settings.seed)
        lanes = max(2, len(self._sites) // 8)
        async with asyncio.TaskGroup() as group:
            for lane in range(lanes):
                group.create_task(self._impair(self._sites[lane::lanes], random.Random(draw.random())))
            for kind in faults:
                await self._until_whole()
                await asyncio.sleep(draw.uniform(0, 4))
                victims = draw.sample(self._coordinators, draw.randint(1, len(self._coordinators) // 2))
                if kind in PARTITIONS:
                    await self._partition(kind, {node.name for node in victims}, draw)
                    continue
                struck = self._coordinators if kind in ("kill all", TOO_MUCH) else victims
                kind = "old disk" if kind == TOO_MUCH else kind
                await asyncio.gather(*(self._fault(node, kind, draw.uniform(0.2, 6)) for node in struck))
            self._healed.set()

    async def _partition(self, kind: str, minority: set[str], draw: random.Random) -> None:
        majority = sorted({node.name for node in self._coordinators} - minority)
        outward = [*product(sorted(minority), majority)]
        if kind == "cut some links":
            outward = draw.sample(outward, draw.randint(1, len(outward) - 1))
        inward = [(receiver, sender) for sender, receiver in outward]
        links = draw.choice([outward, inward]) if kind == "cut one way" else outward + inward
        _say(f"{kind}: {', '.join(map(' > '.join, links))}")
        async with self.links.cut(links):
            await asyncio.sleep(draw.uniform(2, 12))
        _say("links: back")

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
        if kind in ("pause", "freeze"):
            node.signal(signal.SIGSTOP, helpers=kind == "freeze")
            try:
                await asyncio.sleep(seconds)
            finally:
                node.signal(signal.SIGCONT, helpers=True)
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
    shutil.copytree(data, copy, ignore=shutil.ignore_patterns("arbiter"))


def _say(text: str) -> None:
    print(f"{time.time():.2f} {text}", file=sys.stderr, flush=True)
