"""Makes calls and writes each one down, whatever becomes of it."""

import asyncio
import io
import time
from collections import deque
from collections.abc import AsyncIterator
from concurrent.futures import Executor
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from benchmarks.promises.clean import audit_bytes
from benchmarks.promises.record import NO_ANSWER, Answer, Call, Content, Line, Member, Seen, Verb, sha256
from fedeffect.identity.home import Home
from fedeffect.wire import routes, study_api
from fedeffect.wire.dial import Dialler, Unreachable
from fedeffect.wire.endpoint import Rejected

ROUTES = {
    "submit": routes.SUBMIT,
    "show": routes.SHOW,
    "estimate": routes.ESTIMATE,
    "export": routes.BUNDLE,
    "exports": routes.EXPORTS,
    "cancel": routes.CANCEL,
    "close": routes.CLOSE,
    "list": routes.LIST,
    "submit-series": routes.SUBMIT_SERIES,
    "series": routes.SHOW_SERIES,
}
PROMISED_FIELDS = (
    *("round", "features", "effect", "face_value", "consensus", "arms", "attrition", "diagnostics"),
    *("warnings", "whole_network", "subgroups", "sites", "transfer", "table_one"),
)
OUTSIDE_THE_DIGEST = {
    *study_api.Status.__struct_fields__,
    "version",
    "digest",
    "replicas",
    "extract_dates",
    "terms",
    "guesses",
}
PINNED_TIMEOUT_S = 8.0
HUNG_AFTER_S = 90.0


class Recorder:
    """The file, the clock, and what the clients have learnt so far."""

    def __init__(
        self, file: io.BufferedIOBase, auditors: Executor, tables: Path, urls: dict[str, str]
    ) -> None:
        self.urls = urls
        self._file = file
        self._auditors, self._tables = auditors, tables
        self._zero = time.monotonic()
        self._contents: set[str] = set()
        self._shown: dict[str, Answer] = {}
        self.audits: dict[str, asyncio.Task[None]] = {}
        self.latest: dict[str, Seen] = {}
        self.changed: deque[str] = deque(maxlen=12)
        self.changes = 0

    def now(self) -> float:
        return round(time.monotonic() - self._zero, 6)

    def write(self, line: Line) -> None:
        self._file.write(msgspec.json.encode(line) + b"\n")

    def digest(self, verb: Verb, body: bytes) -> Answer:
        """The little that is kept of a successful answer."""
        name = sha256(body)
        if verb == "export":
            if name not in self.audits:
                self.audits[name] = asyncio.create_task(self._audit(body))
            return Answer(file=name)
        if verb == "show" and name in self._shown:
            return self._shown[name]
        fields = msgspec.json.decode(body)
        if verb == "estimate":
            return Answer(file=name, content=self._content(fields))
        if verb == "exports":
            return Answer(exports=tuple((each["name"], each["version"]) for each in fields["exports"]))
        if verb in ("submit-series", "series"):
            return Answer(members=msgspec.convert(fields["members"], tuple[Member, ...]))
        if verb == "list":
            return Answer(seen=tuple(map(self._seen, fields["studies"])))
        answer = Answer(seen=(self._seen(fields),))
        if verb == "show" and "digest" in fields:
            self._shown[name] = answer
        return answer

    def _seen(self, fields: dict[str, Any]) -> Seen:
        seen = msgspec.convert({**fields, "content": self._content(fields)}, Seen)
        before = self.latest.get(seen.study)
        if before is None or progress(seen) > progress(before):
            self.latest[seen.study] = seen
            self.changed.append(seen.study)
            self.changes += 1
        return seen

    def _content(self, fields: dict[str, Any]) -> str | None:
        if not any(name in fields for name in PROMISED_FIELDS):
            return None
        estimate = {name: value for name, value in fields.items() if name not in OUTSIDE_THE_DIGEST}
        name = sha256(msgspec.json.encode(estimate, order="sorted"))[:16]
        if name not in self._contents:
            self._contents.add(name)
            lacks = [field for field in PROMISED_FIELDS if field not in estimate]
            self.write(msgspec.convert({**estimate, "type": "Content", "id": name, "lacks": lacks}, Content))
        return name

    async def _audit(self, bundle: bytes) -> None:
        self.write(await asyncio.wrap_future(self._auditors.submit(audit_bytes, bundle, self._tables)))


def progress(seen: Seen) -> tuple[bool, int, bool]:
    """A study's statuses, in the only order in which they may follow each other."""
    return seen.state != "pending", seen.versions, seen.closed


def is_settled(call: Call) -> bool:
    """Whether the network said yes or no, as opposed to "try again"."""
    return 200 <= call.status < 500 and call.status != 429


@dataclass(frozen=True)
class Caller:
    """One member's connections: the product's fail-over client, and plain ones to each coordinator."""

    recorder: Recorder
    actor: str
    member: str
    urls: dict[str, str]
    dialler: Dialler
    session: aiohttp.ClientSession

    async def call(
        self,
        verb: Verb,
        study: str | None = None,
        *,
        via: str | None = None,
        body: study_api.Submission | None = None,
        **query: Any,
    ) -> Call:
        return (await self.fetch(verb, study, via, body, query))[0]

    async def insist(self, verb: Verb, study: str | None = None, **options: Any) -> Call:
        """Repeat a call until it is settled."""
        while not is_settled(call := await self.call(verb, study, **options)):
            await asyncio.sleep(0.3)
        return call

    async def fetch(
        self, verb: Verb, study: str | None, via: str | None, body: study_api.Submission | None, query: Any
    ) -> tuple[Call, bytes]:
        query = {name: value for name, value in query.items() if value is not None}
        start, status, content = self.recorder.now(), NO_ANSWER, b"abandoned"
        try:
            status, content = await self._send(ROUTES[verb], study or "", via, body, query)
        except (aiohttp.ClientError, TimeoutError, Unreachable) as error:
            content = type(error).__name__.encode()
        finally:
            end = self.recorder.now()
            said = self.recorder.digest(verb, content) if status == 200 else Answer(error=content.decode())
            call = Call(
                verb=verb,
                actor=self.actor,
                member=self.member,
                start=start,
                end=end,
                status=status,
                via=via,
                study=study,
                title=body.study["title"] if body else None,
                version=query.get("version"),
                answer=said,
            )
            self.recorder.write(call)
        return call, content

    async def _send(
        self, route: routes.Route, study: str, via: str | None, body: study_api.Submission | None, query: Any
    ) -> tuple[int, bytes]:
        if via is None:
            try:
                async with asyncio.timeout(HUNG_AFTER_S):
                    return 200, await self.dialler.fetch(route, body, query, study=study, series=study)
            except Rejected as refusal:
                return refusal.status, str(refusal).encode()
        url = self.urls[via] + route.url(study=study, series=study)
        document = msgspec.to_builtins(body)
        async with self.session.request(route.method, url, json=document, params=query) as response:
            return response.status, await response.read()


@asynccontextmanager
async def connect(recorder: Recorder, actor: str, home: Home) -> AsyncIterator[Caller]:
    connector = aiohttp.TCPConnector(ssl=home.client_context())
    timeout = aiohttp.ClientTimeout(sock_connect=PINNED_TIMEOUT_S, sock_read=PINNED_TIMEOUT_S)
    async with (
        Dialler(home) as dialler,
        aiohttp.ClientSession(connector=connector, timeout=timeout) as session,
    ):
        yield Caller(recorder, actor, home.path.name, recorder.urls, dialler, session)
