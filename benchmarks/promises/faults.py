"""Each kind of fault. One call strikes the victims, and returns once all are running again."""

import asyncio
import random
import signal
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AsyncExitStack
from dataclasses import dataclass, replace
from itertools import product
from typing import Generic, TypeVar

from benchmarks.promises.nodes import Host, Node

N = TypeVar("N", bound=Node, covariant=True)

SKEWS_S = (-1800, -45, 0, 45, 1800, 86_400)


@dataclass(frozen=True)
class Strike(Generic[N]):
    """`others` are the coordinators that are not victims."""

    victims: Sequence[N]
    others: Sequence[N]
    seconds: float
    draw: random.Random


async def kill(strike: Strike[Node], mend: Callable[[Node], None] | None = None) -> None:
    for node in strike.victims:
        node.signal(signal.SIGKILL)
    await asyncio.sleep(strike.seconds)
    for node in strike.victims:
        await asyncio.to_thread(node.kill)
        if mend or node.role == "coordinator":
            await asyncio.to_thread(mend or Node.keep_disk, node)
    for node in strike.victims:
        node.start()


async def old_disk(strike: Strike[Node]) -> None:
    """A node comes back with the disk that it had when it was last killed, or before it first ran."""
    await kill(strike, lambda node: node.swap_disk(node.old_disk))


async def empty_disk(strike: Strike[Node]) -> None:
    await kill(strike, lambda node: node.swap_disk(None))


async def stale_restore(strike: Strike[Node]) -> None:
    """A coordinator is restored from a backup that lacks the last seconds' writes."""
    await asyncio.gather(*(asyncio.to_thread(node.back_up) for node in strike.victims))
    await asyncio.sleep(strike.seconds)
    await kill(replace(strike, seconds=0), Node.restore)


async def folder_away(strike: Strike[Node]) -> None:
    """A running coordinator's data folder is moved, and it is then restarted without it."""
    for node in strike.victims:
        (node.home / "data").rename(node.home / f"discarded-{time.monotonic_ns()}")
    await asyncio.sleep(strike.seconds)
    await empty_disk(replace(strike, seconds=0))


async def pause(strike: Strike[Node], *, helpers: bool = False) -> None:
    for node in strike.victims:
        node.signal(signal.SIGSTOP, helpers=helpers)
    try:
        await asyncio.sleep(strike.seconds)
    finally:
        for node in strike.victims:
            node.signal(signal.SIGCONT, helpers=True)


async def freeze(strike: Strike[Node]) -> None:
    """A pause that stops a coordinator's workers too."""
    await pause(strike, helpers=True)


async def kill_helper(strike: Strike[Node]) -> None:
    """A site's helper, or a coordinator's workers, die, and so does any that replaces them."""
    for _ in range(1 + int(strike.seconds)):
        for node in strike.victims:
            node.signal_children(signal.SIGKILL)
        await asyncio.sleep(1)


async def pause_helper(strike: Strike[Node]) -> None:
    for node in strike.victims:
        node.signal_children(signal.SIGSTOP)
    try:
        await asyncio.sleep(strike.seconds)
    finally:
        for node in strike.victims:
            node.signal_children(signal.SIGCONT)


async def refresh(strike: Strike[Node]) -> None:
    await asyncio.gather(*(asyncio.to_thread(node.refresh_table) for node in strike.victims))
    await asyncio.sleep(strike.seconds)


async def damage(strike: Strike[Node]) -> None:
    """Blocks of a running site's snapshots and working files turn to zeros, a few each second."""
    for _ in range(1 + int(strike.seconds)):
        for node in strike.victims:
            await asyncio.to_thread(node.zero_blocks, strike.draw)
        await asyncio.sleep(1)


async def old_record(strike: Strike[Node]) -> None:
    """A site comes back with the record that it had at the last such fault, or with none."""
    await kill(strike, Node.swap_record)


async def table_away(strike: Strike[Node]) -> None:
    tables = [node.home / "table" for node in strike.victims]
    away = [table.rename(table.with_suffix(".away")) for table in tables]
    try:
        await asyncio.sleep(strike.seconds)
    finally:
        for moved, table in zip(away, tables, strict=True):
            moved.rename(table)


async def power_loss(strike: Strike[Host], *, replaced: bool = False) -> None:
    async def lose(host: Host) -> None:
        async with host.unplugged():
            await asyncio.gather(host.cut_power(), asyncio.sleep(strike.seconds))
            if replaced:
                await asyncio.to_thread(host.swap_disk, None)
        host.start()

    await asyncio.gather(*map(lose, strike.victims))


