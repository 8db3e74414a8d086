"""Curves and profiles where some kinds of patient have outcomes that vary far more than the rest's."""

import math
from dataclasses import replace
from functools import cache
from types import SimpleNamespace

import numpy as np
import pytest
from fedeffect.combining.transfer.curve import Pooled, pooled_curve

from fedeffect.messages.score.basis import UNIT
from fedeffect.scoring.score import sampled_figures
from fedeffect.study.memory import MemoryTable
from tests.estimation.pipeline.wards import run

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


def test_one_extreme_patients_flag_hardly_moves_the_squares():
    def squares(flag):
        random = np.random.default_rng(0)
        effect, flags = random.normal(0, 1, 2500), 1 * (random.random(2500) < 0.02)
        effect[0], flags[0] = 25, flag
        scored = SimpleNamespace(
            effect=effect, psi=(UNIT * np.vstack([np.ones(2500), flags])).astype(np.int16)
        )
        return sampled_figures._mix_by_squares(scored, np.ones(2500, bool))[1]

    assert abs(squares(1) - squares(0)) < 0.01


def test_a_noisy_kinds_large_effect_is_not_shrunk_by_a_ridge_that_quiet_kinds_set():
    rows, share = 30_000.0, np.r_[1.0, np.full(9, 0.1)]
    variance = np.r_[np.ones(8), 16.0]

    def sums(weights):
        mass = share[1:] * weights
        return rows * np.block([[np.array([[0.1 + mass.sum()]]), mass[None]], [mass[:, None], np.diag(mass)]])

    gram, effects = sums(np.ones(9)), np.r_[np.zeros(9), 0.12]
    pooled = Pooled(gram, gram @ effects, sums(variance), np.zeros((1, 10)), 10)
    profile = np.r_[1.0, np.zeros(8), 1.0][None]
    even = replace(pooled, noise=gram * pooled.noise[0, 0] / rows)
    loose, tight = (pooled_curve(each).at(profile) for each in (pooled, even))
    assert loose[0] > 1.2 * tight[0] and loose[1] > 1.2 * tight[1]
