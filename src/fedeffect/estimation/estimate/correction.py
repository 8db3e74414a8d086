"""Takes a bias out of all of a site's sums, and adds an allowance for how far off it may be."""

from dataclasses import replace

import numpy as np

from fedeffect.estimation.score.moments import Effect, Moments
from fedeffect.estimation.score.view import SiteSums
from fedeffect.exact.linalg import matmul, matvec
from fedeffect.exact.maths import total


def corrected(site: SiteSums, bias: float, allowance: float) -> SiteSums:
    """The allowance is a new term of `Effect.bias`, so sums can be pooled only if all have been through this.

    It is signed: sites whose allowances point opposite ways offset one another.
    """

    def moved(effect: Effect | None, share: float = 1.0) -> Effect | None:
        return None if effect is None else _moved(effect, share * bias, share * allowance)

    def share_of_risk(effect: Effect | None) -> float:
        """Confounding grows with the risk that has built up."""
        risk = float(total(site.everyone.arms))
        return 0.0 if effect is None or risk < 1e-9 else max(float(total(effect.arms)), 0.0) / risk

    basis, lost = site.basis, share_of_risk(site.time_lost)
    if basis is not None:
        terms = np.vstack([basis.bias, allowance * basis.mix])
        basis = replace(basis, scores=basis.scores - bias * basis.mix, bias=terms)
    curve = site.curve
    if curve is not None:
        shares = [*map(share_of_risk, curve[:-1]), 1.0]
        curve = tuple(
            _moved(each, share * bias, share * allowance) for each, share in zip(curve, shares, strict=True)
        )
    return replace(
        site,
        everyone=_moved(site.everyone, bias, allowance),
        subgroups={name: moved(effect) for name, effect in site.subgroups.items()},
        treated=moved(site.treated),
        overlap=moved(site.overlap),
        restricted_mean=moved(site.restricted_mean, -lost),
        time_lost=moved(site.time_lost, lost),
        curve=curve,
        basis=basis,
    )


def _moved(effect: Effect, bias: float, allowance: float) -> Effect:
    """Each arm's scores move by half of the bias."""
    moments, change = effect.moments, np.array([[1.0, 0, 0], [bias / 2, 1, 0], [-bias / 2, 0, 1]])
    if bias:
        moments = Moments(matvec(change, moments.totals), matmul(matmul(change, moments.products), change.T))
    return replace(effect, moments=moments, bias=np.append(effect.bias, allowance * effect.weight))
