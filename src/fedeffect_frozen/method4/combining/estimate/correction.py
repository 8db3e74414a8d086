"""Takes out of a site's sums the bias of its models, and that of any covariates that it lacks."""

import math
from collections.abc import Callable, Mapping
from dataclasses import replace

import numpy as np

from ...combining.estimate.lacking_measures import risk_variance
from ...combining.estimate.model_bias import model_bias
from ...combining.sums.types import BasisSums, SiteSums
from ...exact.maths import Floats
from ...messages.methods import CARRIED_LACK, UNSEEN_FEW
from ...messages.request import ScoreRequest
from ...messages.score.moments import BIAS, PRODUCTS, TOTALS, Effect

_TAIL, _RAREST = 0.2, 0.005
"""Shares of a site's patients, by judgement: a number's tail, and a level that it has next to none of."""
_STRAYS, _STRAY_EFFECT = 21, 2.0
"""Where a whole cohort stands for a subgroup: the most patients outside it under the default policy, and by
judgement how far their effect may be from the others', in the outcome's standard deviations."""


def corrected(request: ScoreRequest, sites: Mapping[str, SiteSums]) -> dict[str, SiteSums]:
    biases = model_bias(request, list(sites.values())).tolist()
    return {
        name: _corrected(request, site, *pair)
        for (name, site), pair in zip(sites.items(), biases, strict=True)
    }


def _corrected(request: ScoreRequest, site: SiteSums, bias: float, allowance: float) -> SiteSums:
    """The site's sums less the bias, with each allowance as a new term of `Effect.bias`.

    The models' allowance is signed, so that it pools over sites as a bias does.
    """
    lacking = (site.lack.bias, site.lack.allowance) if site.lack else (0.0, 0.0)
    bias, allowances = bias + lacking[0], np.array([allowance, lacking[1]])
    whole = [site.everyone, site.treated, site.overlap, *site.subgroups.values()]
    shares = {effect: 1.0 for effect in whole if effect is not None} | _over_time(site)
    figures, factors = np.array([effect.figures for effect in shares]), np.array([*shares.values()])
    terms = (factors * figures[:, TOTALS.start])[:, None] * allowances
    moves = bias * factors
    if site.lack and site.lack.in_time and site.restricted_mean:
        at = list(shares).index(site.restricted_mean)
        moves[at] += site.lack.in_time[0] - factors[at] * site.lack.bias
        terms[at, 1] = site.lack.in_time[1] * site.restricted_mean.weight
    uneven = [site.lack.uneven if site.lack else 0.0] * CARRIED_LACK.applies(request.method)
    distances = np.array([_distance(site, effect) for effect in shares])
    terms = np.hstack([terms, (distances * figures[:, TOTALS.start])[:, None] * uneven])
    if UNSEEN_FEW.applies(request.method):
        terms = np.column_stack([terms, [_strays(request, site, effect) for effect in shares]])
    moved = dict(zip(shares, map(Effect, np.hstack([_shifted(figures, moves), terms])), strict=True))
    if (basis := site.basis) is not None:
        furthest = _furthest_profile(request, basis) * np.array(uneven)
        terms = np.vstack([basis.bias, np.r_[allowances, furthest][:, None] * basis.mix])
        basis = replace(basis, scores=basis.scores - bias * basis.mix, bias=terms)
    return replace(with_effects(site, moved.__getitem__), basis=basis, controls=_controls(site))


def _controls(site: SiteSums) -> dict[str, Effect | None]:
    """The negative controls, less the bias that the lacking covariates give each, and with its allowance."""
    found = dict(site.controls)
    for name, (bias, allowance) in zip(site.controls, site.lack.controls if site.lack else (), strict=False):
        if effect := found[name]:
            (figures,) = _shifted(np.array([effect.figures]), np.array([bias]))
            figures[BIAS.start] += allowance * effect.weight
            found[name] = Effect(figures)
    return found


def with_effects(site: SiteSums, change: Callable[[Effect], Effect]) -> SiteSums:
    """The site with each of its effects on the outcome changed."""

    def new(effect: Effect | None) -> Effect | None:
        return None if effect is None else change(effect)

    return replace(
        site,
        everyone=change(site.everyone),
        subgroups={name: new(effect) for name, effect in site.subgroups.items()},
        treated=new(site.treated),
        overlap=new(site.overlap),
        restricted_mean=new(site.restricted_mean),
        time_lost=new(site.time_lost),
        curve=site.curve and tuple(map(change, site.curve)),
    )


def _strays(request: ScoreRequest, site: SiteSums, effect: Effect) -> float:
    """The allowance in a subgroup's total for the few outside it, if the whole cohort stands for it."""
    if effect.rows < site.everyone.rows or effect not in site.subgroups.values():
        return 0.0
    is_risk = request.question.outcome_type != "continuous"
    return (
        _STRAYS
        * _STRAY_EFFECT
        * (math.sqrt(risk_variance(site)) if is_risk else request.encoding.outcome.scale)
    )


def _distance(site: SiteSums, effect: Effect) -> float:
    """How many standard deviations the mean of any trait can differ between these patients and all."""
    if effect is site.treated or effect is site.overlap:
        return 1.0
    return _apart(effect.rows / site.everyone.rows) if effect.rows else 0.0


def _furthest_profile(request: ScoreRequest, basis: BasisSums) -> float:
    """The same for any profile: that of the rarest level of a modifier, or of a number's tail."""
    flags = [at for at in request.basis.flag_columns if request.basis.terms[at - 1].kind != "subgroup"]
    shares = np.clip(basis.mix[flags] / basis.mix[0], 0.0, 1.0)
    rarest = np.minimum(shares, 1 - shares)
    return _apart(float(np.min(rarest[rarest > _RAREST], initial=_TAIL)))


def _apart(share: float) -> float:
    return math.sqrt(max(1 / share - 1, 0.0))


def _over_time(site: SiteSums) -> dict[Effect, float]:
    """Each survival figure's bias as a multiple of the headline's: it grows with the risk that builds up."""

    def share(effect: Effect | None) -> float:
        risk = sum(site.everyone.arms.tolist())
        return 0.0 if effect is None or risk < 1e-9 else float(max(sum(effect.arms.tolist()), 0.0) / risk)

    shares = {point: share(point) for point in site.curve or ()}
    shares |= {site.curve[-1]: 1.0} if site.curve else {}
    for effect, sign in ((site.time_lost, 1), (site.restricted_mean, -1)):
        shares |= {effect: sign * share(site.time_lost)} if effect else {}
    return shares


def _shifted(figures: Floats, bias: Floats) -> Floats:
    """The figures with the bias taken out, half from each arm's scores. It alters `figures`."""
    move = bias[:, None] * [0.0, 0.5, -0.5]
    products = figures[:, PRODUCTS].reshape(-1, 3, 3)
    products = products + move[:, :, None] * products[:, None, 0]
    figures[:, PRODUCTS] = (products + products[:, :, :1] * move[:, None]).reshape(-1, 9)
    figures[:, TOTALS] += move * figures[:, TOTALS.start, None]
    return figures
