"""Data as hospitals really hold them. Most cases are faults reported against other tools."""

import numpy as np
import pytest

from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import (
    BINARY,
    EXACT,
    check,
    covers,
    entry,
    redrawn,
    rows_of,
    run,
    true_effect,
    ward,
    wards,
)


def test_a_site_may_lack_a_level_and_one_with_a_strange_level_is_named():
    sites = wards(900, 900, 900, 900)
    sites["site_1"]["payer"][sites["site_1"]["payer"] == "c"] = "a"
    sites["site_2"]["payer"][sites["site_2"]["payer"] == "c"] = "d"
    assert check(run(sites).estimate, "coding").verdict == "pass"  # its own level adjusts it as well
    estimate = run(sites, modifiers=["payer"]).estimate
    assert {site.status for site in estimate.sites} == {"included"}
    assert check(entry(estimate, "site_1"), "coding").verdict == "pass"
    assert "'payer'" in check(entry(estimate, "site_2"), "coding").sentence
    assert any("'payer' at 'site_2'" in warning for warning in estimate.warnings)
    assert covers(estimate.effect, true_effect(sites))


def test_the_study_fixes_the_outcomes_coding_whichever_label_a_site_saw_first():
    sites = wards(1500, 1500)
    for sign, columns in zip((1, -1), sites.values(), strict=True):
        columns |= rows_of(columns, np.argsort(sign * columns["died"]))
        columns["died"] = np.where(columns["died"], "Yes", "no").astype(object)
    estimate = run(sites, outcome="died = 'yes'", outcome_type="binary").estimate
    assert all(site.own.high < 0 for site in estimate.sites)


def test_sites_with_one_arm_no_patients_or_three_treated_are_listed_with_their_reasons():
    sites = wards(800, 300, 300, 300)
    sites["site_1"]["treated"][:] = 1
    sites["site_2"]["age"][:] = 10
    sites["site_3"]["treated"][:] = np.arange(300) < 3
    estimate = run(sites, cohort="age >= 18").estimate
    assert [site.status for site in estimate.sites] == ["included", *["not_estimable"] * 3]
    assert "one arm" in entry(estimate, "site_1").reason
    assert "eligible" in entry(estimate, "site_2").reason
    assert "too few patients" in entry(estimate, "site_3").reason
    assert estimate.whole_network.low < estimate.effect.low


@pytest.mark.parametrize(("enough", "mu"), [(21, 1.0), (11, np.inf)], ids=["noisy", "exact"])
def test_an_unsealed_site_with_enough_in_each_arm_contributes_and_one_with_ten_does_not(enough, mu):
    options = {"limits": Limits(mu=mu, seals=False)}
    sites = wards(800, 2 * enough, 2 * enough)
    sites["site_1"]["treated"][:] = np.arange(2 * enough) < enough
    sites["site_2"]["treated"][:] = np.arange(2 * enough) < 10
    estimate = run(sites, options, modifiers=["age"], subgroups={"old": "age >= 70"}).estimate
    assert [site.status for site in estimate.sites] == ["included", "included", "not_estimable"]
    assert estimate.subgroups["old"].omitted == ("site_1",)
    assert estimate.sites[0].summary_bytes == estimate.sites[1].summary_bytes


def test_no_events_in_an_arm_or_at_a_site_give_no_zero_width_interval():
    sites = wards(1500, 200, 200)
    sites["site_1"]["died"] *= 1 - sites["site_1"]["treated"]
    sites["site_2"]["died"][:] = 0
    estimate = run(sites, **BINARY).estimate
    empty = entry(estimate, "site_2")
    assert empty.own.high - empty.own.low > 2 * 3 / 200  # the rule of three, at the least
    assert estimate.transfer.weights[0][2] < 0.3
    assert estimate.encode()  # which refuses NaN


@pytest.mark.parametrize("changes", [BINARY, {"outcome_bounds": [0, 30]}])
def test_an_outcome_that_never_varies_gives_no_effect_in_an_interval_with_width(changes):
    sites = wards(400, 400)
    for columns in sites.values():
        columns["died"][:], columns["days"][:] = 0, 7
    effect = run(sites, **changes).estimate.effect
    assert effect.low < 0 < effect.high
    assert run(sites, EXACT, **changes).estimate.effect.estimate == pytest.approx(0, abs=1e-3)


