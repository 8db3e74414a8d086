"""What a risk owes to the plan's course of the hazard, where follow-up stops short.

The later risk then rests on the ratio of late events to early ones, among patients who were followed for
longer. The Census saw that through heavy noise, and perhaps without some sites. So Score measures how far off
it was, and the risks take one scoring step, with that step's error.

A site that sees very little of the horizon has too few events to stand for the rest. Its patients then get
the other patients' hazard ratio, and a level between their own and the others'. journal/a-week-of-a-year.md
has the trials.
"""

from dataclasses import replace

import numpy as np

from ...combining.totals.batches import Noisy
from ...combining.totals.ratios import TwoArms
from ...exact.linalg import inverse, matmul, matvec
from ...exact.maths import Floats, exp, floats, log, ramp, total
from ...messages.score import sealed
from ...messages.score.plan import MOST_WEIGHT
from ...messages.score.sealed import SLOPE_UNIT

PARTS = "unseen", "lateness", "uncarried"

_PRIOR_PRECISION = inverse(floats([[0.5, 0.35], [0.35, 0.5]]))
"""Of the arms' tilts. One of a half is about a factor of e in that ratio."""
_EVERY_SHAPE = 1.5
"""The variance from all of the course's errors, over that from its tilt. It was set by simulation."""
_MOST_SLOPE = 2.0
_BETWEEN_SITES = 1.0 + 0.01 * np.eye(2)
"""The prior covariance of the arms' log hazards at a site, around the others': a factor of e in both, by its
level and its mix of patients, and 15% in their ratio."""
_MOST_UNCARRIED = 0.9
_SURE = 2.0  # standard deviations of the noise


def with_borrowed_course(
    risks: TwoArms, everyone: TwoArms, unseen: Noisy, lateness: Noisy, uncarried: Noisy, reached: Floats
) -> TwoArms:
    """From the `PARTS`, and each arm's patients who `reached` the horizon, in deviations of their noise.

    Any population borrows the same share of its risk as `everyone`.
    """
    score, information = lateness.values[0], np.maximum(lateness.values[1], 0.0)
    worth = information / (information + lateness.variances[0] + 1e-9)
    variance = inverse(_PRIOR_PRECISION + np.diag(worth * information))
    # A trend in the seen time is not carried through time that nobody saw.
    step = matvec(variance, worth * score) * ramp(reached, 1.0, 3.0)
    tilt = step, variance * _EVERY_SHAPE
    risks, tilted = (_tilted(each, everyone, unseen, *tilt) for each in (risks, everyone))
    return _with_uncarried(risks, tilted, uncarried, *tilt)


def _tilted(risks: TwoArms, everyone: TwoArms, unseen: Noisy, step: Floats, variance: Floats) -> TwoArms:
    sure = _beyond_noise(unseen.values, unseen.variances)
    whole = np.clip(everyone.values, 1e-9, 1 - 1e-9)
    if_all_unseen = -(1 - whole) * log(1 - whole)  # the slope of a risk on its log hazard
    relative = SLOPE_UNIT * np.minimum(sure / everyone.denominators, _MOST_SLOPE * if_all_unseen) / whole
    # Borrowed events scale with the seen ones, and so does the error that they bring.
    scaling = exp(np.clip(step * relative, -1.0, 1.0))
    sampling = _scaled(risks.sampling, scaling) + _scaled(variance, relative * scaling * risks.values)
    doubt = unseen.variances / (sure * sure + unseen.variances + 1e-300)  # of the slope, over its square
    noise = risks.noise + doubt * np.square(risks.values * (scaling - 1))
    return replace(risks, values=risks.values * scaling, sampling=sampling, noise=noise)


def _with_uncarried(
    risks: TwoArms, everyone: TwoArms, part: Noisy, step: Floats, variance: Floats
) -> TwoArms:
    """The uncarried patients' excess in log hazard has a normal prior, and their own model measures it."""
    sums, noise = part.values, part.variances[sealed.MEMBERS]
    sure = _beyond_noise(sums[sealed.MEMBERS], _SURE * _SURE * noise)
    shares = np.minimum(sure / everyone.denominators, _MOST_UNCARRIED)
    if not shares.any():
        return risks
    members = np.maximum(sums[sealed.MEMBERS], np.sqrt(noise) + 1e-9)
    least = np.minimum(np.sqrt(np.diag(everyone.covariance)), 0.25) / 2
    whole = np.clip(everyone.values, least, 1 - least)
    own = np.clip(sums[sealed.OWN_RISK] / members, least, 1 - least)
    others = np.clip((whole - shares * own) / (1 - shares), least, 1 - least)

    noise = part.variances[sealed.OWN_RISK] + own * own * noise
    at_risk = own * members
    slopes = SLOPE_UNIT * np.clip(sums[sealed.OWN_SLOPE] / at_risk, 0.0, 1.0)
    events = max(float(total(sums[sealed.SEEN_RISK])) / MOST_WEIGHT / 2, 0.1)
    excess = log(log(1 - own) / log(1 - others)) + slopes * step
    error = _scaled(variance, slopes) + 1 / events + np.diag(noise / (at_risk * at_risk) + 1e-9)
    gain = matmul(_BETWEEN_SITES, inverse(_BETWEEN_SITES + error))
    multiple = exp(matvec(gain, excess))
    hazards = -log(1 - others) * multiple
    theirs = 1 - exp(-hazards)

    restated = whole + shares * (theirs - own)
    # The others' error is no longer diluted by these patients, but reaches them too.
    by_others = 1 + shares / (1 - shares) * multiple * (1 - theirs) / (1 - others)
    by_excess = shares * hazards * (1 - theirs) * risks.values / whole
    by_part = (1 - np.diag(gain)) * shares / members * risks.values / whole
    posterior = _BETWEEN_SITES - matmul(gain, _BETWEEN_SITES)
    return replace(
        risks,
        values=risks.values * restated / whole,
        sampling=_scaled(risks.sampling, by_others) + _scaled((posterior + posterior.T) / 2, by_excess),
        noise=(risks.noise + noise * np.square(by_part)) * by_others * by_others,
    )


def _beyond_noise(values: Floats, variances: Floats) -> Floats:
    return np.sqrt(np.maximum(np.square(values.clip(0.0)) - variances, 0.0))


def _scaled(covariance: Floats, factors: Floats) -> Floats:
    return covariance * (factors[:, None] * factors)
