"""Relays in front of replicas' ports, which can delay, narrow, stall or cut one machine's link."""

import asyncio
import math
import random
import socket
import struct
import sys
import threading
from collections import defaultdict
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from time import monotonic

from fedeffect.ledger.tasks import Tasks

FRONT, BEHIND = "127.0.0.1", "127.0.0.2"
RESEND_S = 0.2  # TCP's first wait for a lost packet
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, ANY = 4, 20, 1, -1


@dataclass(frozen=True)
class Link:
    one_way_s: float = 0.0
    bytes_a_second: float = math.inf
    loss: float = 0.0
    is_cut: bool = False
    window: int = 0
    """The chunks of 64 KiB that a connection may have in flight, as TCP would limit them. 0 is no limit."""


class Links:
    """`pids` gives each machine's process, by its name."""

    def __init__(self, pids, usual, behind):
        self._behind, self.carried = behind, 0
        self._pids, self.usual, self.faulty = pids, usual, {}
        self._random, self._free_at = random.Random(0), defaultdict(float)

    async def slow_down(self, name, one_way_s):
        """By steps, so that it never falls silent."""
        for step in range(1, 31):
            self.faulty[name] = Link(max(one_way_s * step / 30, self.usual.one_way_s))
            await asyncio.sleep(0.1)

    async def delivered_to(self, name):
        """Waits until what has been sent to this machine has arrived, and returns that time."""
        at = max(self._free_at[name, True], monotonic())
        await asyncio.sleep(at - monotonic())
        return at

    def _caller(self, writer):
        link = f"socket:[{_inode(writer.get_extra_info('peername'), writer.get_extra_info('sockname'))}]"
        for name, pid in self._pids().items():
            with suppress(OSError):
                if _holds(pid, link):
                    return name
        return None

    async def _carry(self, ends, is_inward, reader, writer):
        flight = asyncio.Queue(self.usual.window)

        def faulty():
            return next((name for name in ends if name in self.faulty), None)

        async def deliver():
            while True:
                due, data = await flight.get()
                await asyncio.sleep(due - monotonic())
                while self.faulty.get(faulty(), self.usual).is_cut:
                    await asyncio.sleep(0.05)
                if not data:
                    raise ConnectionResetError
                writer.write(data)

        async with asyncio.TaskGroup() as group:
            group.create_task(deliver())
            while True:
                data = await reader.read(1 << 16)
                link, way = (
                    self.faulty.get(faulty(), self.usual),
                    (faulty(), is_inward == (faulty() == ends[0])),
                )
                self._free_at[way] = max(self._free_at[way], monotonic()) + len(data) / link.bytes_a_second
                self.carried += len(data)
                stall_s = 0.0
                while self._random.random() < link.loss:
                    stall_s = 2 * stall_s + RESEND_S
                await flight.put((self._free_at[way] + link.one_way_s + stall_s, data))
                if not data:
                    return

    async def relay(self, name, port, is_private, reader, writer):
        ends = [name, self._caller(writer)] if is_private else [name]
        with closing(writer):
            try:
                far_reader, far_writer = await asyncio.open_connection(self._behind, port)
                with closing(far_writer):
                    async with asyncio.TaskGroup() as group:
                        group.create_task(self._carry(ends, True, reader, far_writer))
                        group.create_task(self._carry(ends, False, far_reader, writer))
            except* OSError:
                pass


@asynccontextmanager
async def relayed(pids, private, public=(), usual=Link(), front=FRONT, behind=BEHIND):
    """`private` and `public` pair names with ports. Only other machines of `pids` call the private ones."""
    links, listening, over = Links(pids, usual, behind), threading.Event(), threading.Event()

    async def serve():
        tasks = Tasks()

        def accept(*arguments):
            tasks.spawn(links.relay(*arguments))

        async with AsyncExitStack() as stack:
            stack.push_async_callback(tasks.close)
            for name, port in (*private, *public):
                server = await asyncio.start_server(
                    partial(accept, name, port, (name, port) in private), front, port
                )
                stack.callback(server.close)
            listening.set()
            await asyncio.to_thread(over.wait)

    # On a thread, or the test's own waits for its disk would cut every link at once.
    serving = asyncio.create_task(asyncio.to_thread(asyncio.run, serve()))
    try:
        await asyncio.to_thread(listening.wait, 30)
        yield links
    finally:
        over.set()
        await serving


def _inode(source, target):
    """That of one TCP socket, by sock_diag(7). Listing the machine's sockets would hold up the relays."""
    ends = struct.pack("!HH16s16s", source[1], target[1], *map(socket.inet_aton, (source[0], target[0])))
    query = struct.pack("=BBxxi36sIq", socket.AF_INET, socket.IPPROTO_TCP, ANY, ends, 0, ANY)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("=IHH8x", 16 + len(query), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST) + query)
        return int.from_bytes(kernel.recv(4096)[84:88], sys.byteorder)


def _holds(pid, link):
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            if descriptor.readlink().name == link:
                return True
    return False
