"""The models and checks were made without a late site. Its version must still hold the truth."""

from functools import cache

import numpy as np
import pytest
from scipy.special import expit

from tests.planning.test_late_sites import EFFECT, errors
from tests.worlds.wards import EXACT, covers, entry, run

COVARIATES = {"covariates": ["a", "b", "c"], "features": None}


def site(rows, seed, ruled=False):
    """Where it is `ruled`, a three-part rule confounds."""
    random = np.random.default_rng(seed)
    a, b, c = random.normal(0, 1, (3, rows))
    rule = ruled & (a > 0.3) & (b > 0) & (c < 0.5)
    treated = random.random(rows) < expit(0.8 * a + 2 * rule - 0.3)
    days = a + 1.5 * rule + EFFECT * treated + random.normal(0, 1, rows)
    return {"a": a, "b": b, "c": c, "treated": treated * 1.0, "days": days}


def early(count=3):
    return {f"site_{at}": site(20_000, at) for at in range(count)}


@pytest.mark.parametrize("rows", [8000, 70_000])
def test_a_late_site_finds_its_own_confounding(rows):
    found = run(early() | {"late": site(rows, 9, ruled=True)}, {"late": ["late"]}, **COVARIATES).estimate
    assert abs(entry(found, "late").own.estimate - EFFECT) < 3 * 2.3 / np.sqrt(rows)


def test_a_late_site_finds_its_own_pattern_of_missing_outcomes():
    late = site(20_000, 9)
    frail = (late["a"] > 0.5) & (late["b"] > 0.2)
    late["days"] += frail * (2 + 2 * late["treated"])
    late["days"][np.random.default_rng(1).random(20_000) < 0.05 + 0.75 * frail] = np.nan
    found = entry(
        run(early() | {"late": late}, EXACT | {"late": ["late"]}, **COVARIATES).estimate, "late"
    ).own
    on_time = entry(run(early() | {"late": late}, EXACT, **COVARIATES).estimate, "late").own
    assert errors(found, EFFECT + 2 * frail.mean()) < 3
    assert errors(found, on_time.estimate) < 0.6


def test_late_sites_do_not_borrow_the_bridges_of_sites_unlike_them():
    def with_proxies(rows, seed, sway):
        random = np.random.default_rng(seed)
        a, frailty = random.normal(0, 1, (2, rows))
        treated = random.random(rows) < expit(0.3 * a + (0.15 + 0.55 * sway) * frailty)
        days = a + (0.2 + 2.8 * sway) * frailty + EFFECT * treated + random.normal(0, 1, rows)
        z, w = frailty + random.normal(0, 0.7, (2, rows))
        return {"a": a, "z": z, "w": w, "treated": treated * 1.0, "days": days}

    late = {f"late_{at}": with_proxies(1300, [1, at], 1) for at in range(14)}
    sites = {f"site_{at}": with_proxies(7000, at, 0) for at in range(3)} | late
    found = run(sites, {"late": [*late]}, covariates=["a"], proxies={"treatment": ["z"], "outcome": ["w"]})
    assert errors(found.estimate.effect) < 3


@pytest.mark.parametrize("late", ["reversed", "site_1"])
def test_a_reversed_outcome_is_found_when_one_of_three_sites_is_late(late):
    sites = early(2) | {"reversed": site(8000, 9)}
    for name, columns in sites.items():
        columns["died"] = ((columns["days"] > 1) ^ (name == "reversed")) * 1.0
    found = run(
        sites, {"late": [late]}, covariates=["a", "b"], outcome="died", outcome_type="binary"
    ).estimate
    assert [each.site for each in found.sites if each.status == "not_estimable"] == ["reversed"]


@cache
def beside_contrary_policies(sway, is_swapped):
    sites = {
        "site_0": site(20_000, 0),
        "other": site(40_000 if sway < -0.5 else 8000, 1),
        "late": site(8000, 9),
    }
    other, random = sites["other"], np.random.default_rng(3)
    other["treated"] = 1.0 * (random.random(len(other["a"])) < expit(1.3 * sway * other["a"]))
    other["days"] = other["a"] + EFFECT * other["treated"] + random.normal(0, 1, len(other["a"]))
    sites["late"]["treated"] = np.abs(is_swapped - sites["late"]["treated"])
    return run(sites, {"late": ["late"]}, **COVARIATES).estimate


@pytest.mark.parametrize(("sway", "is_swapped"), [(-0.8, False), (-0.25, True)])
def test_two_sites_judge_a_late_ones_arms_unless_they_mirror_each_other(sway, is_swapped):
    found = beside_contrary_policies(sway, is_swapped)
    assert entry(found, "site_0").status == "included" and covers(found.effect, EFFECT)
    assert entry(found, "late").status == "included" or is_swapped


def test_a_late_site_with_swapped_arms_is_refused_beside_a_mildly_contrary_policy():
    assert entry(beside_contrary_policies(-0.25, True), "late").status == "not_estimable"


@pytest.mark.parametrize(
    ("sway", "sign", "status"), [(-0.25, 1, "included"), (-0.8, 1, "included"), (-0.8, -1, "not_estimable")]
)
def test_a_late_third_site_may_lean_the_other_way_but_not_have_its_arms_swapped(sway, sign, status):
    late, random = site(8000, 9), np.random.default_rng(3)
    late["treated"] = 1.0 * (random.random(8000) < expit(sway * late["a"]))
    late["days"] = late["a"] + sign * EFFECT * late["treated"] + random.normal(0, 1, 8000)
    found = run(early(2) | {"late": late}, {"late": ["late"]}, **COVARIATES).estimate
    assert entry(found, "late").status == status


@pytest.mark.parametrize(("level", "sway"), [(0, 4), (-5, 2.2)], ids=["a common drug", "a rare drug"])
def test_swapped_arms_at_a_late_third_site_are_refused_under_a_steep_policy(level, sway):
    sites, random = early(2) | {"late": site(8000, 9)}, np.random.default_rng(3)
    for name, own in sites.items():
        treated = random.random(len(own["a"])) < expit(level + sway * own["a"])
        own["days"] = own["a"] + EFFECT * treated + random.normal(0, 1, len(treated))
        own["treated"] = 1.0 * (treated ^ (name == "late"))
    assert entry(run(sites, {"late": ["late"]}, **COVARIATES).estimate, "late").status == "not_estimable"
