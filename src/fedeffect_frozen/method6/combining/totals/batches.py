"""Adding the totals of several batches of sites."""

from collections.abc import Sequence
from dataclasses import dataclass

from ...exact.maths import Floats, total
from ...messages.protocol import SMALLEST_CELL
from ...messages.sums import Total


@dataclass(frozen=True)
class Noisy:
    values: Floats
    variances: Floats
    """Of the noise on each value."""
    batches: Sequence[Total]

    @property
    def sites(self) -> set[str]:
        return {site for batch in self.batches for site in batch.sites}

    @property
    def min_cell(self) -> int:
        """The strictest site's, since all the patients in a small count may be that site's."""
        return max(SMALLEST_CELL, *(batch.min_cell for batch in self.batches))


def added(batches: Sequence[Total], *names: str) -> list[Noisy] | None:
    """Each of these parts over the batches in which all of them opened, or None if they did in none."""
    opened = [batch for batch in batches if all(name in batch.sums for name in names)]
    if not opened:
        return None
    if len(opened) == 1:
        return [Noisy(opened[0].sums[name], opened[0].variances[name], opened) for name in names]
    opened.sort(key=lambda batch: batch.sites)
    parts = []
    for name in names:
        values = total([batch.sums[name] for batch in opened], 0)
        variances = total([batch.variances[name] for batch in opened], 0)
        parts.append(Noisy(values, variances, opened))
    return parts
