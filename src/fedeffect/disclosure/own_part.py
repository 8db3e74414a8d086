"""The open part of a pooled Score summary, and what the whole summary costs a patient."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedeffect.disclosure.decisions import are_enough
from fedeffect.disclosure.noise import Noise
from fedeffect.disclosure.sums import protected, protection_of
from fedeffect.exact.maths import floats
from fedeffect.exact.message import Message, canonical_json
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score.plan import Measure
from fedeffect.messages.score.sealed import DETAIL, profile_noise, score_layout
from fedeffect.messages.score.traits import traits_layout

_ROWS_NOISE = 5.0  # patients


def stated_rows(
    rows: Sequence[int], patients: Sequence[int], about: str, limits: Limits
) -> tuple[int, list[int]]:
    """A site's noisy rows in all, and in each arm. The latter are zeros unless both arms have enough
    patients."""
    protection = protection_of(limits)
    draws = Noise(limits, b"rows", about.encode(), canonical_json(rows)).normal(2)
    noisy = np.rint(floats(rows) + draws * (_ROWS_NOISE * protection.noise_scale)).astype(int).tolist()
    if not are_enough(patients, limits, "own effect", about, least=protection.floor).all():
        return max(sum(noisy), limits.min_cell), [0, 0]
    arms = [max(each, limits.min_cell) for each in noisy]
    return sum(arms), arms


def with_noise(request: PooledScore, site: str, exact: Message, limits: Limits) -> Message:
    protection = protection_of(limits)
    arrays = {**exact.arrays, "own_protection": floats([protection.min_cell, protection.noise_scale])}
    context = site.encode() + request.message.encode()
    traits = traits_layout(int(exact.arrays["rows"][0]))
    arrays["traits"] = protected(traits, exact.arrays["traits"], limits, context)
    if plan := request.own_plan(exact):
        arrays["own"] = protected(score_layout(plan), exact.arrays["own"], limits, context)
    return Message({}, arrays)


@dataclass(frozen=True)
class Cost:
    """The mu squared that a summary costs a usual patient."""

    outcome: float
    """For her main outcome."""
    other_outcome: float
    """For the dearest of the others. Each tells of another fact, so they do not add up."""


def cost_of(request: PooledScore, summary: Message, limits: Limits) -> Cost:
    scale = protection_of(limits).noise_scale
    if not scale:
        return Cost(0.0, 0.0)
    own = request.own_plan(summary)
    measures = [*request.plan.measures(), *(own.measures() if own else ())]
    main = sum(_told(measure) for measure in measures if measure.outcome == 0)
    if request.features:
        main += float(np.square(request.plan.headline.usual_weight.max() / profile_noise(request.plan)))
    other = max((_told(measure) for measure in measures if measure.outcome), default=0.0)
    return Cost(main / (scale * scale), other / (scale * scale))


def _told(measure: Measure) -> float:
    ratio = float((measure.usual_weight / measure.noise).max())
    sums = measure.has_means + measure.has_hazards * (1 + 2 / (DETAIL * DETAIL))
    counted = measure.plan.rows_each / measure.event_noise.min() if measure.counts_events else 0.0
    return float(sums * ratio * ratio + counted * counted)
