"""Outcomes that come in a grace period and leave the choices open. Starts are by lot."""

import numpy as np
import pytest

from benchmarks.accuracy.designs import tables
from tests.worlds.histories import NEVER, STROKE, Patients, estimate_of
from tests.worlds.hospitals import errors

KINDS = list(range(240, 256))  # of bleed, each too rare for the model of starting to learn
GRACE, RISK = 2, 0.03
STUDY = {
    "concepts": {"admission": [tables.ADMISSION], "drug": [tables.TARGET], "bleed": KINDS},
    "entry": {"event": "admission", "treatment": "drug", "grace_days": GRACE},
}
TIMED = STUDY | {"outcome": "stroke", "secondary_outcomes": ["bleed"], "follow_up": {"horizon": 30}}
TIMED["concepts"] = STUDY["concepts"] | {"stroke": [STROKE]}
MEASURED = STUDY | {"outcome": "bled", "outcome_type": "binary"}
MEASURED["measures"] = {"bled": {"concepts": "bleed", "days": [1, 30]}}


def hospital(rng, barred_after, day=1, harm=0.0, risk=RISK, count=10_000):
    """A bleed on that day prevents any start from so many days later. A start may cause one at once."""
    made = Patients(rng, count)
    bleed, start = np.where(made.chance(risk), day, NEVER), np.full(count, NEVER)
    for each in range(GRACE + 1):
        start = np.where((start == NEVER) & (each < bleed + barred_after) & made.chance(0.3), each, start)
    bleed = np.where(made.chance(harm), np.minimum(bleed, start), bleed)
    made.add(tables.ADMISSION, 0, True, 6)
    made.add(tables.TARGET, start, True, start)
    made.add(STROKE, made.days(3, 30), made.chance(0.1))
    kind = rng.choice(KINDS, count)
    for each in KINDS:
        made.add(each, bleed, kind == each)
    return made


def arms_of(document, folder, *world, **changes):
    rng = np.random.default_rng(0)
    found = estimate_of(document, [hospital(rng, *world, **changes) for _ in "ab"], folder)
    return (found.secondary_outcomes or {}).get("bleed", found).arms


@pytest.mark.parametrize(("barred_after", "day"), [(1, 1), (0, 1), (1, 0), (0, GRACE), (NEVER, 1)])
def test_a_secondary_outcome_counts_for_both_strategies_until_it_comes(tmp_path, barred_after, day):
    """`grace_loses_early_secondary_events`, whether or not it prevents that day's start, or any."""
    arms = arms_of(TIMED, tmp_path, barred_after, day)
    for arm in arms.treated, arms.control:
        assert errors(arm.outcome, RISK) < 3.5 and abs(arm.outcome.estimate - RISK) < 0.006


def test_so_does_a_measure_that_one_record_settles(tmp_path):
    arms = arms_of(MEASURED, tmp_path, 1)
    assert all(abs(arm.outcome.estimate - RISK) < 0.006 for arm in (arms.treated, arms.control))


@pytest.mark.parametrize("document", [TIMED, MEASURED])
def test_the_starts_that_a_common_outcome_prevents_are_not_missed_in_the_others(tmp_path, document):
    """`grace_measure_loses_early_events`. With no history, the model of starting cannot learn of a bleed."""
    document = document | {"entry": document["entry"] | {"excluded_covariates": ["bleed"]}}
    arms = arms_of(document, tmp_path, 0, risk=0.3)
    assert all(abs(arm.outcome.estimate - 0.3) < 0.015 for arm in (arms.treated, arms.control))


def test_a_harm_on_the_day_of_a_start_counts_against_starting_alone(tmp_path):
    arms = arms_of(TIMED, tmp_path, 1, harm=0.05)
    assert abs(arms.control.outcome.estimate - RISK) < 0.006
    assert abs(arms.treated.outcome.estimate - RISK - 0.05 * (1 - RISK)) < 0.01
