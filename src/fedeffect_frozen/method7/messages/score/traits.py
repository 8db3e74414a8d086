"""A site's *traits*: noisy sums in its Score summary, by which it is compared with the other sites.

They say which way its treatment and its outcome run along a few *directions* of the covariates: the two
shared models' predictors, and then their leading columns. The *fingerprint* is a sum of random signs, one for
each patient, so it is the same only where the patients are. journal/sites-from-totals.md has the trials.
"""

import math
from dataclasses import replace
from functools import cache

import numpy as np
from numpy.typing import ArrayLike

from ...exact.message import Message
from ...messages.score.plan import SAMPLING_SHARE
from ...messages.score.sealed import part
from ...messages.sealed import protection_in
from ...messages.sums import Layout, Total

PREDICTORS, COLUMNS = 2, 4
DIRECTIONS = PREDICTORS + COLUMNS
BUCKETS = 32
MOST_ROWS = 1 << 14  # that are read

_LEADING_NOISE = 5.0
"""In patients, for a label along its own predictor, and for the fingerprint."""
_NOISE = 15.0
_USUAL_SPREAD = 0.5  # of a label times a direction
_COMMON_SHARE = 0.5  # of the variance of the noise on the two counts of patients


def traits_layout(rows: int) -> Layout:
    """For a site that has stated so many rows. A pair runs (treatment, outcome), each a label within ±1.

    The part "patients" counts those who were read, and the one count is of those of them who have an outcome.
    """
    return _with_noise(math.ceil(SAMPLING_SHARE * _USUAL_SPREAD * math.sqrt(min(rows, MOST_ROWS))))


@cache
def _with_noise(sampling: int) -> Layout:
    noise = max(_NOISE, sampling)
    products = np.where(np.eye(2, DIRECTIONS), max(_LEADING_NOISE, sampling), noise)
    noises: dict[str, ArrayLike] = {
        "patients": [_LEADING_NOISE],
        "directions": np.full(DIRECTIONS, noise),
        "direction squares": np.full(DIRECTIONS, noise),
        "label squares": np.full(2, noise),
        "products": products,
        "outcomes": [noise],
        "expected outcomes": [noise],
        "fingerprint": np.full(BUCKETS, _LEADING_NOISE),
    }
    patients, *others = (part(name, each, needs=(0,)) for name, each in noises.items())
    common = math.sqrt(_COMMON_SHARE) * _LEADING_NOISE
    parts = replace(patients, common=common), *others
    return Layout(parts, counts=1, count_noise=_LEADING_NOISE, count_common=common)


def read_traits(site: str, summary: Message) -> Total:
    """It has no sums if the site has too few patients."""
    protection = protection_in(summary, "own_protection")
    layout = traits_layout(int(summary.arrays["rows"][0]))
    return layout.read(summary.arrays["traits"], (site,), protection.floor, protection.noise_scale)


def patients_read(traits: Total) -> float:
    return max(float(traits.sums["patients"][0]), float(traits.patients[0]))
