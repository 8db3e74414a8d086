"""A miscoding is found however the study reads the column: as text, in a formula, or by its blanks."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.study.model import StudyError
from tests.cohort.vetting.test_coding import SURVIVAL, network, refused, words
from tests.worlds.declaring import settled
from tests.worlds.wards import BINARY, entry, run, wards

ROWS = 1500
DAY = np.datetime64("2024-01-01")


def text(values, form="{:.0f}"):
    return np.array([*map(form.format, values)], object)


def blank(_):
    return np.full(ROWS, np.nan)


def nines(values):
    return np.where(np.arange(ROWS) % 5 == 0, 9, values)


def hospitals(count=3):
    sites = network(count)
    for at, own in enumerate(sites.values()):
        random = np.random.default_rng([9, at])
        others = random.choice(["I10"] * 20 + [f"K{code}.{code % 7}" for code in range(10, 100)], ROWS)
        arrived = random.integers(0, 1000, ROWS).astype("m8[m]")
        own |= {
            "died_on": np.where(own["died"] == 1, DAY, np.datetime64("NaT")),
            "dead": np.where(own["died"] == 1, 1, np.nan),
            "hospice_on": np.where(own["hospice"] == 1, DAY, np.datetime64("NaT")),
            "event_day": np.where(own["event"] == 1, own["time"], np.nan),
            "last_day": own["time"] + 300 * own["event"],
            "rival": (1 - own["event"]) * (random.random(ROWS) < 0.5),
            "dx": np.where(own["died"] == 1, "I50.9", others).astype(object),
            "palliative": words(own["hospice"], "N", "Y"),
            "arrived": arrived,
            "seen": arrived + random.integers(5, 360, ROWS).astype("m8[m]"),
        }
    return sites


def outcome(condition):
    return BINARY | {"outcome": condition}


def without_points(codes):
    return np.array([code.replace(".", "") for code in codes], object)


COMPETING = SURVIVAL | {"follow_up": SURVIVAL["follow_up"] | {"competing": "rival"}}
UNTIL = SURVIVAL | {"follow_up": {"time": "until", "horizon": 90}}
FAULTS = {
    "1 and 2 as text": ("diabetes", lambda x: text(x + 1), {"cohort": "diabetes = 1"}),
    "1 and 2 as text, quoted": ("diabetes", lambda x: text(x + 1), {"cohort": "diabetes = '1'"}),
    "9 as text": ("died", lambda x: text(nines(x)), outcome("died = 1")),
    "9 as text, quoted": ("died", lambda x: text(nines(x)), outcome("died = '1'")),
    "padded pounds": ("weight", lambda x: text(2.2 * x, "{:03.0f}"), {"cohort": "weight > 90"}),
    "9 in a sum": ("died", nines, outcome("died + rare >= 1")),
    "999 in a test in a sum": (
        "urea",
        lambda x: nines(0 * x) * 111 + x * (nines(0 * x) == 0),
        outcome("(urea > 6) + rare >= 1"),
    ),
    "IS NOT NULL": ("died_on", blank, outcome("died_on IS NOT NULL")),
    "COALESCE": ("dead", blank, outcome("COALESCE(dead, 0) = 1")),
    "an exclusion": ("hospice_on", blank, {"cohort": "hospice_on IS NULL"}),
    "LEAST": ("event_day", blank, UNTIL | {"derived": {"until": "LEAST(event_day, last_day)"}}),
    "a competing event": ("rival", blank, COMPETING),
    "no points": ("dx", without_points, outcome("dx IN ('I50.0', 'I50.9')")),
    "no points, with LIKE": ("dx", without_points, outcome("dx LIKE 'I50.%'")),
    "no points in a cohort": ("dx", without_points, {"cohort": "dx = 'I50.9'"}),
    "Y or blank": ("palliative", lambda x: words(x == "Y", "", "Y"), {"cohort": "palliative <> 'Y'"}),
    "Y or blank, for N": ("palliative", lambda x: words(x == "Y", "", "Y"), {"cohort": "palliative = 'N'"}),
    "negative times": ("time", np.negative, SURVIVAL),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_the_site_is_refused_by_name(fault):
    column, recode, study = FAULTS[fault]
    sites = hospitals()
    assert not refused(run(sites, **study).estimate)
    sites["site_1"][column] = recode(sites["site_1"][column])
    reasons = refused(run(sites, **study).estimate)
    assert list(reasons) == ["site_1"] and repr(column) in reasons["site_1"]


@pytest.mark.parametrize("odd", [float, text])
def test_sites_with_numerals_in_text_vote_on_codes(odd):
    sites = hospitals()
    for name, own in sites.items():
        shifted = own["hospice"] + (name == "site_1")
        own["hospice"] = shifted if name == "site_1" and odd is float else text(shifted)
    assert list(refused(run(sites, cohort="hospice = '1'").estimate)) == ["site_1"]


def test_an_outcome_that_most_sites_leave_blank_is_refused_at_those():
    sites = hospitals()
    sites["site_1"]["died_on"] = sites["site_2"]["died_on"] = blank(None)
    assert list(refused(run(sites, **outcome("died_on IS NOT NULL")).estimate)) == ["site_1", "site_2"]


@pytest.mark.parametrize(
    "event", ["died_on IS NOT NULL OR death IS NOT NULL", "COALESCE(died_on, death) > '2020-01-01'"]
)
def test_a_column_may_be_blank_where_another_stands_in_for_it(event):
    sites = hospitals()
    for name, own in sites.items():
        own["died_on"], own["death"] = [own["died_on"], blank(None)][:: -1 if name == "site_1" else 1]
    if "NULL" in event:
        assert settled(sites, **outcome(event)).effect.high < 0
    else:
        assert not refused(run(sites, subgroups={"dead": event}).estimate)


def test_naming_both_spellings_of_a_code_is_the_remedy():
    sites = hospitals()
    whole = run(sites, **outcome("dx = 'I50.9'")).estimate.effect
    sites["site_1"]["dx"] = without_points(sites["site_1"]["dx"])
    estimate = run(sites, **outcome("dx IN ('I50.9', 'I509')")).estimate
    assert not refused(estimate) and whole.low < estimate.effect.estimate < whole.high


def test_codes_with_a_point_are_refused_where_the_study_has_none():
    finished = run(hospitals(1), **outcome("dx = 'I509'"))
    assert "only by a point" in finished.non_contributors[0].reason


@pytest.mark.parametrize("formula", ["found_on IS NOT NULL", "COALESCE(found, 0)"])
def test_a_derived_confounder_whose_source_is_blank_is_lacking(formula):
    sites = wards(*[6000] * 4)
    for name, own in sites.items():
        own["found_on"] = own["found"] = np.where((own["risk"] > 0.5) & (name != "site_1"), 1, np.nan)
    estimate = run(sites, covariates=["ill"], derived={"ill": formula}).estimate
    assert list(refused(estimate)) == ["site_1"] and "'ill'" in entry(estimate, "site_1").reason


@pytest.mark.parametrize("study", [BINARY, {}])
def test_outcomes_joined_to_the_wrong_patients_are_refused_in_a_small_network(study):
    sites, column = wards(*[4000] * 4), study.get("outcome", "days")
    sites["site_1"][column] = np.random.default_rng(0).permutation(sites["site_1"][column])
    reasons = refused(run(sites, **study).estimate)
    assert list(reasons) == ["site_1"] and f"{column!r} is unrelated" in reasons["site_1"]


def timestamped(own):
    days = DAY + np.random.default_rng(0).integers(0, 5000, ROWS).astype("m8[D]")
    return own | {"arrived": days + own["arrived"], "seen": days + own["seen"]}


def test_a_wait_is_not_in_hours_at_some_sites_and_days_at_another():
    sites, study = hospitals(), {"cohort": "seen - arrived <= 2"}
    sites["site_1"] = timestamped(sites["site_1"])
    reasons = refused(run(sites, **study).estimate)
    assert list(reasons) == ["site_1"] and "'arrived' holds dates" in reasons["site_1"]
    del sites["site_2"]
    with pytest.raises(StudyError, match="'arrived' has other units"):
        run(sites, **study)


def test_codes_with_a_point_are_not_taken_for_a_measurement():
    random = np.random.default_rng(0)
    codes, risk = random.choice(np.arange(1400, 9990), 600, replace=False) / 10, random.integers(0, 2, 600)
    place = random.integers(0, 600, 12_000)
    treated = random.random(12_000) < expit(risk[place] - 0.5)
    died = random.random(12_000) < 0.15 + 0.2 * risk[place] - 0.1 * treated
    only = {"dx": codes[place], "treated": 1.0 * treated, "died": 1.0 * died}
    (site,) = run({"only": only}, **BINARY, covariates=["dx"]).non_contributors
    assert "'dx' seems to hold codes" in site.reason
