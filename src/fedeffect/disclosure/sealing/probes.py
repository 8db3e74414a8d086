"""Traces an impossible total to its sites.

A *probe* opens one site alone, under noise of a 64th of all that a word may hold. That hides any true sum,
and still shows a word that is out of range. An entry whose usual noise is over a 64th of that stays closed,
as does one that may wrap.
"""

import math

import numpy as np

from fedeffect.disclosure.sealing.masks import masks, normal_draws
from fedeffect.messages.sealed import SEEDS, Protection
from fedeffect.messages.sums import LARGEST, Layout, Vector

_MARGIN = 64


def share_of_probe(layout: Layout, protection: Protection, keys: list[bytes]) -> Vector:
    deviations = np.where(layout.is_narrow & (layout.largest == LARGEST), 0.0, layout.largest / _MARGIN)
    share = masks(layout, keys)
    for key in keys:
        draws = normal_draws([key], b"probe" + layout.noise_digest)(len(share))
        share -= np.rint(draws * deviations / math.sqrt(SEEDS)).astype(np.int64)
    shown: Vector = share * (deviations > _MARGIN * protection.noise_scale * layout.noise_steps)
    return shown
