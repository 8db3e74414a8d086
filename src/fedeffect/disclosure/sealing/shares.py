"""What a coordinator gives towards an opening. No share is of one site's mask without noise."""

import math
import struct
from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from fedeffect.disclosure.sealing.batches import Batch, protection_for, repeats
from fedeffect.disclosure.sealing.envelopes import Addressee, BadEnvelope, Scope
from fedeffect.disclosure.sealing.masks import count_masks, masks, normal_draws
from fedeffect.disclosure.sealing.probes import share_of_probe
from fedeffect.disclosure.sums import roundable
from fedeffect.exact.maths import Floats
from fedeffect.messages import sealed
from fedeffect.messages.sealed import SEEDS, Label
from fedeffect.messages.sums import COUNT_UNIT, Layout, Vector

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
    probes: bool = False
    """Each batch is one site's probe, which needs no place in the ledger."""


class Shares(Struct, frozen=True):
    given: tuple[tuple[Hand, tuple[bytes, ...]], ...]
    """Each hand that it holds for every site, with its share for each batch."""
    broken: tuple[str, ...] = ()
    """The sites whose envelopes are addressed to it, but are bad."""


def _added(counts: Sequence[bytes]) -> Vector:
    summed: Vector = np.frombuffer(b"".join(counts), "<i8").reshape(len(counts), -1).sum(axis=0)
    return summed


def give(layout: Layout, fixed: Sequence[Batch], wanted: Wanted, addressee: Addressee) -> Shares:
    """`layout` is that of the scope's request, and `fixed` is the ledger's list for the scope."""
    if wanted.key != addressee.public:  # or sound envelopes would be taken for bad ones
        raise Refused("These envelopes are for a key that this coordinator no longer has.")
    labels = {member.label.site: member.label for member in wanted.members}
    if len(labels) < len(wanted.members):  # or one label's seeds could be opened under another's protection
        raise Refused("This call lists a site twice.")
    seeds: dict[str, dict[int, bytes]] = {site: {} for site in labels}
    broken = []
    for member in wanted.members:
        try:
            if member.envelope is not None:
                seeds[member.label.site] = addressee.seeds(wanted.scope, member.label, member.envelope)
        except BadEnvelope:
            broken.append(member.label.site)
    held = set(range(SEEDS)).intersection(*seeds.values())
    given: dict[Hand, list[bytes]] = {hand: [] for hand in wanted.hands if held.issuperset(hand)}
    repeated = repeats(fixed)
    for at, batch in enumerate(wanted.batches):
        members = [labels[site] for site in batch.sites if site in labels]
        if not (len(batch.sites) == 1 if wanted.probes else batch in repeated) or not batch.is_of(members):
            raise Refused("The ledger has not fixed this batch.")
        if len(set(batch.sites)) < len(batch.sites):  # its sums would be magnified, and the noise would not
            raise Refused("This batch lists a site twice.")
        kind = _Probe if wanted.probes else _Holding
        holding = kind(layout, members, [seeds[site] for site in batch.sites], repeated.get(batch, 0))
        for hand, shares in given.items():
            if wanted.count_shares:
                shares.append(sealed.to_bytes(layout, holding.of_vector(hand, wanted.count_shares[at])))
            else:
                shares.append(holding.of_counts(hand).astype("<i8").tobytes())
    return Shares(tuple((hand, tuple(shares)) for hand, shares in given.items()), tuple(broken))


class _Holding:
    """One coordinator's seeds of one batch."""

    def __init__(
        self, layout: Layout, labels: Sequence[Label], seeds: Sequence[dict[int, bytes]], repeat: int
    ) -> None:
        self._layout, self._labels, self._seeds = layout, labels, seeds
        self._protection = protection_for((label.protection for label in labels), repeat)
        if self._protection.noise_scale >= layout.room_for_noise:
            raise Refused("This batch would need more noise than its sums can hold.")

    def of_counts(self, hand: Hand) -> Vector:
        steps = np.full(self._layout.counts, self._layout.count_noise) / COUNT_UNIT
        return count_masks(self._layout, self._keys(hand)) - self._noise(hand, steps)

    def of_vector(self, hand: Hand, count_shares: Sequence[bytes]) -> Vector:
        """It has zeros in the parts that stay closed."""
        counts = _added([label.counts for label in self._labels]) - _added(count_shares)
        steps = self._protection.suited(self._layout).noise_steps
        share = masks(self._layout, self._keys(hand)) - self._noise(hand, steps)
        if (share[: len(counts)] != _added([count_shares[number] for number in hand])).any():
            raise Refused("These are not the counts that were opened.")
        return share * self._layout.open_entries(counts, self._protection.floors(self._layout))

    def _keys(self, hand: Hand) -> list[bytes]:
        return [held[number] for number in hand for held in self._seeds]

    def _noise(self, hand: Hand, steps: Floats) -> Vector:
        """Each seed's is rounded by itself, so that the sum is the same however the seeds are grouped."""
        scale, layout = self._protection.noise_scale, self._protection.suited(self._layout)
        deviations = roundable(steps * (scale / math.sqrt(SEEDS)))
        noise = np.zeros(len(steps))
        for number in hand:
            normal = normal_draws(self._keys((number,)), layout.noise_digest + struct.pack("<d", scale))
            draws = self._layout.draws(normal, len(steps))
            draws *= deviations
            noise += np.rint(draws, out=draws)
        return noise.astype(np.int64)


class _Probe(_Holding):
    def of_counts(self, hand: Hand) -> Vector:
        return np.zeros(self._layout.counts, np.int64)

    def of_vector(self, hand: Hand, count_shares: Sequence[bytes]) -> Vector:
        return share_of_probe(self._layout, self._labels[0].protection, self._keys(hand))
