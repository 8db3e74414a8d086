"""Prior variances for a study's many flags, of which few matter.

One ridge penalty for them all shrinks the few that confound as hard as the rest. It does so in both models,
and the product of the two errors is a bias. So the flags get a spike-and-slab prior, whose share and variance
are fitted by EM.

Constants that name no source are judgements, with no recorded tuning.
"""

import numpy as np

from fedeffect.frozen.exact.maths import Floats, exp, total

MANY_FLAGS = 100  # from this many indicators, they get this prior
_STEPS = 50  # iterations of EM
_LENIENCE = 2.5  # shrinks less than would predict best, since the models' noise costs less than their bias


def sparse_variances(information: Floats, mode: Floats, variance: Floats) -> Floats:
    """The ridge variances that shrink each coefficient about as its posterior mean does.

    `mode` is the fit under `variance`. Rare flags are nearly orthogonal, so each is judged by its own
    `information`.
    """
    information = np.maximum(information, 1e-6)
    estimate = mode * (1 + 1 / (variance * information))
    square = estimate * estimate
    share, slab = 0.1, 10 * float(total(variance)) / len(variance)
    for _ in range(_STEPS):
        kept = slab * information / (1 + slab * information)
        odds = share / (1 - share) * np.sqrt(1 - kept) * exp(np.minimum(square * information * kept / 2, 50))
        matters = odds / (1 + odds)
        share = float((total(matters) + 1) / (len(matters) + 2))
        slab = float(total(matters * (square * kept * kept + slab * (1 - kept))) / total(matters))
    kept = np.minimum(_LENIENCE * matters * kept, np.maximum(kept, 0.97))
    return np.maximum(kept / (1 - kept) / information, 1e-6)
