"""Blanks that may mean that nothing happened: in a survival study's event, and in an outcome's date."""

import numpy as np
import pytest

from tests.cohort.vetting.test_constant_outcomes import refusals
from tests.worlds.declaring import declaring, settled
from tests.worlds.wards import run, wards

ROWS = 3000
FOLLOW_UP = {"time": "time", "horizon": 365}
SURVIVAL = {"outcome_type": "survival", "follow_up": FOLLOW_UP}


def followed(count=2):
    """Each follow-up ends in one of two kinds of readmission, in death, or at the extract."""
    sites, random = wards(*[ROWS] * count), np.random.default_rng(0)
    for site in sites.values():
        times = np.array([*random.exponential(1500, (3, ROWS)), random.uniform(1, 730, ROWS)])
        site["time"], ending = np.ceil(times.min(0)), times.argmin(0)
        site["dx"] = np.array(["i50", "j18", None, None], object)[ending]
        site["filled"] = np.array(["i50", "j18", "none", "none"], object)[ending]
        site["event"], site["other"] = 1.0 * (ending == 0), 1.0 * np.isin(ending, (1, 2))
    return sites


@pytest.mark.parametrize(
    ("outcome", "line"), [("dx IS NOT NULL AND dx = 'i50'", ""), ("dx = 'i50'", 'columns.dx.blank = "none"')]
)
def test_a_blank_code_ends_follow_up_at_its_own_time(outcome, line):
    study = SURVIVAL | {"follow_up": FOLLOW_UP | {"competing": "other"}}
    blank, filled = (
        run(followed(), declaring(line), outcome=each, **study) for each in (outcome, "filled = 'i50'")
    )
    assert not blank.non_contributors
    assert blank.estimate.arms.control.outcome.estimate == pytest.approx(
        filled.estimate.arms.control.outcome.estimate, abs=0.01
    )


def test_a_competing_event_counts_where_the_events_code_is_blank():
    sites, study = followed(), SURVIVAL | {"follow_up": FOLLOW_UP | {"competing": "other"}}
    for site in sites.values():
        site["dx"] = np.where(site["other"] == 1, None, site["filled"])
    blank, filled = (run(sites, outcome=f"{each} = 'i50'", **study).estimate for each in ("dx", "filled"))
    assert blank.arms.control.outcome.estimate == pytest.approx(
        filled.arms.control.outcome.estimate, abs=0.01
    )


@pytest.mark.parametrize("competing", ["other", "dx <> 'i50'"])
def test_a_code_that_may_be_blank_for_the_censored_or_at_random_is_ambiguous(competing):
    sites, study = followed(3), SURVIVAL | {"follow_up": FOLLOW_UP | {"competing": competing}}
    for site in sites.values():
        site["dx"] = np.where(site["event"] == 1, "i50", "j18").astype(object)
        site["other"] = 1 - site["event"]
    sites["site_0"]["dx"][::3] = None
    assert list(refusals(sites, outcome="dx = 'i50'", **study)) == ["site_0"]
    assert not refusals(sites, outcome="dx IS NOT NULL AND dx = 'i50'", **study)


def test_blanks_of_patients_whom_the_study_leaves_out_do_not_count():
    sites = followed()
    for site in sites.values():
        site["event"][site["time"] <= 30], site["started"] = np.nan, np.zeros(ROWS)
        site["left"] = 1.0 - (site["other"] == 1) * (np.arange(ROWS) % 3 == 0)
        site["time"][site["left"] == 0] = np.nan
    plan = FOLLOW_UP | {"competing": "other", "landmark": 30, "treatment_time": "started"}
    assert not refusals(sites, outcome="event", cohort="left = 1", **SURVIVAL | {"follow_up": plan})


def test_a_composite_outcomes_refusal_gives_both_remedies():
    sites = wards(ROWS, ROWS)
    sites["site_0"]["sprain"][::2] = np.nan
    reason = refusals(sites, outcome="died OR sprain", outcome_type="binary")["site_0"]
    assert 'columns.sprain.blank = "zero"' in reason and "add sprain IS NOT NULL to the cohort" in reason


@pytest.mark.parametrize(("every", "is_refused"), [(10, True), (200, False)])
def test_many_blanks_in_an_event_flag_are_ambiguous_and_the_remedies_work(every, is_refused):
    sites = followed(3)
    sites["site_0"]["event"][::every] = np.nan
    found = refusals(sites, outcome="event", **SURVIVAL)
    assert list(found) == ["site_0"] * is_refused and all(
        "'event' is blank" in each for each in found.values()
    )
    assert not refusals(sites, outcome="event", cohort="event IS NOT NULL", **SURVIVAL)
    assert not refusals(sites, outcome="event IS NOT NULL AND event", **SURVIVAL)


