"""Which sites are opened together, and under what protection.

A round's batches are a list in the ledger that only grows, and no holder gives a share of any other batch.
The list's order alone decides each batch's noise, so a holder need not know why a batch was added.

A batch whose counts are under the floor is *short*. It is listed again to say so, and its sites then join
another (journal/short-batches.md).
"""

import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from fedeffect.exact.message import sha256
from fedeffect.messages.sealed import Label, Protection

FLOOR_SPREAD = 2
"""No site's floor is raised by more than this factor for another's sake. It is a judgement."""
MOST_FORGIVEN = 3
"""So many of a site's short batches cost its later ones no noise. Each has shown its counts, and no holder
can check that it was short, so there must be a limit. It is a judgement."""


class Batch(Struct, frozen=True, array_like=True):
    sites: tuple[str, ...]
    digest: str
    """Of its members' labels."""
    claims: bool
    """It asks for its sites' one opening at the usual noise. If not, it leaves that to a later batch."""
    fill: tuple[float, ...] = ()
    """Only in the entry that says that it is short: each arm's noisy count, as a share of the floor."""

    @classmethod
    def of(cls, labels: Iterable[Label], claims: bool = True) -> "Batch":
        ordered = sorted(labels, key=lambda label: label.site)
        return cls(tuple(label.site for label in ordered), sha256(msgspec.json.encode(ordered)), claims)

    def is_of(self, labels: Iterable[Label]) -> bool:
        return Batch.of(labels, self.claims) == self


def short_batches(fixed: Iterable[Batch]) -> dict[Batch, tuple[float, ...]]:
    """Each with its `fill`."""
    return {replace(entry, fill=()): entry.fill for entry in fixed if entry.fill}


def repeats(fixed: Iterable[Batch]) -> dict[Batch, int]:
    """Each batch's place among its sites' openings. Place 0 goes to the first that claims it. One that turns
    out short gives its place back."""
    claimed: set[str] = set()
    others, forgiven = Counter[str](), Counter[str]()
    places: dict[Batch, int] = {}
    standing: set[Batch] = set()
    for entry in dict.fromkeys(fixed):
        batch = replace(entry, fill=())
        if entry.fill:
            if batch in standing and all(forgiven[site] < MOST_FORGIVEN for site in batch.sites):
                standing.remove(batch)
                forgiven.update(batch.sites)
                (others.subtract if places[batch] else claimed.difference_update)(batch.sites)
            continue
        standing.add(batch)
        if batch.claims and claimed.isdisjoint(batch.sites):
            places[batch] = 0
            claimed.update(batch.sites)
        else:
            places[batch] = 1 + max(others[site] for site in batch.sites)
            others.update(batch.sites)
    return places


def protection_for(asked: Iterable[Protection], repeat: int) -> Protection:
    """The most that any member asks for. The noise's variance doubles with each repeat, so that all the
    totals that ever hold a site's sums tell less than twice what one at the usual noise does."""
    min_cells, noise_scales = zip(*((each.min_cell, each.noise_scale) for each in asked), strict=True)
    return Protection(max(min_cells), max(noise_scales) * math.sqrt(2**repeat))


def partition(
    fixed: Sequence[Batch],
    labels: Mapping[str, Label],
    groups: Mapping[str, Hashable],
    claims: bool = True,
    is_last: bool = False,
) -> list[Batch]:
    """Batches that hold each of these sites once, and never mix `groups`.

    A fixed batch is kept if it still can be, since opening it again costs nothing. Any others are new, and
    must be fixed before they are opened. If no more sites can come, so that this `is_last`, the short
    batches' sites go with the new ones.
    """
    left, short = dict(labels), short_batches(fixed)
    usable = [batch for batch in fixed if not (batch.fill or (is_last and batch in short))]
    batches = []
    for batch in sorted(usable, key=lambda batch: (batch in short, -len(batch.sites))):
        members = [left[site] for site in batch.sites if site in left]
        if batch.is_of(members) and len({groups[site] for site in batch.sites}) == 1:
            batches.append(batch)
            for site in batch.sites:
                del left[site]
    batches.extend(Batch.of(alike, claims) for alike in _alike(left, groups))
    return sorted(batches, key=lambda batch: batch.sites)


def mergers(
    fixed: Sequence[Batch],
    batches: Sequence[Batch],
    labels: Mapping[str, Label],
    groups: Mapping[str, Hashable],
    claims: bool,
    is_last: bool,
) -> Iterator[Batch]:
    """New batches that take in the short ones among `batches`, all of whose counts have been opened.

    Short batches merge with each other once their counts add up to the floor. Otherwise they join one that
    has opened, which doubles its variance. So that happens once at most before the last site has answered.
    """
    short = short_batches(fixed)

    def merged(*parts: Batch) -> Batch:
        return Batch.of((labels[site] for part in parts for site in part.sites), claims)

    for alike in _alike(labels, groups) if short else ():
        sites = {label.site for label in alike}
        own = [batch for batch in batches if sites.issuperset(batch.sites)]
        if not (waiting := [batch for batch in own if batch in short]):
            continue
        is_enough = min(map(sum, zip(*(short[batch] for batch in waiting), strict=True))) >= 1
        if is_enough and merged(*waiting) not in fixed:
            yield merged(*waiting)
            continue
        joined = (merged(host, *waiting) for host in own if host not in short)
        places = {batch: repeats([*fixed, batch])[batch] for batch in joined if batch not in fixed}
        affordable = [batch for batch in places if is_last or places[batch] <= (1 if claims else 2)]
        if affordable:
            yield min(affordable, key=places.__getitem__)


def _alike(labels: Mapping[str, Label], groups: Mapping[str, Hashable]) -> Iterator[list[Label]]:
    """The largest sets of sites that may share a total."""
    grouped = defaultdict(list)
    for site, label in labels.items():
        grouped[groups[site]].append(label)
    for group in grouped.values():
        yield from _by_floor(group)


def _by_floor(labels: Iterable[Label]) -> Iterator[list[Label]]:
    """Sets apart sites that ask for a far higher floor, which could keep the others' sums closed."""
    first, *others = sorted(labels, key=lambda label: label.protection.floor)
    alike, joint = [first], first.protection
    for label in others:
        if label.protection != joint:
            joint = protection_for((joint, label.protection), 0)
        if joint.floor > FLOOR_SPREAD * alike[0].protection.floor:
            yield alike
            alike, joint = [], label.protection
        alike.append(label)
    yield alike
