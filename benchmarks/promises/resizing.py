"""Grows, moves and shrinks the coordinators by the manual's commands, with a crash in each change.

Each change is undone afterwards, so a record's coordinators are the same at its start and at its end.
"""

import asyncio
import itertools
import shutil
import signal
import sys
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace

from msgspec import structs

from benchmarks.promises import faults
from benchmarks.promises.faults import Strike
from benchmarks.promises.fleet import Fleet
from benchmarks.promises.nodes import Node
from fedeffect.identity.addresses import Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity

KINDS = ("grow", "move", "shrink")
TRIES = 5
"""The manual says to give a command again if it was cut short."""


class Resizer:
    """`guests` are two machines that serve only while the network is grown. `spare` is a free port."""

    def __init__(
        self,
        fleet: Fleet,
        guests: dict[Node, Replica],
        spare: int,
        until_served_by: Callable[[Sequence[Replica]], Awaitable[None]],
    ) -> None:
        self._fleet, self._guests, self._spare, self._until_served_by = fleet, guests, spare, until_served_by
        self._founders = fleet.home("operator").network().by_name
        self._names = map("guest-{}".format, itertools.count(1))

    async def grow(self, strike: Strike[Node]) -> None:
        """A founder dies while two guests join, and one of those is dead when they are removed."""
        guests = {node: structs.replace(at, name=next(self._names)) for node, at in self._guests.items()}
        await self._join(guests)
        await asyncio.sleep(strike.draw.uniform(0, 4))
        await faults.kill(replace(strike, victims=strike.victims[:1], seconds=strike.seconds / 3))
        await self._until_served_by([*self._founders.values(), *guests.values()])
        await asyncio.sleep(strike.seconds / 3)
        dead, other = guests
        dead.kill()
        await self._change("shrink", *(replica.name for replica in guests.values()))
        other.kill()

    async def shrink(self, strike: Strike[Node]) -> None:
        """The victims run on after their removal, while their readers ask them, and then join as new."""
        pause = faults.freeze(replace(strike, victims=strike.others[:1], seconds=strike.draw.uniform(0, 3)))
        await asyncio.gather(self._change("shrink", *(node.name for node in strike.victims)), pause)
        await asyncio.sleep(strike.seconds)
        for node in strike.victims:
            node.signal(signal.SIGKILL)
            await asyncio.to_thread(node.kill)
        await self.rejoin(strike.victims)

    async def remove(self, founders: Sequence[Node]) -> None:
        await self._change("shrink", *(node.name for node in founders))
        for node in founders:
            await asyncio.to_thread(node.kill)

    async def rejoin(self, founders: Sequence[Node]) -> None:
        await self._join({node: self._founders[node.name] for node in founders})

    async def move(self, strike: Strike[Node]) -> None:
        """To another port with its data, and back without."""
        node = strike.victims[0]
        usual, grant = self._founders[node.name], node.home.with_suffix(".grant")
        away = Replica(usual.name, usual.host, self._spare, self._spare + 1)
        for replica in (away, usual):
            node.signal(signal.SIGKILL)
            await asyncio.to_thread(node.kill)
            await self._change("move", _address(replica), "--out", str(grant))
            await fedeffect("enrol", "accept", str(grant), "--home", str(node.home))
            if replica is usual:
                await asyncio.to_thread(node.swap_disk, None)
            await asyncio.to_thread(node.sync)
            node.start()
            await self._until_served_by([*(self._founders | {node.name: replica}).values()])
            await asyncio.sleep(strike.seconds / 2)

    async def _join(self, newcomers: dict[Node, Replica]) -> None:
        await self._change("grow", *map(_address, newcomers.values()))
        for node, replica in newcomers.items():
            await asyncio.to_thread(self._enrol, node, replica.name)
            node.start()

    def _enrol(self, node: Node, name: str) -> None:
        for path in node.home.glob("*"):
            if path.is_dir():
                shutil.rmtree(path)
            elif path.name != "coordinator.toml":
                path.unlink()
        Authority(self._fleet.path / "authority").enrol(node.home, Identity("coordinator", name))
        node.sync()

    async def _change(self, *words: str) -> None:
        authority, operator = self._fleet.path / "authority", self._fleet.home("operator").path
        await fedeffect("network", *words, "--authority", str(authority), "--home", str(operator))


def _address(replica: Replica) -> str:
    return f"{replica.name}={replica.host}:{replica.port}"


async def fedeffect(*words: str) -> None:
    for _ in range(TRIES):
        process = await asyncio.create_subprocess_exec(sys.executable, "-m", "fedeffect", *words)
        if await process.wait() == 0:
            return
    raise RuntimeError(f"`fedeffect {' '.join(words)}` failed {TRIES} times")
