"""How a batch that is *short*, with an arm under the floor, joins others.

A merger is an ordinary further batch, so it has more noise than its parts had, and a higher floor.
journal/short-batches.md has the reasons for these rules.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from fedeffect.disclosure.sealing.batches import Batch, protection_for, repeats
from fedeffect.disclosure.sealing.totals import OpenedBatch
from fedeffect.exact.maths import Floats, total
from fedeffect.messages.sealed import Label, Protection
from fedeffect.messages.sums import ARMS, Layout, Part

Parts = Sequence[OpenedBatch]


def counting(layout: Layout) -> Layout:
    """As much of a layout as tells which of its parts a total's counts would open."""
    parts = tuple(Part("", (0,), 1.0, 1.0, needs) for needs in sorted({part.needs for part in layout.parts}))
    return Layout(parts, layout.counts, layout.count_noise)


@dataclass(frozen=True)
class Merging:
    layout: Layout
    labels: Mapping[str, Label]
    claims: bool
    is_last: bool
    """Every site has answered."""

    def shows(self, batch: OpenedBatch) -> set[tuple[int, ...]]:
        """The `needs` of the parts that have opened."""
        return self._would_show([batch], batch.repeat)

    def is_short(self, batch: OpenedBatch) -> bool:
        return ARMS not in self.shows(batch)

    def choices(self, alike: Parts) -> Iterator[Parts]:
        """The short batches together, and then with one that has opened. No site that asks for more noise
        than that one has may join it, or a late answer would blur what a version has shown."""
        short = [batch for batch in alike if self.is_short(batch)]
        if len(short) > 1:
            yield short
        hosts = [
            batch
            for batch in alike
            if short
            and batch not in short
            and self._protection(short, 0).noise_scale <= self._protection([batch], 0).noise_scale
        ]
        if hosts:
            yield [min(hosts, key=lambda batch: batch.repeat), *short]

    def merger(self, parts: Parts) -> Batch:
        return Batch.of((self.labels[site] for part in parts for site in part.sites), self.claims)

    def is_worth_trying(self, parts: Parts, fixed: Sequence[Batch]) -> bool:
        """Until the last answer, a merger may double the variance once, and must be likely to open."""
        if self.is_last:
            return True
        repeat = repeats([*fixed, merger := self.merger(parts)])[merger]
        return repeat <= (1 if self.claims else 2) and self._would_show(parts, repeat) >= self._due(parts)

    def loses_nothing(self, merged: OpenedBatch, parts: Parts) -> bool:
        """A later version must not lack a subgroup or an outcome that an earlier one had."""
        return self.shows(merged) >= self._due(parts)

    def _due(self, parts: Parts) -> set[tuple[int, ...]]:
        return set[tuple[int, ...]]([ARMS]).union(*map(self.shows, parts))

    def _would_show(self, parts: Parts, repeat: int) -> set[tuple[int, ...]]:
        patients = total([self._patients(part) for part in parts], 0)
        floors = self._protection(parts, repeat).floors(self.layout)
        return {part.needs for part in self.layout.opened(patients, floors)}

    def _patients(self, batch: OpenedBatch) -> Floats:
        masked = np.sum([np.frombuffer(self.labels[site].counts, "<i8") for site in batch.sites], axis=0)
        return self.layout.patients(masked - batch.share[: self.layout.counts])

    def _protection(self, parts: Parts, repeat: int) -> Protection:
        return protection_for((self.labels[site].protection for part in parts for site in part.sites), repeat)
