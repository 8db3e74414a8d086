"""Tables of admissions, in which a few patients on dialysis have many of the rows."""

import numpy as np
import pytest
from scipy.special import expit

from tests.worlds.hospitals import Hospitals, errors, width

STUDY = {
    "treatment": "treated",
    "outcome": "bleed",
    "outcome_type": "binary",
    "covariates": ["age", "dialysis"],
}


def admissions(rng, patients, share, stays, favoured=0.0):
    """A patient keeps her drug, which this `share` get with so much higher log odds."""
    dialysis, age = rng.random(patients) < share, np.rint(rng.normal(65, 12, patients))
    treated = rng.random(patients) < expit((age - 65) / 25 + favoured * (dialysis - 0.35))
    patient = np.arange(patients).repeat(1 + rng.poisson(np.where(dialysis, stays - 1, 0.2)))
    return {
        "patient_id": patient,
        "age": age[patient],
        "dialysis": dialysis[patient],
        "treated": treated[patient],
    }


@pytest.mark.parametrize(("share", "stays", "scale"), [(0.005, 60, 1.0), (0.002, 60, 0.2), (0.002, 150, 1.0)])
def test_the_headline_counts_every_row(share, stays, scale):
    """The first is the case frequent_patients_skew_headline."""
    rng = np.random.default_rng(0)
    site = admissions(rng, 60_000, share, stays)
    effects = scale * np.where(site["dialysis"], 0.25, -0.05)
    risks = scale * (0.13 + 0.3 * site["dialysis"]) + effects * site["treated"]
    effect = Hospitals({"only": site | {"bleed": rng.random(len(risks)) < risks}}).run(STUDY).estimate.effect
    assert errors(effect, effects.mean()) < 3 and width(effect) < 0.05 * scale**0.5


@pytest.mark.parametrize(("share", "stays"), [(0.01, 30), (0.004, 30)])
def test_they_confound_no_figure_that_rests_on_weights(share, stays):
    """The first is the case frequent_patients_confound_hazard_ratio."""
    rng = np.random.default_rng(1)
    site = admissions(rng, 80_000, share, stays, favoured=2.0)
    for name in ("bleed", "fall"):
        day = rng.exponential(np.where(site["dialysis"], 100, 700))
        site |= {name: day <= 120, f"to_{name}": np.minimum(day, 120)}
    follow_up = {"time": "to_bleed", "horizon": 90, "times": {"fall": "to_fall"}}
    study = STUDY | {"outcome_type": "survival", "follow_up": follow_up, "secondary_outcomes": ["fall"]}
    estimate = Hospitals({"only": site}).run(study).estimate
    fall = estimate.secondary_outcomes["fall"]
    for ratio in (estimate.estimands.hazard_ratio, estimate.estimands.rate_ratio, fall.risk_ratio):
        assert errors(ratio, 1) < 2 and width(ratio) < 0.2
    assert errors(fall.arms.control.outcome, np.mean(site["to_fall"] <= 90)) < 3


def test_the_counts_have_every_row_in_its_arm():
    """The cases frequent_patients_shrink_table_one and secondary_rows_in_wrong_arm."""
    rng = np.random.default_rng(2)
    site = admissions(rng, 20_000, 0.015, 20, favoured=2.0)
    bleed, fall, is_blank = rng.random((3, len(site["age"]))) < 0.2
    site |= {"bleed": bleed, "fall": np.where(is_blank, np.nan, fall)}
    estimate = Hospitals({"only": site}).run(STUDY | {"secondary_outcomes": ["fall"]}).estimate
    treated = site["treated"]
    assert estimate.arms.treated.rows == pytest.approx(treated.sum(), abs=100)
    arms = estimate.secondary_outcomes["fall"].arms
    assert arms.treated.rows == pytest.approx(np.sum(treated & ~is_blank), abs=140)
    assert arms.control.rows == pytest.approx(np.sum(~treated & ~is_blank), abs=140)
    (share,) = (line.before.treated for line in estimate.table_one.lines if line.covariate == "dialysis")
    assert share.value == pytest.approx(site["dialysis"][treated].mean(), abs=2 * share.margin)
    assert share.margin < 0.01
