"""A real site process, and a scripted coordinator that records all that the site sends it."""

import asyncio
import socket
import subprocess
import sys
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from aiohttp import web

from fedeffect.data.sources.source import Source
from fedeffect.exact.message import Message, sha256
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity
from fedeffect.planning.planner import first_step, next_step
from fedeffect.site.access.policy import open_policy
from fedeffect.site.home import SiteHome
from fedeffect.study.model import Question
from fedeffect.wire import api, routes, site_api
from fedeffect.wire.decisions import Decision, Exchange, Exchanged, Lease, Log, names
from fedeffect.wire.stream import Ask, Pipe, Reply

SITE = "county"
PATIENCE_S = 180


def question(**parts):
    defaults = {"treatment": "drug", "outcome": "died", "covariates": ("age", "ward", "lab")}
    return Question(outcome_type="binary", **defaults | parts)


def patients(rows=600, seed=0):
    random = np.random.default_rng(seed)
    return {
        "patient_id": np.arange(rows) + seed * 10**6,
        "n": np.arange(rows),
        "age": random.integers(20, 90, rows),
        "ward": random.choice(["north", "south", "east"], rows).astype(object),
        "lab": random.normal(100, 15, rows),
        "drug": random.integers(2, size=rows),
        "died": (random.random(rows) < 0.3).astype(float),
    }


async def until(condition):
    async with asyncio.timeout(PATIENCE_S):
        while not (found := condition()):
            await asyncio.sleep(0.02)
    return found


@dataclass
class Call:
    route: str
    parts: dict
    head: bytes
    body: bytes

    @property
    def refusal(self):
        return msgspec.json.decode(self.body, type=site_api.Refusal) if self.route == "refuse" else None


@dataclass
class Script:
    """What the coordinators of one network share. Tests change it directly."""

    tasks: list = field(default_factory=list)
    requests: dict = field(default_factory=dict)
    finished: set = field(default_factory=set)
    calls: list = field(default_factory=list)
    registered: bool = False
    decisions: dict = field(default_factory=dict)
    node: str = ""
    turn: int = 0
    is_taken: bool = False
    """The node that has the lease keeps it."""
    told: dict = field(default_factory=dict)
    """Any other fields of the answer to a poll."""
    received: site_api.Received = field(default_factory=site_api.Received)
    entry: site_api.Entry = field(default_factory=site_api.Entry)
    next_entry: site_api.Entry | None = None
    """Is told in place of `entry`, once."""
    forgetful: bool = False
    """Answers are accepted and then lost, as when a coordinator dies before its round closes."""
    refuses_summaries: bool = False
    protocol: int = api.PROTOCOL
    silent: set = field(default_factory=set)
    last_polled: int | None = None

    def application(self, index):
        async def answer(call):
            await until(lambda: index not in self.silent)
            self.calls.append(call)
            if call.route == "poll":
                self.last_polled = index
            return await getattr(self, f"_{call.route}")(call)

        async def by_http(request):
            await until(lambda: index not in self.silent)
            head = b"".join([request.raw_path.encode(), *(k + v for k, v in request.raw_headers)])
            parts = {**request.match_info, **request.query}
            return await answer(Call(request.match_info.route.name, parts, head, await request.read()))

        async def by_stream(request):
            async def reply(ask):
                head = msgspec.msgpack.encode(msgspec.structs.replace(ask, body=b""))
                response = await answer(Call(ask.route, ask.parts | ask.query, head, ask.body))
                with suppress(ConnectionError):
                    await pipe.send(Reply(ask.number, response.status, {}, response.body))

            await until(lambda: index not in self.silent)
            await (stream := web.WebSocketResponse()).prepare(request)
            pipe, replies = Pipe(stream, PATIENCE_S, lambda _: None), []
            with suppress(ConnectionError):
                while content := await pipe.receive():
                    replies.append(asyncio.create_task(reply(msgspec.msgpack.decode(content, type=Ask))))
            for each in replies:
                each.cancel()
            return stream

        application = web.Application(client_max_size=api.MAX_SUMMARY_BYTES)
        application.router.add_get(routes.STREAM.path, by_stream)
        for route in (
            routes.PING,
            routes.REGISTER,
            routes.ENQUIRE,
            routes.REQUEST,
            routes.DECISIONS,
            routes.SUMMARY,
        ):
            application.router.add_route(route.method, route.path, by_http, name=route.name)
        return application

    def sent(self, *routes):
        return [call for call in self.calls if call.route in routes]

    def post(self, study, step, round=0, **parts):
        body = self.requests[study, round] = step.request.encode()
        parts = {"owner": "ann", "final": step.final} | parts
        self.tasks.append(
            site_api.Task(study=study, round=round, step=step.name, request=sha256(body), **parts)
        )

    async def answer(self, study, round=0, after=0):
        def answers():
            calls = self.sent("summary", "refuse")
            return [c for c in calls if (c.parts["study"], c.parts["round"]) == (study, str(round))][after:]

        return (await until(answers))[0]

    async def ask(self, study, step, round=0, **parts):
        self.post(study, step, round, **parts)
        return await self.answer(study, round)

    async def run(self, study, asked, **parts):
        """A whole study, with a twin that answers alike so that there is something to pool.

        Gives each step with the site's answer, which is None if it was not asked.
        """
        step, rounds, pin = first_step(asked), [], None
        while True:
            call = None
            if step.asked is None or SITE in step.asked:
                call = await self.ask(study, step, len(rounds), pin=pin, **parts)
                pin = call.parts.get("pin")
            rounds.append((step, call))
            if step.final or (call and call.refusal):
                return rounds
            sites = [site for site in (SITE, "twin") if call and site in (step.asked or [site])]
            step = next_step(step, {site: Message.decode(call.body) for site in sites})

    @property
    def log(self):
        return Log(self.decisions.values())

    @property
    def lease(self):
        return Lease(log=self.log.digest, node=self.node, turn=self.turn)

    def decide(self, kind, **parts):
        entry = Decision(kind=kind, name=f"{kind}/{len(self.decisions)}", **parts)
        self.decisions[entry.id] = entry

    async def _decisions(self, call):
        exchange = msgspec.json.decode(call.body, type=Exchange)
        self.decisions |= {entry.id: entry for entry in exchange.entries}
        if exchange.node not in ("", self.node) and not self.is_taken:
            self.node, self.turn = exchange.node, self.turn + 1
        news = self.log.page_without(exchange.holds)
        return _reply(Exchanged(holds=tuple(self.decisions), entries=news, lease=self.lease))

    def _cursor(self):
        return sha256(repr((self.tasks, self.finished)).encode())

    async def _poll(self, call):
        poll = msgspec.json.decode(call.body, type=site_api.Poll)
        for _ in range(10):
            if poll.cursor == self._cursor():
                await asyncio.sleep(0.02)
        finished = tuple(self.finished.intersection(poll.pinned))
        tasks = tuple(self.tasks)
        told = {
            "registered": self.registered and not self.log.standing("removal"),
            "protocol": self.protocol,
            "lease": self.lease,
        }
        told["entry"], self.next_entry = self.next_entry or self.entry, None
        return _reply(
            site_api.Work(cursor=self._cursor(), tasks=tasks, finished=finished, **told | self.told)
        )

    async def _register(self, _):
        self.registered = True
        if removals := self.log.standing("removal"):
            self.decide("return", ends=names(removals))
        return _reply(site_api.Registered(entry=self.entry))

    async def _enquire(self, _):
        return _reply(self.received)

    async def _ping(self, _):
        return _reply(api.Done())

    async def _request(self, call):
        return web.Response(body=self.requests[call.parts["study"], int(call.parts["round"])])

    async def _summary(self, call):
        return (
            _reply(api.Problem(error="Bad Request"), 400)
            if self.refuses_summaries
            else await self._refuse(call)
        )

    async def _refuse(self, call):
        if not self.forgetful:
            answered = (call.parts["study"], int(call.parts["round"]))
            self.tasks = [task for task in self.tasks if (task.study, task.round) != answered]
        return _reply(site_api.Receipt(outcome="accepted"))


