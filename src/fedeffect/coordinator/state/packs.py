"""Many small summaries as one file, since a file costs more to sync, copy and keep than its bytes do.

A pack is a MessagePack list of their contents. Each summary is still known by its own hash.
"""

import asyncio
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextvars import ContextVar
from typing import NamedTuple

from msgspec import msgpack

from fedeffect.coordinator.compute.interface import Extent
from fedeffect.exact.message import sha256
from fedeffect.ledger import Ledger
from fedeffect.ledger.tasks import pages

# These are judgements, which bound the memory that a pack takes, and the files that a version keeps.
LEAST_PACKED, LEAST_KEPT_BYTES = 4, 256 << 10
READ_AT_ONCE, PACK_BYTES, QUICK_BYTES = 64, 16 << 20, 256 << 10


class Slice(NamedTuple):
    """A summary's place in a pack of `among` summaries."""

    pack: str
    start: int
    size: int
    among: int


class Packed(NamedTuple):
    """Between them, these files hold all that was to be packed."""

    packs: tuple[str, ...]
    loose: tuple[str, ...]


Slices = Mapping[str, Slice]
"""By each summary's hash. Any other summary is a file of its own."""

located: ContextVar[Slices] = ContextVar("located")
"""Where the summaries of the round that this task is closing are."""


async def put_pack(ledger: Ledger, contents: Mapping[str, bytes]) -> tuple[bytes, Slices]:
    content = msgpack.encode([*contents.values()])
    return content, _slices(await ledger.put_file(content), [(d, len(each)) for d, each in contents.items()])


async def index(ledger: Ledger, packs: Iterable[str]) -> dict[str, Slice]:
    def read(pack: str, content: bytes) -> Slices:
        return _slices(pack, [(sha256(each), len(each)) for each in _contents(content)])

    found: dict[str, Slice] = {}
    for pack in packs:
        content = await ledger.read_file(pack)
        is_long = len(content) > QUICK_BYTES
        found |= await asyncio.to_thread(read, pack, content) if is_long else read(pack, content)
    return found


async def extents(
    ledger: Ledger, summaries: Mapping[str, str], slices: Slices, *, checked: bool = True
) -> dict[str, Extent]:
    """Each site's summary on this disk, for a worker. `MissingFile` names all the files that are lost."""
    places = {site: (digest, slices.get(digest)) for site, digest in summaries.items()}
    files = {part.pack if part else digest for digest, part in places.values()}
    paths = await ledger.file_paths(sorted(files), checked=checked)
    return {
        site: Extent(paths[part.pack], digest, part.start, part.size)
        if part
        else Extent(paths[digest], digest)
        for site, (digest, part) in places.items()
    }


def whole_packs(slices: Slices) -> list[str]:
    """The packs that are worth keeping as they are, since they are large and hold only these summaries."""
    counts, sizes = Counter[tuple[str, int]](), Counter[str]()
    for part in slices.values():
        counts[part.pack, part.among] += 1
        sizes[part.pack] += part.size
    return sorted(
        pack for (pack, among), n in counts.items() if n == among and sizes[pack] >= LEAST_KEPT_BYTES
    )


async def pack(ledger: Ledger, digests: Collection[str], slices: Slices) -> Packed:
    """Coordinators that have the same files make the same packs, and so need not send them."""
    packs: list[str] = []
    loose: list[str] = []
    contents: list[bytes] = []
    await ledger.fetch_files([digest for digest in digests if digest not in slices], ledger.mesh.name)
    in_order = sorted(digests, key=lambda digest: (slices[digest].pack if digest in slices else "", digest))
    for page in pages(in_order, READ_AT_ONCE):
        small = await ledger.small_files([digest for digest in page if digest not in slices])
        small |= await read_slices(ledger, {digest: slices[digest] for digest in page if digest in slices})
        loose += [digest for digest in page if digest not in small]
        contents += [small[digest] for digest in page if digest in small]
        if sum(map(len, contents)) >= PACK_BYTES:
            packs.append(await ledger.put_file(msgpack.encode(contents)))
            contents = []
    if len(digests) < LEAST_PACKED:
        loose += await asyncio.gather(*map(ledger.put_file, contents))
    elif contents:
        packs.append(await ledger.put_file(msgpack.encode(contents)))
    return Packed(tuple(packs), tuple(loose))


async def read_slices(ledger: Ledger, slices: Slices) -> dict[str, bytes]:
    found: dict[str, bytes] = {}
    for pack in sorted({part.pack for part in slices.values()}):
        content = await ledger.read_file(pack)
        found |= {d: content[at : at + size] for d, (its, at, size, _) in slices.items() if its == pack}
    return found


async def read_packed(ledger: Ledger, packs: Iterable[str], digest: str) -> bytes:
    """A file that is in one of these packs, or else is loose."""
    for each in packs:
        for content in _contents(await ledger.read_file(each)):
            if sha256(content) == digest:
                return content
    return await ledger.read_file(digest)


def _contents(pack: bytes) -> list[bytes]:
    return msgpack.decode(pack, type=list[bytes])


def _slices(pack: str, sizes: Sequence[tuple[str, int]]) -> Slices:
    """MessagePack puts each length before its bytes, in the least room that it fits."""
    slices, at = {}, len(msgpack.encode([None] * len(sizes))) - len(sizes)
    for digest, size in sizes:
        at += 2 if size < 1 << 8 else 3 if size < 1 << 16 else 5
        slices[digest], at = Slice(pack, at, size, len(sizes)), at + size
    return slices
