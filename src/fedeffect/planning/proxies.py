"""From the Census round's totals to the network's moments of the proxies."""

from collections.abc import Sequence

import numpy as np

from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import sums_layout
from fedeffect.messages.proximal.moments import MomentPlan, Moments
from fedeffect.messages.proximal.terms import CONSTANT
from fedeffect.messages.sums import Total
from fedeffect.planning.score_plan import Counted

_LEAST_SHARE = 0.05  # of the patients, at the sites that have both of two measures


def network_moments(request: Message, totals: Sequence[Total]) -> Moments:
    """Each mean is over the sites that have its measures."""
    plan = MomentPlan.of(request)
    terms = plan.terms
    counted = Counted(sums_layout(request), [each for each in totals if each.sums])
    gram = _symmetric(counted.sums("proxy gram"), terms.size)

    patients = np.maximum(counted.patients, 1.0)
    weights = np.maximum(gram[:, CONSTANT, CONSTANT], 1.0)
    squares = np.maximum(counted.sums("proxy squared weights"), weights * weights / patients)
    rows = weights * weights / (squares + counted.variances("proxy gram")[:, 0])

    shares = np.maximum(1 - counted.surely("proxy absent") / total(patients), _LEAST_SHARE)
    shares = ((shares + shares.T) / 2)[terms.owner[:, None], terms.owner]
    gap = counted.sums("proxy gap") / (weights[:, None] * shares[CONSTANT])

    sums = _symmetric(counted.sums("proxy even"), terms.linear) / shares[: terms.linear, : terms.linear]
    count = float(np.clip(sums[CONSTANT, CONSTANT], 1.0, total(patients)))
    even = Moments.of_even_sums(sums, count * count / (count + counted.variances("proxy even")[0]), terms)
    return Moments(gram / (weights[:, None, None] * shares), gap, np.maximum(rows, 1.0), even)


def _symmetric(triangle: Floats, size: int) -> Floats:
    first, second = np.triu_indices(size)
    square = np.zeros((*triangle.shape[:-1], size, size))
    square[..., first, second] = triangle
    square[..., second, first] = triangle
    return square
