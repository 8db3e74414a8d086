"""How surely a tail of the propensity holds patients who are barred from an arm."""

import numpy as np

from fedeffect.combining.totals.batches import Noisy
from fedeffect.combining.totals.positivity import barred_tails
from fedeffect.messages.score.sealed import TAILS

CHANCES = np.tile(TAILS, (2, 1)).T


def barred(unlikely, in_arm):
    values = np.stack([np.array([unlikely, in_arm], float)] * 2, axis=-1)
    return barred_tails(Noisy(values, np.full(values.shape, 16.0), []), CHANCES, 2000.0).max()


def test_a_pile_of_patients_with_nobody_in_an_arm_is_barred_and_a_smooth_tail_is_not():
    assert barred([300, 300, 300, 310], [2, -3, 1, 2]) == 1
    assert barred([100, 200, 320, 500], [0, 0, 0, 20]) == 0


def test_one_more_patient_in_the_arm_or_in_a_tail_never_makes_it_jump():
    by_arm = [barred([300] * 4, [count] * 4) for count in range(20)]
    by_shape = [barred([0, 0, count, 200], [0] * 4) for count in range(200)]
    for grades in (by_arm, by_shape):
        assert np.ptp(grades) == 1 and np.abs(np.diff(grades)).max() < 0.3


def test_one_count_that_is_low_by_chance_does_not_outweigh_the_wider_tails():
    assert barred([5, 240, 245, 250], [0, 4, 13, 12]) == 0
