import numpy as np

from fedeffect.messages.learner.sparsity import sparse_variances


def test_the_few_flags_that_matter_are_spared_and_the_rest_shrunk():
    rng, information, ridge = np.random.default_rng(0), np.full(1000, 50.0), np.full(1000, 0.02)
    truth = np.where(np.arange(1000) < 50, 0.6, 0.0)
    estimate = truth + rng.normal(0, 1, 1000) / np.sqrt(information)
    variance = sparse_variances(information, estimate * 0.5, ridge)  # the ridge keeps half of each
    kept = variance * information / (1 + variance * information)
    assert kept[:50].mean() > 0.85
    assert kept[50:].mean() < 0.25
