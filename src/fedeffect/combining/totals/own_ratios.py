"""A site's own hazard ratio and rate ratio.

They rest on its weights alone, while its own difference is adjusted by the outcome's model too.
"""

import math
from dataclasses import replace

import numpy as np

from fedeffect.combining.estimate.figure import by_chance, independent_sum, one_sided
from fedeffect.combining.estimate.types import Interval
from fedeffect.combining.totals.figures import UNSHARED
from fedeffect.combining.totals.hazards import Course, RatioOf
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.ratios import DIFFERENCE, TwoArms
from fedeffect.combining.totals.reading import Reading
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import total

_SURE = 2.0  # standard deviations


def own_ratio(network: Network, own: Reading, ratio: RatioOf) -> Interval | None:
    measure = own.totals.plan.headline
    course, contrast = own.course(measure), own.while_followed(measure)
    found, figure = course and ratio(course), own.log_ratio(ratio, measure)
    if not (course and contrast and found and figure):
        return None
    if network.plan.as_weighted:
        imbalance, doubt = _imbalance(course, contrast.arms, network.face_value.arms.imbalance)
        move = replace(by_chance(0.0, doubt, figure.critical), centres=np.full(2, -imbalance))
        figure = independent_sum([figure, move.times(contrast.slope(found))])
    return figure.allowing(one_sided(network.everyone.ratio_by_subgroups(ratio))).exponentiated()


def _imbalance(course: Course, adjusted: TwoArms, usual: float) -> tuple[float, float]:
    """What matching or strata leave in a site's difference in risk, and the standard error of that.

    The gap between its weighted curve and its adjusted risks shows it. As far as that gap is noise, the
    site is taken to have the network's, to within that figure's own size.
    """
    weighted = course.risks(len(course.edges) - 1)
    surprise = float(dot(DIFFERENCE, weighted.values - adjusted.values)) - usual
    chance = float(total(weighted.noise + adjusted.noise + UNSHARED * np.diag(adjusted.sampling)))
    between = max(usual * usual, surprise * surprise - _SURE * _SURE * chance)
    heed = between / (between + chance)
    return usual + heed * surprise, math.sqrt(heed * chance)
