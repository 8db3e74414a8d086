"""Curves and profiles where some kinds of patient have outcomes that vary far more than the rest's."""

import math
from functools import cache

import numpy as np
import pytest

from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import BINARY, known, redrawn, run

ROWS, SITES, SHARE = 6000, 4, 0.08
IN_ICU = MemoryTable.of({"icu": np.ones(1)})
OUTCOMES = {
    "costs": (2000.0, 10000.0, lambda random, mean: mean * random.gamma(1.5, 1 / 1.5, len(mean))),
    "even": (2000.0, 10000.0, lambda random, mean: mean + random.normal(0, 1700, len(mean))),
    "events": (0.02, 0.4, lambda random, mean: 1.0 * (random.random(len(mean)) < mean)),
}


@cache
def finished(kind, seed, modifiers=("icu",)):
    """A trial of a drug that does nothing, and the standard error of the difference in intensive care."""
    random, (usual, costly, draw), sites = np.random.default_rng(seed), OUTCOMES[kind], {}
    for at in range(SITES):
        icu = 1.0 * (random.random(ROWS) < SHARE)
        sites[f"site_{at}"] = {
            "icu": icu,
            "age": random.normal(65, 10, ROWS),
            "drug": 1.0 * (random.random(ROWS) < 0.5),
            "y": draw(random, usual + (costly - usual) * icu),
        }
    inside = np.concatenate([site["y"][site["icu"] == 1] for site in sites.values()])
    study = {"treatment": "drug", "outcome": "y", "covariates": ["age", "icu"], "modifiers": [*modifiers]}
    study["outcome_type"] = "binary" if kind == "events" else "continuous"
    return run(sites, **study), 2 * inside.std() / math.sqrt(len(inside))


def stated_error(found):
    return (found.high - found.low) / 3.92


@pytest.mark.parametrize("kind", ["costs", "events"])
def test_a_noisy_kinds_interval_is_as_wide_as_its_own_patients_make_it(kind):
    ratios = []
    for seed in range(3):
        study, error = finished(kind, seed)
        found = [study.estimate.modifiers["icu"][-1].effect, study.predict(IN_ICU)[0]]
        ratios.append([stated_error(each) / error for each in found])
    assert (np.mean(ratios, 0) > 0.85).all() and (np.mean(ratios, 0) < 1.5).all()


def test_a_site_does_not_take_the_noise_in_such_patients_for_an_effect_of_its_own():
    studies = [finished("costs", seed)[0] for seed in range(6)]
    found = [study.predict(IN_ICU, f"site_{at}")[0] for study in studies for at in range(SITES)]
    assert math.sqrt(np.mean([(each.estimate / stated_error(each)) ** 2 for each in found])) < 1.3


def test_such_patients_are_no_sign_that_the_effect_varies():
    tests = [finished("costs", seed, ("icu", "age"))[0].estimate.heterogeneity for seed in range(6)]
    assert sum(test.statistic for test in tests) < 1.3 * sum(test.degrees_of_freedom for test in tests)


def test_an_even_spread_is_not_widened():
    study, error = finished("even", 0)
    assert stated_error(study.estimate.modifiers["icu"][-1].effect) < 1.2 * error


def test_the_search_does_not_fit_the_noise_in_such_patients():
    random, names, sites, errors = np.random.default_rng(0), [f"x{at}" for at in range(5)], {}, []
    for rows in (24_000, 16_000, 8000, 4000):
        site = dict(zip(names, random.normal(size=(5, rows)), strict=True))
        site |= {"icu": 1.0 * (random.random(rows) < 0.04), "treated": 1.0 * (random.random(rows) < 0.5)}
        mean = 2000 + 12000 * site["icu"]
        sites[f"site_{rows}"] = site | {"days": (days := OUTCOMES["costs"][2](random, mean))}
        errors += [*(days - mean)]
    found = run(sites, covariates=[*names, "icu"], features=None).estimate
    assert found.standard_error < 1.15 * 2 * np.std(errors) / math.sqrt(len(errors))


def care_homes_and_households(seed, rows=10_000):
    """A tenth live in homes of 50, and the rest in pairs. Clusters are treated whole, and differ in risk."""
    random, places = np.random.default_rng(seed), np.arange(rows)
    in_care = places < rows // 10
    home = np.where(in_care, places // 50, rows + places // 2)
    treated, risk = (random.random(2 * rows) < 0.5)[home], random.uniform(0.1, 0.6, 2 * rows)[home]
    died = random.random(rows) < risk - 0.05 * treated
    return {"in_care": 1.0 * in_care, "home": 1.0 * home, "treated": 1.0 * treated, "died": 1.0 * died}


@known("W95: the curves' squared errors are summed over patients, so all levels share one design effect")
def test_a_level_whose_clusters_are_large_is_about_as_wide_as_its_subgroup():
    sites = {f"site_{at}": care_homes_and_households(at) for at in range(4)}
    study = {"covariates": ["in_care"], "modifiers": ["in_care"], "subgroups": {"care": "in_care = 1"}}
    curves, subgroups = [], []
    for draw in range(8):
        found = run(sites, redrawn(draw), **BINARY, **study, cluster="home").estimate
        curves += [
            each.effect.high - each.effect.low for each in found.modifiers["in_care"] if each.value == "1"
        ]
        subgroups.append(found.subgroups["care"].high - found.subgroups["care"].low)
    assert np.mean(curves) > 0.75 * np.mean(subgroups)
