"""Small sites find together the confounding that none could find alone."""

import numpy as np
import pytest

from fedeffect.messages.learner.models import SharedModels
from tests.worlds.bedside import linear, network, studied, two_signs


def shock(c):
    return 2.4 * (c["pulse"] / c["pressure"] > 1.45) - 0.5


def all_three(c):
    return 2.6 * ((c["age"] > 68) & (c["urea"] > 7) & (c["oxygen"] < 95)) - 0.4


def bias(run, sites, severity):
    """Against the score with the true models on the same rows, in standard errors."""
    scores = []
    for c in sites.values():
        chance, risk = 1 / (1 + np.exp(-severity(c))), 1 / (1 + np.exp(1.3 - severity(c)))
        scores.append((c["died"] - risk) / (chance - 1 + c["treated"]))
    return (run.estimate.effect.estimate - np.mean(scores)) / run.estimate.standard_error


@pytest.mark.parametrize("severity", [two_signs, shock, all_three])
def test_a_bedside_rule_is_found_and_most_of_its_bias_goes(severity):
    networks = [network(seed, severity) for seed in range(3)]
    runs = list(map(studied, networks))
    assert np.mean([bias(run, sites, severity) for run, sites in zip(runs, networks, strict=True)]) < 1.8
    assert all(run.estimate.effect.low < 0 < run.estimate.effect.high for run in runs)


def test_no_strong_term_is_found_where_the_confounding_is_linear():
    for seed in range(3):
        models = SharedModels.of(studied(network(seed, linear)).request)
        assert not models.coarse[:, len(models.fixed) :].any()
