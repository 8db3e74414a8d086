"""Table 1: each covariate by arm, before and after weighting, over all the contributing sites' patients."""

import math
from collections.abc import Callable

from fedeffect.combining.estimate.types import ArmFigure, Comparison
from fedeffect.exact.maths import Floats, total


def compared(
    figure: Callable[[int, int], ArmFigure], means: Floats, variances: Floats, margins: Floats
) -> tuple[Comparison, Comparison]:
    """The arms compared, before and after weighting.

    Both differences are in units of the unweighted deviation, so that weighting moves only the numerator.
    """
    deviation = math.sqrt(max(float(total(variances[0])) / 2, 0.0))

    def compare(when: int) -> Comparison:
        control, treated = figure(when, 0), figure(when, 1)
        if control.value is None or treated.value is None or deviation < 1e-4:
            return Comparison(treated, control, None, None)
        gap = round(float(means[when, 1] - means[when, 0]) / deviation, 4) + 0.0
        margin = math.sqrt(total(margins[when] * margins[when])) / deviation
        return Comparison(treated, control, gap, tidy(margin, 2))

    return compare(0), compare(1)


def tidy(value: float | Floats, digits: int = 7) -> float:
    """A value rounded to so many significant digits, which keeps an estimate's JSON short."""
    return float(f"{float(value):.{digits}g}") + 0.0
