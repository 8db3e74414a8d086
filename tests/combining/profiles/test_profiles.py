"""The effect for kinds of patients, from sealed totals."""

import numpy as np
import pytest
from scipy.special import expit
from scipy.stats import chi2

from fedeffect.combining.combine import effects_or_causes
from fedeffect.combining.estimate.unseen import PredictionError
from fedeffect.study.memory import MemoryTable
from tests.worlds.hospitals import Hospitals, errors, width

STUDY = {
    "treatment": "treated",
    "outcome": "pressure",
    "outcome_type": "continuous",
    "covariates": ["age", "diabetes", "payer"],
    "modifiers": ["age", "diabetes", "payer"],
    "estimand": "ate",
}


def bowl(age, diabetes, payer):
    return 3 * np.square((age - 65) / 12) - 4 * diabetes * (age - 65) / 12 + 5 * (payer == "state")


def patients(rng, rows, mean_age=65):
    payer = rng.choice(["own", "state", "firm"], rows, p=[0.5, 0.3, 0.2])
    return np.rint(rng.normal(mean_age, 12, rows)), (rng.random(rows) < 0.3) * 1, payer


def world(seed, effect, rows=8000, last_adds=0.0):
    rng = np.random.default_rng(seed)
    columns = {}
    for site, mean_age in enumerate((58, 63, 67, 72)):
        age, diabetes, payer = patients(rng, rows, mean_age)
        severity = (age - 65) / 20 + diabetes
        treated = rng.random(rows) < expit(0.7 * severity - 0.2)
        own = effect(age, diabetes, payer) + last_adds * (site == 3)
        pressure = 130 + 6 * severity + own * treated + rng.normal(0, 10, rows)
        given = {"age": age, "diabetes": diabetes, "payer": payer, "treated": treated, "pressure": pressure}
        columns[f"site_{site}"] = given | {"_effect": own}
    return Hospitals(columns)


def profiles(rows=200):
    age, diabetes, payer = patients(np.random.default_rng(0), rows)
    columns = {"age": age.clip(35, 95), "diabetes": diabetes, "payer": payer}
    table = MemoryTable.of(columns | {"place": np.arange(rows)})
    return table, bowl(*columns.values())[np.asarray(table.columns["place"]).astype(int)]


def covered(intervals, truths):
    return np.mean([each.low <= truth <= each.high for each, truth in zip(intervals, truths, strict=True)])


@pytest.fixture(scope="module")
def varied():
    hospitals = world(1, bowl)
    return hospitals, hospitals.run(STUDY)


def test_profiles_follow_a_bend_an_interaction_and_a_level(varied):
    table, truths = profiles()
    found = varied[1].predict(table)
    gaps = np.array([each.estimate for each in found]) - truths
    assert np.sqrt(np.mean(gaps**2)) < 0.2 * truths.std()
    assert covered(found, truths) > 0.9
    assert np.median([width(each) for each in found]) < truths.std()


def test_a_curve_is_the_mean_effect_among_those_with_each_value(varied):
    hospitals, run = varied
    curves = run.estimate.modifiers
    assert {point.value for point in curves["payer"]} == {"own", "state", "firm"}
    for point in curves["payer"]:
        assert (
            errors(point.effect, hospitals.pooled("_effect")[hospitals.pooled("payer") == point.value].mean())
            < 3
        )
    assert len(curves["age"]) == 9
    for point in curves["age"]:
        years = (point.value - 65) / 12
        assert errors(point.effect, 3 * years**2 - 1.2 * years + 1.5) < 3
    assert run.estimate.heterogeneity.p_value < 1e-6


def test_an_effect_that_does_not_vary_is_found_flat():
    runs = [world(seed, lambda age, *_: np.full(len(age), 2.0)).run(STUDY) for seed in range(5)]
    found = [each for run in runs for each in run.predict(profiles()[0])]
    assert np.std([each.estimate for each in found]) < 0.5
    assert covered(found, np.full(len(found), 2.0)) > 0.9
    tests = [run.estimate.heterogeneity for run in runs]
    assert (
        chi2.sf(sum(each.statistic for each in tests), sum(each.degrees_of_freedom for each in tests)) > 0.01
    )


def test_a_site_has_its_own_level_and_is_not_misled_by_its_mix():
    run = world(3, bowl, last_adds=4.0).run(STUDY)
    table, truths = profiles()
    for site, adds in (("site_0", 0.0), ("site_3", 4.0)):
        found = run.predict(table, site)
        assert abs(np.mean([each.estimate for each in found]) - truths.mean() - adds) < 1.0
        assert covered(found, truths + adds) > 0.9


def test_a_profile_unlike_any_patient_gets_a_cause(varied):
    run = varied[1]
    table = MemoryTable.of({"age": np.array([400.0]), "diabetes": np.array([1]), "payer": np.array(["own"])})
    (cause,) = effects_or_causes(run.request, run.summaries, table, None, run.opening)
    assert "'age' is far outside" in cause
    with pytest.raises(PredictionError, match="no column 'payer'"):
        run.predict(MemoryTable.of({"age": np.array([60.0]), "diabetes": np.array([1])}))
    with pytest.raises(PredictionError, match="site_9"):
        run.predict(profiles()[0], "site_9")


def test_with_no_modifier_every_profile_has_the_headline():
    run = world(4, bowl, rows=1000).run({name: each for name, each in STUDY.items() if name != "modifiers"})
    assert run.predict(profiles(2)[0]) == [run.estimate.effect] * 2
    assert run.estimate.modifiers == {}
