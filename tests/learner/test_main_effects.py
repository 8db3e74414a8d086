"""A site adjusts for every listed covariate, even one of which the pooled fit knows nothing."""

import numpy as np
import pytest
from scipy.special import expit

from tests.worlds.bedside import linear, network, studied
from tests.worlds.wards import EXACT, run


def mean_error(estimates):
    """In the standard errors of one study, since the effect is zero."""
    return np.mean([each.effect.estimate / each.standard_error for each in estimates])


@pytest.mark.parametrize(("count", "log_odds"), [(1, 3.5), (8, 1.2)])
def test_flags_that_every_site_withholds_as_rare_are_adjusted_for(count, log_odds):
    flags = {f"rare_{at}": 0.02 for at in range(count)}

    def severity(c):
        return 0.3 * linear(c) + log_odds * sum(c[flag] for flag in flags)

    networks = [network(seed, severity, (400,) * 30, -1.2, -2.5, **flags) for seed in range(2)]
    assert abs(mean_error([studied(sites).estimate for sites in networks])) < 2


def test_a_covariate_that_confounds_only_at_small_sites_is_adjusted_for_there():
    sites = network(0, linear, (12_000,) * 6 + (400,) * 40)
    for at, columns in enumerate(list(sites.values())[6:]):
        severity = linear(columns) + (columns["pulse"] - 88) / 16
        chances = expit([severity, severity - 1.3])
        columns["treated"], columns["died"] = 1.0 * (np.random.default_rng(at).random((2, 400)) < chances)
    own = [site.own.estimate for site in studied(sites).estimate.sites if site.rows < 1000]
    assert abs(np.mean(own)) < 3 * np.std(own) / np.sqrt(len(own))


def test_flags_that_one_patient_a_site_has_are_adjusted_for():
    flags = {f"rare_{at}": 0.002 for at in range(20)}
    sites = network(0, lambda c: 4 * sum(c[flag] for flag in flags), (200,) * 40, -1.5, -3.2, **flags)
    estimates = [studied(sites, features=4, seed=seed).estimate for seed in range(8)]
    assert abs(mean_error(estimates)) < 2


def skewed_bias(seed, rows, slope, options=None, sign=1, count=3):
    """The distance from an oracle's estimate, in its standard errors, with four log-normal confounders."""
    random = np.random.default_rng(seed)
    labs = random.lognormal(0, 1, (4, rows))
    chance = expit(slope * (labs.sum(axis=0) - 6.6))
    treated, noise = random.random(rows) < chance, sign * random.normal(size=rows)
    columns = dict(zip("abcd", labs, strict=True)) | {"treated": 1.0 * treated}
    columns["days"] = labs.sum(axis=0) + noise
    sites = {f"site_{at}": {name: each[at::count] for name, each in columns.items()} for at in range(count)}
    scores = noise / (chance - 1 + treated)
    found = run(sites, options, covariates=[*"abcd"], features=None).estimate.effect.estimate
    return (found - scores.mean()) / (scores.std() / np.sqrt(rows))


@pytest.mark.parametrize(("options", "draws"), [(EXACT, 24), (None, 96)], ids=["exact", "noisy"])
def test_skewed_confounders_that_act_linearly_leave_little_bias(options, draws):
    """One draw varies by more than the limit. So there are many, each also with its errors reversed."""
    biases = [skewed_bias(seed, 1200, 0.3, options, sign) for seed in range(draws) for sign in (1, -1)]
    assert abs(np.mean(biases)) < 0.5


@pytest.mark.parametrize(("rows", "count"), [(200_000, 3), (100_000, 12)])
def test_a_skewed_confounder_leaves_little_bias_in_a_large_study(rows, count):
    """The noise has no bias, and one draw of it is larger than the limit, so it is left out."""
    assert abs(np.mean([skewed_bias(seed, rows, 0.1, EXACT, count=count) for seed in range(4)])) < 0.5


def test_a_large_study_with_skewed_confounders_is_near_the_oracle_with_noise_too():
    assert abs(np.mean([skewed_bias(seed, 100_000, 0.1, count=12) for seed in range(4)])) < 0.5


def test_a_skewed_confounder_leaves_little_bias_at_many_small_sites():
    """One draw varies by about the limit, so this takes eight. `test_open_biases` holds each to it."""
    biases = [skewed_bias(seed, 136_000, 0.1, EXACT, sign, count=40) for seed in range(4) for sign in (1, -1)]
    assert abs(np.mean(biases)) < 0.5


def test_a_patient_far_out_in_a_tail_gets_no_huge_weight():
    """Six labs act through their logs. Only such a weight puts one draw's error far above the others'."""

    def error(seed):
        random, sites = np.random.default_rng(seed), {}
        for at, rows in enumerate((4000, 2000, 2000, 1000)):
            logs = random.normal(size=(6, rows))
            treated = random.random(rows) < expit(0.3 * logs.sum(axis=0) - 1.5)
            days = random.gamma(2, 2.5 * np.exp(0.15 * logs.sum(axis=0)))
            sites[f"site_{at}"] = dict(zip("abcdef", np.exp(1.5 * logs), strict=True))
            sites[f"site_{at}"] |= {"treated": 1.0 * treated, "days": days}
        return run(sites, EXACT, covariates=[*"abcdef"]).estimate.standard_error

    errors = list(map(error, range(12)))
    assert max(errors) < 1.3 * np.median(errors), errors
