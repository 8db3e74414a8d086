"""Which sites are opened together, and under what protection.

A round's batches are a list in the ledger that only grows, and no holder gives a share of any other batch.
The list's order alone decides each batch's noise, so a holder need not know why a batch was added.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from types import MappingProxyType

import msgspec
from msgspec import Struct

from fedeffect.exact.message import Message, sha256
from fedeffect.messages.sealed import Label, Protection

FLOOR_SPREAD = 2
"""No site's floor is raised by more than this factor for another's sake. It is a judgement."""

_NONE_RAISED: Mapping[str, int] = MappingProxyType({})


class Batch(Struct, frozen=True, array_like=True):
    sites: tuple[str, ...]
    digest: str
    """Of its members' labels."""
    claims: bool
    """It asks for its sites' one opening at the usual noise. If not, it leaves that to a later batch."""

    @classmethod
    def of(cls, labels: Iterable[Label], claims: bool = True) -> "Batch":
        ordered = sorted(labels, key=lambda label: label.site)
        return cls(tuple(label.site for label in ordered), sha256(msgspec.json.encode(ordered)), claims)

    def is_of(self, labels: Iterable[Label]) -> bool:
        return Batch.of(labels, self.claims) == self


def repeats(fixed: Iterable[Batch]) -> dict[Batch, int]:
    """Each batch's place among its sites' openings. Place 0 goes to the first that claims it."""
    claimed: set[str] = set()
    others: Counter[str] = Counter()
    places = {}
    for batch in dict.fromkeys(fixed):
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
    wanted = ((each.min_cell, each.noise_scale, each.noise_scale * each.spared) for each in asked)
    min_cell, scale, on_outcomes = map(max, zip(*wanted, strict=True))
    return Protection(int(min_cell), scale * math.sqrt(2**repeat), on_outcomes / scale if scale else 1.0)


def raised_by_budgets(summaries: Mapping[str, Message]) -> dict[str, int]:
    """For each site, the multiple of its policy's variance that its label's `noise_scale` stands for."""
    stated = ((site, summary.arrays.get("more_noise")) for site, summary in summaries.items())
    return {site: int(multiples[1]) for site, multiples in stated if multiples is not None}


def partition(
    fixed: Sequence[Batch],
    labels: Mapping[str, Label],
    groups: Mapping[str, Hashable],
    claims: bool = True,
    raised: Mapping[str, int] = _NONE_RAISED,
) -> list[Batch]:
    """Batches that hold each of these sites once, and never mix `groups`.

    A fixed batch is kept if it still can be, since opening it again costs nothing. Any others are new, and
    must be fixed before they are opened.
    """
    left = dict(labels)
    batches = []
    for batch in fixed:
        members = [left[site] for site in batch.sites if site in left]
        if batch.is_of(members) and len({groups[site] for site in batch.sites}) == 1:
            batches.append(batch)
            for site in batch.sites:
                del left[site]
    batches.extend(Batch.of(each, claims) for each in alike(left, groups, raised))
    return sorted(batches, key=lambda batch: batch.sites)


def alike(
    labels: Mapping[str, Label], groups: Mapping[str, Hashable], raised: Mapping[str, int] = _NONE_RAISED
) -> Iterator[list[Label]]:
    """The largest sets of these sites that may share a total."""
    grouped = defaultdict(list)
    for site, label in labels.items():
        grouped[groups[site]].append(label)
    for group in grouped.values():
        yield from _by_floor(group, raised)


def _by_floor(labels: Iterable[Label], raised: Mapping[str, int]) -> Iterator[list[Label]]:
    """Sets apart sites whose policies ask for a far higher floor, which could keep the others' sums closed.

    Noise that a site's budget has raised is no reason. Such a site is small, so a total of its own would
    stay closed, or add that noise on top of the others'.
    """

    def by_policy(label: Label) -> Protection:
        asked = label.protection
        return Protection(asked.min_cell, asked.noise_scale / math.sqrt(raised.get(label.site, 1)))

    first, *others = sorted(labels, key=lambda label: by_policy(label).floor)
    alike, joint = [first], by_policy(first)
    for label in others:
        if by_policy(label) != joint:
            joint = protection_for((joint, by_policy(label)), 0)
        if joint.floor > FLOOR_SPREAD * by_policy(alike[0]).floor:
            yield alike
            alike, joint = [], by_policy(label)
        alike.append(label)
    yield alike
