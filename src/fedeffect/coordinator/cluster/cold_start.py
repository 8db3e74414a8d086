"""A ledger that has started from disks alone cannot know that they are current.

Most of them may be old, or a lone coordinator's may be from before the network grew. A member that knows
better calls elsewhere, or shows a mark that stops this ledger. But one that does not call shows nothing, and
one that was away knows nothing. So it takes a site that kept watch, or most sites if they ran throughout, or
every site, or an operator. journal/reboots-with-a-site-down.md weighs these.
"""

import math
from collections.abc import Collection
from contextlib import suppress

from fedeffect.coordinator.cluster.restores import HEARING_S
from fedeffect.coordinator.components import Components
from fedeffect.coordinator.state import records
from fedeffect.coordinator.waiting import now
from fedeffect.identity.pki import Identity
from fedeffect.ledger import DiskFull


class ColdStart:
    def __init__(self, components: Components) -> None:
        self._ledger, self._ledger_cache = components.ledger, components.ledger_cache
        self._presence = components.presence
        self._callers: set[str] = set()
        self._vouched_at: dict[str, float] = {}
        self._settled: str | None = None
        self._ledger_cache.may_be_old = self._is_open

    def _is_open(self) -> bool:
        fork, view = self._ledger.fork, self._ledger_cache.view
        return self._settled != fork and all(
            view.get(key + fork) is None for key in (records.WATCHED, records.CONFIRMED)
        )

    async def is_in_doubt(self, caller: Identity, *, is_marked: bool) -> bool:
        """Takes note of a caller whose mark, if it has one, has shown no loss."""
        if self._settled == (fork := self._ledger.fork):
            return False
        await self._ledger_cache.sync()
        if self._is_open():
            if not self._is_confirmed_by(caller, is_marked):
                return True
            with suppress(DiskFull):
                await self._ledger.create(records.CONFIRMED + fork, b"")
        self._settled = fork
        self._callers.clear()
        return False

    def hearing_left_s(self) -> float:
        """Once most sites have vouched: how long it still waits for the rest."""
        return max(self._vouched_at.get(self._ledger.fork, -math.inf) + HEARING_S - now(), 0.0)

    def _is_confirmed_by(self, caller: Identity, is_marked: bool) -> bool:
        if caller.role == "site":
            self._callers.add(caller.name)
        if not (members := self._ledger_cache.roster.members().keys()):
            return caller.role in ("site", "operator") or len(self._ledger.mesh.voters) > 1
        unheard = [site for site in members - self._callers if self._presence.silent_s(site, now()) is None]
        return not unheard or (caller.role == "operator" and is_marked) or self._have_most_run_on(members)

    def _have_most_run_on(self, members: Collection[str]) -> bool:
        """It waits a little longer for the rest, any of which may know more."""
        fork, view = self._ledger.fork, self._ledger_cache.view
        witnesses = sum(key.rpartition("/")[2] in members for key in view.keys(f"{records.RAN_ON}{fork}/"))
        return 2 * witnesses > len(members) and now() > self._vouched_at.setdefault(fork, now()) + HEARING_S
