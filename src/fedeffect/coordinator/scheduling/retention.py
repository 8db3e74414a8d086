"""The retention rule.

Kept for good: every record and participant list, and each version's estimate, Score request and Score
summaries. An earlier round's summaries go a few minutes after it closes, and its request and memo a few
minutes after the study stops being pending. No audit needs them, and the same tables would give them again.
"""

import asyncio
import logging

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.state import records
from fedeffect.ledger import Unavailable

log = logging.getLogger(__name__)


async def keep_tidy(components: Components) -> None:
    while True:
        await asyncio.sleep(components.settings.tidy_every_s)
        try:
            await components.ledger_cache.sync()
            if dropped := await components.ledger.collect(keep=set(components.answer_store.files())):
                log.info("collected", extra={"files": dropped})
            await _release_finished(components)
            await _archive_closed(components)
        except Unavailable as error:
            log.info("cannot tidy yet", extra={"cause": str(error)})


async def _archive_closed(components: Components) -> None:
    ledger_cache = components.ledger_cache
    ledger_cache.archive.read(await ledger_cache.sync())
    done = [line for line in ledger_cache.order if line.closed and line.id not in ledger_cache.untidy]
    await ledger_cache.archive.extend(components.ledger, done)


async def _release_finished(components: Components) -> None:
    view = await components.ledger_cache.sync()
    for study, line in list(components.ledger_cache.untidy.items()):
        if view.get(records.TIDIED + study) is not None:
            del components.ledger_cache.untidy[study]
        elif components.gossip.rank(study) == 0:
            for number in range(1, line.round + 1):
                await components.ledger.release(records.stage_key(study, number))
            await components.ledger.create(records.TIDIED + study, b"")