@pytest.mark.parametrize(("share", "is_refused"), [(0.6, True), (0.05, False)])
def test_an_outcome_that_is_unknown_for_want_of_a_date_is_ambiguous(share, is_refused):
    sites, random = wards(*[ROWS] * 3), np.random.default_rng(0)
    for at, site in enumerate(sites.values()):
        site["left"] = np.datetime64("2021-01-01") + random.integers(0, 700, ROWS)
        site["back"] = site["left"] + random.integers(1, 90, ROWS)
        site["back"][random.random(ROWS) < share * (at == 0)] = np.datetime64("NaT")
    found = refusals(sites, outcome="back - left <= 30", outcome_type="binary")
    assert list(found) == ["site_0"] * is_refused and all(
        "'back' is blank" in each for each in found.values()
    )
    assert not refusals(sites, outcome="back IS NOT NULL AND back - left <= 30", outcome_type="binary")


def test_a_reversed_event_is_found_though_follow_up_ends_on_either_of_two_days():
    sites, random = wards(ROWS, ROWS), np.random.default_rng(0)
    for site in sites.values():
        ends, dies = 365 + (random.random(ROWS) < 0.25), np.ceil(random.exponential(900, ROWS))
        site["time"], site["event"] = np.minimum(ends, dies), 1.0 * (dies > ends)
    refused = run(sites, outcome="event", **SURVIVAL).non_contributors
    assert len(refused) == 2 and all("seems to mark censoring" in each.reason for each in refused)


def test_times_that_taper_off_to_a_limit_are_no_reversed_event_once_that_is_declared():
    sites, random = wards(ROWS, ROWS), np.random.default_rng(0)
    for site in sites.values():
        born = np.clip(np.rint(random.normal(39, 1.5, ROWS)) - (random.random(ROWS) < 0.15) * 8, 24, 42)
        lost = np.where(random.random(ROWS) < 0.06, random.integers(20, 39, ROWS), 99)
        site["week"], site["born"] = np.minimum(born, lost), 1.0 * (born <= lost)
    plan = {"time": "week", "horizon": 36}
    assert settled(sites, outcome="born", outcome_type="survival", follow_up=plan).effect


def test_one_site_that_seldom_censors_does_not_excuse_an_event_of_all_ones():
    sites, random = wards(*[ROWS] * 4), np.random.default_rng(2)
    for site, censored in zip(sites.values(), (0, 0.4, 0.4, 0.1), strict=True):
        site["time"], site["event"] = random.exponential(400, ROWS), 1.0 * (random.random(ROWS) > censored)
    assert list(refusals(sites, outcome="event", **SURVIVAL)) == ["site_0"]


@pytest.mark.parametrize(("ending", "is_refused"), [("event", True), ("other", True), ("sprain", False)])
def test_a_time_that_is_blank_for_one_kind_of_ending_is_refused(ending, is_refused):
    sites = followed(3)
    sites["site_0"]["time"][sites["site_0"][ending] == 1] = np.nan
    study = SURVIVAL | {"follow_up": FOLLOW_UP | {"competing": "other"}}
    found = refusals(sites, outcome="event", **study)
    assert list(found) == ["site_0"] * is_refused and all("gives no time" in each for each in found.values())


@pytest.mark.parametrize("study", [SURVIVAL, {"outcome_type": "binary"}], ids=["survival", "binary"])
def test_a_code_that_a_left_join_leaves_blank_for_most_is_ambiguous(study):
    sites = followed(3)
    for site, is_joined in zip(sites.values(), (True, False, False), strict=True):
        lacking = np.equal(site["dx"], None) if is_joined else np.arange(ROWS) % 4 == 0
        site["dx"], site["time"][lacking] = np.where(lacking, None, site["filled"]), np.nan
    found = refusals(sites, outcome="dx = 'i50'", **study)
    assert list(found) == ["site_0"] and "never happened" in found["site_0"]


@pytest.mark.parametrize(
    ("column", "test", "blank", "is_refused"),
    [
        ("back_after", "<= 90", 0.7, True),
        ("back_after", "<= 90", 0.3, True),
        ("back_after", "<= 90", 0.04, False),
        ("viral_load", "< 200", 0.7, True),
        ("barthel", "= 100", 0.7, True),
        ("readmit_dx", "IN (4280, 4281)", 0.7, True),
        ("grade", "IN (0, 1, 2)", 0.7, False),
    ],
)
def test_a_number_that_is_blank_for_many_is_asked_about_whatever_its_name(column, test, blank, is_refused):
    sites, random = followed(), np.random.default_rng(0)
    for site in sites.values():
        coded = random.integers(0, 6, ROWS) + 4280 * ("4280" in test)
        values = 100 - 5 * coded if column == "barthel" else coded if "IN" in test else site["time"]
        site[column] = np.where(random.random(ROWS) < blank, np.nan, values)
    found = run(sites, outcome=f"{column} {test}", outcome_type="binary").non_contributors
    assert ["never happened" in each.reason for each in found] == [True] * 2 * is_refused
    assert not is_refused or settled(sites, outcome=f"{column} {test}", outcome_type="binary").effect
    assert not refusals(sites, outcome=f"{column} IS NOT NULL AND {column} {test}", outcome_type="binary")


