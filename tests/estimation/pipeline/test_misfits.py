"""A plan is found not to suit a late site that would have changed it, and to suit one that would not."""

import numpy as np
import pytest
from scipy.special import expit

from benchmarks.accuracy.omop.worlds import drawn
from fedeffect.combining.totals.misfit import misfits
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.local.inprocess import run_study
from tests.estimation.pipeline.wards import BINARY, run, ward

SURVIVAL = {"outcome": "event", "outcome_type": "survival", "follow_up": {"time": "time", "horizon": 365}}
EVERYTHING = {"subgroups": {"old": "age >= 85"}, "secondary_outcomes": ["bleed"]}


def site(seed, rows=3000, *, reluctance=0.0, age=65.0, bleeds=0.02, long_stays=0.0, days=730, stays=1):
    columns, random = ward(rows, seed, age), np.random.default_rng([*seed, 1])
    risk = columns["risk"]
    event, lost = random.exponential(700 * np.exp(-risk / 2)), random.exponential(900, rows).clip(max=days)
    if stays > 1:
        columns["patient_id"] = np.arange(rows) // stays
    return columns | {
        "treated": 1.0 * (random.random(rows) < expit(0.8 * risk - reluctance)),
        "bleed": 1.0 * (random.random(rows) < bleeds),
        "days": columns["days"] + 60 * (random.random(rows) < long_stays),
        "time": np.minimum(event, lost),
        "event": 1.0 * (event <= lost),
    }


def found(study, early, late, seed=0):
    sites = {f"site_{at}": site([seed, at], **early) for at in range(4)} | {"late": site([seed, 9], **late)}
    return judged(run(sites, {"late": ["late"]}, **study), "late")


def judged(done, late):
    totals = totals_of(done.request, done.summaries, done.opening)
    return misfits(done.request, done.summaries, totals, done.estimate, [late])


UNLIKE = [
    ("size", {}, {}, {"rows": 15_000}),
    ("arms", {"estimand": "att"}, {"reluctance": 4}, {}),
    ("subgroups", EVERYTHING, {}, {"age": 78}),
    ("events", BINARY | EVERYTHING, {}, {"bleeds": 0.1}),
    ("rows", BINARY, {}, {"stays": 28}),
    ("bounds", {"cohort": "age >= 65"}, {}, {"long_stays": 0.15}),
    ("follow_up", SURVIVAL, {"days": 120}, {}),
    ("follow_up", SURVIVAL, {}, {"days": 120}),
]
ALIKE = [
    (EVERYTHING, {}),
    (BINARY | EVERYTHING, {"reluctance": 3}),
    (SURVIVAL, {}),
    (SURVIVAL, {"days": 300}),
]


@pytest.mark.parametrize(("misfit", "study", "early", "late"), UNLIKE)
def test_a_late_site_that_would_have_changed_the_plan_is_a_misfit(misfit, study, early, late):
    assert misfit in found(study, early, late)


@pytest.mark.parametrize(("study", "every"), ALIKE)
def test_a_late_site_like_the_others_is_none(study, every):
    assert found(study, every, every) == []


def test_a_late_site_that_seems_to_use_other_units_is_a_misfit():
    sites = {f"site_{at}": site([0, at]) for at in range(4)} | {"late": site([0, 9])}
    for at, (name, columns) in enumerate(sites.items()):
        columns["weight"] = np.random.default_rng(at).normal(105 if name == "late" else 70, 10, 3000).round()
    assert "units" in judged(
        run(sites, {"late": ["late"]}, cohort="age >= 65", covariates=["age", "weight"]), "late"
    )


def test_an_omop_site_whose_histories_were_not_fitted_is_a_misfit(tmp_path):
    draw = drawn("4", 0, False, tmp_path)
    late = max(draw.cohorts)
    assert "histories" in judged(run_study(draw.question, draw.cohorts, late=[late]), late)


def test_a_late_site_that_treats_a_barred_subgroup_is_a_misfit():
    sites = {f"site_{at}": site([0, at]) for at in range(4)} | {"late": site([0, 9], 1500)}
    for name, columns in sites.items():
        columns["renal"] = 1.0 * (np.arange(len(columns["treated"])) % 8 == 0)
        columns["treated"] *= (name == "late") | (columns["renal"] == 0)
    assert "subgroups" in judged(run(sites, {"late": ["late"]}, subgroups={"sound": "renal = 0"}), "late")
