"""The last guard: sums that give a risk far outside 0 to 1 come from a fault, and are never published.

Chance and noise can take an estimate a little outside, and `intervals.within` brings that back to the edge.
"""

import numpy as np

from ...combining.estimate.contributors import Contributors
from ...combining.estimate.intervals import reach
from ...messages.score.moments import Effect
from ...study.model import StudyError

_SLACK, _NETWORK_REACHES, _SITE_REACHES = 0.05, 1.5, 3.0
"""A risk may be outside by _SLACK and so many half-widths of the effect's interval: about three standard
errors for the network, and six for each of up to a thousand sites."""


def refuse_impossible(network: Contributors) -> None:
    if not network.is_risk:
        return
    for name, site in zip(network.names, network.sums, strict=True):
        _refuse(f"The sums of {name}", site.everyone, _SITE_REACHES)
    _refuse("The sites' sums", network.everyone, _NETWORK_REACHES)


def _refuse(whose: str, effect: Effect, reaches: float) -> None:
    outside = float(np.max(np.abs(effect.arms - 0.5))) - 0.5
    if outside > _SLACK and outside > _SLACK + reaches * reach(effect):
        raise StudyError(
            f"{whose} give a risk far outside 0 to 1, so the models or the computation are at fault, and "
            "nothing is published. Report it with the study's file."
        )
