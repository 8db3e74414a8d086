"""The error of borrowing, if some sites stray from their predictions by more than the network's spread.

That spread is mostly the large sites'. It need not hold for a family of small ones, nor for the smallest
third, so each such group's own gaps give a posterior for a spread of its own. journal/local-spreads.md has
the trials.
"""

import numpy as np
from numpy.typing import NDArray

from ...combining.transfer.borrowing_limits import ordinariness, thirds
from ...combining.transfer.evidence import Evidence, median
from ...combining.transfer.logspace import shares
from ...exact.linalg import matvec
from ...exact.maths import Floats, floats, log, total

_SPREADS = floats([0.0, 0.25, 1.0, 2.5, 6.0])
"""Variances, over that of the estimate of a group's middle site."""
_IN_FAMILY = floats([0.2, 0.4, 0.2, 0.1, 0.1])
_IN_THIRD = floats([0.4, 0.0, 0.1, 0.3, 0.2])
"""Their prior probabilities."""


def squared_errors(
    evidence: Evidence, family: NDArray[np.intp], gap: Floats, doubt: Floats, move: Floats
) -> Floats:
    """Each site's expected one after this `move`. Its prediction is `gap` away, with variance `doubt`."""
    found = np.zeros((2, evidence.sites))
    for errors, groups, prior in zip(found, (family, thirds(evidence)), (_IN_FAMILY, _IN_THIRD), strict=True):
        for group in np.unique(groups):
            members = groups == group
            errors[members] = _in_group(
                prior, *(each[members] for each in (evidence.variance, gap, doubt, move))
            )
    return found.max(axis=0)


def _in_group(prior: Floats, noise: Floats, gap: Floats, doubt: Floats, move: Floats) -> Floats:
    variances = noise + doubt + median(noise) * _SPREADS[:, None]
    counts = ordinariness(np.abs(gap) / np.sqrt(noise + doubt))
    log_likelihood = -total(counts * (gap * gap / variances + log(variances))) / 2
    lean = noise / variances
    errors = (1 - lean) * noise + np.square(move - lean * gap)
    return matvec(errors.T, shares(log_likelihood + log(prior + 1e-9)))
