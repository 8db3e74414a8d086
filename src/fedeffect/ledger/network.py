"""The replicas' own port, over mutual TLS: calls on WebSockets, and files by HTTP.

The sizes and times here are judgements, which trade throughput against the memory that connections hold.
"""

import asyncio
import hashlib
import ssl
from collections import defaultdict
from collections.abc import AsyncIterable, AsyncIterator, Iterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager, suppress
from functools import partial
from typing import TypeVar

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec import DecodeError, msgpack

from fedeffect.identity.pki import Credential
from fedeffect.identity.tls import Following, holder_of, trust_only
from fedeffect.ledger.acceptor import Acceptor
from fedeffect.ledger.channel import Channel, answer_calls
from fedeffect.ledger.config import Credentials, LedgerConfig, Peer
from fedeffect.ledger.errors import DiskFull, LedgerError, Unavailable
from fedeffect.ledger.files import FileFolder
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.record import DIGEST
from fedeffect.ledger.seams import Files, Request
from fedeffect.ledger.tasks import Tasks, for_each, pages
from fedeffect.support.http import client_session
from fedeffect.wire.draining import draining_runner

T = TypeVar("T")

PROTOCOL = 6
STREAM_BYTES = 4 << 20
"""A larger file is sent from the disk as a stream, and a smaller one from memory."""
CONNECTIONS, STREAMS = 64, 16
LANES = 6
"""Connections to each peer for bulky calls. On one, small rounds waited behind other studies' Score."""
STALL_S = 3.0
SMALL_FILES, PAGES_AT_ONCE = 32, 4
"""Small files travel together, since a request costs more than a summary's bytes do."""

_PATIENCE = aiohttp.ClientTimeout(sock_connect=STALL_S, sock_read=STALL_S)


def tls_context(credentials: Credentials, protocol: int) -> Following:
    context = Following.of(protocol, credentials.certificate, credentials.key, credentials.authority)
    context.check_hostname = protocol == ssl.PROTOCOL_TLS_CLIENT
    return context


def address(host: str, port: int) -> str:
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def _prefix(name: str) -> str:
    """The start of a replica's paths, so that one which has another's address is not counted as that one."""
    return f"/ledger/{PROTOCOL}/{hashlib.sha256(name.encode()).hexdigest()[:16]}"


@contextmanager
def _reaching(peer: str) -> Iterator[None]:
    try:
        yield
    except (aiohttp.ClientError, OSError, DecodeError) as error:
        raise Unavailable(f"{peer} cannot be reached: {str(error) or 'timed out'}") from error


async def _check(peer: str, response: aiohttp.ClientResponse) -> None:
    if response.status == web.HTTPNotFound.status_code:
        raise Unavailable(f"{peer} has another name or version")
    if not response.ok:
        kind = DiskFull if response.status == web.HTTPInsufficientStorage.status_code else Unavailable
        raise kind(f"{peer}: {await response.text()}")


class HttpTransport:
    """Implements `Transport`."""

    def __init__(
        self,
        config: LedgerConfig,
        files: Files,
        session: aiohttp.ClientSession | None = None,
        bulk: aiohttp.ClientSession | None = None,
    ) -> None:
        """A connection keeps buffers as large as its largest message, so `bulk` has only a few."""
        self._files, self._session, self._bulk = files, session, bulk
        self.config, self.tasks = config, Tasks()
        self._channels: dict[tuple[str, tuple[int, int], bool], list[Channel]] = {}
        self._streams = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(STREAMS))
        self.redirect(config)

    def redirect(self, config: LedgerConfig) -> None:
        self.config = config
        self._urls = {p.name: address(p.host, p.port) + _prefix(p.name) for p in config.peers}
        self._generations = {peer.name: (peer.generation, peer.signed_until) for peer in config.peers}

    def is_current(self, held: Credential) -> bool:
        """False for the key of a removed replica whose name is in use again."""
        return held.is_later(*self._generations.get(held.identity.name, (0, 0)))

    def admits(self, held: Credential) -> bool:
        return held.identity.name in self._urls and self.is_current(held)

    def _url(self, peer: str) -> str:
        if peer not in self._urls:
            raise Unavailable(f"the address of {peer} is not known")
        return self._urls[peer]

    async def call(self, peer: str, request: Request[T]) -> T:
        if (key := (self._url(peer), self._generations[peer], request.bulky)) not in self._channels:
            assert self._session is not None
            lane = partial(Channel, peer, f"{key[0]}/calls", self._session, self.tasks)
            self._channels[key] = [lane() for _ in range(LANES if request.bulky else 1)]
        return await min(self._channels[key], key=lambda each: each.unanswered_bytes).call(request)

    async def copy_files(self, peer: str, digests: Sequence[str]) -> list[str]:
        base = self._url(peer)
        denied: list[str] = []
        large: list[str] = []

        async def copy_small(page: tuple[str, ...]) -> None:
            assert self._bulk is not None
            url = f"{base}/small-files/{'-'.join(page)}"
            async with self._bulk.get(url, timeout=_PATIENCE) as response:
                await _check(peer, response)
                found = msgpack.decode(await response.read(), type=dict[str, bytes | None])
            large.extend(digest for digest in page if digest not in found)
            denied.extend(digest for digest, content in found.items() if content is None)
            await asyncio.gather(
                *(self._keep(peer, d, content) for d, content in found.items() if content is not None)
            )

        async def copy_large(digest: str) -> None:
            assert self._session is not None
            url = f"{base}/files/{digest}"
            async with self._streams[peer], self._session.get(url, timeout=_PATIENCE) as response:
                if response.status == web.HTTPGone.status_code:
                    return denied.append(digest)
                await _check(peer, response)
                return await self._keep(peer, digest, response.content.iter_any())

        with _reaching(peer):
            await for_each(pages(digests, SMALL_FILES), copy_small, PAGES_AT_ONCE)
            await for_each(large, copy_large, STREAMS)
        return denied

    async def _keep(self, peer: str, digest: str, content: bytes | AsyncIterable[bytes]) -> None:
        if await self._files.put(content) != digest:
            raise Unavailable(f"{peer}'s copy of {digest} changed on its way")


