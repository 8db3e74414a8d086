"""Row by row, estimates of the bias that the fitted models leave in the doubly robust score."""

import numpy as np

from fedeffect.estimation.nuisance.correction import Predictions
from fedeffect.exact.maths import Floats

BIAS_TERMS = 2


def bias_terms(predictions: Predictions, treatment: str, outcome: str) -> Floats:
    """(BIAS_TERMS, rows). An average score's allowance is the sum of these terms' absolute averages."""
    propensity, rough = (part[treatment].clip(0.02, 0.98) for part in (predictions.means, predictions.simple))
    control, treated = predictions.means[outcome] - predictions.simple[outcome]
    gap = (propensity - rough) * (treated / rough + control / (1 - rough))
    return np.array([0.03 * gap, 0 * gap])
