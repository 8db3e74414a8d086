"""Profiles beside a step in the effect (W15)."""

import numpy as np
import pytest

from fedeffect.study.memory import MemoryTable
from tests.combining.profiles.test_modifier_levels import network
from tests.worlds.wards import known, run

BESIDE = np.linspace(0.305, 0.695, 40)
AWAY = np.linspace(-1.5, 0.0, 20)


def step(columns):
    return 0.6 * (columns["age"] > 0.5)


def with_lab(random, rows, at):
    return {"lab": np.where(random.random(rows) < 0.1, np.nan, random.normal(size=rows))}


def judged(finished, ages, effect, site=None):
    """The coverage and the mean width."""
    table = MemoryTable.of({"age": ages, "lab": np.zeros(len(ages))})
    low, high = np.array([(each.low, each.high) for each in finished.predict(table, site)]).T
    truths = effect({name: np.asarray(table.read(name, 0, table.rows)) for name in ("age", "lab")})
    return np.mean((low < truths) & (truths < high)), np.mean(high - low)


def studied(rows, effect, seed):
    sites = network([rows // 2] * 2, with_lab, effect, seed)
    return run(sites, covariates=["age", "lab"], modifiers=["age", "lab"], features=None)


def test_profiles_beside_a_step_are_covered():
    assert np.mean([judged(studied(12_000, step, seed), BESIDE, step)[0] for seed in range(12)]) > 0.88


@known("W15: so few rows hardly tell a step from a slope")
def test_profiles_beside_a_faint_step_are_covered():
    assert np.mean([judged(studied(1500, step, seed), BESIDE, step)[0] for seed in range(20)]) > 0.93


@pytest.mark.parametrize("site", [None, "site_0"])
def test_a_step_that_is_plain_is_covered_and_does_not_widen_the_profiles_away_from_it(site):
    finished = studied(80_000, step, 0)
    assert judged(finished, BESIDE, step, site)[0] > 0.95
    covered, width = judged(finished, AWAY, step, site)
    assert covered > 0.9 and width < (0.2 if site else 0.14)


def test_a_blank_is_on_neither_side_of_a_step():
    def in_lab(columns):
        return 0.8 * (columns["lab"] > -0.5)

    (found,) = studied(60_000, in_lab, 1).predict(
        MemoryTable.of({"age": np.zeros(1), "lab": np.full(1, np.nan)})
    )
    assert found.low < 0 < found.high < 0.25
