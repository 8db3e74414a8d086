"""What a coordinator gives towards an opening. No share is of one site's mask without noise."""

import math
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec import Struct

from fedeffect.disclosure.noise import Noise
from fedeffect.disclosure.sealing.batches import Batch, protection_for, repeats
from fedeffect.disclosure.sealing.envelopes import Addressee, BadEnvelope, Scope
from fedeffect.disclosure.sealing.masks import noise_key, summed_masks
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sealed import SEEDS, Label
from fedeffect.messages.sums import LARGEST, Layout, Vector

Hand = tuple[int, ...]
"""The numbers of some seeds, whose shares are given as one sum."""


class Refused(ValueError):
    """The opening would break a rule."""


class Member(Struct, frozen=True, array_like=True):
    """A site of a batch, with its envelope for the coordinator that is asked, if it made one."""

    label: Label
    envelope: bytes | None


class Wanted(Struct, frozen=True):
    """Asks one coordinator for shares: of the counts, or of the whole vectors once those are open."""

    scope: Scope
    key: bytes
    """The public key that the envelopes are addressed to."""
    batches: tuple[Batch, ...]
    members: tuple[Member, ...]
    hands: tuple[Hand, ...]
    count_shares: tuple[tuple[bytes, ...], ...] = ()
    """For each batch, each seed's share of the counts."""


class Shares(Struct, frozen=True):
    given: tuple[tuple[Hand, tuple[bytes, ...]], ...]
    """Each hand that it holds for every site, with its share for each batch."""
    broken: tuple[str, ...] = ()
    """The sites whose envelopes are addressed to it, but are bad."""


def to_bytes(vector: Vector) -> bytes:
    return vector.astype("<i8").tobytes()


def added(encoded: Iterable[bytes]) -> Vector:
    first, *others = (np.frombuffer(each, "<i8") for each in encoded)
    total = first.astype(np.int64)
    for vector in others:
        total += vector
    return total


def give(layout: Layout, fixed: Sequence[Batch], wanted: Wanted, addressee: Addressee) -> Shares:
    """`layout` is that of the scope's request, and `fixed` is the ledger's list for the scope."""
    if wanted.key != addressee.public:  # or sound envelopes would be taken for bad ones
        raise Refused("These envelopes are for a key that this coordinator no longer has.")
    labels = {member.label.site: member.label for member in wanted.members}
    seeds: dict[Label, dict[int, bytes]] = {member.label: {} for member in wanted.members}
    broken = []
    for member in wanted.members:
        try:
            if member.envelope is not None:
                seeds[member.label] = addressee.seeds(wanted.scope, member.label, member.envelope)
        except BadEnvelope:
            broken.append(member.label.site)
    held = set(range(SEEDS)).intersection(*seeds.values())
    given: dict[Hand, list[bytes]] = {hand: [] for hand in wanted.hands if held.issuperset(hand)}
    repeated = repeats(fixed)
    for at, batch in enumerate(wanted.batches):
        members = [labels[site] for site in batch.sites if site in labels]
        if batch not in repeated or not batch.is_of(members):
            raise Refused("The ledger has not fixed this batch.")
        if len(set(batch.sites)) < len(batch.sites):  # its sums would be magnified, and the noise would not
            raise Refused("This batch lists a site twice.")
        holding = _Holding(layout, members, [seeds[label] for label in members], repeated[batch])
        for hand, shares in given.items():
            if wanted.count_shares:
                shares.append(to_bytes(holding.of_vector(hand, wanted.count_shares[at])))
            else:
                shares.append(to_bytes(holding.of_counts(hand)))
    return Shares(tuple((hand, tuple(shares)) for hand, shares in given.items()), tuple(broken))


class _Holding:
    """One coordinator's seeds of one batch."""

    def __init__(
        self, layout: Layout, labels: Sequence[Label], seeds: Sequence[dict[int, bytes]], repeat: int
    ) -> None:
        self._layout, self._labels, self._seeds = layout, labels, seeds
        self._protection = protection_for((label.protection for label in labels), repeat)
        self._deviations = layout.noise_steps * (self._protection.noise_scale / math.sqrt(SEEDS))
        if not (self._deviations < LARGEST).all():
            raise Refused("This batch would need more noise than its sums can hold.")

    def of_counts(self, hand: Hand) -> Vector:
        return self._share(hand, self._layout.counts)

    def of_vector(self, hand: Hand, count_shares: Sequence[bytes]) -> Vector:
        """It has zeros in the parts that stay closed."""
        counts = added(label.counts for label in self._labels) - added(count_shares)
        share = self._share(hand, self._layout.size)
        if (share[: len(counts)] != added(count_shares[number] for number in hand)).any():
            raise Refused("These are not the counts that were opened.")
        return share * self._layout.open_entries(counts, self._protection.floors(self._layout))

    def _share(self, hand: Hand, size: int) -> Vector:
        share = np.zeros(size, np.int64)
        for number in hand:
            seeds = [held[number] for held in self._seeds]
            share += summed_masks(seeds, size) - self._noise(noise_key(seeds), size)
        return share

    def _noise(self, key: bytes, size: int) -> Vector:
        """The deviations are in the key, since one draw at two scales could be cancelled."""
        noise = Noise(Limits(), key, self._deviations.tobytes())
        draws = self._layout.draws(noise.normal, size)
        return np.rint(draws * self._deviations[:size]).astype(np.int64)
