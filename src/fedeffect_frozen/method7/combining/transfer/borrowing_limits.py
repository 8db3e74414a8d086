"""Limits on borrowing, which hold whatever the truth.

Large sites determine the between-site spread, and small ones may differ by more. No data can show that one
small site is slightly unlike the rest, but several together can, by missing their predictions by more than
chance would. So each third of the sites, by size, borrows less once it does, as in Stein's rule.
"""

import numpy as np
from numpy.typing import NDArray

from ...combining.transfer.evidence import Evidence
from ...exact.maths import Floats, ramp, total

MOST_MOVE = 2.4
"""The furthest that borrowing may move a site, in its own standard errors. This is Efron and Morris's limited
translation, and cost 40 sites nothing measurable: journal/transfer-model.md."""
FREE_MOVE = 0.4
"""A move of so many standard errors is always allowed. It raises the error at most sqrt(1 + 0.4^2) = 1.08
times."""
CHANCE_MISS, LESS_NOISIEST = 2.3, 2.5
"""A third that has m like sites borrows freely while its squared z scores sum to under 2.3 m - 2.5. That is
the widest bound found which keeps its error within 1.1 times that of not borrowing: journal/restraint.md."""


def allowed_share(evidence: Evidence, move: Floats, lean: Floats) -> Floats:
    """The share of `move` that each site may make. `lean` is the weight that it put on its prediction."""
    error = np.sqrt(evidence.variance)
    gap = np.abs(move) / np.maximum(lean, 1e-100)
    limit = np.clip(_most_lean(evidence, gap / error) * gap, FREE_MOVE * error, MOST_MOVE * error)
    return limit / np.maximum(np.abs(move), limit)


def _most_lean(evidence: Evidence, z: Floats) -> Floats:
    """The most weight that each site may put on its prediction.

    It is (bound / sum of z^2)^2 over the site's third, with noisier sites counting for more. A site 4 to 6
    standard errors out fades from both sums, since it hardly borrows, and should not stop the rest.
    """
    weight, near = np.sqrt(evidence.variance) * ordinariness(z), np.minimum(z, 4.0)
    third = thirds(evidence)
    members = weight * (third == np.arange(3)[:, None])
    bound = CHANCE_MISS * total(members) - LESS_NOISIEST * np.max(members, 1)
    ratio = np.clip(bound / (total(members * near * near) + 1e-100), 0.0, 1.0)
    return (ratio * ratio)[third]


def ordinariness(z: Floats) -> Floats:
    """From 1 to 0, as a site goes from 4 to 6 standard errors out."""
    return 1 - ramp(z, 4.0, 6.0)


def thirds(evidence: Evidence) -> NDArray[np.intp]:
    """Each site's third by size, from the smallest."""
    rank = np.argsort(np.argsort(evidence.rows, kind="stable"), kind="stable")
    return np.minimum(rank // max(evidence.sites // 3, 1), 2)
