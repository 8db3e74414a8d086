"""Which sites are opened together, and under what protection.

A round's batches are a list in the ledger that only grows, and no holder gives a share of any other batch.
The list's order alone decides each batch's noise, so a holder need not know why a batch was added.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence

import msgspec
from msgspec import Struct

from fedeffect.exact.message import sha256
from fedeffect.messages.sealed import Label, Protection

FLOOR_SPREAD = 2
"""No site's floor is raised by more than this factor for another's sake. It is a judgement."""


class Batch(Struct, frozen=True, array_like=True):
    sites: tuple[str, ...]
    digest: str
    """Of its members' labels."""

    @classmethod
    def of(cls, labels: Iterable[Label]) -> "Batch":
        ordered = sorted(labels, key=lambda label: label.site)
        return cls(tuple(label.site for label in ordered), sha256(msgspec.json.encode(ordered)))


def repeats(fixed: Iterable[Batch]) -> dict[Batch, int]:
    """For each batch, the most earlier ones that any of its sites has been in."""
    been_in: Counter[str] = Counter()
    counted = {}
    for batch in fixed:
        if batch not in counted:
            counted[batch] = max(been_in[site] for site in batch.sites)
            been_in.update(batch.sites)
    return counted


def protection_for(asked: Iterable[Protection], repeat: int) -> Protection:
    """The most that any member asks for. The noise's variance doubles with each repeat, so that all the
    totals that ever hold a site's sums tell less than twice what the first did."""
    min_cells, noise_scales = zip(*((each.min_cell, each.noise_scale) for each in asked), strict=True)
    return Protection(max(min_cells), max(noise_scales) * math.sqrt(2**repeat))


def partition(
    fixed: Sequence[Batch], labels: Mapping[str, Label], groups: Mapping[str, Hashable]
) -> list[Batch]:
    """Batches that hold each of these sites once, and never mix `groups`.

    A fixed batch is kept if it still can be, since opening it again costs nothing. Any others are new, and
    must be fixed before they are opened.
    """
    left = dict(labels)
    batches = []
    for batch in fixed:
        members = [left[site] for site in batch.sites if site in left]
        if Batch.of(members) == batch and len({groups[site] for site in batch.sites}) == 1:
            batches.append(batch)
            for site in batch.sites:
                del left[site]
    grouped = defaultdict(list)
    for site, label in left.items():
        grouped[groups[site]].append(label)
    for group in grouped.values():
        batches.extend(map(Batch.of, _by_floor(group)))
    return sorted(batches, key=lambda batch: batch.sites)


def _by_floor(labels: Iterable[Label]) -> Iterator[list[Label]]:
    """Sets apart sites that ask for a far higher floor, which could keep the others' sums closed."""
    alike: list[Label] = []
    for label in sorted(labels, key=lambda label: label.protection.floor):
        if alike and label.protection.floor > FLOOR_SPREAD * alike[0].protection.floor:
            yield alike
            alike = []
        alike.append(label)
    yield alike
