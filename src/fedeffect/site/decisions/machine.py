"""Whether a running node may answer for its hospital. Books, replies and the time go in; nothing is done.

Only an exchange gives the lease. A poll, a failure or a silence can only take it away.
"""

import math
from typing import Literal

from fedeffect.site.decisions.book import Book
from fedeffect.wire.decisions import Exchange, Exchanged, Lease, names

BREAK_S = 20.0
"""A silence that counts as a break in contact. A poll is held for half of this at most."""

Standing = Literal["withdrawn", "unconfirmed", "removed", "behind", "standby", "answering"]


class Machine:
    def __init__(self, node: str) -> None:
        self.node = node
        self.lease: Lease | None = None
        self.terms = 0
        """Rises whenever another machine may have answered since this one last could."""
        self._turn = "", 0
        self._network_holds: frozenset[str] = frozenset()
        self._heard_at = -math.inf
        self._is_starting = self._was_away = True
        self._witnessed: set[str] = set()
        """The removals that came while it was in contact. Any other took the site for gone, and may end."""

    def standing(self, book: Book, now: float) -> Standing:
        if book.log.standing("withdrawal"):
            return "withdrawn"
        if book.log.standing("doubt"):
            return "unconfirmed"
        if self._witnessed.intersection(names(book.log.standing("removal"))):
            return "removed"
        if self.lease is None or self.is_behind(book, now):
            return "behind"
        return "answering" if self.lease.node == self.node else "standby"

    def is_behind(self, book: Book, now: float) -> bool:
        return self.lease is None or self.lease.log != book.log.digest or now > self._heard_at + BREAK_S

    def request(self, book: Book) -> Exchange:
        return Exchange(
            holds=tuple(book.log.entries),
            entries=book.log.page_without(self._network_holds),
            node=self.node,
            starting=self._is_starting,
        )

    def exchanged(self, book: Book, reply: Exchanged, asked_at: float, now: float) -> None:
        """`book` has taken in the reply's entries."""
        self._hear(now)
        if not self._was_away:
            self._witnessed.update(entry.name for entry in reply.entries if entry.kind == "removal")
        self._network_holds = frozenset(reply.holds)
        self._is_starting = False
        if reply.lease.log == book.log.digest and now <= asked_at + BREAK_S:
            if self._was_away or (reply.era, reply.lease.turn) != self._turn:
                self.terms += 1
            self.lease = reply.lease
            self._turn = reply.era, reply.lease.turn
            self._was_away = False
        else:
            self.lease = None

    def polled(self, lease: Lease, now: float, *, vacant: bool) -> None:
        self._hear(now)
        if lease != self.lease or vacant:
            self.lease = None

    def lost_contact(self) -> None:
        self.lease = None

    def _hear(self, now: float) -> None:
        if now > self._heard_at + BREAK_S:
            self.lease = None
            self._was_away = True
        self._heard_at = now