async def lost_machine(strike: Strike[Host]) -> None:
    await power_loss(strike, replaced=True)


async def unplug(strike: Strike[Host]) -> None:
    async with AsyncExitStack() as stack:
        for host in strike.victims:
            await stack.enter_async_context(host.unplugged())
        await asyncio.sleep(strike.seconds)


async def cut(strike: Strike[Host]) -> None:
    """From the other coordinators only, so clients and sites still reach the victims."""
    await _drop([*product(strike.victims, strike.others), *product(strike.others, strike.victims)], strike)


async def cut_one_way(strike: Strike[Host]) -> None:
    sides = strike.draw.sample([strike.victims, strike.others], 2)
    await _drop([*product(sides[0], sides[1])], strike)


async def cut_some_links(strike: Strike[Host]) -> None:
    links = [*product(strike.victims, strike.others)]
    links = strike.draw.sample(links, strike.draw.randint(1, len(links) - 1))
    await _drop(links + [(receiver, sender) for sender, receiver in links], strike)


async def packet_loss(strike: Strike[Host]) -> None:
    match = f"numgen random mod 100 < {strike.draw.choice([5, 15, 30])}"
    async with AsyncExitStack() as stack:
        for host in strike.victims:
            await stack.enter_async_context(host.dropping(match))
        await asyncio.sleep(strike.seconds)


async def slow_disk(strike: Strike[Host]) -> None:
    """Every write blocks, but for a moment after each stall."""
    stall_s = strike.draw.choice([0.3, 1.0, 3.0])
    for _ in range(1 + int(strike.seconds / stall_s)):
        await asyncio.gather(*(host.stall_disk(stall_s) for host in strike.victims))


async def full_disk(strike: Strike[Host]) -> None:
    await asyncio.gather(*(host.fill_disk(strike.seconds) for host in strike.victims))


async def clock_jump(strike: Strike[Host]) -> None:
    """The clocks stay wrong afterwards."""
    for host in strike.victims:
        host.set_clock(strike.draw.choice(SKEWS_S))
    await asyncio.sleep(strike.seconds)


async def _drop(links: list[tuple[Host, Host]], strike: Strike[Host]) -> None:
    senders: dict[Host, list[str]] = {}
    for sender, receiver in links:
        senders.setdefault(receiver, []).append(f"ip saddr {sender.address}")
    async with AsyncExitStack() as stack:
        await asyncio.gather(*(stack.enter_async_context(h.dropping(*m)) for h, m in senders.items()))
        await asyncio.sleep(strike.seconds)


Fault = Callable[..., Awaitable[None]]

ON_LOOPBACK: dict[str, Fault] = {
    "kill": kill,
    "pause": pause,
    "freeze": freeze,
    "old-disk": old_disk,
    "empty-disk": empty_disk,
    "kill-all": kill,
    "stale-restore": stale_restore,
    "folder-away": folder_away,
    "kill-helper": kill_helper,
    "pause-helper": pause_helper,
}
ON_HOSTS: dict[str, Fault] = ON_LOOPBACK | {
    "power-loss": power_loss,
    "power-loss-all": power_loss,
    "lost-machine": lost_machine,
    "unplug": unplug,
    "cut": cut,
    "cut-one-way": cut_one_way,
    "cut-some-links": cut_some_links,
    "packet-loss": packet_loss,
    "slow-disk": slow_disk,
    "slow-disk-all": slow_disk,
    "full-disk": full_disk,
    "full-disk-all": full_disk,
    "clock-jump": clock_jump,
}
TOO_MUCH = "old-disk-all"
"""Not tolerated, so it shows that the checker notices a real loss."""
ONLY_AT_SITES: dict[str, Fault] = {
    "refresh": refresh,
    "damage": damage,
    "old-record": old_record,
    "table-away": table_away,
}
FAULTS = ON_HOSTS | ONLY_AT_SITES | {TOO_MUCH: old_disk}
_OF_ANY_SITE = (
    "kill",
    "pause",
    "power-loss",
    "unplug",
    "packet-loss",
    "slow-disk",
    "full-disk",
    "table-away",
)
OF_SITES = (*_OF_ANY_SITE, "old-record", "empty-disk", "damage")
OF_BUSY_SITES = (*_OF_ANY_SITE, "freeze", "kill-helper", "pause-helper", "refresh")
"""No empty or damaged disk: a site that has neither a study's table nor a sound copy of it must decline."""
