"""A whole coordinator, without its sockets and processes. The simulator runs this class as it is."""

import asyncio
from collections.abc import Callable
from itertools import islice

from fedeffect.coordinator.cluster.decision_keeper import DecisionKeeper, KeptDecisions
from fedeffect.coordinator.cluster.gossip import Gossip
from fedeffect.coordinator.cluster.health import HealthMonitor
from fedeffect.coordinator.cluster.machine_memory import Memory
from fedeffect.coordinator.cluster.presence import Presence
from fedeffect.coordinator.cluster.restores import Restores
from fedeffect.coordinator.cluster.seats import KeptSeat, KeyPair, Seats
from fedeffect.coordinator.cluster.segments import Segments
from fedeffect.coordinator.components import Components
from fedeffect.coordinator.compute.interface import Compute
from fedeffect.coordinator.scheduling.driver import Driver
from fedeffect.coordinator.scheduling.envelopes import EnvelopeCopier
from fedeffect.coordinator.scheduling.openings import Opener
from fedeffect.coordinator.scheduling.retention import keep_tidy, shed_answers
from fedeffect.coordinator.scheduling.stages import Stages
from fedeffect.coordinator.services.dictionary import DictionaryService
from fedeffect.coordinator.services.network import NetworkService
from fedeffect.coordinator.services.series import SeriesService
from fedeffect.coordinator.services.sites import SiteService
from fedeffect.coordinator.services.studies import StudyService
from fedeffect.coordinator.settings import Settings
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.answer_store import AnswerEntry, AnswerLog, AnswerStore
from fedeffect.coordinator.state.late_study import LateStudy
from fedeffect.coordinator.state.ledger_cache import LedgerCache, OpenStudy
from fedeffect.coordinator.waiting import now
from fedeffect.ledger import Ledger
from fedeffect.ledger.shortages import despite_shortages

FIRST_WITNESSES = 16
"""The sites that hear of each decision at once, by judgement. The rest do so as their polls end."""


class Coordinator:
    """`run` differs each time a coordinator starts. `calendar` gives Unix time, which may be wrong."""

    def __init__(
        self,
        ledger: Ledger,
        compute: Compute,
        answer_log: AnswerLog,
        kept: KeptDecisions,
        memory: Memory,
        *,
        run: str,
        settings: Settings,
        calendar: Callable[[], float],
        key_pair: KeyPair | None = None,
        kept_seat: KeptSeat | None = None,
    ) -> None:
        answer_store = AnswerStore(answer_log, self._on_answer)
        ledger_cache = LedgerCache(ledger, answer_store.entries, self._on_stage)
        presence = Presence(lambda: len(ledger_cache.roster.sites), now())
        health_monitor = HealthMonitor(
            ledger,
            calendar,
            lambda: compute.fault or self.keeper.fault or self._copier.fault,
            presence.streams,
        )
        self.gossip = Gossip(run, ledger, answer_store, presence, health_monitor)
        seats = Seats(ledger, key_pair, kept_seat)
        opener = Opener(ledger, compute, answer_store, seats, ledger_cache.roster)
        stages = Stages(ledger, compute, opener, ledger_cache.roster, answer_store)
        self.components = Components(
            settings,
            ledger,
            ledger_cache,
            answer_store,
            Segments(ledger, ledger_cache, answer_store, self.gossip, compute),
            presence,
            self.gossip,
            seats,
            stages,
            compute,
            health_monitor.calendar,
        )
        self.keeper: DecisionKeeper = DecisionKeeper(
            self.components, kept, lambda: self._tell_witnesses(FIRST_WITNESSES)
        )
        self.restores = Restores(self.components, self.keeper, memory)
        ledger_cache.roster.on_revocation.append(self._tell_witnesses)
        self.sites = SiteService(self.components, compute, self.keeper, self.restores)
        self.studies = StudyService(self.components, compute)
        self.series = SeriesService(self.components, self.studies)
        self.network = NetworkService(self.components)
        self.dictionary = DictionaryService(self.components)
        self._copier: EnvelopeCopier = EnvelopeCopier(self.components)
        self._driver = Driver(self.components, self._tell_sites)

    async def run(self) -> None:
        """Until cancelled."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self.components.ledger_cache.follow())
            group.create_task(despite_shortages(self.restores.run))
            group.create_task(self._drive())
            group.create_task(despite_shortages(self._copy_envelopes))
            group.create_task(despite_shortages(lambda: keep_tidy(self.components)))
            group.create_task(despite_shortages(lambda: shed_answers(self.components)))
            group.create_task(despite_shortages(self._driver.note_ages))
            group.create_task(despite_shortages(self.components.ledger_cache.roster.keep_ready))
            group.create_task(
                despite_shortages(lambda: self.components.seats.run(self.components.ledger_cache))
            )
            group.create_task(self.gossip.run(self.components.ledger_cache.is_over))

    async def _drive(self) -> None:
        """No study moves while the ledger may lack a withdrawal that a home still holds."""
        await self.restores.has_settled.wait()
        await self._driver.run()

    async def _copy_envelopes(self) -> None:
        await self.restores.has_settled.wait()
        await self._copier.run()

    def _on_stage(self, before: OpenStudy | None, after: OpenStudy | None) -> None:
        for study in filter(None, (before, after)):
            for site in self._silent(study):
                self.sites.board.note(study, site, is_wanted=study is after)
            self._tell_sites(study)
        if isinstance(before, LateStudy) and after is None:
            self.components.answer_store.log.clear_shelf(study.id)
        self._driver.moved(study.id, before, after)

    def _silent(self, study: OpenStudy) -> list[str]:
        if isinstance(study, ActiveStudy):
            return sorted(study.silent)
        return study.silent(self.components.answer_store.entries(study.key))

    def _tell_witnesses(self, most: int | None = None) -> None:
        sites, presence = self.components.ledger_cache.roster.machines, self.components.presence
        for site in islice((site for site in sites if presence.is_online(site, now())), most):
            self.sites.work_changed.wake(site)

    def _tell_sites(self, study: OpenStudy) -> None:
        for site in self._silent(study):
            self.sites.work_changed.wake(site)

    def _on_answer(self, entry: AnswerEntry) -> None:
        presence, ledger_cache, site = self.components.presence, self.components.ledger_cache, entry.site
        presence.answered(site, now())
        self.gossip.changed.wake()
        study = ledger_cache.active.get(entry.round.study) or ledger_cache.late.get(entry.round.study)
        if study is None or study.key != entry.round:
            return
        self.sites.work_changed.wake(site)
        if isinstance(study, LateStudy):
            if site in study.absent:
                self.sites.board.note(study, site, is_wanted=entry.answer is None)
                self._driver.nudge(study.id)
            return
        study.hear(entry, now())
        self.sites.board.note(study, site, is_wanted=site in study.silent)
        is_final = study.stage.round is not None and study.stage.round.final
        if is_final and presence.is_slow(site, now()) and study.stragglers.has_kept_up(site):
            presence.found_prompt(site)
        if not study.awaited:
            self._driver.nudge(study.id)
