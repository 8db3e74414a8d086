"""The allowance for values that default bounds cut."""

import numpy as np
import pytest

from fedeffect.combining.totals.cut_outcomes import Cut
from fedeffect.messages.cohort.distances import CUT_COUNTS
from fedeffect.messages.cohort.encoding import Outcome


def allowance(in_all, in_far_bin):
    counts = np.zeros(CUT_COUNTS)
    counts[[0, 12]] = in_all, in_far_bin
    outcome = Outcome(0.0, 1.0, bounds=(-4.0, 4.0), bounds_from="profile")
    return Cut(outcome, counts, 25.0, 11).allowance(np.array([5000.0, 5000.0]))


@pytest.mark.parametrize("in_all", [0.0, 40.0])
def test_noise_in_one_of_many_far_bins_adds_nothing(in_all):
    assert allowance(in_all, 24.0) == allowance(in_all, 0.0)


def test_far_values_that_both_counts_show_are_allowed_for():
    assert allowance(32.0, 32.0) > 1e6
