"""Known faults of tables that still pass, and sound tables that are still questioned."""

import numpy as np

from tests.estimation.pipeline.declaring import questions
from tests.estimation.pipeline.test_same_patients import told
from tests.estimation.pipeline.wards import BINARY, known, rows_of, run, ward, wards


@known("W27: only whole copies of a table are found")
def test_patients_whom_two_hospitals_share_are_noticed():
    region = ward(12_000, 0)
    sites = {"north": rows_of(region, slice(8000)), "south": rows_of(region, slice(4000, None))}
    assert told(run(sites, **BINARY).estimate)


@known("W49: a small table's signs drown in noise")
def test_a_small_table_at_two_sites_is_noticed():
    assert told(run(dict.fromkeys(["north", "south"], ward(300, 0)), **BINARY).estimate)


@known("W29: units that differ by under a factor of 5 pass")
def test_an_outcome_in_units_of_half_the_size_is_asked_about():
    sites = wards(1000, 1000, 1000)
    sites["site_0"]["days"] *= 2
    assert "site_0" in questions(sites)


@known("W50: it is taken for a hospital of one sex")
def test_a_common_exclusion_that_is_zero_throughout_is_asked_about():
    sites = wards(1000, 1000, 1000)
    for at, site in enumerate(sites.values()):
        site["smoker"] = np.arange(1000.0) % 2 * (at > 0)
    assert "site_0" in questions(sites, cohort="smoker = 0")


@known("W52: blanks in under a sixteenth of the cohort are taken as missing")
def test_a_few_blanks_from_a_left_join_are_asked_about():
    sites = wards(2000, 2000)
    for site in sites.values():
        site["days_to_visit"] = np.where(np.arange(2000) % 25, np.arange(2000.0) % 61, np.nan)
    assert questions(sites, outcome="days_to_visit <= 30", outcome_type="binary")


@known("P31: a site counts only at its rows with a treatment")
def test_patients_with_a_blank_treatment_count_against_coverage():
    sites = wards(1000, 1000, 1000)
    sites["site_1"]["treated"][150:] = np.nan
    site = run(sites).estimate.sites[1]
    assert (site.expected_rows or site.rows) > 900


@known("R14: the faulty site moves the usual scale")
def test_one_site_s_cents_get_no_cheap_site_refused():
    sites, random = wards(*[1000] * 5), np.random.default_rng(0)
    for site, price in zip(sites.values(), (1, 3, 6, 7, 500), strict=True):
        site["days"] = price * random.lognormal(6, 0.5, 1000)
    assert list(questions(sites)) == ["site_4"]


@known("R20: shorter times with more events look like other units")
def test_a_site_with_a_far_higher_hazard_is_not_asked_about_its_units():
    sites, random = wards(1000, 1000, 1000), np.random.default_rng(0)
    for site, mean in zip(sites.values(), (15, 600, 600), strict=True):
        event, end = random.exponential(mean, 1000), random.uniform(0, 730, 1000)
        site |= {"days": np.minimum(event, end), "died": 1.0 * (event < end)}
    assert not questions(
        sites, outcome="died", outcome_type="survival", follow_up={"time": "days", "horizon": 30}
    )
