"""How a site's effect on a risk or an amount follows from its own baseline.

Hospitals' risks and costs differ for like patients, so they cannot share both a difference and a ratio.
Either is agreement. journal/baseline-risks.md has the trials, and the error rates.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from ....combining.totals.carrying import LEAST, Scale, factors, is_amount, origin, possible
from ....combining.totals.reading import Reading
from ....combining.totals.stating import Contrast
from ....combining.transfer.evidence import Flags, median, weighted_median
from ....combining.transfer.heterogeneity import between_sites
from ....exact.linalg import dot
from ....exact.maths import Floats, floats, log, total
from ....messages.score.traits import patients_read
from ....messages.sums import Total

_USUAL_FACTOR = 4.0
"""A baseline is extreme beyond this factor of like patients' elsewhere. It is more where all sites differ."""
_SKEWED = 3.0
"""Standard deviations among like patients. An amount with a lower mean has a long tail, as a cost has. One
with a higher mean is a measurement, which seldom changes by a share."""
_RULED_OUT = 0.8  # the further misfit of a scale that is about seven times less likely than the best


@dataclass(frozen=True)
class Baselines:
    factors: Floats
    """(scales, sites): what a site's own baseline multiplies the effect for such patients by."""
    by_scale: Floats
    """(scales, sites): what it adds."""
    misfits: Floats  # of each scale
    variances: Floats
    """Of what it adds on the best scale, roughly, from the errors in the baselines."""
    is_doubtful: Flags
    """Whether a miscount explains a baseline as well as a true difference does. That is so if it is extreme,
    or is an unusual amount that prices do not explain: those multiply a cost's spread along with its mean."""
    credit: Floats
    """The share of each site's baseline, beyond the usual one, that no fault in its outcomes explains."""

    @classmethod
    def of(
        cls,
        sites: Sequence[Reading],
        traits: Sequence[Total | None],
        of_blanks: Floats,
        by_models: Floats,
        is_heard: Flags,
    ) -> "Baselines":
        """`by_models` is the effect that the shared models give each site's patients. `of_blanks` is what a
        site's lacking covariates add to the outcome that they expect.

        Only the sites that are heard set the shared effect and its scale.
        """
        own = [each.headline for each in sites if each.headline]
        arms = floats([origin(each) + each.arms.values for each in own])
        rows = floats([each.rows for each in sites])
        deviations = floats(list(map(_deviation, own, rows)))
        if len(own) < 2 or not (own[0].is_risk or _is_like_a_cost(arms, deviations)):
            ones = np.ones((len(Scale), len(own)))
            return cls(ones, 0 * ones, floats([0.0, np.inf, np.inf]), 0 * ones[0], ones[0] < 0, ones[0])
        is_risk = own[0].is_risk
        is_heard = is_heard | ~is_heard.any()
        effects = floats([each.estimate for each in own])
        errors = floats([each.standard_error for each in own])
        says = np.sqrt(total(rows)) * is_heard  # so that neither one large site nor many tiny ones decide
        midway = np.where(is_heard, _midway(arms, rows, is_risk=is_risk), total(arms) / 2)
        baselines = possible(midway, errors / 2, is_risk=is_risk)  # a site with no events is not free of risk
        by_mix, noise = _predicted(traits, origin(own[0]) - of_blanks, is_risk=is_risk)

        higher = _over_usual(baselines / by_mix, says)
        unusual = higher * higher - 20 * median(higher * higher)  # beyond three SDs
        is_doubtful = unusual > np.square(log(_USUAL_FACTOR))
        times = factors(baselines, by_mix, is_risk=is_risk)
        by_arm = possible(arms.T, errors / 2, is_risk=is_risk) / by_mix
        credit = _in_both_arms(log(by_arm.T), says) * ~(is_doubtful & (baselines > 0.5))  # as if reversed
        if not is_risk:
            times[:, is_doubtful] = 1.0  # other units excuse nothing
            is_priced = 3 * _over_usual(deviations / by_mix, says) * higher > higher * higher
            is_doubtful |= (unusual > 0) & ~is_priced

        predicted = floats(
            [each * (by_models + weighted_median(effects / each - by_models, says)) for each in times]
        )
        misses = (effects - predicted) / errors * is_heard
        misfits = total(log(4 + misses * misses))  # by Student's t, so a corrupt site counts for little
        best = int(np.argmin(misfits))
        relative = np.square(np.minimum(errors / 2 / baselines, 1.0)) + noise / np.square(by_mix)
        variances = np.square(predicted[best]) * relative * (best != Scale.DIFFERENCE)
        return cls(times, predicted - predicted[Scale.DIFFERENCE], misfits, variances, is_doubtful, credit)

    @property
    def best(self) -> Scale:
        return Scale(int(np.argmin(self.misfits)))

    @property
    def likely(self) -> list[Scale]:
        """The scales that the sites do not rule out. Ratios carry over most often, so they come first."""
        return [scale for scale in reversed(Scale) if self.misfits[scale] < self.misfits.min() + _RULED_OUT]

    @property
    def shifts(self) -> Floats:
        return floats(self.by_scale[self.best])

    @property
    def shifts_if_replaced(self) -> Floats:
        return floats(self.by_scale[self.likely[0]] * self.credit)

    def explained(self, gaps: Floats) -> Floats:
        """The part of each site's gap on the best scale that another scale would close."""
        further = self.by_scale - self.shifts
        return floats(np.clip(gaps, further.min(axis=0), further.max(axis=0)))


