"""The one rule for the bias that the learner leaves. journal/bias-rule.md has the trials."""

import numpy as np

from fedeffect.exact.maths import Floats, total

EVIDENCE = ("weak terms", "balancing")
"""The rows of `Fitted.evidence`: what each of the last refinements moved the estimate by."""


def bias_bound(evidence: Floats, noise_variances: Floats, standard_error: float) -> float:
    """From the means of `Fitted.evidence` over a population, and the variances of the noise on them."""
    squares = float(total(evidence * evidence - noise_variances))
    return 2 * float(np.sqrt(max(squares, 0.0)))
