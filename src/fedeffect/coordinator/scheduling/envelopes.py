"""A published study's next version may need the envelopes of its earlier answers, which no ledger holds.

So a coordinator that lacks them, as after it is given a new disk, copies them from the others as it starts.
"""

import asyncio
from contextlib import suppress

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.state.answer_store import AnswerEntry
from fedeffect.ledger import MissingFile, Unavailable

FIRST_RETRY_S, LAST_RETRY_S = 2.0, 600.0  # judgements


class EnvelopeCopier:
    def __init__(self, components: Components) -> None:
        self._components = components
        self.fault: str | None = None
        """Until it has asked for them all once, no other coordinator may lose its disk."""

    async def run(self) -> None:
        ledger_cache, retry_s = self._components.ledger_cache, FIRST_RETRY_S
        held = await self._components.answer_store.log.shelved_studies()
        lacking: dict[str, set[str]] = {study: set() for study in sorted(ledger_cache.late.keys() - held)}
        self.fault = "it is copying the envelopes of open studies" if lacking else None
        while lacking:
            for study, copied in list(lacking.items()):
                with suppress(Unavailable, MissingFile):
                    if await self._copy(study, copied):
                        del lacking[study]
            self.fault = None
            await asyncio.sleep(retry_s * bool(lacking))
            retry_s = min(2 * retry_s, LAST_RETRY_S)

    async def _copy(self, study: str, copied: set[str]) -> bool:
        """Says whether it now has all that the study needs. Adds to the sites that have been `copied`."""
        components = self._components
        active = await components.ledger_cache.current(study)
        if active is None or active.key is None or not active.stage.opening:
            return True
        answers = {site: active.answers[site] for site in active.counted - copied}
        sites = sorted(site for site, answer in answers.items() if answer.summary and not answer.unsealed)
        parcels = await components.stages.opener.recall(active, sites)
        if parcels and study in components.ledger_cache.late:
            entries = [
                AnswerEntry(active.key, site, answers[site], parcel=each) for site, each in parcels.items()
            ]
            await components.answer_store.log.add_to_shelf(entries)
            copied.update(parcels)
        return len(parcels) == len(sites)
