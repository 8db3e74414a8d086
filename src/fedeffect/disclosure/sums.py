"""The floor and the noise, applied to one vector of exact sums."""

import math

import numpy as np

from fedeffect.disclosure.decisions import drawn_margins
from fedeffect.disclosure.noise import Noise
from fedeffect.exact.maths import Floats
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sealed import Protection
from fedeffect.messages.sums import ARMS, COUNT_UNIT, Layout, Vector


def roundable(deviations: Floats) -> Floats:
    """Any noise has at least half a step, since rounding would leave next to nothing of less."""
    return np.where(deviations > 0, np.maximum(deviations, 0.5), 0.0)


def protection_of(limits: Limits) -> Protection:
    scale = 0.0 if limits.min_cell == 1 else limits.further_noise / limits.mu
    on_outcomes, on_the_rest = map(math.sqrt, limits.more_noise)
    return Protection(limits.min_cell, scale * on_the_rest, on_outcomes / on_the_rest)


def protected(
    layout: Layout, exact: Vector, limits: Limits, context: bytes, *, has_both_arms: bool = False
) -> Vector:
    """The vector with noise, and with zeros in the parts that cover too few patients.

    The site knows its exact counts, so it decides by the rule of `decisions`, and shows too few as none.
    With `has_both_arms` it has decided that already, and throws no more dice for it.
    `context` names the request and the site. The same arguments give the same bytes.
    """
    protection = protection_of(limits)
    deviations = roundable(protection.suited(layout).noise_steps * protection.noise_scale)
    noise = Noise(limits, context, deviations.tobytes(), exact.tobytes())
    noisy = exact + np.rint(layout.draws(noise.normal, layout.size) * deviations).astype(np.int64)
    margins = drawn_margins(noise, layout.counts, limits)
    if has_both_arms:
        margins[list(ARMS)] = 0
    is_enough = layout.patients(exact) >= limits.min_cell + margins
    least = round(limits.min_cell / COUNT_UNIT)
    noisy[: layout.counts] = np.maximum(noisy[: layout.counts], least) * is_enough
    return noisy * layout.open_entries(noisy, limits.min_cell)
