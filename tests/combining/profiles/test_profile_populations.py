"""A profile averages over what it leaves open, among the right patients and with no needless doubt."""

import numpy as np
import pytest

from fedeffect.study.memory import MemoryTable
from tests.combining.profiles.test_modifier_levels import by_kind, curve, is_near, network
from tests.worlds.wards import run


@pytest.mark.parametrize("rows", [600, 20_000])
@pytest.mark.parametrize("modifiers", [["kind"], ["kind", "age"]], ids=["alone", "with a number"])
def test_a_profile_at_a_site_is_for_that_sites_share_of_a_subgroup(modifiers, rows):
    def flags(random, rows, at):
        kind, chance = 1.0 * (random.random(rows) < 0.5), random.random(rows)
        return {"kind": kind, "ill": 1.0 * (chance < (0.15 if at else 0.6 + 0.2 * kind))}

    sites = network([rows] + [20_000] * 3, flags, lambda c: 2 * c["ill"] + (c["age"] > 1))
    study = {"modifiers": modifiers, "subgroups": {"ill": "ill = 1", "old": "age > 1"}}
    runs = [by_kind(sites, **study, seed=seed) for seed in range(4 if rows == 600 else 1)]
    for kind in (0, 1):
        profile = MemoryTable.of({"kind": np.full(1, kind, float), "age": np.zeros(1)})
        found = [each.predict(profile, "site_0")[0] for each in runs]
        assert all(is_near(each, 1.2 + 0.4 * kind, np.inf) for each in found)
        assert np.mean([each.high - each.low for each in found]) < 1.0


def test_a_level_is_about_as_wide_as_the_same_subgroup_however_jagged_another_modifier_is():
    def flag(random, rows, at):
        return {"kind": 1.0 * (random.random(rows) < 0.4)}

    sites = network([5000] * 4, flag, lambda c: c["kind"] + np.sin(4 * c["age"]))
    finished = by_kind(sites, modifiers=["kind", "age"], subgroups={"same": "kind = 1"})
    same = finished.estimate.subgroups["same"]
    assert is_near(curve(finished)["1"], 1, 1.5 * (same.high - same.low))


def test_a_curve_has_the_step_of_a_subgroup_that_its_modifier_decides():
    sites = network([2000] * 4, lambda random, rows, at: {}, lambda c: 2.0 * (c["age"] > 0.7))
    finished = run(sites, covariates=["age"], modifiers=["age"], subgroups={"old": "age > 0.7"})
    for age, effect in curve(finished, "age").items():
        assert abs(effect.estimate - 2 * (age > 0.7)) < 0.25 and is_near(effect, 2 * (age > 0.7), 1.0)


def test_a_dates_curve_has_the_step_of_a_period():
    def dates(random, rows, at):
        return {"day": np.datetime64("2019-01-01") + random.integers(0, 1460, rows)}

    start = np.datetime64("2021-01-01")
    sites = network([2000] * 4, dates, lambda c: 2.0 * (c["day"] >= start))
    finished = run(
        sites, covariates=["age", "day"], modifiers=["day"], subgroups={"late": f"day >= '{start}'"}
    )
    for day, effect in curve(finished, "day").items():
        assert abs(effect.estimate - 2 * (day >= start.astype(int))) < 0.25


@pytest.mark.parametrize(
    ("is_recorded", "is_covariate"),
    [(True, True), (False, False), (True, False)],
    ids=["never treated", "lacking", "never treated and not adjusted for"],
)
def test_a_subgroup_that_a_site_does_not_send_goes_with_the_modifiers_as_elsewhere(is_recorded, is_covariate):
    def flags(random, rows, at):
        kind = 1.0 * (random.random(rows) < 0.2)
        return {"kind": kind, "ill": kind * (random.random(rows) < 0.6)}

    sites = network([400] + [20_000] * 3, flags, lambda c: 4 * c["ill"])
    if is_recorded:
        small = sites["site_0"]
        small["days"] -= 4 * small["ill"] * small["treated"]
        small["treated"] *= 1 - small["ill"]
    else:
        del sites["site_0"]["ill"]
    finished = by_kind(
        sites, covariates=["age", "kind", *["ill"] * is_covariate], subgroups={"ill": "ill = 1"}
    )
    without, having = (finished.predict(MemoryTable.of({"kind": [k]}), "site_0")[0] for k in (0.0, 1.0))
    assert having.estimate - without.estimate == pytest.approx(2.4, abs=0.5)


def test_a_profile_has_a_useful_interval_at_a_site_that_lacks_a_modifier():
    def flags(random, rows, at):
        return dict(zip(("kind", "other"), 1.0 * (random.random((2, rows)) < 0.3), strict=True))

    sites = network([6000] * 4, flags, lambda c: c["kind"])
    del sites["site_0"]["other"]
    finished = by_kind(sites, covariates=["age", "kind", "other"], modifiers=["kind", "other"])
    assert is_near(finished.predict(MemoryTable.of({"kind": [1.0], "other": [0.0]}), "site_0")[0], 1, 4.0)


@pytest.mark.parametrize("times", [0.0, 0.05], ids=["nobody", "a few"])
@pytest.mark.parametrize("modifiers", [["kind"], ["kind", "age"]], ids=["alone", "with a number"])
def test_a_profile_is_covered_at_a_site_with_next_to_nobody_in_a_subgroup(modifiers, times):
    def flags(random, rows, at):
        kind = 1.0 * (random.random(rows) < 0.2)
        return {"kind": kind, "ill": kind * (random.random(rows) < 0.6 * (1 if at else times))}

    sites = network([3000] + [20_000] * 3, flags, lambda c: c["ill"])
    finished = by_kind(sites, modifiers=modifiers, subgroups={"ill": "ill = 1"})
    (found,) = finished.predict(MemoryTable.of({"kind": [1.0], "age": [0.0]}), "site_0")
    assert found.low < 0.6 * times < found.high < found.low + 1
