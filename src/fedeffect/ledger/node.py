"""Puts a replica together with real disks and sockets."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, closing
from random import SystemRandom

from msgspec.structs import replace

from fedeffect.ledger.arbiter import Arbiter, SoleArbiter
from fedeffect.ledger.config import LedgerConfig, Peer
from fedeffect.ledger.etcd import EtcdArbiter
from fedeffect.ledger.files import FileFolder
from fedeffect.ledger.folder import FILES, locked, open_store
from fedeffect.ledger.interface import DiskFull, Ledger, LedgerError
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.network import dial, listen, report_error
from fedeffect.ledger.paxos import PaxosArbiter
from fedeffect.ledger.replica import RETRY_S, Replica
from fedeffect.ledger.volume import Volume


def _own_address(config: LedgerConfig) -> Peer | None:
    """None for the embedded replica."""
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


def _arbiter(config: LedgerConfig, mesh: Mesh) -> Arbiter:
    if not mesh.others:
        return SoleArbiter()
    return EtcdArbiter(config, mesh) if config.arbiter == "etcd" else PaxosArbiter(mesh)


@asynccontextmanager
async def open_ledger(config: LedgerConfig) -> AsyncIterator[Ledger]:
    """Runs this replica until the block ends. With peers, it may not be serving yet: see `ready`."""
    own = _own_address(config)
    asyncio.get_running_loop().set_exception_handler(report_error)
    async with AsyncExitStack() as stack:
        stack.enter_context(locked(config.folder))
        files = stack.enter_context(closing(FileFolder(config.folder / FILES)))
        store = stack.enter_context(open_store(config.folder, replicated=own is not None))
        if store.installed and not store.origin.timeline:
            try:
                store.describe(replace(store.origin, timeline=(config.network,)))
            except DiskFull as error:
                raise LedgerError(str(error)) from error
        disk = stack.enter_context(closing(Volume(config.folder, store)))
        names = sorted(peer.name for peer in config.peers) if own else [config.name]
        mesh = Mesh(config.name, names, await stack.enter_async_context(dial(config, files)), SystemRandom())
        stack.push_async_callback(mesh.tasks.close)
        replica = Replica(mesh, store, disk, files, _arbiter(config, mesh))
        await replica.start()
        if own:
            await stack.enter_async_context(listen(config, own, mesh, files))
        else:
            while not replica.status().serving:
                if store.damaged:
                    raise LedgerError(f"the records in {config.folder} are damaged; restore a backup")
                await asyncio.sleep(RETRY_S)
        yield replica
