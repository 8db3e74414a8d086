"""Makes the hospitals' decisions outlast a restore, or has each hospital confirm them if they may not have.

An entry is acknowledged once a majority of coordinators have it in their homes too. After a restore each home
writes its entries to the ledger again. If a majority of the homes vouch for their copies, none is missing.
Otherwise every site's log gets a `doubt`, which only a person at that hospital can end.
"""

import asyncio
import logging
from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import Protocol

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.state import earlier_decisions, records
from fedeffect.coordinator.state.records import SiteDecision
from fedeffect.coordinator.waiting import now
from fedeffect.ledger import Unavailable
from fedeffect.ledger.seams import Request
from fedeffect.ledger.tasks import SharedRun, for_each
from fedeffect.ledger.timeline import FIRST_ERA
from fedeffect.wire.decisions import Decision

log = logging.getLogger(__name__)

# All are judgements.
SAVE_EVERY_S, RETRY_S = 0.5, 0.1
SITES_AT_ONCE = 16
RECALL_S = 30.0
"""How long a restored network waits for a home that could spare the hospitals their confirming."""

EVERY_SITE = "."
"""No site's name. Its log has each doubt, with its time, for the sites that the ledger did not know then."""


class KeptDecisions(Protocol):
    """What a coordinator holds outside its ledger."""

    def read(self) -> list[SiteDecision]: ...

    def vouches(self, network: str) -> bool:
        """Whether it still has every entry that it ever kept for this network."""

    async def keep(self, entries: Sequence[SiteDecision], network: str | None) -> None:
        """Adds these durably, and from then on vouches for this network, or for none. Raises OSError."""


class Keep(Request[bool], frozen=True):
    """Asks a coordinator to put in its home every entry that the ledger has now."""


class Recall(Request[bool], frozen=True):
    """Asks whether a home vouches for its entries, once it has written them to the ledger of this era."""

    era: str


