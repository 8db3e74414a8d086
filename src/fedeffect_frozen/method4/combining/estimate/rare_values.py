"""The variance that a small site misses, where a few patients have most of a continuous outcome's.

A site that happens to have none of them sees neither their part of the effect nor their part of its variance.
The network sees both. The constants are judgements.
"""

from collections.abc import Sequence

import numpy as np

from ...combining.sums.types import SiteSums
from ...exact.linalg import dot
from ...exact.maths import total
from ...messages.methods import UNSEEN_FEW
from ...messages.request import ScoreRequest
from ...messages.score.moments import EXPECTED, Effect

_FEW, _PLENTY = 5.0, 15.0
"""Of the patients who carry the variance. A site that can expect few takes the network's variance, and one
that can expect plenty keeps its own. If the whole network has few, they may be errors, and count for none."""


def floored(request: ScoreRequest, sites: Sequence[SiteSums]) -> list[Effect]:
    """Each site's effect, with a floor under its variance from the network's mean squared residual."""
    effects = [site.everyone for site in sites]
    if not UNSEEN_FEW.applies(request.method) or request.question.outcome_type != "continuous":
        return effects
    shown = {at: site.sensitivity for at, site in enumerate(sites) if site.sensitivity is not None}
    if not shown:
        return effects
    rows, squares, doubts = np.array([(m.weight, m.means[1], m.covariance[1, 1]) for m in shown.values()]).T
    summed, everyone = float(dot(rows, squares)), float(total(rows))
    carriers = summed * summed / max(float(dot(rows * rows, doubts)), summed * summed / everyone, 1e-300)
    if carriers < _FEW:
        return effects
    shares = np.clip((_PLENTY - carriers * rows / everyone) / (_PLENTY - _FEW), 0.0, 1.0)
    for (at, moments), share in zip(shown.items(), shares.tolist(), strict=True):
        _, own, riesz = moments.means.tolist()
        if (missed := share * (summed / everyone - own) * riesz * effects[at].weight) > 0:
            figures = effects[at].figures.copy()
            figures[EXPECTED] += missed / 2
            effects[at] = Effect(figures)
    return effects
