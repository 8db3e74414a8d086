"""Intervals cover one kind of patient who is unlike many others, in effect or in how much outcomes vary."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import covers, run

ROWS = 8000


def units(seed, shares, effect, spread, wards="abcdefghi"):
    """Each site has its share of patients in intensive care, who have this effect and this spread."""
    random, sites = np.random.default_rng(seed), {}
    for at, share in enumerate(shares):
        (age, error), is_odd = random.normal(size=(2, ROWS)), random.random(ROWS) < share
        unit = np.where(is_odd, "icu", random.choice([*wards], ROWS)).astype(object)
        treated = 1.0 * (random.random(ROWS) < expit(0.5 * age))
        days = np.where(is_odd, effect * treated + spread * error, error)
        sites[f"site_{at}"] = {"age": age, "unit": unit, "treated": treated, "days": days}
    return sites


def intensive_care(sites, modifiers):
    """Its point on the curve, its profile, and its profile at the first site."""
    finished = run(sites, covariates=["age", "unit"], modifiers=modifiers)
    profile = MemoryTable.of({"unit": np.array(["icu"], object), "age": np.zeros(1)})
    point = next(each.effect for each in finished.estimate.modifiers["unit"] if each.value == "icu")
    return point, finished.predict(profile)[0], finished.predict(profile, "site_0")[0]


@pytest.mark.parametrize("modifiers", [["unit"], ["unit", "age"]], ids=["alone", "with a number"])
def test_one_odd_level_among_many_alike_is_covered(modifiers):
    found = [intensive_care(units(seed, [0.08] * 4, 0.12, 1.0), modifiers) for seed in range(16)]
    assert np.sum([[covers(each, 0.12) for each in draw] for draw in found], 0).min() >= 14


def test_noisy_patients_who_are_mostly_at_one_site_get_their_whole_error():
    shares, draws = np.array([0.2, 0.01, 0.01, 0.01]), range(6)
    found = [intensive_care(units(seed, shares, 0.0, 4.0, "a"), ["unit"]) for seed in draws]
    _, network, site = np.mean([[(each.high - each.low) / 2 for each in draw] for draw in found], 0)
    oracle = 1.96 * 4.0 * np.sqrt((2 + 2 * np.exp(0.125)) / (ROWS * shares.sum()))
    assert 0.93 * oracle < network < 1.3 * oracle
    assert 0.85 * oracle < site < 1.3 * oracle
