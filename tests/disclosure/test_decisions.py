"""The rule for decisions that leave a site."""

import math

import numpy as np
import pytest

from fedeffect.disclosure.decisions import always_enough, are_enough, is_enough, patients_among
from fedeffect.messages.protocol import Limits

LIMITS = Limits(secret="a table")


def chance(patients, limits=LIMITS, **options):
    return are_enough(np.full(20_000, patients), limits, "a question", **options).mean()


def test_nobody_and_a_few_are_never_enough():
    assert [chance(patients) for patients in range(11)] == [0] * 11


@pytest.mark.parametrize("least", [0, 300])
def test_one_patient_changes_the_chance_by_a_sixth_at_most(least):
    chances = [chance(max(least, 11) + more, least=least) for more in range(-1, 11)]
    assert (chances[0], chances[-1]) == (0, 1)
    assert chances[1] < 0.035
    assert np.diff(chances).max() < 0.18


def test_a_repeat_gets_the_same_answer_and_another_question_its_own():
    answers = [[is_enough(16, LIMITS, "arm", number) for number in range(200)] for _ in range(2)]
    assert answers[0] == answers[1]
    assert 90 < sum(answers[0]) < 145


@pytest.mark.parametrize(
    ("limits", "enough"),
    [(LIMITS, 21), (Limits(mu=0.5), 33), (Limits(mu=math.inf), 11), (Limits(min_cell=1), 1)],
)
def test_the_policy_sets_how_far_a_threshold_rises(limits, enough):
    assert always_enough(limits) == enough
    assert chance(enough, limits) == 1 > chance(enough - 1, limits)


def test_a_patient_with_many_rows_counts_once():
    keys = np.repeat(np.array([5, 7, 9], np.uint64), [150, 1, 2])
    assert [patients_among(marked, keys) for marked in (keys == 0, keys == 5, keys > 0)] == [0, 1, 3]
