"""The rules by which one coordinator gathers shares, as a state machine.

Its caller sends what `wanted` gives, and passes back each reply or failure, in any order. It ends with every
batch's combined share, which has the same bytes whoever answered.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Literal

import numpy as np

from fedeffect.disclosure.sealing.batches import Batch
from fedeffect.disclosure.sealing.envelopes import Envelopes, Scope
from fedeffect.disclosure.sealing.shares import Hand, Member, Refused, Shares, Wanted
from fedeffect.messages import sealed
from fedeffect.messages.sealed import SEEDS, Label
from fedeffect.messages.sums import Vector

State = Literal["counts", "sums", "open", "short", "interrupted"]
"""It is `short` once those who could answer lack a seed between them, and `interrupted` if one that gave
its shares of the counts gives no more."""


class Opening:
    def __init__(
        self,
        scope: Scope,
        batches: Sequence[Batch],
        labels: Mapping[str, Label],
        envelopes: Mapping[str, Envelopes],
        holders: Mapping[str, bytes],
        words: tuple[int, int],
        probes: bool = False,
    ) -> None:
        """`holders` has each coordinator's public key, and `words` are the layout's."""
        self._words, self._probes = words, probes
        self._scope, self._batches, self._labels = scope, batches, labels
        self._envelopes, self._holders = envelopes, holders
        self.state: State = "counts"
        self.answered: set[str] = set()
        """The coordinators that have answered."""
        self.broken: set[str] = set()
        """The sites whose envelopes one of those found bad."""
        self._count_shares: tuple[tuple[bytes, ...], ...] = ()
        self._holders_of: defaultdict[Hand, set[str]] = defaultdict(set)
        self._begin({(number,): set(holders) for number in range(SEEDS)})

    def wanted(self) -> dict[str, Wanted]:
        """What to ask of each coordinator, once in each of the first two states."""
        return {holder: self._wanted_of(holder) for holder in sorted(self._awaited)}

    def hear(self, holder: str, asked: Wanted, shares: Shares | None) -> None:
        """Takes in a reply, or None if there will be none. Raises `Refused` if two holders disagree."""
        is_late = bool(asked.count_shares) != (self.state == "sums")
        if is_late or holder not in self._awaited:
            return
        self._awaited.remove(holder)
        if shares is not None:
            self.answered.add(holder)
            self.broken.update(shares.broken)
            for hand, given in shares.given:
                if self._given.setdefault(hand, given) != given:
                    others = ", ".join(sorted(self._holders_of[hand]))
                    raise Refused(f"The share of {holder} differs from that of {others}.")
                self._holders_of[hand].add(holder)
        if self._given.keys() == self._hands.keys():
            self._advance()
        elif not self._awaited:
            self.state = "short" if self.state == "counts" else "interrupted"

    def shares(self) -> dict[Batch, Vector]:
        """Once it is open: what to subtract from the sum of each batch's masked words."""
        by_batch = zip(*self._given.values(), strict=True)
        return dict(zip(self._batches, map(self._added, by_batch), strict=True))

    def _added(self, shares: Sequence[bytes]) -> Vector:
        words = (sealed.from_bytes(self._words, share) for share in shares)
        return np.concatenate(sealed.added(self._words, words))

    def _begin(self, hands: dict[Hand, set[str]]) -> None:
        self._hands = hands
        self._awaited = set[str]().union(*hands.values())
        self._given: dict[Hand, tuple[bytes, ...]] = {}

    def _advance(self) -> None:
        """Each seed's whole share is then asked of one holder, which gives all of its seeds' as one sum."""
        if self.state == "sums":
            self.state = "open"
            self._awaited = set()
            return
        self.state = "sums"
        self._count_shares = tuple(zip(*(self._given[hand] for hand in self._hands), strict=True))
        numbers: defaultdict[str, Hand] = defaultdict(tuple)
        for hand in sorted(self._hands, key=lambda hand: len(self._holders_of[hand])):
            numbers[min(sorted(self._holders_of[hand]), key=lambda holder: len(numbers[holder]))] += hand
        self._begin({tuple(sorted(hand)): {holder} for holder, hand in numbers.items() if hand})

    def _wanted_of(self, holder: str) -> Wanted:
        def member(site: str) -> Member:
            return Member(self._labels[site], self._envelopes.get(site, {}).get(self._holders[holder]))

        members = tuple(member(site) for batch in self._batches for site in batch.sites)
        hands = tuple(hand for hand, holders in self._hands.items() if holder in holders)
        return Wanted(
            self._scope,
            self._holders[holder],
            tuple(self._batches),
            members,
            hands,
            self._count_shares,
            self._probes,
        )
