"""Finds what the network holds from this site that its release log lacks, and adds it to the log.

The site cannot tell by itself that its disk is an old copy, so it asks after every start and every break in
contact, before it answers anything. To keep that short it notes a study before which nothing is missing. The
note names the log's last line then, so it is void beside an older or another log.

A standby may also answer while this machine runs, so it asks about each study that ends without its answer.
"""

import asyncio
from collections.abc import Awaitable, Callable

from fedeffect.site.access.budget import Budget
from fedeffect.site.access.policy import Policy
from fedeffect.site.database import Database
from fedeffect.site.release.gate import Gate
from fedeffect.site.release.release_log import Head, once_had
from fedeffect.wire import site_api

Ask = Callable[[site_api.Enquiry], Awaitable[site_api.Received]]


class LogCatchUp:
    def __init__(self, gate: Gate, database: Database) -> None:
        self._gate, self._database = gate, database
        self._horizon: str | None = None
        self._noted: str | None = None
        self._breaks = 0
        self._last_ended: str | None = None
        self._ended: set[str] = set()  # the studies that have yet to be looked into
        self._budget = Budget(database)
        self.done = asyncio.Event()

    def contact_broke(self) -> None:
        """Requires another catch-up, since a copy of this site may have answered in its place meanwhile."""
        self._breaks += 1
        self._horizon = None
        self.done.clear()

    def heard(self, work: site_api.Work) -> None:
        self._ended.update(work.finished)
        if work.last_ended and work.last_ended not in (
            self._last_ended,
            *(task.study for task in work.tasks),
        ):
            self._ended.add(work.last_ended)
            self._last_ended = work.last_ended
        if not self.is_due:
            self._horizon = work.horizon

    @property
    def is_due(self) -> bool:
        return bool(self._ended) or not self.done.is_set()

    async def run(self, ask: Ask, policy: Policy) -> int:
        """Adds the answers that the log lacks, and returns their number."""
        while self.done.is_set():
            if not (ended := set(self._ended)):
                return 0
            if await self._may_lack_any(ended, ask):
                self.done.clear()
            self._ended -= ended
        breaks, missing, ended = self._breaks, 0, set(self._ended)
        since = await asyncio.to_thread(self._whole_before)
        while True:
            received = await ask(site_api.Enquiry(since=since))
            missing += await asyncio.to_thread(self._gate.account_for, received, policy)
            if (since := received.next) is None:
                break
        if breaks == self._breaks:
            self._ended -= ended
            self.done.set()
        return missing

    async def _may_lack_any(self, studies: set[str], ask: Ask) -> bool:
        unseen = await asyncio.to_thread(
            lambda: [each for each in studies if not self._budget.has_seen(each)]
        )
        if len(unseen) != 1:
            return bool(unseen)
        answered = (await ask(site_api.Enquiry(since=unseen[0]))).studies
        return bool(await asyncio.to_thread(self._budget.uncharged, answered))

    def note_progress(self) -> None:
        if (horizon := self._horizon) not in (None, self._noted):
            self._database.change("REPLACE INTO caught_up VALUES (1, ?, ?, ?)", horizon, *self._gate.log.head)
            self._noted = horizon

    def _whole_before(self) -> str | None:
        noted = self._database.rows("SELECT study, log_bytes, log_line FROM caught_up")
        return next((study for study, *head in noted if once_had(self._gate.log.path, Head(*head))), None)
