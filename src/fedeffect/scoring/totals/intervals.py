"""The weights that make an interval's events over its exposure a risk, whatever the hazard's shape within it.

An arm's exposure is its mean size during the interval. An event that came while the arm was larger than that
had more patients to fall on, so it counts for less, and a later one for more. That is the Kaplan-Meier
estimator, as one sum. journal/hazards-follow-events.md has the trials.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from fedeffect.cohort.rows import Places
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats
from fedeffect.messages.score.plan import FINE_EDGES
from fedeffect.scoring.totals.clock import CONTINUOUS, Clock
from fedeffect.scoring.totals.hazards import CELLS, EDGE_CELLS

MOST_RAISED = 3.0
"""A site's follow-up stands for at most so many times as much as it has."""
_OWN_CELL = 1e-6  # its weight in the mean over later cells, which keeps that defined at an interval's end


@dataclass(frozen=True, eq=False)
class Uncensored:
    clock: Clock
    shares: Floats
    """(arms, cells): the weighted share of a site's arm that censoring has left, at the start of each."""
    raised: Floats
    """The same: the weight by which the site has been evened with the others already."""


NOBODY_LOST = Uncensored(CONTINUOUS, *np.ones((2, 2, CELLS)))


@dataclass(frozen=True)
class Intervals:
    """Those of one measure."""

    holding: Places
    """The one that holds each fine interval."""
    at_edges: Floats
    """The site's clock."""
    of_ending: Floats
    """(arms, cells): the further weight of an event, or a competing one."""
    onward: Floats
    """(arms, cells): the share of the rest of her interval for which such a patient would have been seen."""


@lru_cache(maxsize=256)
def intervals_of(uncensored: Uncensored, edges: tuple[float, ...]) -> Intervals:
    ends = np.searchsorted(FINE_EDGES, edges)
    cuts = EDGE_CELLS[ends[1:-1]]
    shares = np.split(uncensored.shares, cuts, axis=1)
    limits = np.split(MOST_RAISED / np.maximum(uncensored.raised, 1.0), cuts, axis=1)
    lengths = np.split(uncensored.clock.cell_lengths, cuts)
    return Intervals(
        np.arange(len(ends) - 1).repeat(np.diff(ends)),
        uncensored.clock.at_edges[ends],
        np.hstack(list(map(_of_ending, shares, lengths, limits))),
        np.hstack(list(map(_onward, shares, lengths))),
    )


def _of_ending(shares: Floats, lengths: Floats, limits: Floats) -> Floats:
    """Where the limits bind, they are still right for a constant hazard."""
    inverse = np.minimum(shares.max(axis=1, keepdims=True) / shares, limits)
    return inverse * (dot(shares, lengths) / dot(shares * inverse, lengths))[:, None]


def _onward(shares: Floats, lengths: Floats) -> Floats:
    def later(terms: Floats) -> Floats:
        return np.add.accumulate(terms[..., ::-1], axis=-1)[..., ::-1] - terms + _OWN_CELL * terms

    return later(shares * lengths) / later(lengths) / shares
