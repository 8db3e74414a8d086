"""From each arm's figure to its interval."""

import numpy as np

from fedeffect.combining.totals.ratios import TwoArms
from fedeffect.combining.totals.stating import Contrast


def test_a_risk_that_overshoots_its_bound_keeps_the_interval_of_one_that_is_on_it():
    def stated(*risks):
        arms = TwoArms(
            np.array(risks), np.ones(2), np.eye(2) * 1e-4, np.full(2, 1e-5), 100.0, np.full(2, 100.0)
        )
        return Contrast(arms).arm(0), Contrast(arms).arm(1)

    assert stated(-0.02, 1.02) == stated(0.0, 1.0)
