"""What one machine's disk holds of its hospital's decisions, and each way in which that can change.

An entry ends only what its machine knew when a person decided. So a decision that was made elsewhere, or
that an old disk has forgotten, is never undone by one who had not seen it.
"""

from collections.abc import Iterable
from dataclasses import dataclass, replace

import msgspec

from fedeffect.site.decisions.keys import Signer
from fedeffect.support.caching import cached_property
from fedeffect.wire.decisions import Decision, Exchanged, Log, names, place_of, rejection


@dataclass(frozen=True)
class LocalLog:
    entries: tuple[Decision, ...] = ()
    unproved: tuple[str, ...] = ()
    """The ids of the entries that came without the hospital's signature."""
    policy: str = ""
    """The fingerprint of the policy file, as it was when last entered."""
    place: str = ""
    """Where it was entered."""
    applied: tuple[str, ...] = ()
    """The names of the policies that were entered there, and of any mistake that its file has."""
    answering: str = ""
    """The place of the machine that had the lease, as of the last exchange."""
    stands_by: bool = False
    """Whether the node that last ran here found that another had the lease. A place cannot tell: a command
    may see another host name than the node does, and a clone may have the same."""
    stays_out: bool = False
    """It had withdrawn, and found a rejoining as it started. This disk may be old, and have lost a later
    withdrawal that the network never heard of."""
    root: str = ""
    """The authority's certificate, against which the entries were last checked."""
    in_force: tuple[str, bytes] | None = None
    """The secret's key, and the policy in force. A new secret cannot read the log."""

    @cached_property
    def log(self) -> Log:
        return Log(self.entries, self.unproved)

    @property
    def is_withdrawn(self) -> bool:
        return self.stays_out or bool(self.log.standing("withdrawal"))

    @property
    def _has_open_withdrawal(self) -> bool:
        """One whose ending this machine merely cannot check keeps it silent, but is not its last word."""
        return bool((Log(self.entries) if self.unproved else self.log).standing("withdrawal"))

    def withdraw(self, signer: Signer, nonce: str) -> "LocalLog":
        entry = Decision(kind="withdrawal", name=f"withdrawal/{nonce}", number=self.log.next_number)
        return self.learn(signer, [signer.signed(entry)])

    def rejoin(self, signer: Signer, nonce: str) -> "LocalLog":
        ends = names(self.log.standing("withdrawal", "removal", "doubt"))
        entry = Decision(kind="rejoining", name=f"rejoining/{nonce}", number=self.log.next_number, ends=ends)
        return replace(self.learn(signer, [signer.signed(entry)]), stays_out=False)

    def reject(self, signer: Signer, studies: Iterable[str]) -> "LocalLog":
        news = sorted({*studies} - self.log.rejected)
        return self.learn(signer, [signer.signed(rejection(study)) for study in news])

    def accept_seating(self, signer: Signer, nonce: str, content: bytes) -> "LocalLog":
        ends = names(self.log.standing("seating"))
        entry = Decision(
            kind="seating", name=f"seating/{nonce}", number=self.log.next_number, ends=ends, content=content
        )
        return self.learn(signer, [signer.signed(entry)])

    def learn(self, signer: Signer, entries: Iterable[Decision]) -> "LocalLog":
        news = {entry.id: entry for entry in entries if entry.id not in self.log.entries}
        if not news:
            return self
        unproved = [id for id, entry in news.items() if entry.ends and not signer.is_hospitals(entry)]
        return replace(self, entries=(*self.entries, *news.values()), unproved=(*self.unproved, *unproved))

    def under(self, signer: Signer) -> "LocalLog":
        """Signs again what was proved under an earlier authority, which a new machine could not check."""
        if self.root == signer.root or not self.entries or not signer.is_whole:
            return self
        log, former = self.log, replace(signer, root=self.root or signer.root)
        old = {id: entry for id, entry in log.entries.items() if not signer.is_hospitals(entry)}
        local_log = replace(self, root=signer.root, unproved=tuple(id for id in self.unproved if id in old))
        if ends := {name for id, entry in old.items() if id not in self.unproved for name in entry.ends}:
            name = f"endorsement/{log.digest}"
            entry = Decision(kind="return", name=name, number=log.next_number, ends=tuple(sorted(ends)))
            local_log = local_log.learn(signer, [signer.signed(entry)])
        seatings = (each for each in log.standing("seating") if each.id in old and former.is_hospitals(each))
        # Each keeps its name, so that whatever has ended it on another machine still does.
        again = (msgspec.structs.replace(each, number=each.number + 1) for each in seatings)
        return local_log.learn(signer, map(signer.signed, again))

    def exchanged(self, signer: Signer, reply: Exchanged, node: str, *, is_news: bool) -> "LocalLog":
        """Takes in a reply. If it `is_news`, its entries reached the network while this `node` ran.

        If the machine that last answered stays out, it withdraws anew, so that no study waits for it. One
        that stays out never takes the lease, so if that returns to it, a restore has put it back.
        """
        local_log = self.learn(signer, reply.entries)
        learned = local_log.entries[len(self.entries) :]
        has_rejoined = is_news and any(e.kind == "rejoining" and signer.is_hospitals(e) for e in learned)
        stays_out = (self.stays_out or self._has_open_withdrawal) and not (
            has_rejoined or local_log._has_open_withdrawal
        )
        answering = (self.stays_out and self.answering) or place_of(reply.lease.node)
        if stays_out and node and answering == place_of(node):
            local_log, stays_out = local_log.withdraw(signer, local_log.log.digest), False
        local_log = replace(local_log, stays_out=stays_out, answering=answering)
        if not node:
            return local_log
        is_outbid = not local_log.is_withdrawn and reply.lease.node not in ("", node)
        return replace(local_log, stands_by=is_outbid or answering not in ("", place_of(node)))
