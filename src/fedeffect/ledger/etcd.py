"""The arbiter as etcd: an empty cluster for each epoch, used through its JSON gateway alone.

etcd forgets acknowledged writes when a member returns with an old disk, so it is never restarted. Each
epoch's cluster starts once and is thrown away, and nothing that it stores needs to survive a crash.
"""

import asyncio
import ctypes
import os
import shutil
import signal
import socket
import ssl
import subprocess
from base64 import b64decode, b64encode
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from itertools import cycle

import aiohttp
from msgspec import msgpack

from fedeffect.ledger.config import LedgerConfig
from fedeffect.ledger.interface import LedgerError, Unavailable
from fedeffect.ledger.mesh import CALL_S, Mesh
from fedeffect.ledger.network import address, tls_context
from fedeffect.ledger.record import Record
from fedeffect.ledger.seams import Request
from fedeffect.ledger.term import Term

HEARTBEAT_MS, ELECTION_MS = 50, 400
QUOTA_BYTES = 256 << 20
"""A cluster that fills this is replaced, like one that fails."""
HEDGE_S, ATTEMPTS = 0.2, 8
TURN_S, START_S = 0.15, 0.5
MAX_REST_S = 30.0
_PR_SET_PDEATHSIG = 1
_ENVIRONMENT = {"ETCD_UNSUPPORTED_ARCH": "arm64"} if os.uname().machine == "aarch64" else {}


class Decide(Request[Record], frozen=True):
    """Put this to your etcd member, since mine may be cut off from its leader."""

    nonce: str
    record: Record


class Started(Request[bool], frozen=True):
    """Does your etcd member of this epoch answer its peers yet?"""

    nonce: str


@dataclass(frozen=True)
class _Member:
    term: Term
    process: subprocess.Popen[bytes]
    url: str
    peer_url: str
    session: aiohttp.ClientSession


def find_etcd() -> str | None:
    return shutil.which("etcd")


def flag_to_skip_address_check(program: str) -> str:
    """etcd 3.6 took `experimental-` off this flag's name, and 3.7 refuses to start with the old one."""
    usage = subprocess.run([program, "--help"], env=_ENVIRONMENT, capture_output=True, check=False)
    flag = "peer-skip-client-san-verification"
    return flag if f"--{flag}".encode() in usage.stdout + usage.stderr else f"experimental-{flag}"