class DecisionKeeper:
    def __init__(self, components: Components, kept: KeptDecisions) -> None:
        self._ledger, self._ledger_cache = components.ledger, components.ledger_cache
        self._mesh, self._calendar, self._kept = components.ledger.mesh, components.calendar, kept
        self._in_home: set[str] = set()
        self._saved = 0  # of the roster's entries
        self._restated_era = self._settled_era = self._vouched = ""
        self._save = SharedRun(self._mesh.tasks, self._save_news)
        self.secure = SharedRun(self._mesh.tasks, self._secure)
        """Returns once a majority of homes have every entry that the ledger has."""
        self.is_unconfirmed = False
        """It is alone, and its home is a copy, which may be from before the network grew. Only a member can
        tell, so until one has called it accepts no study, denies none, and vouches for nothing."""
        self.has_settled = asyncio.Event()
        self._mesh.serve(Keep, self._keep)
        self._mesh.serve(Recall, self._recall)

    def require_settled(self) -> None:
        if self._settled_era != self._ledger.era:
            raise Unavailable("this coordinator is gathering the hospitals' decisions")

    async def run(self) -> None:
        while True:
            try:
                if self._settled_era != self._ledger.era:
                    await self._settle()
                await self._save()
                await asyncio.sleep(SAVE_EVERY_S)
            except Unavailable:
                await asyncio.sleep(SAVE_EVERY_S if self.has_settled.is_set() else RETRY_S)

    async def enter(self, site: str, entries: Iterable[Decision]) -> None:
        """Writes those that the ledger lacks, the latest first, so that no ended one stands meanwhile."""
        held = self._ledger_cache.roster.log(site).entries
        news = [entry for entry in entries if entry.id not in held]
        for entry in sorted(news, key=lambda each: (each.number, len(each.ends)), reverse=True):
            await self._ledger.create(SiteDecision(site, entry).key, records.encode(entry))
            log.info(entry.kind, extra={"site": site, "number": entry.number})
        if news:
            await self._ledger_cache.sync()

    def doubts_since(self, enrolled_at: float) -> list[Decision]:
        """A site that the restored ledger did not know may have joined, and withdrawn, since a backup."""
        doubts = self._ledger_cache.roster.log(EVERY_SITE).standing("doubt")
        return [doubt for doubt in doubts if enrolled_at <= float(doubt.content)]

    async def _settle(self) -> None:
        await self._ledger.ready()
        if not self._ledger_cache.loaded:
            await self._ledger_cache.changed.wait(SAVE_EVERY_S)
        view, era = await self._ledger_cache.sync(), self._ledger.era
        in_home = self._kept.read()
        self._in_home = {each.key for each in in_home}
        await self._enter_all([*in_home, *earlier_decisions.in_ledger(view)])
        self._restated_era = era
        is_restored = era != FIRST_ERA and view.get(records.RESTORED + era) is None
        is_copy = bool(view.count(records.SITES)) and not self._kept.vouches(self._ledger.status().network)
        self.is_unconfirmed = is_copy and len(self._mesh.voters) == 1 and not is_restored
        if is_restored:
            if not await self._is_vouched_for(era):
                await self._doubt(era)
            await self._ledger.create(records.RESTORED + era, b"")
            await self._ledger_cache.sync()
        self._settled_era = era
        self.has_settled.set()

    async def _enter_all(self, entries: Iterable[SiteDecision]) -> None:
        by_site: dict[str, list[Decision]] = {}
        for site, entry in entries:
            by_site.setdefault(site, []).append(entry)
        await for_each(by_site, lambda site: self.enter(site, by_site[site]), SITES_AT_ONCE)

    async def _is_vouched_for(self, era: str) -> bool:
        """Also true if another coordinator has looked into this restore meanwhile."""
        said: dict[str, bool] = {}

        async def ask(name: str) -> None:
            with suppress(Unavailable):
                said[name] = await self._mesh.ask(name, Recall(era))

        give_up_at = now() + RECALL_S
        while True:
            await asyncio.gather(*(ask(name) for name in self._mesh.voters if name not in said))
            is_settled = (await self._ledger_cache.sync()).get(records.RESTORED + era) is not None
            if is_settled or sum(said.get(name, False) for name in self._mesh.voters) >= self._mesh.majority:
                return True
            possible = sum(said.get(name, True) for name in self._mesh.voters)
            if possible < self._mesh.majority or now() > give_up_at:
                return False
            await asyncio.sleep(RETRY_S)

    async def _recall(self, recall: Recall) -> bool:
        if recall.era != self._restated_era:
            raise Unavailable("it is starting")
        return self._kept.vouches(self._ledger.status().network)

    async def _doubt(self, era: str) -> None:
        log.warning("the restore may have lost hospitals' decisions, so each must run `site rejoin`")
        roster = self._ledger_cache.roster
        doubt = Decision(kind="doubt", name=f"restore/{era}", content=b"%d" % self._calendar())
        sites = sorted({EVERY_SITE, *roster.sites, *roster.logs, *roster.turn_seen_at})
        await self._enter_all(SiteDecision(site, doubt) for site in sites)

    async def _secure(self) -> None:
        await self._mesh.gather(
            self._mesh.voters,
            lambda name: self._mesh.ask(name, Keep()),
            lambda kept: len(kept) >= self._mesh.majority,
        )

    async def _keep(self, _: Keep) -> bool:
        await self._ledger_cache.sync()
        await self._save()
        return True

    async def _save_news(self) -> None:
        """A ledger that has gone back may have taken the homes with it, so these no longer vouch."""
        self.require_settled()
        self.is_unconfirmed &= len(self._mesh.voters) == 1
        entries = self._ledger_cache.roster.decisions[self._saved :]
        news = [each for each in entries if each.key not in self._in_home]
        has_gone_back = self._ledger_cache.view.count(f"marks/{self._settled_era}/lost/")
        network = None if has_gone_back or self.is_unconfirmed else self._ledger.status().network
        if news or self._vouched != str(network):
            try:
                await self._kept.keep(news, network)
            except OSError as error:
                raise Unavailable(f"it cannot keep the hospitals' decisions in its home: {error}") from error
        self._in_home.update(each.key for each in news)
        self._saved += len(entries)
        self._vouched = str(network)
