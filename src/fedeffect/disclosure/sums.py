"""The floor and the noise, applied to one vector of exact sums."""

import numpy as np

from fedeffect.disclosure.noise import Noise
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sealed import Protection
from fedeffect.messages.sums import Layout, Total, Vector


def protection_of(limits: Limits) -> Protection:
    return Protection(limits.min_cell, 0.0 if limits.min_cell == 1 else 1 / limits.mu)


def protected(layout: Layout, exact: Vector, limits: Limits, context: bytes) -> Vector:
    """The vector with noise, and with zeros in the parts that cover too few patients.

    `context` names the request and the site. The same arguments give the same bytes.
    """
    protection = protection_of(limits)
    deviations = layout.noise_steps * protection.noise_scale
    noise = Noise(limits, context, deviations.tobytes(), exact.tobytes())
    noisy = exact + np.rint(noise.normal(layout.size) * deviations).astype(np.int64)
    return noisy * layout.open_entries(noisy, protection.floor)


def total_of(layout: Layout, released: Vector, sites: tuple[str, ...], limits: Limits) -> Total:
    protection = protection_of(limits)
    return layout.read(released, sites, protection.floor, protection.noise_scale)
