"""Who is at risk of an outcome, and until when, need not be the same for every outcome."""

import numpy as np
import pytest
from scipy.special import expit

from tests.estimation.pipeline.wards import known
from tests.pooled.hospitals import Hospitals, errors


def timed(name, day, end):
    return {name: day <= end, f"to_{name}": np.minimum(day, end)}


def study(main, secondary, **follow_up):
    follow_up |= {"time": f"to_{main}", "horizon": 365, "times": {secondary: f"to_{secondary}"}}
    outcomes = {"outcome": main, "outcome_type": "survival", "secondary_outcomes": [secondary]}
    return {"treatment": "treated", "covariates": ["age"], "follow_up": follow_up, **outcomes}


def with_a_registry(clinic_days=300, rows=20_000):
    """Strokes and deaths are followed for years, and bleeds only while a patient attends the clinic."""
    rng = np.random.default_rng(0)
    death, stroke, bleed, clinic = rng.exponential([[1000], [9000], [1000], [clinic_days]], (4, rows))
    site = {"age": rng.normal(size=rows), "treated": rng.random(rows) < 0.5, "died": death < 1500}
    end = death.clip(max=1500)
    return site | timed("stroke", stroke, end) | timed("bleed", bleed, np.minimum(end, clinic))


RISK_OF_BLEEDING = (1 - np.exp(-365 / 500)) / 2


def test_a_death_does_not_compete_with_a_secondary_outcome_that_was_no_longer_followed():
    found = Hospitals({"only": with_a_registry()}).run(study("stroke", "bleed", competing="died")).estimate
    assert errors(found.secondary_outcomes["bleed"].arms.control.outcome, RISK_OF_BLEEDING) < 3


def test_a_death_competes_though_two_columns_round_its_time_differently():
    site = with_a_registry(clinic_days=1e9)
    site["to_stroke"] = np.ceil(site["to_stroke"])
    found = Hospitals({"only": site}).run(study("stroke", "bleed", competing="died")).estimate
    assert errors(found.secondary_outcomes["bleed"].arms.control.outcome, RISK_OF_BLEEDING) < 3


@known("later_death_competes_with_secondary: the main outcome's time is taken to date the death")
def test_a_death_does_not_compete_with_a_main_outcome_that_was_no_longer_followed():
    found = Hospitals({"only": with_a_registry()}).run(study("bleed", "stroke", competing="died")).estimate
    assert errors(found.arms.control.outcome, RISK_OF_BLEEDING) < 3


def after_earlier_bleeds(sizes, swayed=2.0, seed=0, **changes):
    """Only age drives later bleeds. The old more often bled before the landmark, which sways treatment."""
    rng, sites = np.random.default_rng(seed), {}
    for at, rows in enumerate(sizes):
        age = rng.normal(size=rows)
        bled = rng.random(rows) < expit(1.5 * age - 1.3)
        treated = rng.random(rows) < expit(0.4 * age - 0.7 + swayed * bled)
        bleed = np.where(bled, 5, 30 + rng.exponential(1000 * np.exp(-age)))
        site = {"age": age, "treated": treated, "start": np.where(treated, 10, np.nan)}
        stroke = 30 + rng.exponential(3000, rows)
        sites[f"site_{at}"] = site | timed("stroke", stroke, 400) | timed("bleed", bleed, 400)
    asked = study("stroke", "bleed", landmark=30, treatment_time="start") | changes
    return Hospitals(sites).run(asked).estimate.secondary_outcomes["bleed"]


@pytest.mark.parametrize("estimand", ["ate", "att", "overlap"])
def test_the_arms_stay_balanced_without_those_who_had_a_secondary_outcome_before(estimand):
    found = after_earlier_bleeds([15_000] * 2, estimand=estimand)
    assert errors(found.effect, 0) < 3 and errors(found.hazard_ratio, 1) < 3
