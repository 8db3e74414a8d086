"""The open part of a Score summary."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import astuple, replace

from fedeffect.disclosure.decisions import are_enough
from fedeffect.disclosure.noise import Noise
from fedeffect.disclosure.sums import protected, protection_of
from fedeffect.exact.maths import floats
from fedeffect.exact.message import Message, canonical_json
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import encoded
from fedeffect.messages.score.sealed import score_layout
from fedeffect.messages.score.traits import traits_layout

_ROWS_NOISE = 5.0  # patients


def stated_rows(
    rows: Sequence[int], patients: Sequence[int], about: str, limits: Limits, most_controls: int = 1
) -> tuple[int, list[int]]:
    """A site's noisy rows in all, and in each arm. The latter are zeros unless both arms have enough
    patients.

    A budget's further noise is left out. Results promise these counts to within a few, and all studies of one
    cohort share the draw, which two scales would cancel.
    """
    protection = protection_of(replace(limits, more_noise=(1, 1)))
    draws = Noise(limits, b"rows", about.encode(), canonical_json(rows)).normal(2)
    noisy = (
        np.rint(floats(rows) + draws * [most_controls, 1] * (_ROWS_NOISE * protection.noise_scale))
        .astype(int)
        .tolist()
    )
    least = protection.floor if limits.seals else 0
    if not are_enough(patients, limits, "own effect", about, least=least).all():
        return max(sum(noisy), limits.min_cell), [0, 0]
    arms = [max(each, limits.min_cell) for each in noisy]
    return sum(arms), arms


def with_noise(request: PooledScore, site: str, exact: Message, limits: Limits) -> Message:
    protection = protection_of(limits)
    arrays = {**exact.arrays, "own_protection": floats(astuple(protection))}
    arrays["more_noise"] = np.array(limits.more_noise, np.uint8)
    context = site.encode() + encoded(request.message)
    traits = traits_layout(int(exact.arrays["rows"][0]), len(request.compared))
    arrays["traits"] = protected(traits, exact.arrays["traits"], limits, context)
    if plan := request.own_plan(exact):
        arrays["own"] = protected(
            score_layout(plan), exact.arrays["own"], limits, context, has_both_arms=True
        )
    return Message({}, arrays)
