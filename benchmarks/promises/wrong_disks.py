"""Disks from another history: from before the network grew, from a drill, or from another network.

Each fault ends with a restart of every coordinator in turn, since one may still answer from memory.
"""

import asyncio
import shutil
import signal
from collections.abc import Awaitable, Callable
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.promises.faults import Strike
from benchmarks.promises.nodes import Node
from benchmarks.promises.resizing import Resizer, fedeffect
from fedeffect import ledger
from fedeffect.coordinator.cluster.home_record import ledger_folder, network_name
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity

KINDS = ("lone-folder", "lone-home", "foreign-folder", "drill-folder")
TRIES, TRY_S = 3, 4.0
"""Which store is weighed first is a race, so a wrong folder is started several times."""


class WrongDisks:
    def __init__(self, resizer: Resizer, until_whole: Callable[[], Awaitable[None]]) -> None:
        self._resizer, self._until_whole = resizer, until_whole

    async def lone_folder(self, strike: Strike[Node], part: str = "data") -> None:
        """The network shrinks to one and grows again. That one then gets back its data of when it was alone,
        while the others are in their first run."""
        node, *rest = *strike.victims, *strike.others
        with TemporaryDirectory() as scratch:
            await self._resizer.remove(rest)
            await _stop(node)
            copy = shutil.copytree(node.home / part, Path(scratch, "copy"), ignore=_SCRATCH)
            node.start()
            await self._resizer.rejoin(rest)
            await self._until_whole()
            await asyncio.sleep(strike.seconds)
            for _ in range(TRIES):
                await _stop(node)
                await asyncio.to_thread(_put_back, copy, node.home / part)
                await asyncio.to_thread(node.sync)
                node.start()
                await self._until_whole()
        await self._restart_in_turn(strike)

    async def lone_home(self, strike: Strike[Node]) -> None:
        await self.lone_folder(strike, ".")

    async def foreign_folder(self, strike: Strike[Node], *, adopted: bool = False) -> None:
        """A coordinator runs on the folder of a trial network of one, until that is moved away."""
        node = strike.victims[0]
        with TemporaryDirectory() as scratch:
            trial = Authority.create(
                Path(scratch, "authority"), Network("trial", (Replica(node.name, "::1"),))
            )
            home = trial.enrol(Path(scratch, "home"), Identity("coordinator", node.name))
            if adopted:
                await asyncio.to_thread(node.back_up)
            seed = ["restore", str(node.home.with_suffix(".backup")), "--adopt"] if adopted else ["found"]
            await fedeffect("coordinator", *seed, "--home", str(home.path))
            config = ledger.LedgerConfig(
                folder=ledger_folder(home), name=node.name, network=network_name(home)
            )
            async with ledger.open_ledger(config):
                await asyncio.sleep(strike.seconds)
            for disk in (*[home.data] * TRIES, None):
                await _stop(node)
                await asyncio.to_thread(node.swap_disk, disk)
                node.start()
                await asyncio.sleep(TRY_S if disk else 0)
        await self._restart_in_turn(strike)

    async def drill_folder(self, strike: Strike[Node]) -> None:
        await self.foreign_folder(strike, adopted=True)

    async def _restart_in_turn(self, strike: Strike[Node]) -> None:
        for node in (*strike.others, *strike.victims):
            await self._until_whole()
            await _stop(node)
            node.start()


_SCRATCH = shutil.ignore_patterns("lost+found")


async def _stop(node: Node) -> None:
    node.signal(signal.SIGKILL, helpers=True)
    await asyncio.to_thread(node.kill)


def _put_back(copy: Path, folder: Path) -> None:
    """Within the folder, which may be a mount."""
    for path in folder.iterdir():
        shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink()
    shutil.copytree(copy, folder, dirs_exist_ok=True)
