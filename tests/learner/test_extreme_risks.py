"""Patients at either end of the main outcome's risk keep sound weights, on which other figures rest."""

import numpy as np
from scipy.special import expit

from tests.worlds.hospitals import Hospitals, errors

STUDY = {"treatment": "treated", "outcome": "died", "covariates": ["age", "lab", "diabetes"]}
ROWS = 24_000


def patients(rng):
    age, lab, diabetes = *rng.normal(size=(2, ROWS)), rng.random(ROWS) < 0.25
    severity = 0.8 * age + 0.7 * lab + 0.6 * diabetes
    treated = rng.random(ROWS) < expit(severity / 2)
    return {"age": age, "lab": lab, "diabetes": diabetes, "treated": treated}, severity


def test_a_secondary_outcome_is_covered_where_many_have_next_to_no_risk_of_the_main_one():
    found = []
    for rng in map(np.random.default_rng, range(6)):
        site, severity = patients(rng)
        site["died"], site["cough"] = rng.random((2, ROWS)) < expit([2 * severity - 5.5, severity - 1])
        study = STUDY | {"outcome_type": "binary", "secondary_outcomes": ["cough"]}
        found.append(
            errors(Hospitals({"only": site}).run(study).estimate.secondary_outcomes["cough"].effect, 0)
        )
    assert np.mean(np.square(found)) < 3


def test_the_hazard_ratio_is_covered_where_the_sickest_are_sure_to_die():
    found = []
    for rng in map(np.random.default_rng, range(6)):
        site, severity = patients(rng)
        day = np.ceil(1825 * rng.exponential(np.exp(-1 - severity)))
        site |= {"days": np.minimum(day, 2000), "died": day <= 2000}
        study = STUDY | {"outcome_type": "survival", "follow_up": {"time": "days", "horizon": 1825}}
        found.append(errors(Hospitals({"only": site}).run(study).estimate.estimands.hazard_ratio, 1))
    assert np.mean(np.square(found)) < 3
