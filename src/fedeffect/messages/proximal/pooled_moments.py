"""The network's moments, and how many rows' worth of them a site borrows.

A small site cannot invert its own cross-moments, but sites' proxies need not be alike. So each takes its
own moments plus 1 / spread^2 rows of the network's, where the spread is that of the sites' linear terms.
That rule never looks at an outcome. It aims to get the treatment bridge right, which alone is enough.
"""

from dataclasses import dataclass, fields, replace

import numpy as np

from fedeffect.exact.linalg import diagonal
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.messages.proximal.bridges import BridgeMoments, Sides

# The most strength (rows x squared correlation) that borrowing may supply. They are judgements, which trade
# a small site's variance against bias from moments that are not its own.
MOST_FROM_SITES, MOST_FROM_OTHER_ARM = 2500.0, 400.0
_SURPRISE = 9.0  # borrowing halves at 3 standard deviations out, as journal/proximal-bridges.md describes


@dataclass(frozen=True)
class PooledMoments:
    """The network's moments, by arm. The spreads are the between-site variances about them."""

    moments: BridgeMoments
    gram_spread: Floats
    gap_spread: Floats
    even: Floats  # the linear terms' mean products over both arms, with no weights
    even_rows: float

    def for_a_stranger(self) -> "PooledMoments":
        """For a site that is not among them, of which their likeness says nothing.

        Its moments may differ by as much as one row's do. So it borrows only what it must, and allows for it.
        """
        return replace(
            self, gram_spread=np.ones_like(self.gram_spread), gap_spread=np.ones_like(self.gap_spread)
        )

    def arrays(self) -> dict[str, Floats]:
        parts = {field.name: getattr(self.moments, field.name) for field in fields(BridgeMoments)}
        parts["spreads"] = np.array([self.gram_spread, self.gap_spread])
        parts |= {"even": self.even, "even_rows": np.array([self.even_rows])}
        return {f"bridge.{name}": part for name, part in parts.items()}

    @classmethod
    def of(cls, request: Message) -> "PooledMoments | None":
        if "bridge.gram" not in request.arrays:
            return None
        moments = BridgeMoments(*(request.arrays[f"bridge.{field.name}"] for field in fields(BridgeMoments)))
        spreads, even, rows = (request.arrays[f"bridge.{name}"] for name in ("spreads", "even", "even_rows"))
        return cls(moments, spreads[0], spreads[1], even, float(rows[0]))


def mixed(first: Floats, first_rows: Floats, second: Floats, second_rows: Floats) -> Floats:
    return first + (second - first) * (second_rows / (first_rows + second_rows))[..., None, None]


def _deviations(gram: Floats) -> Floats:
    return np.sqrt(np.maximum(diagonal(gram), 0.1))


def cross_differences(difference: Floats, gram: Floats, linear: Sides) -> Floats:
    """A difference in the linear cross-moments, flattened, and scaled so that one row's has variance 1."""
    scaled = linear.cross(difference / (_deviations(gram)[..., None] * _deviations(gram)[..., None, :]))
    return scaled.reshape(*scaled.shape[:-2], -1)


def gap_differences(difference: Floats, gram: Floats, linear: Sides) -> Floats:
    return (difference / _deviations(gram))[..., linear.regressors]


def trust_in(differences: Floats, rows: Floats, spread: Floats) -> Floats:
    """A factor on the rows borrowed: near 1 for a difference that chance and the spread explain."""
    spare = differences.shape[-1] - 1
    excess = np.maximum(total(differences * differences) - (spare + np.sqrt(8 * spare)) / rows, 0.0)
    return 1 / (1 + np.square(excess / (1 / rows + spread) / _SURPRISE))