def test_patients_whom_nobody_treats_are_counted_and_another_estimand_is_offered():
    sites = wards(4000, 4000, 4000)
    for columns in sites.values():
        columns["treated"] *= columns["age"] <= 85
    off_support = sum(np.count_nonzero(columns["age"] > 85) for columns in sites.values())
    estimate = run(sites).estimate
    overlap = check(estimate, "overlap")
    assert overlap.verdict == "fail"
    assert overlap.value * estimate.rows == pytest.approx(off_support, rel=0.2)
    assert all(word in overlap.sentence for word in ("'age'", "any effect in them", 'estimand = "overlap"'))
    assert overlap.sentence in estimate.warnings
    assert estimate.estimands.overlap.low < estimate.estimands.overlap.high


def test_a_lab_may_be_blank_in_some_rows_at_a_whole_site_and_in_a_profile():
    sites = wards(2000, 2000, 2000)
    for columns in sites.values():
        columns["lab"][::10], columns["patient_id"] = np.nan, np.arange(2000)
    sites["site_1"]["lab"][:] = np.nan
    blank = run(sites, modifiers=["age", "lab"])
    del sites["site_1"]["lab"]
    assert run(sites, modifiers=["age", "lab"]).estimate.digest() == blank.estimate.digest()
    assert "'lab'" in (blank.estimate.sites[1].reason or check(blank.estimate, "lacking_columns").sentence)
    ages = {name: {"age": each["age"]} for name, each in sites.items()}
    assert covers(blank.estimate.whole_network, true_effect(ages))
    (effect,) = blank.predict(MemoryTable.of({"age": [65.0], "lab": [np.nan]}))
    assert effect.low < effect.estimate < effect.high
    assert "lab is blank" in [each.covariate for each in blank.estimate.balance]


def test_a_profile_coded_unlike_the_study_is_an_error():
    finished = run(wards(2000), modifiers=["diabetes", "payer"])
    assert len(finished.predict(MemoryTable.of({"diabetes": [0, 1], "payer": ["B", "rare"]}))) == 2
    for column, value in (("diabetes", "yes"), ("diabetes", 2), ("payer", "medicare")):
        with pytest.raises(ValueError, match=column):
            finished.predict(MemoryTable.of({"diabetes": [1], "payer": ["a"], column: [value]}))


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e300])
def test_an_outcome_that_is_no_number_is_counted_and_never_summed(value):
    sites = wards(1000, 1000)
    complete = run(sites).estimate
    sites["site_0"]["days"][-20:] = value
    sites["site_1"]["days"][-1] = value
    estimate = run(sites, EXACT).estimate
    assert estimate.effect.estimate == pytest.approx(complete.effect.estimate, abs=complete.standard_error)
    assert [site.attrition[-1].lost for site in estimate.sites] == [20, 0]
    assert estimate.attrition[-1].lost == 21


def test_attrition_accounts_for_every_row():
    sites = wards(1000)
    sites["site_0"]["age"][:] = np.where(np.arange(1000) < 110, 10, 50)
    sites["site_0"]["treated"][100:130] = np.nan
    sites["site_0"]["days"][120:170] = np.nan
    steps = run(sites, EXACT, cohort="age >= 18").estimate.attrition
    assert [(step.lost, step.remaining) for step in steps] == [(110, 890), (20, 870), (40, 830)]


