"""Limits on borrowing, which hold whatever the truth.

Large sites settle the spread, and nothing says that small ones differ as little. No data can show that
one small site is slightly unlike the rest, but several together can, by missing their predictions by more
than chance would. So each third of the sites, by size, borrows less once it does, as in Stein's rule.
"""

import numpy as np

from fedeffect.estimation.combining.transfer.evidence import Evidence
from fedeffect.estimation.messages.methods import STEIN_LIMIT
from fedeffect.exact.maths import Floats, total

MOST_MOVE = 2.4
"""In the site's own standard errors, like the next."""
FREE_MOVE = 0.4
"""Always allowed: it can raise the error by a factor of no more than sqrt(1 + 0.4^2) = 1.08."""
CHANCE_MISS, LESS_NOISIEST = 2.3, 2.5
"""A third of m like sites borrows freely while its squared z scores sum to under 2.3 m - 2.5.

That is the widest bound found which keeps its error within 1.1 times site-alone.
"""


def allowed_share(evidence: Evidence, move: Floats, lean: Floats) -> Floats:
    """The share of `move` that each site may make. `lean` is the weight that it put on its prediction."""
    error = np.sqrt(evidence.variance)
    if not STEIN_LIMIT.applies(evidence.method):
        limit = min(max(evidence.sites / 6, 0.5), MOST_MOVE) * error
    else:
        gap = np.abs(move) / np.maximum(lean, 1e-100)
        limit = np.clip(_most_lean(evidence, gap / error) * gap, FREE_MOVE * error, MOST_MOVE * error)
    return limit / np.maximum(np.abs(move), limit)


def _most_lean(evidence: Evidence, z: Floats) -> Floats:
    """(bound / sum of z^2)^2 over the site's third, with noisier sites counting for more.

    A site 4 to 6 standard errors out fades from both. It hardly borrows, and should not stop the rest.
    """
    weight, near = np.sqrt(evidence.variance) * np.clip((6 - z) / 2, 0.0, 1.0), np.minimum(z, 4.0)
    rank = np.argsort(np.argsort(evidence.rows, kind="stable"), kind="stable")
    third = np.minimum(rank // max(evidence.sites // 3, 1), 2)
    members = weight * (third == np.arange(3)[:, None])
    bound = CHANCE_MISS * total(members) - LESS_NOISIEST * np.max(members, 1)
    ratio = np.clip(bound / (total(members * near * near) + 1e-100), 0.0, 1.0)
    return (ratio * ratio)[third]
