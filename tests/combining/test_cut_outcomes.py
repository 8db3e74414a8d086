"""The allowance for values that default bounds cut."""

import numpy as np
import pytest

from benchmarks.accuracy import outcome_bounds
from fedeffect.combining.totals.cut_outcomes import Cut
from fedeffect.messages.cohort.distances import CUT_COUNTS
from fedeffect.messages.cohort.encoding import Outcome
from tests.worlds.wards import covers, known, run


def allowances(in_all, in_far_bin=0.0, bounds=(-4.0, 4.0), variances=(1.0, 1.0)):
    counts = np.zeros(CUT_COUNTS)
    counts[[0, 12]] = in_all, in_far_bin
    outcome = Outcome(0.0, 1.0, bounds=bounds, bounds_from="profile")
    return Cut(outcome, counts, 25.0, 11).allowances(
        np.array([5000.0, 5000.0]), np.array(variances), np.zeros(2)
    )


@pytest.mark.parametrize("in_all", [0.0, 40.0])
def test_noise_in_one_of_many_far_bins_adds_nothing(in_all):
    assert (allowances(in_all, 24.0) == allowances(in_all, 0.0)).all()


def test_far_values_that_both_counts_show_are_allowed_for():
    assert allowances(32.0, 32.0).min() > 1e6


@known("W82: the bounds cut them, and the noise hides their count")
def test_eight_far_values_in_one_arm_are_allowed_for():
    def is_covered(seed):
        random = np.random.default_rng(seed)
        age, error = random.normal(size=(2, 4000))
        treated = 1.0 * (np.arange(4000) % 2)
        days = age + error + 40 * treated * (np.arange(4000) < 16)
        columns = {"age": age, "treated": treated, "days": days}
        sites = {f"site_{at}": {name: each[at::5] for name, each in columns.items()} for at in range(5)}
        return covers(run(sites, covariates=["age"]).estimate.effect, 40 * 8 / 2000)

    assert sum(map(is_covered, range(10))) >= 9


def test_one_more_patient_in_the_count_never_makes_the_allowance_jump():
    steps = np.diff([allowances(count).max() for count in range(40)])
    assert 0 < steps.max() < 3 / 5000 and steps.min() >= 0  # three deviations of one patient's outcome


@pytest.mark.parametrize(("bounds", "side"), [((-1.0, 12.0), 1), ((-12.0, 1.0), 0)])
def test_a_hidden_tail_is_put_in_the_arm_whose_values_vary_more(bounds, side):
    found = allowances(5.0, bounds=bounds, variances=(1.0, 3.0))
    assert found[side] == pytest.approx(5 * 8 / 5000) and found[1 - side] == 0


def test_a_treatment_that_raises_the_tail_and_lowers_the_mean_is_covered():
    """With no allowance, or one that only lets an effect be further from 0, under 90% of these cover."""
    trials = [outcome_bounds.trial("a longer tail if treated", "4 x 1,000", seed) for seed in range(60)]
    assert np.mean(trials, axis=0)[0] >= 0.92
