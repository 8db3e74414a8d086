"""One call from a known caller, and the forms that its answer can take."""

import asyncio
import json
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state.answer_store import RoundKey
from fedeffect.identity.pki import Credential, Identity
from fedeffect.study.spelling import unknown
from fedeffect.wire import api, routes
from fedeffect.wire.stream import Ask

T = TypeVar("T")

# Both are judgements.
SILENCE_S = 60.0  # after which a silent connection is cut
SLICE_BYTES = 256 << 10  # of a large body, encrypted in one pass of the event loop
JSON = {"Content-Type": "application/json"}
FILE = {"Content-Type": "application/octet-stream"}
GZIP = {"Content-Encoding": "gzip"}


@dataclass(frozen=True)
class Call:
    request: web.Request
    held: Credential
    certificate: bytes
    """The caller's, in DER."""
    require_standing: Callable[[], None] = lambda: None
    """Raises if the caller has gone, or its certificate no longer counts."""
    ask: Ask | None = None
    """If it came on a stream. `request` is then the one that opened the stream."""

    @property
    def caller(self) -> Identity:
        return self.held.identity

    @property
    def study(self) -> str:
        return self.request.match_info["study"]

    @property
    def round(self) -> RoundKey:
        parts = self.ask.parts if self.ask else self.request.match_info
        number = _convert("round", parts.get("round", ""), api.Count)
        return RoundKey(parts.get("study", ""), number, parts.get("request", ""))

    @property
    def mark(self) -> str | None:
        return self.ask.mark or None if self.ask else self.request.headers.get(api.MARK_HEADER)

    @property
    def takes_gzip(self) -> bool:
        return "gzip" in self.request.headers.get("Accept-Encoding", "")

    def check_query(self, route: routes.Route) -> None:
        """A person's slip must not be ignored. Nodes may send more than a neighbouring release knows."""
        if self._is_from_a_person and route in routes.ROUTES and "coordinator" not in route.roles:
            for name in self.request.query.keys() - {*route.query}:
                place = " This call takes its settings in the body." if route.body else ""
                raise Denied(400, unknown("query parameter", name, route.query) + place)
            _check_once("query", self.request.query.items())

    @property
    def _is_from_a_person(self) -> bool:
        return self.caller.role not in ("site", "coordinator")

    def query(self, name: str, default: Any = None) -> Any:
        text = (self.ask.query if self.ask else self.request.query).get(name)
        return default if text is None else _convert(name, text, routes.QUERY[name][0])

    async def upload(self) -> AsyncIterator[bytes]:
        """The body, as it arrives. A connection that falls silent is cut, so no answer waits on it either."""
        if self.ask:
            yield self.ask.body
            return
        content = self.request.content
        while not content.at_eof():
            try:
                async with asyncio.timeout(None if content.is_eof() else SILENCE_S):
                    chunk = await content.readany()
            except (TimeoutError, ConnectionError, web.RequestPayloadError) as error:
                if self.request.transport is not None:
                    self.request.transport.abort()
                raise ConnectionError("the upload was cut short") from error
            yield chunk

    async def body(self, kind: type[T]) -> T:
        content = bytearray()
        async for chunk in self.upload():
            content += chunk
            if len(content) > api.MAX_JSON_BYTES:
                raise Denied(413, f"The body is larger than the limit of {api.MAX_JSON_BYTES >> 20} MiB.")
        try:
            decoded = msgspec.json.decode(content, type=kind)
            if self._is_from_a_person:  # msgspec keeps the last of two equal keys
                json.loads(content, object_pairs_hook=partial(_check_once, "body"), parse_int=str)
            return decoded
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise Denied(400, f"The body is not a valid {kind.__name__}: {error}.") from error


Handler = Callable[[Call], Awaitable[web.StreamResponse | msgspec.Struct | None]]


def message(value: msgspec.Struct, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, headers=JSON)


def content(pieces: Sequence[bytes | memoryview], headers: Mapping[str, str]) -> web.Response:
    """A large body goes out in slices, so that encrypting it never holds up other callers."""
    size = sum(map(len, pieces))
    if size <= SLICE_BYTES:
        return web.Response(body=b"".join(pieces), headers=headers)

    async def slices() -> AsyncIterator[bytes]:
        for piece in pieces:
            for start in range(0, len(piece), SLICE_BYTES):
                yield bytes(piece[start : start + SLICE_BYTES])
                await asyncio.sleep(0)

    return web.Response(body=slices(), headers={**headers, "Content-Length": str(size)})


def _check_once(part: str, pairs: Iterable[tuple[str, object]]) -> None:
    for name, count in Counter(name for name, _ in pairs).items():
        if count > 1:
            raise Denied(400, f"The {part} gives {name[:80]!r} twice.")


def _convert(name: str, text: str, kind: Any) -> Any:
    try:
        return msgspec.convert(text, kind, strict=False)
    except msgspec.ValidationError as error:
        raise Denied(400, f"`{name}` cannot be {text[:80]!r}: {error}.") from error