@pytest.mark.parametrize(("wait", "lost"), [("days_to_readmit", 0.55), ("back_on - left", 0.2)])
@pytest.mark.parametrize("is_joined", [False, True], ids=["lost to follow-up", "both from one join"])
def test_a_flag_beside_a_wait_can_say_what_its_blanks_mean(wait, lost, is_joined):
    sites, random = wards(ROWS, ROWS), np.random.default_rng(0)
    for site in sites.values():
        is_lost, is_back = random.random((2, ROWS)) < [[lost], [0.3]]
        is_back, days = is_back & ~is_lost, random.integers(1, 60, ROWS)
        site["readmitted"] = np.where(~is_back if is_joined else is_lost, np.nan, is_back)
        site["days_to_readmit"] = np.where(is_back, days, np.nan)
        site["left"] = np.datetime64("2021-01-01") + random.integers(0, 700, ROWS)
        site["back_on"] = np.where(is_back, site["left"] + days, np.datetime64("NaT"))
    found = run(sites, outcome=f"readmitted = 1 AND {wait} <= 30", outcome_type="binary").non_contributors
    assert len(found) == 2 * is_joined


def test_a_flag_in_words_beside_a_date_can_say_what_its_blanks_mean():
    sites, random = wards(ROWS, ROWS), np.random.default_rng(0)
    for site in sites.values():
        is_lost, is_back = random.random((2, ROWS)) < [[0.2], [0.3]]
        site["readmitted"] = np.where(is_lost, None, np.where(is_back, "y", "n"))
        site["left"] = np.datetime64("2021-01-01") + random.integers(0, 700, ROWS)
        back_on = site["left"] + random.integers(1, 60, ROWS)
        site["back_on"] = np.where(is_back & ~is_lost, back_on, np.datetime64("NaT"))
    assert not refusals(sites, outcome="readmitted = 'y' AND back_on - left <= 30", outcome_type="binary")


def test_a_number_of_days_that_a_left_join_leaves_blank_is_not_taken_as_missing():
    sites = followed(3)
    for site in sites.values():
        site["back_after"] = np.where(site["event"], site["time"], np.nan)
    finished = run(sites, outcome="back_after <= 90", outcome_type="binary")
    assert finished.non_contributors or finished.estimate.arms.control.outcome.low < 0.08


@pytest.mark.parametrize(("outcome", "share"), [("dx = 'i50'", 0.3), ("back - left <= 30", 0.08)])
def test_a_common_code_or_date_that_a_left_join_leaves_blank_is_not_taken_as_missing(outcome, share):
    sites, random = wards(*[ROWS] * 3), np.random.default_rng(0)
    for site in sites.values():
        never, has_it = random.random((2, ROWS)) < [[share], [0.8]]
        site["dx"] = np.where(never, None, np.where(has_it, "i50", "j18"))
        site["left"] = np.datetime64("2021-01-01") + random.integers(0, 700, ROWS)
        site["back"] = np.where(never, np.datetime64("NaT"), site["left"] + np.where(has_it, 10, 50))
    finished = run(sites, outcome=outcome, outcome_type="binary")
    assert finished.non_contributors or finished.estimate.arms.control.outcome.low < 0.8 * (1 - share)


def test_blank_times_are_found_in_a_narrow_cohort_of_a_large_table():
    sites, random = wards(200_000), np.random.default_rng(0)
    (site,) = sites.values()
    site["event"], site["rare"] = 1.0 * (random.random((2, 200_000)) < [[0.1], [0.005]])
    site["time"] = np.where(
        site["event"] * random.random(200_000) > 0.4, np.nan, random.uniform(1, 700, 200_000)
    )
    (refusal,) = run(sites, outcome="event", cohort="rare", **SURVIVAL).non_contributors
    assert "gives no time" in refusal.reason


@pytest.mark.parametrize("is_for_the_dead", [False, True])
def test_a_common_secondary_outcome_may_be_blank_at_random_beside_deaths(is_for_the_dead):
    sites, random = followed(), np.random.default_rng(0)
    for site in sites.values():
        fell, is_blank = random.random((2, ROWS)) < [[0.8], [0.3]]
        is_blank |= (site["other"] == 1) & (is_for_the_dead and site is sites["site_0"])
        site["fell"] = np.where(is_blank, np.nan, fell)
        site["to_fall"] = np.where(is_blank, np.nan, np.ceil(site["time"] / (1 + fell)))
    plan = FOLLOW_UP | {"competing": "other", "times": {"fell": "to_fall"}}
    found = refusals(sites, outcome="event", secondary_outcomes=["fell"], **SURVIVAL | {"follow_up": plan})
    assert list(found) == ["site_0"] * is_for_the_dead
