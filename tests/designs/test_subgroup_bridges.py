"""In a study with proxies, each subgroup has bridges of its own (W53)."""

import numpy as np
import pytest

from tests.worlds.hidden import Hidden, run
from tests.worlds.wards import covers


def with_frail_patients(sizes, seed=0, adjusted=True, share=0.1):
    """In the frail, the hidden confounder acts the other way on both the treatment and the outcome."""
    world, rng = Hidden(sizes=sizes), np.random.default_rng([1, seed] if seed else 1)
    sites = world.draw(seed)
    for columns in sites.values():
        columns["frail"] = rng.random(len(columns["a"])) < share
        sign = np.where(columns["frail"], -1, 1)
        treated = (columns["a"] > 0) ^ columns["frail"]
        columns |= {"y": sign * (columns["y"] - columns["a"]) + treated, "a": treated}
    covariates = ["x0", "x1", "x2", "sex", *["frail"] * adjusted]
    study = world.study(covariates=covariates, subgroups={"weak": "frail = 1"}, modifiers=["x0"])
    return run(study, sites).estimate, world.effect


@pytest.mark.parametrize(
    ("sizes", "adjusted"),
    [((5000,) * 4, True), ((5000,) * 4, False), ((500,) * 30, True)],
    ids=["4", "unlisted", "30"],
)
def test_a_small_subgroup_may_be_confounded_in_its_own_way(sizes, adjusted):
    estimate, truth = with_frail_patients(sizes, adjusted=adjusted)
    found = estimate.subgroups["weak"]
    assert covers(found, truth) and found.high - found.low < 1 and found.rows > 0.09 * sum(sizes)


def test_a_subgroup_that_is_too_small_for_bridges_is_withheld_with_the_cause():
    estimate, _ = with_frail_patients((3000,) * 2, share=0.012)
    assert estimate.subgroups["weak"].estimate is None
    assert any("subgroups.weak has no effect" in each and "proxies" in each for each in estimate.warnings)
    assert all(point.effect for point in estimate.modifiers["x0"])


def test_a_subgroup_of_everyone_keeps_the_cohorts_bridges():
    world = Hidden(sizes=(3000,) * 2)
    estimate = run(world.study(subgroups={"all": "x0 > -100"}), world.draw(0)).estimate
    assert estimate.subgroups["all"].estimate == pytest.approx(estimate.effect.estimate)
