"""How surely some patients are barred from an arm, from the part "tails".

A bar leaves an arm empty among those who were unlikely to be in it, and piles them up at the end of the
propensity, where a smooth tail thins out. Both signs are noisy, so each is graded from 0 to 1.
journal/allowances-that-fade.md has the trials.
"""

import numpy as np

from ...combining.totals.batches import Noisy
from ...exact.maths import Floats, ramp, total
from ...messages.score.sealed import AGAINST_ODDS, UNLIKELY

MOST_WITHOUT_CHOICE = 0.05
"""The share of patients who may have next to no chance of an arm, before overlap counts as poor."""
EMPTY = 0.002
"""An arm is empty among such patients if it holds under this share of them, beyond the noise."""
_SURELY_EMPTY, _SURELY_NOT = 1.0, 3.0  # standard deviations of the noise
_SMOOTH = np.array([[0.55], [0.65], [0.65]])
_PILED = _SMOOTH + 0.15
"""The shares that each tail holds of the next wider one. Steep but smooth tails hold 0.5, 0.62 and 0.66."""
_MANY_NOISES = 5.0
_FEW_CHOICES, _MANY_CHOICES = 4.0, 10.0
"""Independent choices of treatment. A few practices may all choose alike, however many their patients."""


def barred_tails(tails: Noisy, chances: Floats, rows: float, design_effect: float = 1.0) -> Floats:
    """(all tails but the widest, arms). The `design_effect` is the treatment's, where clusters choose it."""
    unlikely = tails.values[UNLIKELY]
    few = EMPTY * unlikely + _SURELY_NOT * np.sqrt(tails.variances[AGAINST_ODDS]) + 1e-9
    # Noise can give a few patients any shape, so theirs must be beyond it.
    many = np.maximum(MOST_WITHOUT_CHOICE * rows, few)
    doubt = _MANY_NOISES * np.sqrt(tails.variances[UNLIKELY]) * (1 - ramp(unlikely, many / 2, many))
    shares = (unlikely - doubt)[:-1] / np.maximum(unlikely, few)[1:]
    by_choices = ramp(unlikely[:-1] / design_effect, _FEW_CHOICES, _MANY_CHOICES)
    return emptiness(tails, chances) * ramp(shares, _SMOOTH, _PILED) * by_choices


def emptiness(tails: Noisy, chances: Floats) -> Floats:
    """In the same shape. Each wider tail counts a narrower one's patients again, with noise of its own, and
    with as many more as their chances of the arm make likely."""
    unlikely, in_arm, noise = (
        tails.values[UNLIKELY],
        tails.values[AGAINST_ODDS],
        tails.variances[AGAINST_ODDS],
    )
    steps = np.diff(unlikely, axis=0).clip(0.0) * (chances[:-1] + chances[1:]) / 2
    expected = np.vstack([np.zeros(2), np.add.accumulate(steps)])
    deviations = []
    for tail in range(len(steps)):
        more = expected[tail:] - expected[tail]
        precisions = 1 / (noise[tail:] + more + more * more / 4 + 1e-12)
        count = total((in_arm[tail:] - more) * precisions, 0) / total(precisions, 0)
        deviations.append((count - EMPTY * unlikely[tail]) * np.sqrt(total(precisions, 0)))
    return 1 - ramp(deviations, _SURELY_EMPTY, _SURELY_NOT)
