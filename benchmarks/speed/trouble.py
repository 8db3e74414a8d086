"""Sites that are offline or slow, and a coordinator that dies at the peak."""

import asyncio
import os
import random
import signal
from collections.abc import Iterable, Sequence

from benchmarks.speed.machine import Machine
from benchmarks.speed.traffic import Arrival

SPELL_S = 90
SLOW_SHARE = 0.2
"""A slow site runs for this much of every second."""
PEAK_S = 60.0


def _signal(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        os.kill(pid, number)


async def afflict(machine: Machine, offline: int, slow: int, seed: int) -> None:
    """Each spell draws its victims afresh. An offline site is frozen, so its connections just fall silent."""
    draws = random.Random(seed)
    while True:
        victims = draws.sample(list(machine.sites.values()), offline + slow)
        try:
            for _ in range(SPELL_S):
                _signal(victims, signal.SIGSTOP)
                await asyncio.sleep(1 - SLOW_SHARE)
                _signal(victims[:slow], signal.SIGCONT)
                await asyncio.sleep(SLOW_SHARE)
        finally:
            _signal(victims, signal.SIGCONT)


async def kill_at_peak(machine: Machine, plan: Sequence[Arrival]) -> None:
    """Three seconds after the last arrival of the busiest minute. It never comes back."""
    times = [arrival.at_s for arrival in plan]
    await asyncio.sleep(3 + max(times, key=lambda end: sum(end - PEAK_S < at <= end for at in times)))
    machine.kill_a_coordinator()
