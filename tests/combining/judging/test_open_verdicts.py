"""Sites that are wrongly kept or left out, and results that depend on which sites were up."""

import numpy as np
import pytest
from scipy.special import expit

from tests.cohort.vetting.test_coding import refused
from tests.combining.judging.test_site_apart import apart
from tests.worlds.wards import BINARY, covers, entry, known, run, wards


def test_small_sites_at_which_truly_nobody_has_a_flag_are_not_set_aside():
    for seed in range(20):
        random, rows, sites = np.random.default_rng(seed), 2000, {}
        for at in range(6):
            age = random.normal(65, 12, rows).round()
            old, transplant = (age - 65) / 12, 1.0 * (random.random(rows) < 0.15 * (at < 3))
            treated = 1.0 * (random.random(rows) < expit(0.5 * old + 1.5 * transplant))
            died = 1.0 * (random.random(rows) < expit(0.7 * old + 1.4 * transplant - 0.5 * treated - 1.5))
            sites[f"s{at}"] = {"treated": treated, "died": died, "age": age, "transplant": transplant}
        assert not refused(run(sites, **BINARY, covariates=["age", "transplant"]).estimate)


@pytest.mark.parametrize(
    ("rows", "is_a_trial"),
    [(150, False), (3000, True)],
    ids=["small", "a trial"],
)
def test_a_site_with_swapped_arms_is_left_out_or_allowed_for(rows, is_a_trial):
    for seed in range(6):
        sites, random = wards(*[rows] * 3, seed=seed), np.random.default_rng(seed)
        for own in sites.values() if is_a_trial else ():
            own["treated"] = 1.0 * (random.random(rows) < 0.5)
            own["days"] = random.normal(3 * own["risk"] + 2 * own["treated"], 2)
        sites["site_1"]["treated"] = 1 - sites["site_1"]["treated"]
        estimate = run(sites).estimate
        assert entry(estimate, "site_1").status != "included" or covers(estimate.effect, 2), estimate.effect


def test_a_small_site_with_swapped_arms_is_seldom_missed():
    misses = 0
    unnamed = 0
    for seed in range(24):
        sites = wards(150, 150, 150, seed=seed)
        sites["site_1"]["treated"] = 1 - sites["site_1"]["treated"]
        estimate = run(sites).estimate
        if entry(estimate, "site_1").status == "included":
            unnamed += "site_1" not in apart(estimate)
            misses += not covers(estimate.effect, 2)
    assert unnamed <= 2
    assert misses <= 4  # the other sites' interval is one of 95%


@known("the rounds that fit the models go on without a site that is down")
def test_the_estimate_is_the_same_whichever_sites_were_up_for_planning():
    sites = wards(1500, 1500, 1500)
    late, prompt = (run(sites, options).estimate for options in ({"late": ["site_2"]}, None))
    assert late.effect == prompt.effect