@asynccontextmanager
async def dial(config: LedgerConfig, files: Files) -> AsyncIterator[HttpTransport]:
    if config.credentials is None:
        yield HttpTransport(config, files)
        return
    context = tls_context(config.credentials, ssl.PROTOCOL_TLS_CLIENT)

    def pool(size: int) -> aiohttp.ClientSession:
        return client_session(aiohttp.TCPConnector(ssl=context, limit=0, limit_per_host=size))

    async with pool(CONNECTIONS) as session, pool(PAGES_AT_ONCE) as bulk:
        transport = HttpTransport(config, files, session, bulk)
        trust_only(context, transport.admits)
        try:
            yield transport
        finally:
            await transport.tasks.close()


@asynccontextmanager
async def listen(
    config: LedgerConfig, own: Peer, mesh: Mesh, transport: HttpTransport, files: FileFolder
) -> AsyncIterator[None]:
    assert config.credentials is not None

    def admits(caller: Credential) -> bool:
        return caller.identity.name in mesh.known and transport.is_current(caller)

    async def send_file(request: web.Request) -> web.StreamResponse:
        path = files.path(digest := request.match_info["digest"])
        with _refusing(), suppress(FileNotFoundError):
            if path.stat().st_size > STREAM_BYTES:
                if not await files.unsound([digest]):
                    return web.FileResponse(path)
            elif (content := await files.read(digest)) is not None:
                return web.Response(body=content)
        raise web.HTTPGone

    async def send_small(request: web.Request) -> web.StreamResponse:
        digests = DIGEST.findall(request.match_info["digests"])[:SMALL_FILES]
        with _refusing():
            return web.Response(body=msgpack.encode(await files.read_small(digests)))

    @web.middleware
    async def admit(request: web.Request, handler: Handler) -> web.StreamResponse:
        if (session := request.get_extra_info("ssl_object")) is None:
            raise web.HTTPServiceUnavailable
        if not admits(caller := holder_of(session)):
            raise web.HTTPForbidden(text=f"it does not count {caller.identity.name} among the coordinators")
        return await handler(request)

    app = web.Application(middlewares=[admit])
    app.router.add_get(_prefix(own.name) + "/calls", partial(answer_calls, mesh, admits))
    app.router.add_get(_prefix(own.name) + "/files/{digest:[0-9a-f]{64}}", send_file)
    app.router.add_get(_prefix(own.name) + "/small-files/{digests}", send_small)
    runner = draining_runner(app, 0.1)
    await runner.setup()
    assert runner.server is not None
    async with AsyncExitStack() as stack:
        stack.push_async_callback(runner.cleanup)
        host = config.listen_host or own.host
        acceptor = Acceptor(runner.server, tls_context(config.credentials, ssl.PROTOCOL_TLS_SERVER))
        try:
            await stack.enter_async_context(acceptor.listening(host, own.port))
        except OSError as error:
            raise LedgerError(f"the ledger cannot listen on {host}:{own.port}: {error.strerror}") from error
        yield


@contextmanager
def _refusing() -> Iterator[None]:
    try:
        yield
    except DiskFull as error:
        raise web.HTTPInsufficientStorage(text=str(error)) from None
    except (Unavailable, ConnectionError) as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from None
