"""Puts a replica together with real disks and sockets."""

import asyncio
import socket
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, closing
from random import SystemRandom

from msgspec.structs import replace

from fedeffect.ledger.config import LedgerConfig, Peer
from fedeffect.ledger.errors import LedgerError, Unavailable
from fedeffect.ledger.files import FileFolder
from fedeffect.ledger.folder import FILES, locked, open_store
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.network import HttpTransport, dial, listen
from fedeffect.ledger.replica import RETRY_S, Replica
from fedeffect.ledger.store import Origin, Store
from fedeffect.ledger.volume import Volume
from fedeffect.wire.dropped import overlook_dropped_connections


def _own_address(config: LedgerConfig) -> Peer | None:
    """This replica's entry among the peers, or None if it runs alone."""
    if len(config.peers) <= 1:
        return None
    by_name = {peer.name: peer for peer in config.peers}
    if len(by_name) != len(config.peers):
        raise LedgerError("two coordinators have the same name")
    if config.name not in by_name:
        raise LedgerError(f"{config.name} is not among the coordinators ({', '.join(by_name)})")
    if config.credentials is None:
        raise LedgerError("replicated coordinators need certificates")
    return by_name[config.name]


def _origin(store: Store, config: LedgerConfig) -> Origin:
    """The store's origin at this start. A first start names the network, and a replica that has always been
    alone may take any name."""
    origin = store.origin
    if store.installed and not origin.timeline:
        origin = replace(origin, timeline=(config.network,))
    if len(config.peers) <= 1 == len(origin.voters):
        origin = replace(origin, voters=(config.name,))
    return origin


class LedgerNode(Replica):
    """A replica with real sockets, which can be told of new peers and addresses as it runs."""

    def __init__(
        self, stack: AsyncExitStack, transport: HttpTransport, store: Store, disk: Volume, files: FileFolder
    ) -> None:
        config = transport.config
        store.network = config.network
        mesh = Mesh(config.name, config.wanted, transport, SystemRandom(), config.veterans)
        stack.push_async_callback(mesh.tasks.close)
        super().__init__(mesh, store, disk, files)
        self._stack, self._transport, self._files = stack, transport, files
        self._is_listening = False
        self.want(config.wanted, config.veterans, config.leaving, config.listed_in)

    async def redirect(self, config: LedgerConfig) -> None:
        """Takes new peers and addresses. Its own address is fixed; it listens there once it has a peer."""
        if (own := _own_address(config)) and not self._is_listening:
            await self._stack.enter_async_context(
                listen(config, own, self.mesh, self._transport, self._files)
            )
            self._is_listening = True
        self._transport.redirect(config)
        self.want(config.wanted, config.veterans, config.leaving, config.listed_in)

    def check_port(self, own: Peer) -> None:
        """Raises unless a replica that has been alone can take the port that peers need."""
        if self._is_listening:
            return
        host = self._transport.config.listen_host or own.host
        try:
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            socket.create_server((host, own.port), family=family).close()
        except OSError as error:
            raise LedgerError(
                f"{own.name} cannot listen on {host}:{own.port}; free that port first"
            ) from error


@asynccontextmanager
async def open_ledger(config: LedgerConfig, *, held: bool = False) -> AsyncIterator[LedgerNode]:
    """Runs this replica until the block ends. With peers, or `held`, it may not serve yet: see `ready`."""
    own = _own_address(config)
    overlook_dropped_connections()
    async with AsyncExitStack() as stack:
        stack.enter_context(locked(config.folder))
        files = stack.enter_context(closing(FileFolder(config.folder / FILES)))
        store = stack.enter_context(open_store(config.folder, replicated=own is not None))
        if (origin := _origin(store, config)) != store.origin:
            try:
                store.describe(origin)
            except Unavailable as error:
                raise LedgerError(str(error)) from error
        disk = stack.enter_context(closing(Volume(config.folder, store)))
        replica = LedgerNode(stack, await stack.enter_async_context(dial(config, files)), store, disk, files)
        replica.membership.held = held
        await replica.start()
        await replica.redirect(config)
        if not own:
            if len(voters := replica.mesh.voters) > 1:
                raise LedgerError(f"{config.folder} is shared by {', '.join(voters)}, and no peer is listed")
            while not (held or replica.status().serving):
                if store.damaged:
                    raise LedgerError(f"the records in {config.folder} are damaged; restore a backup")
                await asyncio.sleep(RETRY_S)
        yield replica
