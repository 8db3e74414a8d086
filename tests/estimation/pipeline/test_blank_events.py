"""Blanks that may mean that nothing happened: in a survival study's event, and in an outcome's date."""

import numpy as np
import pytest

from tests.estimation.pipeline.test_constant_outcomes import refusals
from tests.estimation.pipeline.wards import run, wards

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


def test_a_blank_code_ends_follow_up_at_its_own_time():
    study = SURVIVAL | {"follow_up": FOLLOW_UP | {"competing": "other"}}
    blank, filled = (
        run(followed(), outcome=f"{each} = 'i50'", **study).estimate for each in ("dx", "filled")
    )
    assert blank.arms.control.outcome.estimate == pytest.approx(
        filled.arms.control.outcome.estimate, abs=0.01
    )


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


def test_times_that_taper_off_to_a_limit_are_not_taken_for_a_reversed_event():
    sites, random = wards(ROWS, ROWS), np.random.default_rng(0)
    for site in sites.values():
        born = np.clip(np.rint(random.normal(39, 1.5, ROWS)) - (random.random(ROWS) < 0.15) * 8, 24, 42)
        lost = np.where(random.random(ROWS) < 0.06, random.integers(20, 39, ROWS), 99)
        site["week"], site["born"] = np.minimum(born, lost), 1.0 * (born <= lost)
    assert not refusals(
        sites, outcome="born", outcome_type="survival", follow_up={"time": "week", "horizon": 36}
    )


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
