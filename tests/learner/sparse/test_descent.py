import numpy as np

from fedeffect.learner.planning.sparse.descent import Descent, Measured


def test_the_gradient_at_zero_states_the_noise_that_it_has():
    """It is the first step's gradient less its change, and each has noise."""
    rng, ones = np.random.default_rng(0), np.ones(10_000)
    gradient, change = (Measured(rng.normal(0, noise, len(ones)), noise * noise * ones) for noise in (1, 2))
    at_zero = Descent.probed(ones, gradient, change, ones).gradient
    assert abs(np.mean(at_zero.values**2 / at_zero.variances) - 1) < 0.05
