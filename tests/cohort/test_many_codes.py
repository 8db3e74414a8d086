"""A covariate with more levels than can each have a term. The drug does nothing."""

import numpy as np
import pytest
from scipy.special import expit

from tests.worlds.hospitals import Hospitals
from tests.worlds.wards import known

STUDY = {
    "treatment": "treated",
    "outcome": "died",
    "outcome_type": "binary",
    "covariates": ["age", "diagnosis"],
}
TIMED = STUDY | {"outcome_type": "survival", "follow_up": {"time": "days", "horizon": 365}}


def diagnosed(make, seed=0, codes=1500, rows=30_000):
    """`make` gives a site's other columns, from the gravity of each patient's diagnosis."""
    rng, sites = np.random.default_rng(seed), {}
    gravity, share = rng.normal(size=codes), 1 / (np.arange(codes) + 50.0)
    for at in range(2):
        code = rng.choice(codes, rows, p=share / share.sum())
        sites[f"site_{at}"] = {"diagnosis": np.char.add("d", code.astype(str))} | make(rng, gravity[code])
    return Hospitals(sites)


def drawn(rng, logits):
    return 1.0 * (rng.random(len(logits)) < expit(logits))


def older_if_grave(rng, gravity, swaying=0.0):
    older = 0.8 * gravity + rng.normal(0, 0.6, len(gravity))
    treated, died = drawn(rng, older + swaying * gravity), drawn(rng, -1 + 0.2 * older + 1.3 * gravity)
    return {"age": np.round(60 + 12 * older), "treated": treated, "died": died}


def leaving_if_grave(rng, gravity, swaying=1.0):
    """In the treated arm. The controls leave as often, by lot."""
    treated = drawn(rng, 0 * gravity)
    leaving = np.where(treated == 1, swaying * gravity, rng.normal(size=len(gravity)))
    death, loss = rng.exponential(900 * np.exp(-gravity)), rng.exponential(700 * np.exp(-0.7 * leaving))
    return {
        "age": rng.integers(40, 90, len(gravity)),
        "treated": treated,
        "died": 1.0 * (death <= loss),
        "days": np.ceil(np.minimum(death, loss)),
        "bled": np.where(drawn(rng, leaving - 1) == 1, np.nan, drawn(rng, gravity - 1)),
        "other": drawn(rng, 0 * gravity),
    }


def test_codes_whose_patients_differ_in_age_bring_no_bias():
    """`many_codes_bring_their_own_confounding`."""
    assert abs(diagnosed(older_if_grave).run(STUDY).estimate.effect.estimate) < 0.013


@pytest.mark.parametrize(
    "study",
    [TIMED, STUDY | {"outcome": "bled"}, STUDY | {"outcome": "other", "secondary_outcomes": ["bled"]}],
)
def test_loss_that_a_rare_code_explains_is_weighted_for(study):
    """`many_codes_do_not_correct_loss`."""
    found = diagnosed(leaving_if_grave).run(study).estimate
    assert abs((found.secondary_outcomes or {}).get("bled", found).effect.estimate) < 0.02


@known("Matching cannot read a code that the site has fitted")
def test_codes_whose_patients_differ_in_age_do_not_bias_a_matched_study():
    found = diagnosed(older_if_grave).run(STUDY | {"matching": {"ratio": 1}}).estimate
    assert abs(found.effect.estimate) < 0.013
