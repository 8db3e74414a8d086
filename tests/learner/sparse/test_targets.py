"""The residuals by which the sparse models of censoring are fitted."""

from types import SimpleNamespace

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.learner.site.sparse.targets import target_of


@pytest.mark.parametrize("refill", [1, 90])
def test_they_are_bounded_and_say_nothing_of_who_is_prone_to_the_outcome(refill):
    rng = np.random.default_rng(0)
    frailty, restlessness = rng.normal(size=(2, 40_000))
    event = np.ceil(rng.exponential(300 * np.exp(-frailty))).clip(max=365)
    loss = refill * np.ceil(rng.exponential(300 * np.exp(-restlessness)) / refill)
    censored = np.array([loss < event] * 2, float)
    target = target_of(
        SimpleNamespace(labels=censored, worth=1 + 0 * censored, exposure=np.minimum(event, loss)), 1
    )
    residuals = target.worth * (target.labels - expit(target.offset))
    assert np.abs(residuals).max() <= 1 and abs(residuals.mean()) < 1e-3
    assert np.corrcoef(censored[0], frailty)[0, 1] < -0.2
    assert abs(np.corrcoef(residuals, frailty)[0, 1]) < 0.02
    assert np.corrcoef(residuals, restlessness)[0, 1] > 0.4
