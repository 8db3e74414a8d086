"""The network's moments, and how many rows' worth of them a site borrows.

A small site cannot invert its own cross-moments, but sites' proxies need not be alike. So each takes its
own moments plus 1 / spread^2 rows of the network's, where the spread is that of the sites' linear terms.
That rule never looks at an outcome. It aims to get the treatment bridge right, which alone is enough.
"""

from dataclasses import dataclass, fields

import numpy as np

from fedeffect.estimation.proximal.bridges import Sides, strength
from fedeffect.estimation.proximal.moments import Moments
from fedeffect.exact.linalg import diagonal
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message

# Each is a strength (rows x squared correlation) that borrowing may supply.
_MOST_FROM_SITES, _MOST_FROM_OTHER_ARM = 2500.0, 400.0
_LEAST_IN_THRESHOLDS = 3.0
_MOST_GAP_ROWS = 10_000.0
_SURPRISE = 9.0


@dataclass(frozen=True)
class Pool:
    """By arm. The spreads are the sites' variances about these moments."""

    moments: Moments
    gram_spread: Floats
    gap_spread: Floats
    even: Floats  # as in SiteMoments
    even_rows: float

    def arrays(self) -> dict[str, Floats]:
        parts = {field.name: getattr(self.moments, field.name) for field in fields(Moments)}
        parts["spreads"] = np.array([self.gram_spread, self.gap_spread])
        parts |= {"even": self.even, "even_rows": np.array([self.even_rows])}
        return {f"bridge.{name}": part for name, part in parts.items()}

    @classmethod
    def of(cls, request: Message) -> "Pool | None":
        if "bridge.gram" not in request.arrays:
            return None
        moments = Moments(*(request.arrays[f"bridge.{field.name}"] for field in fields(Moments)))
        spreads, even, rows = (request.arrays[f"bridge.{name}"] for name in ("spreads", "even", "even_rows"))
        return cls(moments, spreads[0], spreads[1], even, float(rows[0]))


def pool(sites: Moments, even: Floats, even_rows: Floats, linear: Sides) -> Pool:
    """`sites` runs over sites and then arms. The arms also borrow from each other, as far as they agree."""
    gram_rows, gap_rows = total(sites.gram_rows, 0), total(sites.gap_rows, 0)
    gram = total(sites.gram * sites.gram_rows[..., None, None], 0) / gram_rows[:, None, None]
    gap = total(sites.gap * sites.gap_rows[..., None], 0) / gap_rows[:, None]
    gram_spread = _spread(_crosses(sites.gram - gram, gram, linear), sites.gram_rows)
    gap_spread = _spread(_gaps(sites.gap - gap, gram, linear), sites.gap_rows)
    apart = strength(gram, linear) / _MOST_FROM_OTHER_ARM
    trust = _trust(_crosses(gram - gram[::-1], gram, linear), 1 / total(1 / gram_rows), apart)
    lent = trust * np.minimum(gram_rows[::-1], 1 / apart)
    gram = _mixed(gram, gram_rows, gram[::-1], lent)
    moments = Moments(gram, gram_rows + lent, gap, gap_rows)
    rows = float(total(even_rows))
    even = total(even * even_rows[:, None, None], 0) / rows
    return Pool(moments, gram_spread, np.maximum(gap_spread, 1 / _MOST_GAP_ROWS), even, rows)


@dataclass(frozen=True)
class Borrowed:
    moments: Moments
    rows: Floats  # all that bear on the site's bridges: its own, and those of sites like it
    misfit: Floats  # the relative mean square by which borrowing moves a typical site's S from its true value


def borrow(own: Moments, network: Pool | None, linear: Sides) -> Borrowed:
    """However unlike the sites are, one that is typical borrows enough to invert its S."""
    if network is None:
        return Borrowed(own, own.gram_rows, np.zeros_like(own.gram_rows))
    shared = network.moments
    squared = strength(shared.gram, linear)
    most = squared / (_LEAST_IN_THRESHOLDS * linear.least_strength)
    spread = np.minimum(np.maximum(network.gram_spread, squared / _MOST_FROM_SITES), most)
    trust = _trust(_crosses(own.gram - shared.gram, shared.gram, linear), own.gram_rows, spread)
    others = trust * np.maximum(shared.gram_rows - own.gram_rows, 0.0)
    gram_rows = np.minimum(others, trust / spread)
    trust = _trust(_gaps(own.gap - shared.gap, shared.gram, linear), own.gap_rows, network.gap_spread)
    gap_rows = trust * np.minimum(np.maximum(shared.gap_rows - own.gap_rows, 0.0), 1 / network.gap_spread)
    gram = _mixed(own.gram, own.gram_rows, shared.gram, gram_rows)
    gap = _mixed(own.gap[..., None], own.gap_rows, shared.gap[..., None], gap_rows)[..., 0]
    moments = Moments(gram, own.gram_rows + gram_rows, gap, own.gap_rows + gap_rows)
    misfit = np.square(gram_rows / moments.gram_rows) * np.minimum(network.gram_spread / squared, 1.0)
    return Borrowed(moments, own.gram_rows + others, misfit)


def _mixed(first: Floats, first_rows: Floats, second: Floats, second_rows: Floats) -> Floats:
    return first + (second - first) * (second_rows / (first_rows + second_rows))[..., None, None]


def _deviations(gram: Floats) -> Floats:
    return np.sqrt(np.maximum(diagonal(gram), 0.1))


def _crosses(difference: Floats, gram: Floats, linear: Sides) -> Floats:
    """A difference in the linear cross-moments, flat, in units in which one row's has variance 1."""
    scaled = linear.cross(difference / (_deviations(gram)[..., None] * _deviations(gram)[..., None, :]))
    return scaled.reshape(*scaled.shape[:-2], -1)


def _gaps(difference: Floats, gram: Floats, linear: Sides) -> Floats:
    return (difference / _deviations(gram))[..., linear.regressors]


def _spread(differences: Floats, rows: Floats) -> Floats:
    """DerSimonian and Laird's variance between sites, added over the entries as if it lay along one."""
    excess = total(rows * total(differences * differences), 0) - (len(rows) - 1) * differences.shape[-1]
    return np.maximum(excess, 0.0) / np.maximum(total(rows, 0) - total(rows * rows, 0) / total(rows, 0), 1.0)


def _trust(differences: Floats, rows: Floats, spread: Floats) -> Floats:
    """Near 1 for a difference that chance and the spread explain, and a half at three deviations."""
    spare = differences.shape[-1] - 1
    excess = np.maximum(total(differences * differences) - (spare + np.sqrt(8 * spare)) / rows, 0.0)
    return 1 / (1 + np.square(excess / (1 / rows + spread) / _SURPRISE))
