"""A ledger that has started from disks alone cannot know that they are current.

Most of them may be old, or a lone coordinator's may be from before the network grew. A member that knows
better calls elsewhere, or shows a mark that stops this ledger. But one that does not call shows nothing, and
one that was away knows nothing. So it takes a site that kept watch, or every site, or an operator.
"""

from contextlib import suppress

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.state import records
from fedeffect.coordinator.waiting import now
from fedeffect.identity.pki import Identity
from fedeffect.ledger import DiskFull

UNCONFIRMED = (
    "the coordinators have started from disks that may be old; unless a site has kept watch since they "
    "stopped, they wait for a call from every site, or for an operator's `fedeffect status`"
)
_CONFIRMED = "confirmed/"


class ColdStart:
    def __init__(self, components: Components) -> None:
        self._ledger, self._ledger_cache = components.ledger, components.ledger_cache
        self._presence = components.presence
        self._callers: set[str] = set()
        self._settled: str | None = None

    async def is_in_doubt(self, caller: Identity, *, is_marked: bool) -> bool:
        """Takes note of a caller whose mark, if it has one, has shown no loss."""
        if self._settled == (fork := self._ledger.fork):
            return False
        view = await self._ledger_cache.sync()
        if all(view.get(prefix + fork) is None for prefix in (records.WATCHED, _CONFIRMED)):
            if not self._is_confirmed_by(caller, is_marked):
                return True
            with suppress(DiskFull):
                await self._ledger.create(_CONFIRMED + fork, b"")
        self._settled = fork
        self._callers.clear()
        return False

    def _is_confirmed_by(self, caller: Identity, is_marked: bool) -> bool:
        if caller.role == "site":
            self._callers.add(caller.name)
        if not (members := self._ledger_cache.roster.members().keys()):
            return caller.role in ("site", "operator") or len(self._ledger.mesh.voters) > 1
        unheard = [site for site in members - self._callers if self._presence.silent_s(site, now()) is None]
        return not unheard or (caller.role == "operator" and is_marked)
