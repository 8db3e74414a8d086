"""The evidence of the models' bias widens intervals, and moves no estimate."""

from dataclasses import replace

import numpy as np

from fedeffect.messages.learner import bias_rule
from tests.worlds.bedside import interactions, network, studied, two_signs


def test_the_evidence_of_bias_widens_the_interval_and_leaves_the_estimate(monkeypatch):
    runs = [studied(network(seed, interactions)) for seed in range(8)]
    widened = [run.estimate.effect for run in runs]
    monkeypatch.setattr(bias_rule, "FURTHER", 0.0)
    plain = [replace(run).estimate.effect for run in runs]
    assert [each.estimate for each in widened] == [each.estimate for each in plain]
    assert sum(each.high - each.low for each in widened) > sum(each.high - each.low for each in plain)
    assert abs(np.mean([each.estimate for each in widened])) < 0.03


def test_a_small_trial_has_next_to_no_allowance():
    estimates = [studied(network(seed, lambda c: 0 * c["age"])).estimate for seed in range(9)]
    assert np.median([each.bias_allowance / each.standard_error for each in estimates]) < 0.2


def test_intervals_hold_where_sites_are_too_small_to_send_a_rules_sums():
    effects = [studied(network(seed, two_signs, (150,) * 30)).estimate.effect for seed in range(5)]
    assert sum(effect.low < 0 < effect.high for effect in effects) >= 4
