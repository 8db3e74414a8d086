"""Copies an epoch's initial records and their files into a sealed store, so that its replica may vote."""

import asyncio
import math
from collections.abc import Callable, Collection, Sequence
from itertools import islice

from fedeffect.ledger.copies import BATCH, Copies
from fedeffect.ledger.epoch import Epoch
from fedeffect.ledger.errors import Unavailable
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.record import BUCKETS, RELEASE, Record
from fedeffect.ledger.seams import Disk, Request
from fedeffect.ledger.store import Origin, Store
from fedeffect.ledger.tasks import for_each, pages
from fedeffect.ledger.term import fetch
from fedeffect.ledger.timeline import era_of, leads_to, loss_prefixes

BUCKETS_A_PAGE = 16  # by judgement: fewer round trips, against the size of each reply
LANES, BATCH_S = 3, 1.0
"""Downloads from each peer at once, and how long one should take (journal/catching-up.md)."""
KEPT = (
    "their ledger has lost records that it had acknowledged, so this data folder keeps its own; put their "
    "latest disks back too, or back this one up and restore that"
)


class BucketHashes(Request[bytes], frozen=True):
    """Asks for each bucket's 16-byte hash, so that only the buckets that differ need be compared."""

    nonce: str


class Index(Request[dict[str, bytes]], frozen=True):
    """Asks for the key and fingerprint of each record in these buckets."""

    bulky = True
    nonce: str
    buckets: tuple[int, ...]


class CatchUp:
    """One attempt to catch up. It copies records from the `donors`: the epoch's sources, or any one member
    that has installed the epoch. Files come from all the peers that it hears."""

    def __init__(
        self, epoch: Epoch, donors: Sequence[str], mesh: Mesh, store: Store, disk: Disk, copies: Copies
    ) -> None:
        self._nonce, self._donors = epoch.nonce, donors
        self._clock = asyncio.get_running_loop().time
        self._origin = Origin(epoch.timeline, len(epoch.voters), voters=epoch.voters, seals=())
        self._mesh, self._store, self._disk, self._copies = mesh, store, disk, copies
        self._drop: list[str] = []
        self._add: list[bytes] = []
        self._needed: dict[str, None] = {}
        self._lost: list[str] = []
        self._losses: set[str] = set()
        """The keys, new to this store, that report a loss or take one back."""
        self._prefixes = loss_prefixes(era_of(epoch.timeline))
        self.installing, self.progress = False, ""
        self.first_dropped = math.inf
        """The position of the earliest record that the install takes away. If it leaves a history, that is
        the first, since whatever was counted there is wrong too."""

    async def run(self, note_progress: Callable[[], None], peers: Sequence[str]) -> None:
        await self._copies.spare()
        theirs = await self._mesh.ask_all(self._donors, BucketHashes(self._nonce))
        ours = await self._disk(self._store.first_sums, self._nonce)
        note_progress()
        differing = [*pages(_differing(ours, theirs.values()), BUCKETS_A_PAGE)]
        for done, buckets in enumerate(differing):
            self.progress = f"it has {done / len(differing):.0%} of the records that it lacked"
            await self._copy_buckets(buckets)
        self._needed.update((d, None) for d in self._copies.wanted if self._store.rows.pinned(d))
        await self._copy_files(peers or self._donors)
        if self._lost:  # a donor that has restarted since may have denied a file that it once held
            await self._mesh.ask_all(self._donors, BucketHashes(self._nonce))
        self._copies.wanted.update(dict.fromkeys(self._lost))
        if self._drop and self._store.origin.timeline != self._origin.timeline:
            if self._donors_lack_records():
                raise Unavailable(KEPT)
            await self._disk.set_aside()
        dropped = (self._store.rows.position_of(key) or 0 for key in self._drop)
        goes_on = leads_to(self._store.origin.timeline, self._origin.timeline)
        self.first_dropped = min(dropped, default=math.inf) if goes_on else 1
        self.installing = True
        await self._disk(self._store.install, self._nonce, self._origin, self._drop, self._add)

    def _donors_lack_records(self) -> bool:
        lost, found = self._prefixes
        return any(key.replace(lost, found) not in self._losses for key in self._losses)

    async def _copy_buckets(self, buckets: tuple[int, ...]) -> None:
        indexes = await self._mesh.ask_all(self._donors, Index(self._nonce, buckets))
        have = await self._disk(self._store.first_index, self._nonce, buckets)
        want = {key: fingerprint for index in indexes.values() for key, fingerprint in index.items()}
        drop = [key for key in have if want.get(key) != have[key]]
        add = {key: fingerprint for key, fingerprint in want.items() if have.get(key) != fingerprint}
        self._drop += drop
        self._add += add.values()
        self._losses.update(key for key in add if key.startswith(self._prefixes))

        staged = await self._disk(self._store.staged, buckets)
        records = {r.key: r for r in staged if add.get(r.key) == r.fingerprint()}
        for donor, index in indexes.items():
            keys = [key for key in add if key not in records and index.get(key) == add[key]]
            async for page in fetch(self._mesh, donor, self._nonce, keys):
                await self._disk(self._store.stage, page)
                records.update((record.key, record) for record in page)
        revived = (self._store.rows.record(key[1:]) for key in drop if key.startswith(RELEASE))
        needing: list[Record] = [*records.values(), *filter(None, revived)]
        self._needed.update((d, None) for r in needing for d in r.needs(released=RELEASE + r.key in want))

    async def _copy_files(self, peers: Sequence[str]) -> None:
        """Each peer takes more as it finishes, so a slow one gets few. A file that no donor has is skipped:
        it was released or destroyed, so waiting would not help."""
        secured, began = self._copies.caught_up_with, self._clock()
        lacking = [digest for digest in self._needed if digest not in secured]
        queue, done = iter(lacking), 0

        async def lane(peer: str) -> None:
            nonlocal done
            size = 1
            while batch := [*islice(queue, size)]:
                asked_at = self._clock()
                denials = await self._copies.secure(batch, [peer, *self._donors])
                secured.update(digest for digest in batch if digest not in denials)
                for digest, denied_by in denials.items():
                    if not denied_by.issuperset(self._donors):
                        raise Unavailable(f"cannot fetch the file {digest}")
                    self._lost.append(digest)
                size = min(2 * size, BATCH) if self._clock() < asked_at + BATCH_S else max(size // 2, 1)
                done += len(batch)
                left, total = len(lacking) - done, len(self._needed)
                minutes = math.ceil(left * (self._clock() - began) / done / 60)
                self.progress = f"it has {total - left:,} of {total:,} files, and needs about {minutes:,} min"

        await for_each([*peers] * LANES, lane, len(peers) * LANES)


def _differing(ours: bytes, theirs: Collection[bytes]) -> list[int]:
    unlike = [sums for sums in theirs if sums != ours]
    spans = (slice(16 * bucket, 16 * bucket + 16) for bucket in range(BUCKETS if unlike else 0))
    return [bucket for bucket, span in enumerate(spans) if any(sums[span] != ours[span] for sums in unlike)]
