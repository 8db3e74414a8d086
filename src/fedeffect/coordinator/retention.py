"""The retention rule.

Kept for good: every record and roll, and each version's estimate, Score request and Score summaries.
An earlier round's summaries go a few minutes after it closes, and its request and memo a few minutes
after the study stops being pending. No audit needs them, and the same tables would give them again.
"""

import asyncio
import logging

from fedeffect.coordinator import records
from fedeffect.coordinator.parts import Parts
from fedeffect.ledger import Unavailable

log = logging.getLogger(__name__)


async def keep_tidy(parts: Parts) -> None:
    while True:
        await asyncio.sleep(parts.settings.tidy_every_s)
        try:
            await parts.mirror.sync()
            if dropped := await parts.ledger.collect(keep=set(parts.board.files())):
                log.info("collected", extra={"files": dropped})
            await _release_finished(parts)
            await _archive_closed(parts)
        except Unavailable as error:
            log.info("cannot tidy yet", extra={"cause": str(error)})


async def _archive_closed(parts: Parts) -> None:
    mirror = parts.mirror
    mirror.archive.read(await mirror.sync())
    done = [line for line in mirror.order if line.closed and line.id not in mirror.untidy]
    await mirror.archive.extend(parts.ledger, done)


async def _release_finished(parts: Parts) -> None:
    view = await parts.mirror.sync()
    for study, line in list(parts.mirror.untidy.items()):
        if view.get(records.TIDIED + study) is not None:
            del parts.mirror.untidy[study]
        elif parts.gossip.rank(study) == 0:
            for number in range(1, line.round + 1):
                await parts.ledger.release(records.stage_key(study, number))
            await parts.ledger.create(records.TIDIED + study, b"")
