"""Bounds the cohorts of sites that have not told their sizes. Every coordinator does so for itself."""

import asyncio
import logging
from collections.abc import Callable

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.state.active_study import ActiveStudy

log = logging.getLogger(__name__)

BOUNDS_AT_ONCE = 50
"""Cohorts in one piece of work, so that an analyst's other studies get their turns. A judgement."""
RETRY_S = 1.0


class Bounder:
    def __init__(self, components: Components, nudge: Callable[[str], None]) -> None:
        self._components, self._nudge = components, nudge
        self._working: dict[ActiveStudy, asyncio.Task[None]] = {}

    def begin(self, active: ActiveStudy) -> None:
        """Doing this on submission would take a second at 1,000 sites."""
        if active not in self._working:
            self._working[active] = asyncio.create_task(self._try(active))

    def studies(self) -> set[str]:
        return {active.id for active in self._working}

    def drop(self, *, everything: bool = False) -> None:
        """Stops the work for stages that are over."""
        for active in list(self._working):
            if everything or self._components.ledger_cache.active.get(active.id) is not active:
                self._working.pop(active).cancel()

    async def bound(self, active: ActiveStudy) -> None:
        components = self._components
        roster = components.ledger_cache.roster
        while sites := active.unbounded(roster)[:BOUNDS_AT_ONCE]:
            entries = {site: roster.entry(site) for site in sites}
            read = await components.stages.reader.readings(active, active.participants)
            question = active.study.question()
            work = roster.bounding(question, sites, active.participants, read.earlier, read.dictionary)
            active.take_bounds(await components.compute.aside(active.submitted.owner, work), entries)

    async def _try(self, active: ActiveStudy) -> None:
        components = self._components
        try:
            await self.bound(active)
            components.gossip.health_monitor.got_through(active.id)
        except Exception as error:
            log.exception("cannot bound a cohort", extra={"study": active.id})
            components.gossip.health_monitor.failed(active.id, repr(error))
            await asyncio.sleep(RETRY_S)
        del self._working[active]
        self._nudge(active.id)
