"""Biases and widths that 0.4.0 had. Those that are marked are not mended."""

import numpy as np
from scipy.special import expit

from fedeffect.messages.learner.models import SharedModels
from tests.combining.judging.test_lacking import with_controls
from tests.learner.test_main_effects import skewed_bias
from tests.whole_studies import test_small_worlds as small
from tests.worlds.bedside import linear, network, studied, two_signs
from tests.worlds.wards import EXACT, check, covers, joined, known, redrawn, run, wards


def errors(run):
    return abs(run.estimate.effect.estimate) / run.estimate.standard_error


@known("the pooled search follows a threshold on four signs only in part")
def test_a_bedside_rule_leaves_the_estimate_centred_at_tiny_sites():
    assert errors(studied(network(0, two_signs, (150,) * 30))) < 2


def wave(c, speed=1.0):
    along = c["age"] / 3 + 1.5 * c["urea"] + c["pressure"] / 3 + c["oxygen"] + c["pulse"] / 4
    return 1.5 * np.sin(speed * along)


def test_a_wave_along_five_covariates_is_found():
    """Unadjusted, each is 14 standard errors off."""
    networks = [network(seed, lambda c: wave(c, 0.45), (3000,) * 2) for seed in range(5)]
    assert np.median([errors(studied(sites)) for sites in networks]) < 2.5


@known("no frequency that is surveyed comes near so quick a wave along so many covariates")
def test_a_shape_beyond_the_search_is_covered():
    assert covers(studied(network(0, wave, (3000,) * 2)).estimate.effect, 0)


def test_rare_flags_that_point_both_ways_are_adjusted_for():
    flags = {f"rare_{at}": 0.01 for at in range(30)}

    def severity(c):
        return 1.5 * sum((-1) ** at * c[flag] for at, flag in enumerate(flags))

    assert errors(studied(network(0, severity, (200,) * 40, -1.0, -2.2, **flags), features=4)) < 2


def test_a_bar_is_found_at_sites_of_a_hundred_rows():
    """Of 72 draws, 69 covered."""
    networks = [small.network((100,) * 10, small.barring("band", 0), seed) for seed in range(24)]
    effects = [run(sites, **small.STUDY).estimate.effect for sites in networks]
    assert sum(map(covers, effects, (joined(sites)["effect"].mean() for sites in networks))) >= 21


def test_a_skewed_confounder_leaves_little_bias_at_tiny_sites():
    assert abs(np.mean([skewed_bias(seed, 3000, 0.1, EXACT, count=20) for seed in range(6)])) < 0.5


def test_a_skewed_confounder_leaves_studies_of_many_small_sites_near_the_oracle():
    """Over eight draws of the noise it is 0.30, and single draws gave 0.09 to 0.55."""
    gaps = [
        skewed_bias(seed, 136_000, 0.1, redrawn(draw), count=40) for seed in range(4) for draw in range(4)
    ]
    assert np.sqrt(np.mean(np.square(gaps))) < 0.45


def test_no_draw_of_costs_that_are_mostly_zero_makes_a_flat_curve_twice_as_wide():
    def width(seed):
        sites, random = wards(*[4000] * 4, seed=seed), np.random.default_rng(seed)
        for own in sites.values():
            has_cost = random.random(4000) < expit(np.log(0.3 / 0.7) + 0.5 * own["risk"])
            own["days"] = (has_cost * random.lognormal(8, 1, 4000)).round()
        found = run(sites, modifiers=["age", "diabetes"], features=None).estimate
        curve = np.median([point.effect.high - point.effect.low for point in found.modifiers["age"]])
        return curve, curve / (found.effect.high - found.effect.low)

    widths = np.array([*map(width, range(100))])
    too_wide, beside_headline = np.count_nonzero(widths >= 2 * np.median(widths[:9], axis=0), axis=0)
    assert beside_headline == 0
    assert (
        too_wide <= 2
    )  # in seed 13 it rightly allows for 24 costs that the bounds cut, as the headline does


def test_negative_controls_allow_for_a_covariate_that_is_blank_only_in_the_cohort():
    assert check(with_controls(below=80), "negative_controls").verdict == "pass"


def test_a_rare_treatment_with_a_smooth_chance_has_no_empty_arm():
    for seed in range(12):
        sites = network(seed, lambda c: (c["age"] - 70) / 12, (700,) * 4, treats=-3.4)
        assert not any("nobody like" in warning for warning in studied(sites, features=4).estimate.warnings)


@known("the seed keys the noise, which is a fifth of the sampling error or more")
def test_another_seed_hardly_moves_a_small_study():
    sites = network(0, linear, (150,) * 6)
    estimates = [studied(sites, seed=seed, features=4).estimate for seed in range(6)]
    assert np.ptp([each.effect.estimate for each in estimates]) < 0.3 * estimates[0].standard_error


@known("each site's floor on the variance, and its noise, allow for one more event")
def test_a_rare_outcome_has_an_interval_near_the_oracles():
    networks = [network(seed, lambda c: 0 * c["age"], (500,) * 12, harms=-6.5) for seed in range(3)]
    effects = [studied(sites, features=4).estimate.effect for sites in networks]
    assert np.mean([each.high - each.low for each in effects]) < 1.3 * 3.92 * np.sqrt(4 * expit(-6.5) / 6000)


def test_fourier_features_adjust_for_confounding_by_default():
    models = SharedModels.of(studied(network(0, linear, (2000,) * 2)).request)
    assert np.count_nonzero(models.balance[len(models.terms) :]) > 1000
