"""The retention rule.

Kept for good: every record, participant list and list of answers, and each version's estimate, Score request
and Score summaries. An earlier round's summaries go a few minutes after it closes, and its request and memo a
few minutes after the study stops being pending. No audit needs them, and the same tables would give them
again.
"""

import asyncio
import logging
from collections.abc import Collection
from contextlib import suppress

import msgspec

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.answer_store import RoundKey
from fedeffect.coordinator.state.packs import pack
from fedeffect.ledger import Ledger, MissingFile, Unavailable, View
from fedeffect.ledger.tasks import for_each

log = logging.getLogger(__name__)

SHED_EVERY_S = 0.5  # this and the next are judgements
RELEASES_AT_ONCE = 4


async def keep_tidy(components: Components) -> None:
    while True:
        await asyncio.sleep(components.settings.tidy_every_s)
        try:
            await components.ledger_cache.sync()
            if dropped := await components.ledger.collect(keep=components.answer_store.files()):
                log.info("collected", extra={"files": dropped})
            await _clear_shelves(components)
            await _release_finished(components)
            await _archive_closed(components)
        except Unavailable as error:
            log.info("cannot tidy yet", extra={"cause": str(error)})


async def shed_answers(components: Components) -> None:
    """Drops the answers to rounds that are over, and shelves those that a version has counted."""
    ledger_cache, answer_store = components.ledger_cache, components.answer_store

    def absent_from(round: RoundKey) -> Collection[str] | None:
        late = ledger_cache.late.get(round.study)
        return late.absent if late and late.key == round else None

    while True:
        await asyncio.sleep(SHED_EVERY_S)
        with suppress(Unavailable):
            answer_store.prune(ledger_cache.is_over, absent_from)


async def _archive_closed(components: Components) -> None:
    ledger_cache = components.ledger_cache
    while True:
        await ledger_cache.forget_archived()
        done = [line for line in ledger_cache.order if line.closed and line.id not in ledger_cache.untidy]
        if not await ledger_cache.archive.extend(components.ledger, done):
            return


async def _clear_shelves(components: Components) -> None:
    """Of the studies that closed while this coordinator was down."""
    answer_log = components.answer_store.log
    for study in await answer_log.shelved_studies():
        if study not in components.ledger_cache.late:
            answer_log.clear_shelf(study)


async def _release_finished(components: Components) -> None:
    """Rounds go first, since a release needs no room on the disk and a pack does."""
    ledger, untidy = components.ledger, components.ledger_cache.untidy
    view = await components.ledger_cache.sync()
    own = {}
    for study in list(untidy):
        _, stage = records.last_stage(view, study) or view.lacks(study)
        if view.get(key := records.tidied_key(study, stage)) is not None:
            del untidy[study]
        elif components.gossip.rank(study) == 0 and not stage.revision:
            own[study] = key
    rounds = (
        records.stage_key(study, number)
        for study in own
        for number, stage in enumerate(records.stages_of(view, study), 1)
        if stage.working.state == "pending"
    )
    await for_each(rounds, ledger.release, RELEASES_AT_ONCE)
    for study, key in own.items():
        try:
            await _pack_lists(ledger, view, study)
            await ledger.create(key, b"")
        except MissingFile as error:
            log.warning("files are missing", extra={"study": study, "files": len(error.digests)})


async def _pack_lists(ledger: Ledger, view: View, study: str) -> None:
    """Keeps the fitting rounds' lists of answers as one file, and releases the stage that held them."""
    stages = records.stages_of(view, study)
    if lists := records.lists_of(stages):
        if view.get(records.LISTS + study) is None:
            packs, loose = await pack(ledger, lists, {})
            await ledger.create(records.LISTS + study, msgspec.json.encode(packs), [*packs, *loose])
        pending = sum(stage.state == "pending" for stage in stages)
        await ledger.release(records.stage_key(study, pending + 1))
