"""A modifier whose values belong to sites does not blur the other modifiers."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.study.memory import MemoryTable
from tests.combining.profiles.test_modifier_levels import by_kind, curve, network
from tests.worlds.wards import BINARY, covers, redrawn, run, ward

TRAITS = {
    "beds": lambda random, rows, at: np.full(rows, [900.0, 300.0, 150.0, 1200.0][at]),
    "wards": lambda random, rows, at: random.choice(np.array([f"w{at}{c}" for c in "abc"], object), rows),
}


@pytest.mark.parametrize("trait", TRAITS)
@pytest.mark.parametrize("seed", range(3))
def test_a_sites_own_values_do_not_widen_another_modifiers_curve(trait, seed):
    def columns(random, rows, at):
        return {"kind": 1.0 * (random.random(rows) < 0.5), "trait": TRAITS[trait](random, rows, at)}

    sites = network([8000, 6000, 5000, 9000], columns, lambda c: 0.4 * c["kind"])
    for at, site in enumerate(sites.values()):  # a risk's variance follows the modifier, unevenly by site
        site["days"] = 1.0 * (site["days"] + site["kind"] > 1.5 + 0.4 * at)
    names = {"covariates": ["age", "kind", "trait"], "modifiers": ["trait", "kind"]}
    finished = by_kind(sites, outcome_type="binary", seed=seed, **names)
    found = curve(finished)["1"]
    assert found.high - found.low < 0.06
    assert finished.estimate.heterogeneity.p_value < 1e-6


def width_at_unlike_sites(seed, draw):
    random, sites = np.random.default_rng(seed), {}
    for at, rows in enumerate(random.integers(500, 2200, 12)):
        age, lab = random.normal(random.normal(0, 0.8), 1, rows), random.lognormal(0, 0.5, rows)
        treated, died = 1.0 * (random.random((2, rows)) < expit(0.5 * age + [[-2.8], [-1.5]]))
        sites[f"site_{at}"] = {"age": age, "lab": lab, "treated": treated, "died": died}
    finished = run(sites, redrawn(draw), covariates=["age", "lab"], modifiers=["age", "lab"], **BINARY)
    return np.median([each.high - each.low for each in curve(finished, "age").values()])


@pytest.mark.parametrize("seed", [43, 58])  # of 70 networks, those whose noise grew most from pass to pass
def test_noise_in_small_unlike_sites_variances_does_not_feed_on_itself(seed):
    assert np.median([width_at_unlike_sites(seed, draw) for draw in range(7)]) < 0.35


def test_no_draw_of_the_noise_widens_a_curve_at_small_unlike_sites():
    assert all(width_at_unlike_sites(43, draw) < 0.35 for draw in range(40))


def test_families_whose_effects_have_opposite_slopes_each_get_their_own():
    sites = {f"site_{at}": ward(1500, [8, at]) for at in range(9)}
    for name in ("site_1", "site_4", "site_7"):
        sites[name]["days"] -= 0.08 * (sites[name]["age"] - 65) * sites[name]["treated"]
    finished = run(sites, modifiers=["age"])
    for name, truth in (("site_0", 2.6), ("site_1", 1.4)):
        (found,) = finished.predict(MemoryTable.of({"age": np.array([80.0])}), name)
        assert covers(found, truth) and not covers(found, 4 - truth)
