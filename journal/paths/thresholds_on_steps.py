# Runs at commit 4a3bc2b2.
"""Offers for a threshold on a points score, from small sites' totals. See journal/pooled-learner.md.

Add `_thresholds(survey.models)` to the offers in `offers_of`.
"""

import math

import numpy as np

from fedeffect.exact import linalg
from fedeffect.exact.features import WEIGHT_BUDGET, WEIGHT_UNIT, Shape
from fedeffect.exact.maths import total
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT
from fedeffect.messages.learner.stages.problem import GUIDES
from fedeffect.messages.learner.terms import Atom, is_cut, unit


def _thresholds(models):
    """Sigmoids along each guide's sum of steps and indicators."""
    places = [
        at
        for at, term in enumerate(models.terms)
        if len(term) == 1 and is_cut(term[0]) and models.strengths[at] > 20
    ]
    if not 3 <= len(places) <= 40:
        return
    indices = [
        models.terms[at][0].source[0][0] if at < len(models.fixed) else unit(*models.terms[at])
        for at in places
    ]
    means = models.mean_squares[places].clip(0, 0.99)
    for slopes in models.coefficients[GUIDES, places]:
        deviation = math.sqrt(linalg.dot(slopes * slopes, means - means * means))
        size = max(1.5 * deviation, float(total(np.abs(slopes))) * WEIGHT_UNIT / WEIGHT_BUDGET, 1e-9)
        weights = np.trunc(slopes / size * WEIGHT_UNIT).astype(int).tolist()
        source = tuple(pair for pair in zip(indices, weights, strict=True) if pair[1])
        for distance in np.arange(-2, 2.1, 0.4) if len(source) > 1 else ():
            knot = (float(linalg.dot(slopes, means)) + distance * deviation) / size * CODE_UNIT
            if abs(knot) < CODE_LIMIT:
                yield (Atom(source, Shape.SIGMOID, round(knot), 100),)
