"""Shrinks a site's moments towards the network's, by as much as the sites are alike."""

from dataclasses import dataclass

import numpy as np

from fedeffect.exact.maths import Floats
from fedeffect.messages.proximal.bridges import BridgeMoments, Sides, strength
from fedeffect.messages.proximal.pooled_moments import (
    MOST_FROM_SITES,
    PooledMoments,
    cross_differences,
    gap_differences,
    mixed,
    trust_in,
)

_LEAST_IN_THRESHOLDS = 3.0
"""A typical site may borrow enough to reach so many times the least strength. It was set by hand, between
refusing small sites and the bias of borrowing."""


@dataclass(frozen=True)
class Borrowed:
    moments: BridgeMoments
    rows: Floats  # all that bear on the site's bridges: its own, and those of sites like it
    misfit: Floats  # the relative mean square error that borrowing adds to a typical site's cross-moments


def borrow(own: BridgeMoments, network: PooledMoments | None, linear: Sides) -> Borrowed:
    """However unlike the sites are, a typical one borrows enough to invert its proxies' cross-moments."""
    if network is None:
        return Borrowed(own, own.gram_rows, np.zeros_like(own.gram_rows))
    shared = network.moments
    squared = strength(shared.gram, linear)
    most = squared / (_LEAST_IN_THRESHOLDS * linear.least_strength)
    spread = np.minimum(np.maximum(network.gram_spread, squared / MOST_FROM_SITES), most)
    trust = trust_in(cross_differences(own.gram - shared.gram, shared.gram, linear), own.gram_rows, spread)
    others = trust * np.maximum(shared.gram_rows - own.gram_rows, 0.0)
    gram_rows = np.minimum(others, trust / spread)
    trust = trust_in(
        gap_differences(own.gap - shared.gap, shared.gram, linear), own.gap_rows, network.gap_spread
    )
    gap_rows = trust * np.minimum(np.maximum(shared.gap_rows - own.gap_rows, 0.0), 1 / network.gap_spread)
    gram = mixed(own.gram, own.gram_rows, shared.gram, gram_rows)
    gap = mixed(own.gap[..., None], own.gap_rows, shared.gap[..., None], gap_rows)[..., 0]
    moments = BridgeMoments(gram, own.gram_rows + gram_rows, gap, own.gap_rows + gap_rows)
    misfit = np.square(gram_rows / moments.gram_rows) * np.minimum(network.gram_spread / squared, 1.0)
    return Borrowed(moments, own.gram_rows + others, misfit)
