"""Finds patients whose outcome an arm never shows: it is never recorded, or follow-up always stops too soon.

No weight makes up for them, so the models can only guess. As for a closed arm (see `positivity`), the guess
stays in the estimate, and the interval allows for any outcome in the stretch that nobody like them was seen.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Block, Ending
from fedeffect.exact.maths import Floats
from fedeffect.messages.cohort.encoding import Codes, Encoding
from fedeffect.messages.request import CURVE_POINTS
from fedeffect.scoring.score import hazards, kinds
from fedeffect.scoring.score.scores import Means, least_chance
from fedeffect.study.conditions import Mask

Stretches = NDArray[np.uint8]
"""How many of the curve's last intervals are unseen. For an outcome with no time it is none or all."""

_WIDE_SHARE = 0.1
"""An unseen end with this share of the patients counts even if it has no sharp edge. A judgement."""


@dataclass(frozen=True)
class Unobserved:
    """Tables of (arm, bin), which give the stretch that is unseen for the patients in that bin."""

    encoding: Encoding
    by_covariate: dict[int, Stretches]
    by_chance: Stretches
    by_arm: Stretches  # one bin for everyone

    @classmethod
    def find(cls, encoding: Encoding, sample: Block, means: Means, judges: kinds.Judges) -> "Unobserved":
        """Each arm is searched by itself, and then both together, which gives a small site more evidence."""
        found = cls(encoding, {}, np.zeros((2, kinds.BINS), np.uint8), np.zeros((2, 1), np.uint8))
        bins, counted = _chance_bins(means, len(sample.first)), sample.first & sample.matched
        own = np.where(sample.treated, bins[1], bins[0])
        for arms, patients in (([0], ~sample.treated), ([1], sample.treated), ([0, 1], True)):
            suspects: Iterable[int] = range(len(encoding.columns))
            theirs = kinds.Judges(*(judge.on("seen", arms) for judge in judges))
            for stretch, seen, lost, ended in _stages(sample, survival="censored" in means):
                if np.count_nonzero(lost & counted & patients) < kinds.LEAST_CLIFF:
                    break
                rows = (seen | lost) & counted & patients
                if _is_all_unseen(seen[rows], ended[counted & patients], theirs.covariates):
                    found.by_arm[arms] = np.maximum(found.by_arm[arms], stretch)
                    continue
                codes = sample.codes[:, rows]
                suspects = found._mark(arms, stretch, codes, own[rows], seen[rows], suspects, theirs)
        return found

    def _mark(
        self,
        arms: list[int],
        stretch: int,
        codes: Codes,
        bins: Codes,
        seen: Mask,
        suspects: Iterable[int],
        judges: kinds.Judges,
    ) -> list[int]:
        """Gives `stretch` to the kinds in which few are `seen`. Returns the covariates that have any."""

        def extend(table: Stretches, closed: Mask) -> None:
            table[arms] = np.maximum(table[arms], np.uint8(stretch) * closed)

        if not seen.any():
            return list(suspects)
        shares = np.array([np.count_nonzero(~seen), np.count_nonzero(seen)]) / len(seen)
        least = least_chance(len(seen)) * 2 * shares
        wide = max(_WIDE_SHARE * len(seen), 3 * kinds.CLIFF / shares[1])
        counts = kinds.by_group(bins, kinds.BINS, seen)
        extend(self.by_chance, kinds.closed_ends(counts, least, judges.models, wide=wide)[1])
        marked = []
        for index in suspects:
            column = self.encoding.columns[index]
            closed = kinds.closed_along(column, codes[index], seen, shares, least, judges.covariates, wide)[1]
            if closed.any():
                extend(self.by_covariate.setdefault(index, np.zeros((2, len(closed)), np.uint8)), closed)
                marked.append(index)
        return marked

    def __bool__(self) -> bool:
        return bool(self.by_covariate or self.by_chance.any() or self.by_arm.any())

    def among(self, block: Block, means: Means) -> Stretches:
        """(arm, row)"""
        bins = _chance_bins(means, len(block.first))
        found = np.maximum(np.take_along_axis(self.by_chance, bins, 1), self.by_arm)
        for index, table in self.by_covariate.items():
            found = np.maximum(found, table[:, kinds.bins(self.encoding.columns[index], block.codes[index])])
        return found

    def cause(self, sample: Block, means: Means, judge: kinds.Judge) -> int:
        """The covariate that most sets these patients apart, or the outcome's place if it is a whole arm."""
        if self.by_arm.any():
            return len(self.encoding.described)
        return kinds.most_apart(self.encoding, sample.codes, self.among(sample, means).max(0) > 0, judge)


def _stages(sample: Block, *, survival: bool) -> list[tuple[int, Mask, Mask, NDArray[np.int8]]]:
    """From the horizon back: a stretch, those followed through its first interval, and those lost by then.

    The last is 1 for an event within that interval, and -1 for a loss within it.
    """
    if not survival:
        return [(CURVE_POINTS, sample.known, ~sample.known, np.zeros(len(sample.known), np.int8))]
    cells, censored = hazards.cells_of(sample.outcome, sample.known), sample.ending == Ending.CENSORED
    signs = 1 - 2 * censored.view(np.int8)
    return [
        (stretch, cells >= edge, censored & (cells < edge), signs * ((start <= cells) & (cells < edge)))
        for stretch, (edge, start) in enumerate(pairwise(hazards.EDGES[::-1].tolist()), 1)
    ]


def _is_all_unseen(seen: Mask, ended: NDArray[np.int8], judge: kinds.Judge) -> bool:
    """Whether next to nobody got through an interval, and not because most had their event in it."""
    found, explained = np.count_nonzero(seen), max(int(ended.sum()), 0)
    return bool(judge.spans(found + explained + judge.lacking([len(seen) - found], kinds.CLIFF))[0])


def _chance_bins(means: Means, rows: int) -> Codes:
    """(arm, row): the bin of the fitted chance that the outcome is seen, which finds combinations."""
    chance: Floats = (
        1 - means["censored"] if "censored" in means else means.get("observed", np.ones((2, rows)))
    )
    return kinds.chance_bins(chance)
