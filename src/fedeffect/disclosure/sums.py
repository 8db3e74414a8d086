"""The floor and the noise, applied to one vector of exact sums."""

import numpy as np

from fedeffect.disclosure.noise import Noise
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sums import Layout, Total, Vector

FLOOR_MARGIN = 10
"""A noisy count must pass `min_cell` by this, so that a group under `min_cell` opens once in 8,000 times."""


def floor_of(limits: Limits) -> float:
    if noise_scale_of(limits) == 0:
        return limits.min_cell
    return limits.min_cell + FLOOR_MARGIN * noise_scale_of(limits)


def noise_scale_of(limits: Limits) -> float:
    """The multiple of a layout's noise that a policy asks for."""
    return 0.0 if limits.min_cell == 1 else 1 / limits.mu


def protected(layout: Layout, exact: Vector, limits: Limits, context: bytes) -> Vector:
    """The vector with noise, and with zeros in the parts that cover too few patients.

    `context` names the request and the site. The same arguments give the same bytes.
    """
    noise = Noise(limits, context, exact.tobytes())
    draws = noise.normal(layout.size) * layout.noise_steps * noise_scale_of(limits)
    noisy = exact + np.rint(draws).astype(np.int64)
    released = np.zeros_like(noisy)
    released[: layout.counts] = noisy[: layout.counts]
    for part in layout.opened(layout.patients(noisy), floor_of(limits)):
        place = layout.places[part.name]
        released[place] = noisy[place]
    return released


def total_of(layout: Layout, released: Vector, sites: tuple[str, ...], limits: Limits) -> Total:
    return layout.read(released, sites, floor_of(limits), noise_scale_of(limits))
