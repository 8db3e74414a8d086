"""What a risk owes to the plan's course of the hazard, where follow-up stops short.

The later risk then rests on the ratio of late events to early ones, among patients who were followed for
longer. The Census saw that through heavy noise, and perhaps without some sites. So Score measures how far off
it was, and the risks take one scoring step, with that step's error.
"""

from dataclasses import replace

import numpy as np

from ...combining.totals.batches import Noisy
from ...combining.totals.ratios import TwoArms
from ...exact.linalg import inverse, matvec
from ...exact.maths import exp, floats, log
from ...messages.score.sealed import SLOPE_UNIT

_PRIOR_PRECISION = inverse(floats([[0.5, 0.35], [0.35, 0.5]]))
"""Of the arms' tilts. One of a half is about a factor of e in that ratio."""
_EVERY_SHAPE = 1.5
"""The variance from all of the course's errors, over that from its tilt. It was set by simulation."""
_MOST_SLOPE = 2.0


def with_borrowed_course(risks: TwoArms, everyone: TwoArms, unseen: Noisy, lateness: Noisy) -> TwoArms:
    """From the parts of those names. Any population borrows the same share of its risk as `everyone`."""
    score, information = lateness.values[0], np.maximum(lateness.values[1], 0.0)
    worth = information / (information + lateness.variances[0] + 1e-9)
    variance = inverse(_PRIOR_PRECISION + np.diag(worth * information))
    step = matvec(variance, worth * score)
    sure = np.sqrt(np.maximum(np.square(unseen.values.clip(0.0)) - unseen.variances, 0.0))
    whole = np.clip(everyone.values, 1e-9, 1 - 1e-9)
    if_all_unseen = -(1 - whole) * log(1 - whole)  # the slope of a risk on its log hazard
    relative = SLOPE_UNIT * np.minimum(sure / everyone.denominators, _MOST_SLOPE * if_all_unseen) / whole
    # Borrowed events scale with the seen ones, and so does the error that they bring.
    scaling = exp(np.clip(step * relative, -1.0, 1.0))
    slopes = relative * scaling * risks.values
    sampling = (
        risks.sampling * scaling[:, None] * scaling + slopes[:, None] * slopes * variance * _EVERY_SHAPE
    )
    doubt = unseen.variances / (sure * sure + unseen.variances + 1e-300)  # of the slope, over its square
    noise = risks.noise + doubt * np.square(risks.values * (scaling - 1))
    return replace(risks, values=risks.values * scaling, sampling=sampling, noise=noise)