def _reply(message, status=200):
    return web.Response(body=msgspec.json.encode(message), status=status, content_type="application/json")


class Hospital:
    """A site in a network of two coordinators, each behind a tap that notes the TLS records sent to it."""

    def __init__(self, folder):
        self.folder, self.script, self.records, self.process = folder, Script(), [], None
        self._runners, self._taps = [], []

    async def __aenter__(self):
        listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
        replicas = (Replica(f"c{i}", "127.0.0.1", s.getsockname()[1]) for i, s in enumerate(listeners))
        authority = Authority.create(self.folder / "authority", Network("test", tuple(replicas)))
        for index, listener in enumerate(listeners):
            home = authority.enrol(self.folder / f"c{index}", Identity("coordinator", f"c{index}"))
            runner = web.AppRunner(self.script.application(index), shutdown_timeout=0.1, access_log=None)
            await runner.setup()
            await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=home.server_context()).start()
            self._runners.append(runner)
            self._taps.append(await asyncio.start_server(self._tap(runner.addresses[0]), sock=listener))
        self.home = SiteHome(authority.enrol(self.folder / SITE, Identity("site", SITE)).path)
        self.home.configure(Source(path="table.parquet"), open_policy())
        # A fixed secret gives a test the same noise in every run. pytest numbers its folders.
        self.home.secret_file.write_text(sha256(self.folder.name.rstrip("0123456789").encode()))
        self.replace_table(patients())
        return self

    async def __aexit__(self, *_):
        self.kill()
        for tap in self._taps:
            tap.close()
        for runner in self._runners:
            await runner.cleanup()

    def replace_table(self, columns):
        pq.write_table(pa.table(columns), self.home.path / "next")
        (self.home.path / "next").replace(self.home.path / "table.parquet")

    def start(self, prelude=""):
        """`prelude` is Python that runs in the site's process first, to plant a fault."""
        code = (
            f"import pathlib, sys, fedeffect.site\n{prelude}\nfedeffect.site.serve(pathlib.Path(sys.argv[1]))"
        )
        with (self.folder / "stderr").open("a") as stderr:
            self.process = subprocess.Popen([sys.executable, "-c", code, self.home.path], stderr=stderr)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    @property
    def events(self):
        return (self.folder / "stderr").read_text()

    def _tap(self, address):
        async def upward(reader, writer):
            while header := await reader.readexactly(5):
                record = header + await reader.readexactly(int.from_bytes(header[3:]))
                self.records.append(record)
                writer.write(record)

        async def downward(reader, writer):
            while data := await reader.read(1 << 16):
                writer.write(data)

        async def connect(from_site, to_site):
            from_server, to_server = await asyncio.open_connection(*address)
            pumps = [
                asyncio.create_task(pump)
                for pump in (upward(from_site, to_server), downward(from_server, to_site))
            ]
            try:
                await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
            finally:
                to_server.close()
                to_site.close()
                for pump in pumps:
                    pump.cancel()
                await asyncio.gather(*pumps, return_exceptions=True)

        return connect
