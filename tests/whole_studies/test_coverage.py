"""Intervals cover as often as they should, and not by being wide."""

import numpy as np
import pytest
from scipy.special import expit

from tests.worlds.wards import covers, run

DRAWS, ROWS = 150, 500


def common(risk, treated, random):
    return random.random(ROWS) < expit(risk - 0.8 * treated), np.mean(expit(risk - 0.8) - expit(risk))


def rare(risk, treated, random):
    return random.random(ROWS) < 0.015 * np.exp(0.5 * risk), 0.0


def costs(risk, treated, random):
    mean = np.exp(0.5 * risk)
    return mean * (1 + 0.5 * treated) * random.lognormal(-1.125, 1.5, ROWS), 0.5 * mean.mean()


def headline(columns, outcome_type):
    return run({"only": columns}, covariates=["risk"], outcome="y", outcome_type=outcome_type).estimate


@pytest.mark.parametrize(
    ("law", "outcome_type", "widest", "spread"),
    [(common, "binary", 1.15, 0.0468), (rare, "binary", 1.6, None), (costs, "continuous", 1.3, None)],
)
def test_coverage_and_width(law, outcome_type, widest, spread):
    """A `spread` is that of 0.3.0's errors on these draws, where the cap is within chance of the width."""
    errors, reaches, covered = np.zeros((3, DRAWS))
    for seed in range(DRAWS):
        random = np.random.default_rng(seed)
        risk = random.normal(size=ROWS)
        treated = random.random(ROWS) < expit(0.7 * risk - 1)
        outcome, truth = law(risk, treated, random)
        columns = {"risk": risk, "treated": treated, "y": outcome}
        effect = headline(columns, outcome_type).effect
        errors[seed] = effect.estimate - truth
        reaches[seed] = (effect.high - effect.low) / 2
        covered[seed] = covers(effect, truth)
    assert covered.mean() >= 0.91  # two Monte Carlo errors under 95%
    assert np.median(reaches) < widest * 1.96 * (spread or errors.std())
