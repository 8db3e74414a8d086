"""Keeps the hospitals' decisions in the coordinators' homes, so that they outlast a restore of the ledger.

An entry is acknowledged once a majority of homes have it. After a restore each home writes its entries to the
ledger again, and `restores` judges whether that was all of them.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from typing import Protocol

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.state import earlier_decisions, records
from fedeffect.coordinator.state.records import SiteDecision
from fedeffect.coordinator.waiting import now
from fedeffect.ledger import Unavailable, View
from fedeffect.ledger.seams import Request
from fedeffect.ledger.tasks import SharedRun, for_each
from fedeffect.wire.decisions import Decision

log = logging.getLogger(__name__)

# All are judgements.
LOADING_S, RETRY_S = 0.5, 0.1
SITES_AT_ONCE = 16
RECALL_S = 30.0
"""How long a restored network waits for a home that could spare the hospitals their confirming."""
LAST_HOMES_S = 3.0
"""How long it waits for the rest once it has a majority, since one of those may be the only recent one."""


class KeptDecisions(Protocol):
    """What a coordinator holds outside its ledger."""

    def read(self, view: View) -> list[SiteDecision]:
        """The ledger's `view` says which of an earlier release's are still wanted."""

    async def keep(self, entries: Sequence[SiteDecision]) -> None:
        """Adds these durably. Raises OSError."""


class Keep(Request[bool], frozen=True):
    """Asks a coordinator to put in its home every entry that the ledger has now."""


class Recall(Request[bool], frozen=True):
    """Asks whether a home had any entries, once it has written them to the ledger of this era."""

    era: str


class DecisionKeeper:
    def __init__(self, components: Components, kept: KeptDecisions, tell_sites: Callable[[], None]) -> None:
        """`tell_sites` ends polls, so that sites hear at once that there is a decision more."""
        self._ledger, self._ledger_cache = components.ledger, components.ledger_cache
        self._mesh, self._kept, self._tell_sites = components.ledger.mesh, kept, tell_sites
        self._in_home: set[str] = set()
        self.saved = 0
        """How many of the roster's entries this home has."""
        self._restated_era, self._had_entries = "", False
        self.fault: str | None = None
        self.save = SharedRun(self._mesh.tasks, self._save_news)
        self._secure_all = SharedRun(self._mesh.tasks, self._secure)
        self._secured = "", 0
        """An era, and how many of the roster's entries a majority of homes had in it."""
        self._mesh.serve(Keep, self._keep)
        self._mesh.serve(Recall, self._recall)

    async def enter(self, site: str, entries: Iterable[Decision]) -> None:
        """Writes those that the ledger lacks, the latest first, so that no ended one stands meanwhile."""
        news = [entry for entry in entries if not self._ledger_cache.roster.has(site, entry)]
        for entry in sorted(news, key=lambda each: (each.number, len(each.ends)), reverse=True):
            await self._ledger.create(SiteDecision(site, entry).key, records.encode(entry))
            log.info(entry.kind, extra={"site": site, "number": entry.number})
        if news:
            await self._ledger_cache.sync()

    async def restate(self) -> str:
        """Writes the home's entries to the ledger, and returns the era in which it did."""
        await self._ledger.ready()
        if not self._ledger_cache.loaded:
            await self._ledger_cache.changed.wait(LOADING_S)
        view, era = await self._ledger_cache.sync(), self._ledger.era
        in_home = self._kept.read(view)
        self._in_home = {each.key for each in in_home}
        await self.enter_all([*in_home, *earlier_decisions.in_ledger(view)])
        self._restated_era, self._had_entries = era, bool(in_home)
        return era

    async def enter_all(self, entries: Iterable[SiteDecision]) -> None:
        by_site: dict[str, list[Decision]] = {}
        for site, entry in entries:
            by_site.setdefault(site, []).append(entry)
        await for_each(by_site, lambda site: self.enter(site, by_site[site]), SITES_AT_ONCE)

    async def recall(self, era: str) -> bool:
        """Waits until most homes have restated their entries. False if so many are new, or out of reach."""
        said: dict[str, bool] = {}

        async def ask(name: str) -> None:
            with suppress(Unavailable):
                said[name] = await self._mesh.ask(name, Recall(era))

        give_up_at, spare_at = now() + RECALL_S, now() + LAST_HOMES_S
        while True:
            await asyncio.gather(*(ask(name) for name in self._mesh.voters if name not in said))
            await self._ledger_cache.sync()
            possible = sum(said.get(name, True) for name in self._mesh.voters)
            if sum(said.get(name, False) for name in self._mesh.voters) >= self._mesh.majority:
                if said.keys() >= {*self._mesh.voters} or now() > spare_at:
                    return True
            elif possible < self._mesh.majority or now() > give_up_at:
                return False
            await asyncio.sleep(RETRY_S)

    async def _recall(self, recall: Recall) -> bool:
        if recall.era != self._restated_era:
            raise Unavailable("it is starting")
        return self._had_entries

    async def secure(self, *sites: str) -> None:
        """Returns once a majority of homes have every decision of these sites."""
        era, count = self._secured
        news = (site for site, entry in self._ledger_cache.roster.decisions[count:] if entry.kind != "size")
        if era != self._ledger.era or any(site in sites for site in news):
            await self._secure_all()

    async def _secure(self) -> None:
        held = self._ledger.era, len(self._ledger_cache.roster.decisions)
        await self._mesh.gather(
            self._mesh.voters,
            lambda name: self._mesh.ask(name, Keep()),
            lambda kept: len(kept) >= self._mesh.majority,
        )
        self._secured = held

    async def _keep(self, _: Keep) -> bool:
        await self._ledger_cache.sync()
        await self.save()
        return True

    async def _save_news(self) -> None:
        if self._restated_era != self._ledger.era:
            raise Unavailable("it is starting")
        entries = self._ledger_cache.roster.decisions[self.saved :]
        if news := [each for each in entries if each.key not in self._in_home]:
            try:
                await self._kept.keep(news)
            except OSError as error:
                self.fault = f"it cannot keep the hospitals' decisions in its home: {error}"
                raise Unavailable(self.fault) from error
        self.fault = None
        self._in_home.update(each.key for each in news)
        self.saved += len(entries)
        if news:
            self._tell_sites()