def _is_like_a_cost(arms: Floats, deviations: Floats) -> bool:
    return is_amount(np.median(arms, axis=0)) and median(total(arms) / 2 / deviations) < _SKEWED


def _over_usual(values: Floats, says: Floats) -> Floats:
    logs = log(values)
    return logs - weighted_median(logs, says)


def _deviation(effect: Contrast, rows: Floats) -> float:
    """Of the outcome among like patients, roughly."""
    variance = np.square(effect.standard_error) - total(effect.arms.noise)
    return math.sqrt(max(variance * rows[0] * rows[1] / total(rows), LEAST))


def _in_both_arms(logs: Floats, says: Floats) -> Floats:
    """From 0 to 1 for each site, as its arms, either way round, are both above or both below the usual.

    A fault in one arm moves the mean of the two as well, but leaves the other where it was.
    """
    usual = floats([weighted_median(arm, says) for arm in logs.T])
    straight, swapped = logs - usual, logs[:, ::-1] - usual
    higher = np.where(np.abs(np.diff(swapped)) < np.abs(np.diff(straight)), swapped, straight)
    least = np.abs(higher).min(axis=1) * (higher[:, 0] * higher[:, 1] > 0)
    return floats(np.minimum(4 * least / np.maximum(total(np.abs(higher)), 1e-100), 1.0))


def _midway(arms: Floats, rows: Floats, *, is_risk: bool) -> Floats:
    """Each arm counts by its rows, so that the error is nearly independent of the effect's."""
    usual = np.median(possible(arms, is_risk=is_risk), axis=0)
    return floats(dot(arms, rows) / dot(usual, rows) * total(usual) / 2)


def _predicted(traits: Sequence[Total | None], start: Floats, *, is_risk: bool) -> tuple[Floats, Floats]:
    """By the shared models, with their variances. Each is drawn to the network's as far as it is noisy."""
    means = np.zeros(len(traits))
    precision = np.ones(len(traits))
    for at, each in enumerate(traits):
        if each is not None:
            patients = patients_read(each)
            means[at] = each.sums["expected outcomes"][0] / patients
            precision[at] = patients * patients / max(each.variances["expected outcomes"][0], 1.0)
    means = possible(start + means, is_risk=is_risk)
    usual = dot(means, precision) / total(precision)
    between = between_sites(means, precision)
    own_share = between / (between + 1 / precision)
    return possible(usual + own_share * (means - usual), is_risk=is_risk), own_share / precision
