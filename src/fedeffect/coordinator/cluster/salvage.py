"""Queues again the studies that this coordinator accepted alone, on a disk from before the network grew.

Such a disk cannot tell that it is old while nobody reaches it. Once the others do, its records are set aside.
A study's id follows from its key, so the analyst finds it where it was.
"""

import asyncio
import logging
import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec

from fedeffect.coordinator.replica import Coordinator
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.services.series import SERIES
from fedeffect.coordinator.state import records
from fedeffect.ledger import Unavailable
from fedeffect.ledger.folder import RECORDS
from fedeffect.ledger.rows import StoreDamaged, StoreView
from fedeffect.ledger.store import Store
from fedeffect.ledger.timeline import era_of
from fedeffect.study.model import Study, StudyError

log = logging.getLogger(__name__)

RETRY_S = 0.2  # a judgement
_DONE = "salvaged"


async def salvage(ledger_folder: Path, coordinator: Coordinator) -> None:
    await coordinator.restores.has_settled.wait()
    for folder in sorted(ledger_folder.glob("set-aside-*")):
        while not (folder / _DONE).exists():
            try:
                await _salvage(folder, coordinator)
                (folder / _DONE).touch()
            except Unavailable:
                await asyncio.sleep(RETRY_S)
            except (OSError, sqlite3.Error, StoreDamaged) as error:
                log.error("cannot salvage studies", extra={"folder": str(folder), "cause": str(error)})
                break


async def _salvage(folder: Path, coordinator: Coordinator) -> None:
    ledger = coordinator.components.ledger
    held = await coordinator.components.ledger_cache.sync()
    studies, series = await asyncio.to_thread(_accepted, folder, ledger.status().network, ledger.era)
    for key, value in series:
        if held.get(key) is None:
            await ledger.create(key, value)
    for id, was in sorted(studies.items(), key=lambda each: each[1].place):
        if held.get(records.STUDIES + id) is None:
            study = msgspec.json.decode(was.study, type=Study)
            try:
                await coordinator.studies.queue(
                    id, was.owner, study, was.dry_run, was.series, None, was.series_size
                )
            except (StudyError, Denied) as error:
                log.error("cannot queue a study again", extra={"study": id, "cause": str(error)})


def _accepted(
    folder: Path, network: str, era: str
) -> tuple[dict[str, records.Submitted], list[tuple[str, bytes]]]:
    """Nothing from another network or era: what a drill made, or a restore gave up, stays aside."""
    with closing(sqlite3.connect(f"{(folder / RECORDS).absolute().as_uri()}?mode=ro", uri=True)) as db:
        store = Store(db, db, "")
        if store.origin.timeline[:1] != (network,) or era_of(store.origin.timeline) != era:
            return {}, []
        view, studies = StoreView(store.rows, store.rows.position()), {}
        for key, value in view.scan(records.STUDIES):
            id, submitted = key.removeprefix(records.STUDIES), records.decode_submitted(value)
            if records.latest_stage(view, id, submitted)[1].state != "cancelled":
                studies[id] = submitted
        return studies, view.scan(SERIES)
