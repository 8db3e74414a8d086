"""The evidence of the models' bias widens intervals, and moves no estimate."""

import numpy as np
import pytest

from fedeffect.combining.sums.decoding import read_summary
from fedeffect.messages.request import ScoreRequest
from fedeffect.messages.score.moments import pooled
from tests.estimation.pipeline.bedside import interactions, linear, network, studied, two_signs


def test_the_estimate_is_the_mean_of_the_scores_whatever_the_evidence_of_bias():
    runs = [studied(network(seed, interactions)) for seed in range(3)]
    for run in runs:
        sites = [read_summary(ScoreRequest.read(run.request), each) for each in run.summaries.values()]
        assert any(site.bias.learned for site in sites)
        mean = pooled([site.everyone for site in sites]).estimate
        assert run.estimate.face_value.estimate == pytest.approx(mean, abs=1e-9)
    assert abs(np.mean([run.estimate.effect.estimate for run in runs])) < 0.03


def test_a_small_confounded_study_allows_for_what_its_search_cannot_see_and_a_trial_does_not():
    def allowances(severity, sizes):
        estimates = [studied(network(seed, severity, sizes)).estimate for seed in range(3)]
        return [each.bias_allowance / each.standard_error for each in estimates]

    assert min(allowances(linear, (450,) * 10)) > 1.2 > np.median(allowances(linear, (4500,)))
    assert np.median(allowances(lambda c: 0 * c["age"], (450,) * 10)) < 0.2


def test_intervals_hold_where_sites_are_too_small_to_send_a_rules_sums():
    effects = [studied(network(seed, two_signs, (150,) * 30)).estimate.effect for seed in range(5)]
    assert sum(effect.low < 0 < effect.high for effect in effects) >= 4
