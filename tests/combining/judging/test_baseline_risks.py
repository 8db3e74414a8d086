"""Hospitals whose risks differ for like patients, and whose effects agree on some ordinary scale."""

from functools import cache
from itertools import product

import numpy as np
import pytest
from scipy.special import expit, logit

from tests.combining.judging.test_site_apart import apart
from tests.worlds.wards import BINARY, covers, entry, joined, run

ROWS = 30_000
SCALES = {
    "odds ratio": lambda risk: expit(logit(risk) - 0.7),
    "risk ratio": lambda risk: risk / 2,
    "difference": lambda risk: risk + 0.03,
}
ONE_RISKIER = (0.15, 0.05, 0.05, 0.05, 0.05, 0.05)
VARIED = (0.06, 0.03, 0.04, 0.05, 0.07, 0.09, 0.12, 0.16)


def hospitals(baselines, scale, seed=0):
    sites = {}
    for at, baseline in enumerate(baselines):
        random = np.random.default_rng([seed, at])
        score = random.normal(size=ROWS)
        treated = random.random(ROWS) < expit(0.3 * score)
        untreated = expit(logit(baseline) + 0.5 * score)
        risk = SCALES[scale](untreated)
        sites[f"site_{at}"] = {
            "score": score,
            "treated": 1.0 * treated,
            "died": 1.0 * (random.random(ROWS) < np.where(treated, risk, untreated)),
            "effect": risk - untreated,
        }
    return sites


def estimate(sites):
    return run(sites, **BINARY, covariates=["score"]).estimate


def discordant(found):
    return [site.site for site in found.sites if site.status == "discordant"]


@pytest.mark.parametrize("scale", SCALES)
@pytest.mark.parametrize("baselines", [ONE_RISKIER, ONE_RISKIER[:3], (0.1, 0.3, 0.3, 0.3, 0.3), VARIED])
def test_sites_that_agree_on_any_scale_are_taken_at_face_value(baselines, scale):
    found = estimate(hospitals(baselines, scale))
    assert {site.status for site in found.sites} == {"included"}
    assert not apart(found) and found.effect == found.face_value


@pytest.mark.parametrize("seed", range(3))
def test_the_spread_of_baseline_risks_does_not_hide_a_site_with_shuffled_arms(seed):
    sites = hospitals(VARIED, "odds ratio", seed)
    sites["site_0"]["treated"] = sites["site_0"]["treated"][::-1]
    assert discordant(estimate(sites)) == ["site_0"]


def test_a_high_risk_does_not_excuse_swapped_arms():
    sites = hospitals(ONE_RISKIER, "odds ratio")
    sites["site_0"]["treated"] = 1 - sites["site_0"]["treated"]
    assert discordant(estimate(sites)) == ["site_0"]


def test_a_small_site_borrows_the_effect_that_goes_with_its_own_risk():
    """The usual site's effect is 0.07 from this one's."""
    covered, errors, widths = [], [], []
    for seed in range(16):
        sites = hospitals((0.2, *VARIED), "risk ratio", seed)
        sites["site_0"] = {name: values[:1500] for name, values in sites["site_0"].items()}
        small = entry(estimate(sites), "site_0")
        truth = sites["site_0"]["effect"].mean()
        covered.append(covers(small.borrowed, truth))
        errors.append(small.borrowed.estimate - truth)
        widths.append((small.borrowed.high - small.borrowed.low) / (small.own.high - small.own.low))
    assert sum(covered) >= 12 and abs(np.mean(errors)) < 0.012 and np.mean(widths) < 0.8


def swapped(site):
    return site | {"treated": 1 - site["treated"]}


@cache
def with_a_replaced_site(others, scale, seed):
    """The estimate, the true effect, and whether each figure covers that."""
    sites = hospitals((0.17, *others), scale, seed)
    for site in sites.values():
        site["male"] = np.arange(ROWS) % 2.0
    truth = joined(sites)["effect"].mean()
    untreated = estimate(sites).arms.control.outcome.estimate
    sites["site_0"] = swapped(sites["site_0"])
    asked = {"covariates": ["score", "male"], "modifiers": ["male"], "subgroups": {"men": "male = 1"}}
    found = run(sites, **BINARY, **asked).estimate
    assert discordant(found) == ["site_0"] and covers(found.arms.control.outcome, untreated)
    effects = found.effect, found.consensus, found.subgroups["men"], found.estimands.equal_hospitals
    effects += tuple(at.effect for at in found.modifiers["male"])
    return found, truth, [covers(each, truth) for each in effects]


@pytest.mark.parametrize("scale", SCALES)
@pytest.mark.parametrize("others", [ONE_RISKIER[1:], VARIED], ids=["alike", "varied"])
def test_every_figure_holds_for_a_replaced_sites_own_risk(others, scale):
    draws = [with_a_replaced_site(others, scale, seed) for seed in range(4)]
    assert np.sum([covered for _, _, covered in draws], axis=0).min() >= 3
    if scale != "difference" or others == VARIED:  # sites of one risk cannot show the scale
        are_near = [
            found.effect.estimate == pytest.approx(truth, abs=0.003)
            and found.subgroups["men"].estimate == pytest.approx(truth, abs=0.005)
            and found.modifiers["male"][1].effect.estimate == pytest.approx(truth, abs=0.005)
            for found, truth, _ in draws
        ]
        assert sum(are_near) >= 3


def test_over_thirty_draws_each_of_those_figures_covers_nine_times_in_ten():
    worlds = product((ONE_RISKIER[1:], VARIED), SCALES, range(5))
    assert np.mean([with_a_replaced_site(*world)[2] for world in worlds], axis=0).min() >= 0.9


def test_a_replaced_site_keeps_a_risk_that_is_seven_times_the_others():
    sites = hospitals((0.35, *ONE_RISKIER[1:]), "odds ratio")
    found = estimate(sites | {"site_0": swapped(sites["site_0"])})
    assert found.effect.estimate == pytest.approx(joined(sites)["effect"].mean(), abs=0.005)


def with_costs(prices):
    """The treatment saves a fifth of every cost."""
    sites = {}
    for at, price in enumerate(prices):
        random = np.random.default_rng([1, at])
        score = random.normal(size=10_000)
        treated = 1.0 * (random.random(10_000) < expit(0.3 * score))
        mean = 5000 * price * np.exp(0.4 * score)
        cost = mean * (1 - treated / 5) * random.gamma(3, 1 / 3, 10_000)
        sites[f"site_{at}"] = {"score": score, "treated": treated, "cost": cost, "effect": -mean / 5}
    return sites


@pytest.mark.parametrize("prices", [(2.2, 1, 1, 1, 1, 1), (2.2, 1, 1), (0.5, 1, 1.1, 0.9, 1.3, 1)], ids=str)
def test_costs_that_fall_by_one_share_agree(prices):
    sites = with_costs(prices)
    found = run(sites, outcome="cost", covariates=["score"]).estimate
    assert {site.status for site in found.sites} == {"included"} and found.effect == found.face_value
    assert covers(found.effect, joined(sites)["effect"].mean())


def test_a_replaced_site_keeps_its_own_prices():
    sites = with_costs((2.2, 1, 1, 1, 1, 1))
    truth = joined(sites)["effect"].mean()
    found = run(sites | {"site_0": swapped(sites["site_0"])}, outcome="cost", covariates=["score"]).estimate
    assert discordant(found) == ["site_0"] and covers(found.consensus, truth)
    assert found.effect.estimate == pytest.approx(truth, rel=0.06)
