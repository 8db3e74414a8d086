"""A coordinator that starts alone cannot know that it still is: its disk may be from before the network grew.

Members that saw the growth call the other coordinators, or show a mark that stops this one. So it takes
itself for alone once half of the sites have called without that, or an operator has.
"""

from fedeffect.coordinator.components import Components
from fedeffect.identity.pki import Identity

UNCONFIRMED = (
    "this coordinator has started alone, and its disk may be from before the network grew; it waits for "
    "calls from half of the sites, or for an operator's `fedeffect status`"
)


class Solitude:
    def __init__(self, components: Components) -> None:
        self._mesh, self._roster = components.ledger.mesh, components.ledger_cache.roster
        self._callers: set[str] = set()
        self._is_settled = False

    def hear(self, caller: Identity, *, is_marked: bool) -> None:
        """The caller's mark, if it has one, has shown no loss."""
        if caller.role == "site":
            self._callers.add(caller.name)
        if not self._is_settled:
            members = self._roster.members().keys()
            has_half = bool(self._callers) and 2 * len(members & self._callers) >= len(members)
            is_told = caller.role == "operator" and (is_marked or not members)
            self._is_settled = has_half or is_told or len(self._mesh.voters) > 1

    @property
    def is_in_doubt(self) -> bool:
        return not self._is_settled
