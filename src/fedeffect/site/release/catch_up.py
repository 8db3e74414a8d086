"""Finds what the network holds from this site that its release log lacks, and adds it to the log.

The site cannot tell by itself that its disk is an old copy, or that another machine has answered in its
place. So it asks whenever it gets the lease, before it answers anything. To keep that short it notes a study
before which nothing is missing. The note names the log's last line then, so it is void beside another log.

The other machine's last answers may still be on their way. Each is to a task that was open at the takeover,
so the site asks again whenever such a task ends without its own answer.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Hashable

from msgspec.structs import replace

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
        self._breaks = self._calls = 0
        self._inherited: set[Hashable] | None = None
        self.due, self.done = asyncio.Event(), asyncio.Event()

    def contact_broke(self) -> None:
        """Requires another catch-up, since a copy of this site may have answered in its place meanwhile."""
        self._breaks += 1
        self._horizon = self._inherited = None
        self.done.clear()

    def heard(
        self, horizon: str | None, listed: Collection[Hashable], answered: Collection[Hashable]
    ) -> None:
        """Call it only for a poll that this machine began and ended with the lease."""
        if self._inherited is None or self._inherited.difference(listed, answered):
            self._calls += 1
            self.due.set()
        self._inherited = {*listed} if self._inherited is None else self._inherited.intersection(listed)
        if not self.due.is_set():
            self._horizon = horizon

    async def run(self, ask: Ask, policy: Policy) -> int:
        """Adds the answers that the log lacks, and returns their number."""
        breaks, calls, missing = self._breaks, self._calls, 0
        since = await asyncio.to_thread(self._whole_before)
        while True:
            received = await self._with_costs(await ask(site_api.Enquiry(since=since)), ask)
            missing += await asyncio.to_thread(self._gate.account_for, received, policy)
            if (since := received.next) is None:
                break
        if breaks == self._breaks:
            self.done.set()
        if calls == self._calls:
            self.due.clear()
        return missing

    async def _with_costs(self, received: site_api.Received, ask: Ask) -> site_api.Received:
        """Costs take a coordinator some work, so it is asked only for those that the budget lacks."""
        lacking = await asyncio.to_thread(self._gate.uncharged_estimates, received)
        studies = {each.study: each for each in received.studies}
        for at in range(0, len(lacking), site_api.COSTS_AT_ONCE):
            told = await ask(site_api.Enquiry(costs_of=tuple(lacking[at : at + site_api.COSTS_AT_ONCE])))
            studies |= {each.study: each for each in told.studies}
        return replace(received, studies=tuple(studies.values()))

    def note_progress(self) -> None:
        if (horizon := self._horizon) not in (None, self._noted):
            self._database.change("REPLACE INTO caught_up VALUES (1, ?, ?, ?)", horizon, *self._gate.log.head)
            self._noted = horizon

    def _whole_before(self) -> str | None:
        noted = self._database.rows("SELECT study, log_bytes, log_line FROM caught_up")
        return next((study for study, *head in noted if once_had(self._gate.log.path, Head(*head))), None)
