"""Small sites find together the confounding that none could find alone."""

import numpy as np
import pytest
from fedeffect.learner.planning.pooled_offers import subject
from fedeffect.messages.learner.design import Design

from tests.estimation.pipeline.bedside import linear, network, studied, two_signs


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


@pytest.mark.parametrize(("severity", "columns"), [(two_signs, 4), (shock, 2), (all_three, 3)])
def test_a_bedside_rule_is_found_and_most_of_its_bias_goes(severity, columns):
    networks = [network(seed, severity) for seed in range(3)]
    runs = list(map(studied, networks))
    designs = [Design.of(run.request) for run in runs]
    assert [len(subject(each.columns, each.learned[0])) for each in designs].count(columns) >= 2
    assert np.mean([bias(run, sites, severity) for run, sites in zip(runs, networks, strict=True)]) < 1.8
    assert all(run.estimate.effect.low < 0 < run.estimate.effect.high for run in runs)


def test_nothing_is_found_where_the_confounding_is_linear():
    assert not any(Design.of(studied(network(seed, linear)).request).worth.any() for seed in range(3))
