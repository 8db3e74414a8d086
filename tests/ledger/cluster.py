"""Ledger replicas as real processes on loopback, and the faults that can be done to them."""

import asyncio
import shutil
import signal
import subprocess
import sys
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path

import aiohttp
import msgspec

from fedeffect.identity import pki
from fedeffect.ledger import Credentials, LedgerConfig, Peer, Unavailable, initialise
from fedeffect.local.ports import Ports

PATIENCE_S = 90


def issue_credentials(folder, names):
    folder.mkdir(parents=True)
    root_key = pki.new_key()
    (authority := folder / "root.pem").write_text(root := pki.root_certificate(root_key, folder.name))
    issued = {name: Credentials(folder / f"{name}.pem", folder / f"{name}.key", authority) for name in names}
    for name, credentials in issued.items():
        credentials.key.write_bytes(pki.key_to_pem(key := pki.new_key()))
        request = pki.signing_request(key, pki.Identity("coordinator", name))
        credentials.certificate.write_text(pki.member_certificate(request, root, root_key, 1, "127.0.0.1"))
    return issued


def configure(folder, size, ports):
    names = [f"r{i}" for i in range(size)]
    peers = tuple(Peer(name, "127.0.0.1", ports.claim()) for name in names)
    issued = issue_credentials(folder / "keys", names)
    for name in names:
        initialise(folder / name)
    return [
        LedgerConfig(folder=folder / name, name=name, peers=peers, credentials=issued[name]) for name in names
    ]


async def eventually(attempt):
    """The first true result. The limit is there only to end a test that has hung."""
    async with asyncio.timeout(PATIENCE_S):
        while True:
            with suppress(Unavailable):
                if result := await attempt():
                    return result
            await asyncio.sleep(0.02)


class Node:
    def __init__(self, config, session, port):
        self.config, self.folder, self.session = config, config.folder, session
        self.port, self.process = port, None

    def start(self):
        settings = msgspec.json.encode(self.config, enc_hook=str).decode()
        program = Path(__file__).with_name("replica_process.py")
        with self.folder.with_suffix(".log").open("ab") as log:
            self.process = subprocess.Popen([sys.executable, program, settings, str(self.port)], stderr=log)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def copy_disk(self):
        return shutil.copytree(self.folder, self.folder.with_suffix(".old"))

    def replace_disk(self, old=None):
        self.kill()
        shutil.rmtree(self.folder, ignore_errors=True)
        if old:
            shutil.move(old, self.folder)

    def file(self, digest):
        return self.folder / "files" / digest[0] / digest

    async def call(self, method, *arguments, timeout_s=30):
        url, timeout = f"http://127.0.0.1:{self.port}/{method}", aiohttp.ClientTimeout(total=timeout_s)
        try:
            async with self.session.post(
                url, data=msgspec.msgpack.encode(arguments), timeout=timeout
            ) as reply:
                if reply.status == 503:
                    raise Unavailable(await reply.text())
                assert reply.ok, await reply.text()
                return msgspec.msgpack.decode(await reply.read())
        except (aiohttp.ClientError, TimeoutError) as error:
            raise Unavailable(repr(error)) from error

    async def retry(self, method, *arguments):
        async def attempt():
            return [await self.call(method, *arguments)]

        return (await eventually(attempt))[0]

    async def waits_because(self, words):
        async def says_so():
            return words in ((await self.call("status"))["waiting_for"] or "")

        await eventually(says_so)

    async def publish(self, key):
        """A record that names a file. Returns the file's digest."""
        digest = await self.retry("put_file", key.encode() * 1000)
        assert await self.retry("create", key, digest.encode(), [digest]) == digest.encode()
        return digest


async def all_serving(nodes):
    async def agreed():
        states = [await node.call("status") for node in nodes]
        return all(len(s["serving"]) >= len(nodes) and s["epoch"] == states[0]["epoch"] for s in states)

    await eventually(agreed)


@asynccontextmanager
async def running(folder, size):
    async with (
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session,
        AsyncExitStack() as stack,
    ):
        ports = stack.enter_context(Ports())
        nodes = [Node(config, session, ports.claim()) for config in configure(folder, size, ports)]
        try:
            for node in nodes:
                node.start()
            await all_serving(nodes)
            yield nodes
        finally:
            for node in nodes:
                node.kill()
