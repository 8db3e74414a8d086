"""Whether a running node may answer for its hospital. It is given the log, replies and the time. No I/O.

Only an exchange gives the lease. A poll, a failure or a silence can only take it away.
"""

import math
from typing import Literal

from msgspec.structs import replace

from fedeffect.site.decisions.local_log import LocalLog
from fedeffect.site.decisions.watch import Watch
from fedeffect.wire.decisions import Exchange, Exchanged, Lease, Size, Tally, names, place_of
from fedeffect.wire.site_api import Work

BREAK_S = 20.0
"""A silence that counts as a break in contact. A poll is held for half of this at most."""

Standing = Literal["withdrawn", "unconfirmed", "removed", "behind", "standby", "answering"]


class Machine:
    def __init__(self, node: str, place: str = "") -> None:
        """A command has a `place`, and no `node`."""
        self.node, self._place = node, place or place_of(node)
        self.has_been_in_step = False
        """Whether this run has seen the network's whole log. Any entry that comes later is news to all."""
        self._tally: Tally | None = None
        self.watch = Watch()
        self._starts: dict[str, bool] = {}
        """The network's era and fork, and whether it watched each begin."""
        self._owes_watch = self._has_run_on = False
        self._first_era = ""
        self.lease: Lease | None = None
        self.registered: Size | None = None
        self.terms = 0
        """Rises whenever another machine may have answered since this one last could."""
        self._turn = "", 0
        self._network_holds: frozenset[str] = frozenset()
        self._heard_at = -math.inf
        self._is_starting = self._was_away = True
        self._witnessed: set[str] = set()
        """The removals that came while it was in contact. Any other took the site for gone, and may end."""

    def standing(self, local_log: LocalLog, now: float) -> Standing:
        if local_log.is_withdrawn:
            return "withdrawn"
        if local_log.log.standing("doubt"):
            return "unconfirmed"
        if self._witnessed.intersection(names(local_log.log.standing("removal"))):
            return "removed"
        if self.lease is None or self.is_behind(local_log, now):
            return "behind"
        return "answering" if self.lease.node == self.node else "standby"

    def is_behind(self, local_log: LocalLog, now: float) -> bool:
        return self.lease is None or self.lease.log != local_log.log.digest or now > self._heard_at + BREAK_S

    def request(self, local_log: LocalLog) -> Exchange:
        self._owes_watch = False
        return Exchange(
            holds=tuple(local_log.log.entries),
            entries=local_log.log.page_without(self._network_holds),
            node="" if local_log.is_withdrawn else self.node,
            starting=self._is_starting,
            place=self._place,
            tally=self._tally,
            watched=tuple(name for name, is_watched in self._starts.items() if is_watched),
            has_run_on=self._has_run_on,
            running_since=self._first_era if self._has_run_on else "",
            registered=None if local_log.is_withdrawn else self.registered,
        )

    def exchanged(self, local_log: LocalLog, reply: Exchanged, asked_at: float, now: float) -> None:
        """`local_log` has taken in the reply's entries."""
        self._hear(now)
        if not self._was_away:
            self._witnessed.update(entry.name for entry in reply.entries if entry.kind == "removal")
        self._network_holds = frozenset(reply.holds)
        self._is_starting &= local_log.is_withdrawn
        self._witness(reply.tally)
        self._keep_watch(reply, now)
        if reply.lease.log == local_log.log.digest and now <= asked_at + BREAK_S and not self._owes_watch:
            if self._was_away or (reply.era, reply.lease.turn) != self._turn:
                self.terms += 1
            self.lease = reply.lease
            self._turn = reply.era, reply.lease.turn
            self._was_away, self.has_been_in_step = False, True
            self._first_era = self._first_era or reply.era
        else:
            self.lease = None

    def polled(self, work: Work, now: float) -> None:
        self._hear(now)
        is_restored = work.era not in ("", self._turn[0])
        if not is_restored:
            self._witness(work.tally)
        self._keep_watch(work, now)
        if work.lease != self.lease or work.vacant or is_restored or self._owes_watch:
            self.lease = None

    def refused(self) -> None:
        """A machine that the network shuts out hears no more, so it is no witness."""
        self._tally, self._has_run_on = None, False
        self.watch.end()

    def lost_contact(self) -> None:
        self.lease = None

    def _keep_watch(self, news: Exchanged | Work, now: float) -> None:
        is_kept, before = self.watch.is_kept(now), self._starts
        self._starts = {name: before.get(name, is_kept) for name in (news.era, news.fork) if name}
        self._owes_watch |= (is_kept or (news.may_be_old and self._has_run_on)) and self._starts != before
        if news.tally and self._tally and news.tally.era == self._tally.era and not news.may_be_old:
            self.watch.begin(news.voters, now)
            self._has_run_on = True
        else:
            self.watch.end()

    def _witness(self, tally: Tally | None) -> None:
        """One coordinator may be behind another."""
        if tally and self._tally and tally.era == self._tally.era:
            tally = replace(
                max(tally, self._tally, key=lambda each: (each.sites or 0, each.decisions)),
                decisions=max(self._tally.decisions, tally.decisions),
                revocations=max(self._tally.revocations, tally.revocations),
            )
        self._tally = tally or self._tally

    def _hear(self, now: float) -> None:
        if now > self._heard_at + BREAK_S:
            self.lease = None
            self._was_away = True
        self._heard_at = now
