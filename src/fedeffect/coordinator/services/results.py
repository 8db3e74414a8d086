"""Results and bundles as readers get them.

An estimate is stored as JSON, so a result is its bytes behind a few more fields. It is never parsed
here, however many sites it lists.
"""

import asyncio
import gzip
from pathlib import Path

import msgspec
from cachetools import LRUCache

from fedeffect.coordinator.async_cache import AsyncCache
from fedeffect.coordinator.compute import jobs
from fedeffect.coordinator.compute.pool import ProcessPool
from fedeffect.coordinator.replica import Coordinator
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.services.studies import StudyLookup
from fedeffect.coordinator.state.packs import extents, index
from fedeffect.coordinator.state.records import Counted
from fedeffect.study.model import Study
from fedeffect.study.terms import terms_of
from fedeffect.wire.abridged import abridged

# The caches' sizes are judgements, between memory and reads of the disk.
FILE_CACHE_BYTES = 24 << 20
DATE_CACHE_BYTES = 4 << 20
RECENT_STUDIES = 256

Pieces = list[bytes | memoryview]


class Results:
    def __init__(self, coordinator: Coordinator, pool: ProcessPool) -> None:
        self._ledger, self._ledger_cache = coordinator.components.ledger, coordinator.components.ledger_cache
        self._studies, self._pool = coordinator.studies, pool
        self._files: AsyncCache[bytes] = AsyncCache(FILE_CACHE_BYTES, len)
        self._dates: AsyncCache[bytes] = AsyncCache(DATE_CACHE_BYTES, len)
        self._last_arrays: LRUCache[str, frozenset[str]] = LRUCache(RECENT_STUDIES)

    async def file(self, digest: str) -> bytes:
        return await self._files.get(digest, lambda: self._ledger.read_file(digest))

    async def compressed(self, digest: str) -> bytes:
        async def compress() -> bytes:
            return await asyncio.to_thread(gzip.compress, await self.file(digest), compresslevel=3)

        return await self._files.get((digest, "gzip"), compress)

    async def carried(self, study: str, request: str) -> bytes:
        """A request as it goes with its task: in gzip, and abridged."""

        async def compress() -> bytes:
            whole, earlier = await self.file(request), self._last_arrays.get(study, ())
            short, self._last_arrays[study] = await asyncio.to_thread(abridged, whole, earlier)
            return await asyncio.to_thread(gzip.compress, short, compresslevel=3)

        return await self._files.get((request, "carried"), compress)

    async def shown(self, found: StudyLookup) -> Pieces:
        """The JSON of a result, in pieces, so that a large estimate is not copied for each reader."""
        status, stage = self._studies.status(found), found.shown
        if stage.result is None:
            return [msgspec.json.encode(status)]
        content = await self.file(stage.result)
        if found.submitted.dry_run:
            counted = Counted.decode(content)
            status = msgspec.structs.replace(status, counts=counted.sites, totals=counted.totals)
            return [msgspec.json.encode(status)]
        dates = await self._dates.get(
            stage.participant_list, lambda: self._extract_dates(stage.participant_list)
        )
        head = msgspec.structs.asdict(status) | {
            "version": stage.version,
            "digest": stage.result,
            "replicas": len(self._ledger.mesh.voters),
            "extract_dates": msgspec.Raw(dates),
            "guesses": found.guesses,
            "terms": terms_of(msgspec.json.decode(found.submitted.study, type=Study)),
        }
        return [msgspec.json.encode(head)[:-1] + b",", memoryview(content)[1:]]

    async def write_bundle(self, found: StudyLookup, out: Path) -> None:
        stage = found.shown
        assert stage.result is not None and stage.round is not None
        digests = rounds.summaries(await self._ledger_cache.participants(stage.participant_list))
        summaries = await extents(self._ledger, digests, await index(self._ledger, stage.packs))
        result, request = (
            await self._ledger.file_path(stage.result),
            await self._ledger.file_path(stage.round.request),
        )
        opening = await self._ledger.file_path(stage.opening) if stage.opening else None
        await self._pool.run(jobs.bundle, out, result, request, summaries, found.id, stage.version, opening)

    async def _extract_dates(self, participant_list: str) -> bytes:
        participants = await self._ledger_cache.participants(participant_list)
        return msgspec.json.encode(
            {site: participant.extract_date for site, participant in participants.items()}
        )