@pytest.mark.parametrize(
    "recode", [lambda lab: lab * 88.4, lambda lab: lab / 1000, lambda lab: lab * 1.8 + 32]
)
def test_the_largest_site_in_other_units_is_flagged_and_spoils_nothing(recode):
    sites = wards(3000, 1000, 1000, 1000)
    exact = run(sites, EXACT).estimate
    before = [run(sites, redrawn(draw)).estimate for draw in range(8)]
    sites["site_0"]["lab"] = recode(sites["site_0"]["lab"])
    after = [run(sites, redrawn(draw)).estimate for draw in range(8)]
    sound, estimate = before[0], after[0]
    assert check(sound, "coding").verdict == "pass"
    assert "column 'lab' at 'site_0'" in check(estimate, "coding").sentence
    assert check(estimate, "coding").value == 1
    moves = [new.effect.estimate - old.effect.estimate for old, new in zip(before, after, strict=True)]
    assert np.sqrt(np.mean(np.square(moves))) < sound.standard_error
    assert run(sites, EXACT).estimate.standard_error == pytest.approx(exact.standard_error, rel=0.05)


def test_with_noise_a_site_in_other_units_moves_the_standard_error_by_under_a_tenth():
    sites = wards(3000, 1000, 1000, 1000)
    sound = run(sites).estimate
    sites["site_0"]["lab"] *= 18
    assert run(sites).estimate.standard_error == pytest.approx(sound.standard_error, rel=0.1)


def test_a_flag_coded_one_and_two_and_an_outcome_in_other_units_are_flagged():
    sites = wards(1000, 1000, 1000, 1000)
    sites["site_1"]["diabetes"] += 1
    sites["site_2"]["days"] *= 24
    estimate = run(sites, modifiers=["diabetes"]).estimate
    assert "'diabetes' at 'site_1'" in check(estimate, "coding").sentence
    assert "'days' seems to be in other units" in entry(estimate, "site_2").reason


def test_a_site_whose_columns_cannot_be_used_says_which():
    sites = wards(500, 500, 300, 300, 300)
    sites["site_2"]["lab"] = np.array([f"{value:.1f} mmol" for value in sites["site_2"]["lab"]], object)
    del sites["site_3"]["days"]
    sites["site_4"]["treated"] += 1
    estimate = run(sites).estimate
    for site, column in (("site_2", "'lab'"), ("site_3", "'days'"), ("site_4", "'treated'")):
        assert entry(estimate, site).status == "not_estimable"
        assert column in entry(estimate, site).reason


def test_codes_that_are_text_at_most_sites_may_be_numbers_at_one():
    sites = wards(1000, 1000, 1000)
    for columns in sites.values():
        columns["payer"] = np.array(
            [{"a": "250", "b": "428", "c": "V70"}[p] for p in columns["payer"]], object
        )
    sites["site_2"] = rows_of(sites["site_2"], sites["site_2"]["payer"] != "V70")
    sites["site_2"]["payer"] = sites["site_2"]["payer"].astype(float)
    estimate = run(sites).estimate
    assert check(estimate, "coding").verdict == "pass"
    assert covers(estimate.effect, true_effect(sites))


@pytest.mark.parametrize("late", [["site_0"], ["site_0", "site_1"]])
def test_sites_that_missed_every_earlier_round_still_adjust_for_confounding(late):
    sites = wards(3000, 3000)
    covariates = ["age", "lab", "diabetes", "risk"]
    estimate = run(sites, {"late": late}, covariates=covariates, modifiers=["age"]).estimate
    assert {site.status for site in estimate.sites} == {"included"}
    assert covers(estimate.effect, true_effect(sites))
    assert estimate.standard_error < 0.08


def test_text_with_many_levels_or_hardly_any_values_is_adjusted_for():
    sites = wards(6000, 6000)
    for columns in sites.values():
        columns["group"] = np.array([f"gruppe ü{step:.0f}" for step in 30 * columns["risk"]], object)
        columns["note"] = np.where(np.arange(6000) < 5, "see chart", "").astype(object)
    estimate = run(sites, covariates=["group", "note"]).estimate
    assert {site.status for site in estimate.sites} == {"included"}
    assert estimate.effect.estimate == pytest.approx(true_effect(sites), abs=0.5)  # unadjusted, it is 1.6 out


def test_a_study_with_no_covariates_is_a_difference_in_means():
    columns = ward(2000, 0)
    days, treated = columns["days"], columns["treated"] == 1
    estimate = run({"only": columns}, EXACT, covariates=[]).estimate
    assert estimate.effect.estimate == pytest.approx(days[treated].mean() - days[~treated].mean(), abs=0.03)
