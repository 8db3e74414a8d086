"""Faulty hospitals that pass, and sound ones that are set apart."""

import numpy as np
from scipy.special import expit

from tests.combining.judging.test_baseline_risks import VARIED, discordant, estimate, hospitals, swapped
from tests.combining.judging.test_case_mix import hospital, with_first
from tests.combining.judging.test_lacking import network, set_aside, study
from tests.combining.judging.test_site_apart import apart
from tests.worlds.wards import (
    BINARY,
    covers,
    joined,
    known,
    run,
    true_effect,
    wards,
)


@known("W9: it passes for a site with half the risk, whose rows are the same")
def test_a_site_that_records_half_of_its_events_is_allowed_for():
    sites = hospitals((0.3, *VARIED[-3:]), "risk ratio")
    sites["site_0"]["died"] *= np.arange(len(sites["site_0"]["died"])) % 2
    assert covers(estimate(sites).effect, joined(sites)["effect"].mean())


@known("W36: the site is named and the interval spans both readings, but the estimate is at face value")
def test_a_site_that_counts_six_times_its_events_does_not_move_the_estimate():
    found = estimate(with_first(miscounted=2.2)).effect
    assert abs(found.estimate - hospital(0, 100_000)["effect"].mean()) < 0.005


@known("W37: a fault of three of a site's standard errors is mostly missed")
def test_a_slight_fault_at_the_largest_site_is_allowed_for():
    covered = 0
    for seed in range(10):
        sites = wards(3000, 1000, 1000, seed=seed)
        sites["site_0"]["days"] += 0.33 * sites["site_0"]["treated"]
        covered += covers(run(sites).estimate.effect, true_effect(sites))
    assert covered >= 9


@known("W38: the interval spans both readings, but sites with half of the patients are never replaced")
def test_a_swapped_site_with_most_of_the_patients_is_discordant():
    sites = hospitals((0.2,) * 6, "odds ratio")
    sites = {name: {column: values[:5000] for column, values in site.items()} for name, site in sites.items()}
    sites["site_0"] = swapped(hospitals((0.2,), "odds ratio")["site_0"])
    assert discordant(estimate(sites)) == ["site_0"]


@known("R16: the site is set aside and not corrected, so the default coverage rule fails the study")
def test_a_site_with_a_quarter_of_the_rows_that_lacks_a_strong_confounder_stays_in():
    assert not set_aside(study(network([["creatinine", "urea"]], count=4)).estimate)


@known("P22: where two of three sites lie close, a third that truly differs looks faulty")
def test_none_of_three_sound_sites_that_differ_is_set_apart():
    sites, random = wards(*[6000] * 3), np.random.default_rng(0)
    for own, effect in zip(sites.values(), (-0.3, -0.3, -1.0), strict=True):
        own["died"] = 1.0 * (random.random(6000) < expit(own["risk"] - 1 + effect * own["treated"]))
    assert not apart(run(sites, **BINARY).estimate)


@known("P27: the three are found, but among twelve sites they add 5 to the evidence, and need 12")
def test_three_evenly_spaced_families_are_reported_as_three():
    sites = wards(*[8000] * 12)
    for at, own in enumerate(sites.values()):
        own["days"] += 0.5 * (at // 4) * own["treated"]
    assert len({site.family for site in run(sites, modifiers=["age"]).estimate.sites}) == 3


@known("P27: slopes that vary evenly fit two or three families better than one normal spread")
def test_slopes_that_vary_smoothly_are_one_family():
    for seed in range(20):
        sites = wards(*[8000] * 12, seed=seed)
        for slope, own in zip(np.linspace(-0.04, 0.04, 12), sites.values(), strict=True):
            own["days"] += slope * (own["age"] - 65) * own["treated"]
        assert {site.family for site in run(sites, modifiers=["age"]).estimate.sites} == {1}


@known("W38: faulty sites that are over a fifth of all pass for a family, whose rows are the same")
def test_three_faulty_sites_of_nine_are_allowed_for():
    sites = wards(*[2000] * 9)
    for name in ("site_0", "site_1", "site_2"):
        sites[name]["days"] -= sites[name]["treated"]
    assert covers(run(sites).estimate.effect, true_effect(sites))
