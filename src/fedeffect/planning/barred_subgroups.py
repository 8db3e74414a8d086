"""Finds the subgroups that decide the treatment, such as a dose or a contraindication.

They have no effect to estimate, and as covariates they would take the overlap from every other subgroup.
"""

import numpy as np

from fedeffect.exact.maths import exp, total
from fedeffect.messages.learner.models import FIRST_LINE, SharedModels
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.planning.score_plan import Counted

_SURE = 3.0  # standard deviations of the noise
_STEEP = 3.5  # log odds


def barred(indicators: tuple[int, ...], models: SharedModels, counted: Counted) -> set[int]:
    """Those in which an arm may have nobody, inside or outside, and surely has next to none of its share.

    A small one's counts are too rough to show that, so its slope in the model of treatment may.
    """
    places = list(indicators)
    inside = counted.sums("subgroups")[places]
    cells = np.maximum([inside, counted.patients - inside], 0.0)
    doubt = _SURE * np.sqrt(counted.variances("subgroups")[places]) + 0.5
    shares = total(cells)[..., None] * counted.patients / max(float(total(counted.patients)), 1.0)
    slopes = models.coefficients[TREATMENT, FIRST_LINE + models.columns.numbers :][: len(places), None]
    is_steep = (np.abs(slopes) > _STEEP) | (cells + doubt / _SURE < shares * exp(-_STEEP))
    return {*np.compress((is_steep & (cells < doubt)).any(axis=(0, 2)), places).tolist()}