class EtcdArbiter:
    def __init__(self, config: LedgerConfig, mesh: Mesh) -> None:
        if (program := find_etcd()) is None:
            raise LedgerError("replicated coordinators need etcd 3.4.16 or later on the PATH; install it")
        assert config.credentials is not None
        self._program, self._config, self._credentials, self._mesh = program, config, config.credentials, mesh
        self._skip_address_check = flag_to_skip_address_check(program)
        self._folder = config.folder.absolute() / "arbiter"
        self._tls = tls_context(config.credentials, ssl.Purpose.SERVER_AUTH)
        self._tls.check_hostname = False  # reached on loopback, under the replica's own certificate
        self._member: _Member | None = None
        self._ports = asyncio.Lock()
        self._rest_s = 0.0
        self._nonce: str | None = None
        self._peer_urls = {peer.name: address(peer.host, peer.arbiter_port) for peer in config.peers}
        mesh.serve(Decide, self._transact)
        mesh.serve(Started, self._has_started)

    async def run(self, term: Term) -> None:
        clock = asyncio.get_running_loop().time
        began, self._nonce = clock(), term.nonce
        await self._await_turn(term)
        async with self._ports, self._started(term) as member:
            while member.process.poll() is None:
                await asyncio.sleep(0.1)
        # Leaving costs everyone an epoch, so an etcd that cannot run at all does so ever more rarely.
        self._rest_s = 0.0 if clock() - began > MAX_REST_S else min(MAX_REST_S, 2 * self._rest_s + 0.25)
        await asyncio.sleep(self._rest_s)
        raise Unavailable(f"etcd exited with {member.process.returncode}; see {self._folder}.log")

    async def _await_turn(self, term: Term) -> None:
        """A starting member asks the others about itself, in the order of their addresses.

        Two that start together each wait a second for the other's answer. So the first goes first.
        """
        urls, clock = self._peer_urls, asyncio.get_running_loop().time
        earlier = [name for name in term.epoch.members if urls[name] < urls[self._mesh.name]]
        began, patience_s = clock(), TURN_S * len(earlier)
        for name in cycle(earlier):
            with suppress(Unavailable):
                if await self._mesh.ask(name, Started(term.nonce), TURN_S):
                    return
                patience_s = START_S + TURN_S * len(earlier)  # still in turn, should it be very slow
            if clock() - began > patience_s:
                return
            await asyncio.sleep(0.01)

    async def _has_started(self, request: Started) -> bool:
        if request.nonce != self._nonce:
            raise Unavailable("not in this epoch yet")
        if (member := self._member) and member.term.nonce == request.nonce:
            with suppress(aiohttp.ClientError, OSError):
                async with asyncio.timeout(TURN_S / 2), member.session.get(f"{member.peer_url}/version"):
                    return True
        return False

    @asynccontextmanager
    async def _started(self, term: Term) -> AsyncIterator[_Member]:
        listen_url = await asyncio.to_thread(self._prepare)
        with socket.create_server(("127.0.0.1", 0)) as probe:
            url = address(*probe.getsockname())
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=self._tls)) as session:
            process = self._spawn(self._arguments(term, listen_url, url))
            try:
                self._member = _Member(term, process, url, self._peer_urls[self._mesh.name], session)
                yield self._member
            finally:
                self._member = None
                process.kill()
                while process.poll() is None:
                    await asyncio.sleep(0.002)

    def _prepare(self) -> str:
        """Throws the last cluster away, and resolves our host, since etcd binds only to addresses."""
        shutil.rmtree(self._folder, ignore_errors=True)
        own = next(peer for peer in self._config.peers if peer.name == self._mesh.name)
        try:
            found = socket.getaddrinfo(self._config.listen_host or own.host, None)
        except OSError as error:
            raise Unavailable(f"{own.host} does not resolve: {error}") from error
        return address(str(min(found)[4][0]), own.arbiter_port)

    def _spawn(self, arguments: list[str]) -> subprocess.Popen[bytes]:
        prctl, parent = ctypes.CDLL(None).prctl, os.getpid()

        def die_with_parent() -> None:
            prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
            if os.getppid() != parent:
                os._exit(1)

        try:
            with self._folder.with_suffix(".log").open("wb") as log:  # a full pipe would block etcd
                return subprocess.Popen(
                    [self._program, *arguments],
                    env=_ENVIRONMENT,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    preexec_fn=die_with_parent,
                )
        except OSError as error:
            raise Unavailable(f"etcd cannot start: {error}") from error

    def _arguments(self, term: Term, listen_url: str, client_url: str) -> list[str]:
        urls = {f"member{i}": self._peer_urls[name] for i, name in enumerate(term.epoch.members)}
        index = list(term.epoch.members).index(self._mesh.name)
        files = {
            "cert-file": self._credentials.certificate,
            "key-file": self._credentials.key,
            "trusted-ca-file": self._credentials.authority,
            "client-cert-auth": "true",
        }
        flags = {
            "name": f"member{index}",
            "data-dir": self._folder,
            "initial-cluster": ",".join(f"{name}={url}" for name, url in urls.items()),
            "initial-cluster-token": term.nonce,
            "initial-advertise-peer-urls": urls[f"member{index}"],
            "listen-peer-urls": listen_url,
            "listen-client-urls": client_url,
            "advertise-client-urls": client_url,
            **files,
            **{f"peer-{flag}": value for flag, value in files.items()},
            self._skip_address_check: "true",
            "heartbeat-interval": HEARTBEAT_MS,
            "election-timeout": ELECTION_MS,
            "pre-vote": "true",
            "unsafe-no-fsync": "true",
            "quota-backend-bytes": QUOTA_BYTES,
            "snapshot-count": 5000,
            "logger": "zap",
            "log-level": "error",
        }
        return [f"--{flag}={value}" for flag, value in flags.items()]

    async def decide(self, term: Term, record: Record) -> Record:
        """A request sent as etcd's leader dies hangs for seconds, so others follow it at intervals."""
        others = [name for name in term.epoch.members if name != self._mesh.name]
        attempts: list[asyncio.Task[Record]] = []
        try:
            for turn in range(ATTEMPTS):
                term.check()
                name = self._mesh.name if turn % 2 == 0 else others[turn // 2 % len(others)]
                attempts.append(self._mesh.tasks.spawn(self._mesh.ask(name, Decide(term.nonce, record))))
                done, _ = await asyncio.wait(attempts, timeout=HEDGE_S, return_when=asyncio.FIRST_COMPLETED)
                for attempt in done:
                    if not attempt.exception():
                        return attempt.result()
                    attempts.remove(attempt)
            raise Unavailable("etcd has no leader")
        finally:
            for attempt in attempts:
                attempt.cancel()

    async def _transact(self, request: Decide) -> Record:
        """Create if absent. Having a put, the whole transaction goes through etcd's log, reads too."""
        member, record = self._member, request.record
        if member is None or member.term.nonce != request.nonce:
            raise Unavailable("etcd is not running in this epoch")
        key = b64encode(f"{request.nonce}/{record.key}".encode()).decode()
        transaction = {
            "compare": [{"key": key, "target": "CREATE", "create_revision": 0}],
            "success": [{"request_put": {"key": key, "value": b64encode(msgpack.encode(record)).decode()}}],
            "failure": [{"request_range": {"key": key}}],
        }
        try:
            async with (
                asyncio.timeout(CALL_S),
                member.session.post(f"{member.url}/v3/kv/txn", json=transaction) as response,
            ):
                reply = await response.json(content_type=None)
        except (aiohttp.ClientError, OSError, ValueError) as error:
            raise Unavailable(f"etcd does not answer: {error}") from error
        member.term.check()  # or else the next epoch's cluster may have answered
        if not response.ok:
            if "database space exceeded" in str(reply):
                member.process.kill()
            raise Unavailable(f"etcd refused: {reply}")
        if reply.get("succeeded"):
            return record
        return msgpack.decode(
            b64decode(reply["responses"][0]["response_range"]["kvs"][0]["value"]), type=Record
        )
