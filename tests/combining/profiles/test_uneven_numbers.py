"""Profiles and Table 1, where a number has a long tail, a heap at zero or a code for a blank."""

import numpy as np
import pytest

from fedeffect.combining import prediction
from fedeffect.dictionary.model import Dictionary, Entry
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

STUDY = {"treatment": "drug", "outcome": "y", "outcome_type": "continuous", "outcome_bounds": [-15, 40]}


def studied(seed, draw, effect, rows=30_000, **options):
    random = np.random.default_rng(seed)
    x, drug = draw(random, rows), random.random(rows) < 0.5
    table = MemoryTable.of({"x": x, "drug": drug, "y": random.normal(0, 2, rows) + drug * effect(x)})
    study = parse_study(STUDY | {"covariates": ["x"], "modifiers": ["x"]})
    return run_study(study, {"site": table}, **options), x[drug]


def predicted(run, values):
    profiles = {"x": np.array(values, float)}
    return prediction.answers(run.request, run.summaries, profiles, len(values), None, run.opening)


def is_near(interval, truth):
    return abs(interval.estimate - truth) < 0.75 * (interval.high - interval.low)


def skewed(random, rows):
    return random.lognormal(2, 1.2, rows).round(1)


@pytest.mark.parametrize("seed", range(2))
def test_an_effect_that_is_linear_in_a_skewed_number_is_followed_into_its_tail(seed):
    run, _ = studied(seed, skewed, lambda x: x / 50)
    values = [10, 80, 250]
    assert all(is_near(each, x / 50) for x, each in zip(values, predicted(run, values), strict=True))


def test_a_profile_is_read_by_the_studys_dictionary():
    def sometimes_zero(random, rows):
        return random.uniform(0.3, 4, rows).round(1) * (random.random(rows) > 0.3)

    for entry in (Entry(missing=(0.0,)), Entry(blank="zero", missing=())):
        dictionary = Dictionary(columns={"x": entry})
        run, _ = studied(0, sometimes_zero, lambda x: np.where(x, 1, -3), 8000, dictionary=dictionary)
        ((zero,), (blank,)) = predicted(run, [0]), predicted(run, [np.nan])
        assert zero == blank and zero.estimate < -2


@pytest.mark.parametrize("seed", range(3))
def test_table_one_has_the_mean_of_a_count_that_is_nearly_always_zero(seed):
    def rare(random, rows):
        return np.where(random.random(rows) < 0.003, random.integers(1, 30, rows), 0)

    run, treated = studied(seed, rare, lambda x: 0, 200_000)
    (line,) = run.estimate.table_one.lines
    exact = treated.clip(line.limits.low, line.limits.high).mean()
    assert abs(line.before.treated.value - exact) < 2 * line.before.treated.margin
