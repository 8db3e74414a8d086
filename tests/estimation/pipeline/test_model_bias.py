"""The evidence of the models' bias widens intervals, and moves no estimate."""

import numpy as np
import pytest

from fedeffect.estimation.combining.sums.decoding import read_summary
from fedeffect.estimation.messages.request import ScoreRequest
from fedeffect.estimation.messages.score.moments import pooled
from tests.estimation.pipeline.bedside import interactions, network, studied


def test_the_estimate_is_the_mean_of_the_scores_whatever_the_evidence_of_bias():
    runs = [studied(network(seed, interactions)) for seed in range(3)]
    for run in runs:
        sites = [read_summary(ScoreRequest.read(run.request), each) for each in run.summaries.values()]
        assert any(site.bias.learned for site in sites)
        mean = pooled([site.everyone for site in sites]).estimate
        assert run.estimate.face_value.estimate == pytest.approx(mean, abs=1e-9)
    assert abs(np.mean([run.estimate.effect.estimate for run in runs])) < 0.03
