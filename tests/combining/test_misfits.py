"""A plan is found not to suit a late site that would have changed it, and to suit one that would not."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.combining.totals.misfit import misfits
from fedeffect.disclosure.sealing.totals import totals_of
from tests.worlds.wards import BINARY, EXACT, run, ward

SURVIVAL = {"outcome": "event", "outcome_type": "survival", "follow_up": {"time": "time", "horizon": 365}}
EVERYTHING = {"subgroups": {"old": "age >= 85"}, "secondary_outcomes": ["bleed"]}


def site(
    seed,
    rows=3000,
    *,
    reluctance=0.0,
    old_reluctance=0.0,
    age=65.0,
    bleeds=0.02,
    long_stays=0.0,
    days=730,
    stays=1,
):
    columns, random = ward(rows, seed, age), np.random.default_rng([*seed, 1])
    risk = columns["risk"]
    event, lost = random.exponential(700 * np.exp(-risk / 2)), random.exponential(900, rows).clip(max=days)
    reluctance += old_reluctance * (columns["age"] >= 85)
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
    ("subgroups", BINARY | EVERYTHING, {}, {"age": 90}),
    ("subgroups", EVERYTHING | {"estimand": "att"}, {"old_reluctance": 3}, {}),
    ("events", BINARY | EVERYTHING, {}, {"bleeds": 0.25}),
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


def test_the_plan_has_room_for_a_late_site_with_several_times_the_old_or_the_bleeds():
    """Its figures are then those of a plan that it took part in, to within a quarter of a standard error.

    The limits on weights are as usual. There is no noise, whose two draws would move the figures by more.
    """

    def figures(done):
        found = done.estimate.subgroups["old"], done.estimate.secondary_outcomes["bleed"].effect
        return np.array([[each.estimate, (each.high - each.low) / 3.92] for each in found]).T

    moves, widths = [], []
    for seed in range(3):
        sites = {f"site_{at}": site([seed, at], 10_000) for at in range(4)}
        sites["late"] = site([seed, 9], 10_000, age=76, bleeds=0.1)
        late, whole = (run(sites, {"late": away} | EXACT, **BINARY | EVERYTHING) for away in (["late"], []))
        assert judged(late, "late") == []
        (estimates, errors), (usual, usual_errors) = figures(late), figures(whole)
        moves.append((estimates - usual) / usual_errors)
        widths.append(errors / usual_errors)
    assert np.abs(np.mean(moves, 0)).max() < 0.25
    assert np.mean(widths, 0).max() < 1.06


@pytest.mark.parametrize(
    ("others", "reluctance", "misfit"), [(0, 2.0, True), (3, 2.0, False), (3, -5.0, True)]
)
def test_a_subgroup_needs_the_room_that_it_would_have_alone_unless_it_calls_for_far_more(
    others, reluctance, misfit
):
    subgroups = {"old": "age >= 85"} | {f"over {age}": f"age >= {age}" for age in range(40, 40 + others)}
    late = {"age": 76, "old_reluctance": reluctance}
    assert found(BINARY | {"subgroups": subgroups}, {}, late) == ["subgroups"] * misfit


def test_a_late_site_that_seems_to_use_other_units_is_a_misfit():
    sites = {f"site_{at}": site([0, at]) for at in range(4)} | {"late": site([0, 9])}
    for at, (name, columns) in enumerate(sites.items()):
        columns["weight"] = np.random.default_rng(at).normal(105 if name == "late" else 70, 10, 3000).round()
    assert "units" in judged(
        run(sites, {"late": ["late"]}, cohort="age >= 65", covariates=["age", "weight"]), "late"
    )


def test_a_late_site_that_treats_a_barred_subgroup_is_a_misfit():
    sites = {f"site_{at}": site([0, at]) for at in range(4)} | {"late": site([0, 9], 1500)}
    for name, columns in sites.items():
        columns["renal"] = 1.0 * (np.arange(len(columns["treated"])) % 8 == 0)
        columns["treated"] *= (name == "late") | (columns["renal"] == 0)
    assert "subgroups" in judged(run(sites, {"late": ["late"]}, subgroups={"sound": "renal = 0"}), "late")
