"""Finds the sites whose sums cannot be used, whatever the other sites show."""

from collections.abc import Mapping, Sequence

import numpy as np

from ....combining.totals.figures import Pooled
from ....combining.totals.judging.findings import Finding
from ....combining.totals.reading import Reading
from ....combining.totals.stating import Contrast
from ....exact.linalg import diagonal
from ....messages.score.plan import ScorePlan
from ....messages.sums import Total

_IMPOSSIBLE = "Its sums give a risk far outside 0 to 1, so its models or its computation are at fault."
_NOISY = "Its policy asks for so much noise that its sums would swamp those of the other sites."


def is_impossible(effect: Contrast) -> bool:
    """Chance and noise can take a risk a little outside 0 to 1. Only a fault takes it further."""
    outside = np.abs(effect.arms.values - 0.5) - 0.5
    return effect.is_risk and bool((outside > 0.05 + 6 * np.sqrt(diagonal(effect.arms.covariance))).any())


def impossible_risks(effects: Mapping[str, Reading]) -> list[Finding]:
    sites = (site for site, its in effects.items() if its.headline and is_impossible(its.headline))
    return [Finding(site, "faulty", _IMPOSSIBLE) for site in sites]


def swamping_noise(plan: ScorePlan, batches: Sequence[Total]) -> list[Finding]:
    """The sites of the batches that give no effect by themselves, if some other batch does."""
    noisy = [batch for batch in batches if Pooled(plan, [batch]).means(plan.headline) is None]
    if len(noisy) == len(batches):
        return []
    return [Finding(site, "faulty", _NOISY) for batch in noisy for site in batch.sites]
