"""The bias of a profile from the few patients whose level a site withholds, and so counts as another."""

from collections.abc import Sequence

import numpy as np

from fedeffect.estimation.combining.sums.types import SiteSums
from fedeffect.estimation.combining.transfer.curve import Curve
from fedeffect.estimation.messages.protocol import SMALLEST_CELL
from fedeffect.estimation.messages.score.basis import Basis
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, total

_MOST_HIDDEN = 1.5 * SMALLEST_CELL  # about the mean threshold under which a site withholds a level


def hidden_bias(basis: Basis, sites: Sequence[SiteSums], curve: Curve) -> Floats:
    """The sum of psi times the bias, if each site has as many such patients as those that show them."""
    sent = [site.basis for site in sites if site.basis is not None and site.basis.gram is not None]
    mixes = np.array([each.mix for each in sent])
    withheld = np.array([np.isin(np.arange(basis.size), each.levelled) for each in sent])
    usual = total(mixes * ~withheld, 0) / np.maximum(total(mixes[:, :1] * ~withheld, 0), 1.0)
    missing = withheld * ~withheld.all(0) * (mixes[:, :1] * usual - mixes)
    gains, bias = curve.scaling.unit * curve.scaling.scale * curve.slope, np.zeros(len(sent))
    for source in basis.covariates:
        if columns := [*basis.levels(source).values()]:
            counts = missing[:, columns]
            if source in basis.rests:  # where that is released, it has them all
                counts = counts * withheld[:, basis.rests[source], None]
            allowed = _MOST_HIDDEN / np.maximum(total(np.abs(counts)), _MOST_HIDDEN)
            bias += allowed * dot(counts, gains[columns])
    return total(bias[:, None] * mixes / mixes[:, :1], 0)
