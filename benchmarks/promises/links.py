"""Partitions on one machine: each coordinator dials the others' ledgers through relays that can stall.

Their etcd members must agree on each other's addresses, so those links stay whole.
"""

import asyncio
from collections.abc import AsyncIterator, Iterable, Mapping
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from functools import partial
from itertools import permutations

from msgspec.structs import replace

from fedeffect.local.ports import LOOPBACK, Ports
from fedeffect.wire.home import Home, Replica, write_toml

Link = tuple[str, str]
"""A sender and a receiver."""


class Links(AsyncExitStack):
    def __init__(self, homes: Mapping[str, Home]) -> None:
        super().__init__()
        self._homes = homes
        self._whole = {link: asyncio.Event() for link in permutations(homes, 2)}
        for whole in self._whole.values():
            whole.set()

    async def interpose(self) -> None:
        """Point each home at its own relays, before its coordinator starts."""
        ports = self.enter_context(Ports())
        for name, home in self._homes.items():
            replicas = []
            for replica in home.network().coordinators:
                if replica.name != name:
                    port = ports.claim()
                    server = await asyncio.start_server(partial(self._relay, name, replica), LOOPBACK, port)
                    self.callback(server.close)
                    replica = replace(replica, peer_port=port)
                replicas.append(replica)
            write_toml(home.path / "network.toml", replace(home.network(), coordinators=tuple(replicas)))

    @asynccontextmanager
    async def cut(self, links: Iterable[Link]) -> AsyncIterator[None]:
        """What is sent meanwhile arrives afterwards, as when TCP sends it again."""
        events = [self._whole[link] for link in links]
        for whole in events:
            whole.clear()
        try:
            yield
        finally:
            for whole in events:
                whole.set()

    async def _relay(
        self, caller: str, callee: Replica, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            answers, onward = await asyncio.open_connection(callee.host, callee.peer_port)
            await asyncio.gather(
                self._pass_on((caller, callee.name), reader, onward),
                self._pass_on((callee.name, caller), answers, writer),
            )

    async def _pass_on(self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError):
            while chunk := await reader.read(1 << 18):
                await self._whole[link].wait()
                writer.write(chunk)
                await writer.drain()
