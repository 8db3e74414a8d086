"""Carries the effect that some sites show to patients elsewhere, who keep their own baseline."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from enum import IntEnum

import numpy as np
from numpy.typing import ArrayLike

from fedeffect.combining.totals.ratios import DIFFERENCE
from fedeffect.combining.totals.reading import Reading
from fedeffect.combining.totals.stating import Contrast
from fedeffect.exact.linalg import matmul, matvec
from fedeffect.exact.maths import Z_95, Floats, floats, total

Comparison = Callable[[Reading], Contrast | None]

LEAST = 1e-6  # of a risk, or of an amount in standard deviations
_WIDEST_RATIO = 4.0
_MIDWAY = floats([0.5, 0.5])


class Scale(IntEnum):
    """What sites with different baselines may share. An amount has no odds, so its last two are the same."""

    DIFFERENCE = 0
    RATIO = 1
    ODDS_RATIO = 2


@dataclass(frozen=True)
class Omitting:
    """The network without some sites, for whose patients the others stand in."""

    reading: Reading
    """Of the others. It allows for those patients' mix, but not their outcomes, which may be miscounted."""
    others: Reading
    """The same, without that allowance."""
    left_out: Reading | None

    def contrast(self, figure: Comparison, scale: Scale | None) -> Contrast | None:
        """With a scale, the patients who are left out keep their own baseline."""
        if scale is None or self.left_out is None:
            return figure(self.reading)
        others, theirs = figure(self.others), figure(self.left_out)
        return with_replaced(others, theirs, scale) if others and theirs else None

    def scales(self, likely: Sequence[Scale]) -> list[Scale | None]:
        """Sites whose baseline explains their effect need no stand-in at that baseline but themselves."""
        others, theirs = self.others.headline, self.left_out.headline if self.left_out else None
        if others is None or theirs is None:
            return [None]
        times = factors_between(theirs, others)
        chance = np.square(theirs.standard_error) + np.square(times * others.standard_error)
        is_explained = np.square(theirs.estimate - times * others.estimate) < Z_95 * Z_95 * chance
        return [None] if is_explained.any() or (times == 1).all() else [None, *likely]


def factors(baselines: ArrayLike, usual: ArrayLike, *, is_risk: bool) -> Floats:
    """(scales, ...): what a difference at the `usual` baseline is multiplied by at these."""
    own, others = (possible(each, is_risk=is_risk) for each in (baselines, usual))
    ratio = own / others
    return floats([np.ones_like(ratio), ratio, ratio * (1 - own) / (1 - others) if is_risk else ratio])


def possible(baselines: ArrayLike, least: ArrayLike = LEAST, *, is_risk: bool) -> Floats:
    lowest = np.clip(floats(least), LEAST, 0.5)
    return np.clip(floats(baselines), lowest, 1 - lowest if is_risk else np.inf)


def origin(effect: Contrast) -> float:
    """What makes a standardised mean a multiple of the outcome itself."""
    return effect.scaling.centre / effect.scaling.scale


def is_amount(means: Floats) -> bool:
    """Whether the arms' means could differ by a share, as a cost's do. A change from admission's cannot."""
    return bool(_WIDEST_RATIO * means.min() > means.max() > 0)


def baseline(effect: Contrast) -> float:
    """Midway between the arms, which swapping them leaves alone. Having no events is not having no risk."""
    midway = origin(effect) + total(effect.arms.values) / 2
    return float(possible(midway, effect.standard_error / 2, is_risk=effect.is_risk))


def factors_between(theirs: Contrast, others: Contrast) -> Floats:
    """On each scale, what the `others`' effect is multiplied by at the baseline of `theirs`."""
    if not (others.is_risk or is_amount(origin(others) + others.arms.values)):
        return np.ones(len(Scale))
    found = factors(baseline(theirs), baseline(others), is_risk=others.is_risk)
    if others.is_risk and baseline(theirs) > 0.5:  # which may be a reversed count. Its odds ratio is the same
        found[Scale.RATIO] = found[Scale.ODDS_RATIO]
    return found


def with_replaced(others: Contrast, theirs: Contrast, scale: Scale) -> Contrast:
    """For the patients of both, if those of `theirs` have their own baseline and the `others`' effect."""
    arms = others.arms
    denominators = arms.denominators + theirs.arms.denominators
    share = float(total(theirs.arms.denominators) / total(denominators))
    factor = float(factors_between(theirs, others)[scale])
    weights = (1 - share) * np.eye(2) + share * factor * DIFFERENCE[:, None] * DIFFERENCE / 2
    values = matvec(weights, arms.values) + share * total(theirs.arms.values) / 2
    covariance = matmul(matmul(weights, arms.covariance), weights)
    covariance += np.square(share * theirs.arms.standard_error(_MIDWAY))
    noise = np.square(1 - share) * arms.noise
    both = replace(
        arms, values=values, denominators=denominators, sampling=covariance - np.diag(noise), noise=noise
    )
    below, above = (floats(others.allowances) * (1 - share + share * factor)).tolist()
    return replace(others, arms=both, allowances=(below, above))
