"""Miscodings that pass, and sound sites that are refused. See journal/bugs/miscodings-that-pass.md."""

import numpy as np
import pytest
from scipy.special import expit

from tests.cohort.vetting.test_coding import refused
from tests.worlds.declaring import declaring, lines_in
from tests.worlds.wards import BINARY, covers, run, true_effect, wards


def check_harmless(sites, column, recode, **study):
    """The site is left out, or the interval still holds what the right values give."""
    right = run(sites, **study).estimate.effect.estimate
    sites["site_1"][column] = recode(sites["site_1"])
    wrong = run(sites, **study).estimate
    assert "site_1" in refused(wrong) or covers(wrong.effect, right)


def test_a_reversed_outcome_that_nothing_predicts():
    sites, random = wards(*[1500] * 3), np.random.default_rng(0)
    for own in sites.values():
        own["died"] = 1.0 * (random.random(1500) < expit(0.4 + 0.05 * own["risk"] - own["treated"]))
    check_harmless(sites, "died", lambda own: 1 - own["died"], **BINARY)


def test_an_outcome_in_slightly_other_units():
    check_harmless(wards(*[6000] * 3), "days", lambda own: 1.3 * own["days"], modifiers=["age"])


@pytest.mark.parametrize("factor", [1.2, 1.3])
def test_slightly_other_units_among_sites_that_differ_anyway(factor):
    check_harmless(wards(*[6000] * 3), "days", lambda own: factor * own["days"])


def test_outcomes_that_are_shifted_in_one_arm():
    check_harmless(wards(*[3000] * 4), "days", lambda own: own["days"] + own["treated"])


def test_zeros_for_unknown_among_small_values():
    sites = wards(*[3000] * 3)
    for own in sites.values():
        own["nights"] = np.maximum(np.rint(own["days"] - 8), 0)
    check_harmless(sites, "nights", lambda own: own["nights"] * (np.arange(3000) % 2), outcome="nights")


def test_a_confounder_that_is_partly_recorded():
    sites = wards(*[6000] * 3)
    for own in sites.values():
        own["ill"] = 1.0 * (own["risk"] > 0.3)
    check_harmless(sites, "ill", lambda own: own["ill"] * (np.arange(6000) % 4 == 0), covariates=["ill"])


def test_a_sex_that_is_filled_with_zeros():
    sites = wards(*[6000] * 3)
    for own in sites.values():
        own["male"] = 1.0 * (own["risk"] > 0.3)
    check_harmless(sites, "male", lambda own: 0 * own["male"], covariates=["male"])


def treating_the_least_sick(effect):
    sites, random = wards(*[1500] * 4), np.random.default_rng(1)
    sites["site_1"]["treated"] = 1.0 * (random.random(1500) < expit(-sites["site_1"]["risk"]))
    for own in sites.values():
        own["days"] = random.normal(10 + 3 * own["risk"] + effect * own["treated"], 2)
    return sites


def test_among_four_sites_one_may_treat_the_least_sick_if_its_effect_is_the_usual_one():
    found = run(treating_the_least_sick(2.0)).estimate
    assert not refused(found) and found.effect == found.face_value and covers(found.effect, 2.0)


def test_among_four_sites_one_may_treat_the_least_sick_once_that_is_declared():
    sites = wards(*[1500] * 4)
    sites["site_1"]["treated"] = 1.0 * (
        np.random.default_rng(1).random(1500) < expit(-sites["site_1"]["risk"])
    )
    (line,) = lines_in(refused(run(sites).estimate)["site_1"])
    found = run(sites, declaring(line)).estimate
    assert not refused(found) and covers(found.effect, true_effect(sites))


def test_so_may_it_where_the_treatment_does_nothing():
    """With no effect, nothing else tells that from swapped arms."""
    sites = treating_the_least_sick(0.0)
    (line,) = lines_in(refused(run(sites).estimate)["site_1"])
    found = run(sites, declaring(line)).estimate
    assert not refused(found) and covers(found.effect, 0.0)


def test_ones_in_an_outcome_of_several_flags():
    sites = wards(*[6000] * 3)
    for own in sites.values():
        own |= {"survived": 1 - own["died"], "moved": own["sprain"] * own["diabetes"]}
    check_harmless(
        sites, "survived", lambda own: 0 * own["died"] + 1, **BINARY | {"outcome": "survived OR moved"}
    )


def test_minus_one_for_never_among_few_values():
    sites = wards(*[3000] * 3)
    for own in sites.values():
        own["wait"] = np.where(own["treated"], np.arange(3000) % 3, 3 + np.arange(3000) % 27)

    def never(own):
        return np.where((own["wait"] > 2) & (np.arange(3000) % 10 < 7), -1, own["wait"])

    check_harmless(sites, "wait", never, treatment="wait <= 2")
