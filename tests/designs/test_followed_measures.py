"""A measure is followed like any other outcome. The drugs are given by lot, and do nothing."""

import numpy as np
import pytest
from scipy.special import expit

from benchmarks.accuracy.designs import tables
from fedeffect.messages.learner.sparse.further import further_targets, noise_multiples
from fedeffect.study.parse import parse_study
from tests.worlds.histories import BLEED, CONCEPTS, NEVER, NEW_USERS, STROKE, Patients, estimate_of
from tests.worlds.hospitals import errors

BOUNDS = [0, 12]
MEASURES = {
    "bled": {"concepts": "bleed", "days": [1, 180], "take": "any"},
    "bleeds": {"concepts": "bleed", "days": [1, 180], "take": "count"},
    "strokes": {"concepts": "stroke", "days": [1, 180], "take": "count"},
    "level": {"concepts": "test", "days": [90, 180], "take": "latest", "unit": tables.UNIT},
}


def study(outcome, *secondary):
    measures = {name: MEASURES[name] for name in (outcome, *secondary)}
    sets = CONCEPTS | {"test": [tables.TEST]}
    document = {"outcome": outcome, "secondary_outcomes": [*secondary], "outcome_type": "binary"}
    if outcome != "bled":
        document |= {"outcome_type": "continuous", "outcome_bounds": BOUNDS}
        document |= {"secondary_bounds": dict.fromkeys(secondary, BOUNDS)}
    return document | {
        "concepts": {
            name: sets[name] for name in ("new", "old", *(x["concepts"] for x in measures.values()))
        },
        "new_users": NEW_USERS | {"on_treatment": {"gap_days": 0}},
        "measures": measures,
    }


def stopping_at_a_bleed(rng, count):
    """Three quarters stop the new drug ten days after one, and a quarter the old. Others stop by lot."""
    made = Patients(rng, count)
    treated, bleed = made.chance(0.5), np.where(made.chance(0.1), made.days(1, 180), NEVER)
    last = np.where(made.chance(np.where(treated, 0.75, 0.25)), bleed + 10, NEVER)
    made.start(treated, np.minimum(last, np.where(treated, made.days(1, 360), NEVER)))
    made.add(BLEED, bleed)
    return made


@pytest.mark.parametrize("measure", ["bled", "bleeds"])
def test_an_event_that_ends_the_treatment_is_not_lost_with_it(tmp_path, measure):
    """`measure_drops_events_that_end_treatment`. Half of the new drug's patients are lost anyway."""
    rng = np.random.default_rng(0)
    arms = estimate_of(study(measure), [stopping_at_a_bleed(rng, 8000) for _ in "ab"], tmp_path).arms
    assert (
        abs(arms.treated.outcome.estimate - 0.1) < 0.02 and abs(arms.control.outcome.estimate - 0.1) < 0.015
    )


def dying_and_stopping(rng, count, swayed):
    """A third die. The new drug is stopped by lot, or more by the ill, who have more records."""
    made = Patients(rng, count, np.ceil(rng.exponential(450, count)))
    treated, illness = made.chance(0.5), made.score(210)
    made.start(treated, np.where(treated, np.ceil(rng.exponential(250 * np.exp(-swayed * illness))), NEVER))
    for month in range(6):
        made.add(BLEED, 30 * month + made.days(1, 30), made.chance(expit(1.5 + illness)))
        made.add(STROKE, 30 * month + made.days(1, 30), made.chance(expit(1.5 + illness)))
    return made


@pytest.mark.parametrize("swayed", [0.0, 0.5])
def test_those_who_die_do_not_stand_for_those_who_are_lost(tmp_path, swayed):
    """`random_loss_biases_a_count`, in either role."""
    rng = np.random.default_rng(0)
    made = [dying_and_stopping(rng, 6000, swayed) for _ in "ab"]
    found = estimate_of(study("bleeds", "strokes"), made, tmp_path)
    for effect in found.effect, found.secondary_outcomes["strokes"].effect:
        assert errors(effect, 0) < 3 and abs(effect.estimate) < 0.15
    assert next(each for each in found.diagnostics if each.name == "deaths").value < 0.04


def frail_are_tested(rng, count):
    made = Patients(rng, count)
    treated, frail = made.chance(0.5), 0.4 * (made.score(210) - made.score(230))
    made.start(treated)
    made.add(BLEED, made.days(1, 180), made.chance(0.3))
    is_tested = made.chance(np.where(treated, 0.9, expit(2 * frail + 0.5)))
    made.add(tables.TEST, made.days(90, 180), is_tested, 7 + frail + rng.normal(0, 0.6, count), tables.UNIT)
    return made


@pytest.mark.parametrize("outcomes", [["level"], ["bleeds", "level"]])
def test_the_history_says_who_is_tested(tmp_path, outcomes):
    """`missing_measure_ignores_the_history`, in either role."""
    rng = np.random.default_rng(0)
    found = estimate_of(study(*outcomes), [frail_are_tested(rng, 6000) for _ in "ab"], tmp_path)
    assert abs((found.secondary_outcomes or {}).get("level", found).effect.estimate) < 0.06


def test_many_values_need_few_models_and_share_their_noise():
    measures = {f"level_{at}": MEASURES["level"] | {"days": [at + 1, 180]} for at in range(20)}
    main, *others = measures
    document = study("level") | {"outcome": main, "secondary_outcomes": others, "measures": measures}
    targets = further_targets(parse_study(document).question())
    assert len(targets) == 12 and {name for each in targets for name in each.measures} == {*measures}
    told = 1 / np.square(noise_multiples(targets))
    assert told[:2].tolist() == [1, 1] and told[2::2].sum() == pytest.approx(0.25)


@pytest.mark.parametrize(("timing", "is_needed"), [({"landmark_days": 0}, True), ({"grace_days": 2}, False)])
def test_an_entry_must_outlive_a_landmark_on_day_0(timing, is_needed):
    """`measure_keeps_the_dead_of_day_0`."""
    document = study("bled") | {"entry": {"event": "old", "treatment": "new", **timing}}
    del document["new_users"]
    assert ("followed_past_landmark" in parse_study(document).cohort) == is_needed
