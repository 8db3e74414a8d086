"""Freezes or slows this machine's sites, on a schedule that every machine works out alike from the seed.

\b
python -m benchmarks.speed.trouble FLEET NAME=PID... --start-at UNIX --seconds 3900 --offline 3 --slow 2

Give `benchmarks.speed` the same start, seed and counts. A site's children are signalled with it.
A frozen site's connections just fall silent. Every site is running again when this ends.
"""

import asyncio
import random
import signal
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

import click
import psutil
from msgspec import Struct

from benchmarks.fleet import Fleet

SPELL_S = 90
SLOW_SHARE = 0.2
"""A slow site runs for this much of every second."""


class Schedule(Struct, frozen=True):
    sites: tuple[str, ...]
    offline: int
    slow: int
    seed: int

    @classmethod
    def of(cls, fleet: Fleet, offline: int, slow: int, seed: int) -> "Schedule":
        return cls(tuple(sorted(site.name for site in fleet.world.sites)), offline, slow, seed)

    def spells(self) -> Iterator[tuple[int, list[str], list[str]]]:
        """When each spell begins, and the frozen and the slow sites, which it draws afresh."""
        draws, at_s = random.Random(self.seed), 0
        while True:
            victims = draws.sample(self.sites, self.offline + self.slow)
            yield at_s, victims[self.slow :], victims[: self.slow]
            at_s += SPELL_S


def families(pids: Mapping[str, int]) -> dict[str, list[psutil.Process]]:
    """Each node with its children. One pass over the machine's processes serves a thousand nodes."""
    names = {pid: name for name, pid in pids.items()}
    found: dict[str, list[psutil.Process]] = {name: [] for name in pids}
    for process in psutil.process_iter(["ppid"]) if pids else ():
        if name := names.get(process.pid) or names.get(process.info["ppid"]):
            found[name].append(process)
    return found


def _signal(victims: Mapping[str, list[psutil.Process]], names: Iterable[str], number: int) -> None:
    for process in (process for name in names for process in victims.get(name, ())):
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


async def afflict(schedule: Schedule, pids: Mapping[str, int], start: float) -> None:
    for at_s, frozen, slow in schedule.spells():
        await asyncio.sleep(start + at_s - time.time())
        here, victims = {name: pids[name] for name in frozen + slow if name in pids}, {}
        try:
            for second in range(max(at_s, int(time.time() - start)), at_s + SPELL_S):
                victims = await asyncio.to_thread(families, here)
                _signal(victims, here, signal.SIGSTOP)
                await asyncio.sleep(1 - SLOW_SHARE)
                _signal(victims, slow, signal.SIGCONT)
                await asyncio.sleep(start + second + 1 - time.time())
        finally:
            _signal(victims, here, signal.SIGCONT)


@click.command(help=__doc__)
@click.argument("folder", type=Path)
@click.argument("sites", nargs=-1, required=True)
@click.option("--start-at", type=float, required=True, help="Unix time.")
@click.option("--seconds", type=float, required=True, help="Counted from the start.")
@click.option("--offline", default=0)
@click.option("--slow", default=0)
@click.option("--seed", default=0)
def main(folder: Path, sites: tuple[str, ...], start_at: float, seconds: float, **counts: int) -> None:
    schedule = Schedule.of(Fleet(folder), **counts)
    pids = {name: int(pid) for name, pid in (site.split("=") for site in sites)}
    if strangers := pids.keys() - schedule.sites:
        raise click.BadParameter(f"the fleet has no site named {min(strangers)}")

    async def run() -> None:
        task = asyncio.create_task(afflict(schedule, pids, start_at))
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        asyncio.get_running_loop().call_later(start_at + seconds - time.time(), task.cancel)
        with suppress(asyncio.CancelledError):
            await task

    asyncio.run(run())


if __name__ == "__main__":
    main()
