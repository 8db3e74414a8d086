"""A whole coordinator, short of its sockets and processes. The simulator runs this class as it is."""

import asyncio
from collections.abc import Callable

from fedeffect.coordinator.board import Board, Entry, Notebook
from fedeffect.coordinator.compute import Compute
from fedeffect.coordinator.driver import Driver
from fedeffect.coordinator.gossip import Gossip
from fedeffect.coordinator.live import Live
from fedeffect.coordinator.mirror import Mirror
from fedeffect.coordinator.network_desk import NetworkDesk
from fedeffect.coordinator.parts import Parts
from fedeffect.coordinator.presence import Presence
from fedeffect.coordinator.retention import keep_tidy
from fedeffect.coordinator.series_desk import SeriesDesk
from fedeffect.coordinator.settings import Settings
from fedeffect.coordinator.site_desk import SiteDesk
from fedeffect.coordinator.stages import Stages
from fedeffect.coordinator.study_desk import StudyDesk
from fedeffect.coordinator.vitals import Vitals
from fedeffect.coordinator.waiting import now
from fedeffect.ledger import Ledger


class Coordinator:
    """`run` differs each time a coordinator starts. `calendar` gives Unix time, which may be wrong."""

    def __init__(
        self,
        ledger: Ledger,
        compute: Compute,
        notebook: Notebook,
        *,
        run: str,
        settings: Settings,
        calendar: Callable[[], float],
    ) -> None:
        mirror = Mirror(ledger, self._on_stage)
        presence = Presence(lambda: len(mirror.roster.sites), now())
        board = Board(notebook, self._on_answer)
        vitals = Vitals(ledger, calendar)
        self.gossip = Gossip(run, ledger, board, presence, vitals)
        stages = Stages(ledger, compute, mirror.roster)
        self.parts = Parts(settings, ledger, mirror, board, presence, self.gossip, stages, vitals.calendar)
        self.sites = SiteDesk(self.parts, compute)
        self.studies = StudyDesk(self.parts, compute)
        self.series = SeriesDesk(self.parts, self.studies)
        self.network = NetworkDesk(self.parts)
        self._driver = Driver(self.parts, self._tell_sites)

    async def run(self) -> None:
        """Until cancelled."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self.parts.mirror.follow())
            group.create_task(self._driver.run())
            group.create_task(keep_tidy(self.parts))
            group.create_task(self.parts.mirror.roster.keep_ready())
            group.create_task(self.gossip.run(self.parts.mirror.is_over))

    def _on_stage(self, before: Live | None, after: Live | None) -> None:
        if after is not None and after.key is not None:
            for entry in self.parts.board.entries(after.key).values():
                after.hear(entry, now())
        for live in (before, after):
            self._tell_sites(live)
        self._driver.nudge()

    def _tell_sites(self, live: Live | None) -> None:
        for site in sorted(live.silent) if live else ():
            self.sites.work_changed.wake(site)

    def _on_answer(self, entry: Entry) -> None:
        self.parts.presence.answered(entry.site, now())
        self.gossip.changed.wake()
        live = self.parts.mirror.live.get(entry.round.study)
        if live is not None and live.key == entry.round:
            live.hear(entry, now())
            self.sites.work_changed.wake(entry.site)
            if not any(self.parts.presence.is_online(site, now()) for site in live.silent):
                self._driver.nudge()
