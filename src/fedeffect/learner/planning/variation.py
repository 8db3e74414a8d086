"""The variances of the sites' own effects, and the dispersions."""

from dataclasses import replace

import numpy as np

from fedeffect.exact.maths import Floats, total
from fedeffect.learner.planning.trust import Groups
from fedeffect.messages.learner.models import ARM, FIRST_LINE, INTERCEPT, SharedModels

_INTERCEPTS, _SLOPES, _MULTIPLES = 0.25, 0.005, 0.02
"""The usual variance between sites of an intercept, a slope, and the multiple of the shared predictor."""


def own_variances(models: SharedModels, intercepts: float = _INTERCEPTS, slopes: float = _SLOPES) -> Floats:
    """Before any tuning. Only a continuous outcome has a line in a tail, which is all but free."""
    variances = np.full((len(models.links), len(models.fixed) + 1), slopes)
    variances[:, :-1] *= _units(models)
    variances[:, INTERCEPT] = intercepts
    variances[:, models.tails] = np.where(models.linear, 9.0, 1e-12)[:, None]
    variances[:, -1] = _MULTIPLES
    return variances


def tuned(before: SharedModels, after: SharedModels, groups: Groups) -> SharedModels:
    """`after`, with a Fellner-Schall step from what the sites found under `before`.

    Each column's variance is drawn towards that of all columns, and each of the others towards its usual one.
    """
    places = np.append(before.varied[: FIRST_LINE + len(before.leading)], -1)
    sent = np.append(np.arange(len(places) - 1), -1)
    squares = np.maximum(groups.sum("own squares")[:, sent], 0.0) * before.own_variances[:, places]
    freedom = np.maximum(groups.sum("own freedom")[:, sent], 0.0)
    units = _units(before)[places[FIRST_LINE:-1]]
    lines = slice(FIRST_LINE, -1)
    usual = (total(squares[:, lines] / units) + _SLOPES / 2) / (total(freedom[:, lines]) + 1)
    variances = own_variances(before)
    untuned = np.setdiff1d(np.arange(FIRST_LINE, len(before.fixed)), before.tails)
    variances[:, untuned] = usual[:, None] * _units(before)[untuned]
    variances[:, places] = (squares + variances[:, places] / 2) / (freedom + 0.5)
    spare = np.maximum(groups.sum("known") - total(freedom) - after.freedom, 1.0)
    found = (groups.sum("errors") / spare).clip(before.dispersions / 16, 16.0)
    dispersions = np.where(before.linear, np.maximum(found, 1e-4), 1.0)
    return replace(
        after,
        own_variances=np.minimum(variances, 25.0),
        dispersions=dispersions,
        information=after.information * before.dispersions / dispersions,
    )


def _units(models: SharedModels) -> Floats:
    """An indicator's step is about two of its standard deviations, so its slope varies twice as much."""
    units = np.full(len(models.fixed), 4.0)
    units[ARM : FIRST_LINE + models.columns.numbers] = 1.0
    return units
