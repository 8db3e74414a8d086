"""Intervals for profiles and for sites that are known to cover too seldom. See docs/known-issues.md."""

import numpy as np

from fedeffect.study.memory import MemoryTable
from tests.combining.profiles.test_modifier_levels import (
    by_kind,
    kinds,
    network,
    predicted,
)
from tests.worlds.wards import covers, entry, known, redrawn, run, wards


def placed(random, rows, at):
    return {"site": np.full(rows, at)}


def ripple_coverage(rows, seed=7, speed=3):
    def ripple(columns):
        return np.sin(speed * columns["age"]) * np.sin(speed * columns["y"]) * np.sin(speed * columns["z"])

    sites = network(
        [rows] * 2, lambda r, n, at: dict(zip("yz", r.normal(size=(2, n)), strict=True)), ripple, seed
    )
    names = ["age", "y", "z"]
    profiles = MemoryTable.of(
        dict(zip(names, np.random.default_rng(0).uniform(-1, 1, (3, 200)), strict=True))
    )
    found = run(sites, covariates=names, modifiers=names).predict(profiles)
    truths = ripple({name: profiles.read(name, 0, 200) for name in names})
    return np.mean(list(map(covers, found, truths)))


def test_a_ripple_in_three_modifiers_is_covered():
    assert ripple_coverage(6000) > 0.9


def test_a_slow_ripple_in_three_modifiers_is_covered_in_every_study():
    assert min(ripple_coverage(6000, seed, speed=2) for seed in range(4)) > 0.8


@known("W16: the ripple is quicker than the waves that so few rows can probe")
def test_a_quick_ripple_in_three_modifiers_is_covered():
    assert np.mean([ripple_coverage(6000, seed, speed=4) for seed in range(3)]) > 0.9


def test_a_ripple_in_three_modifiers_is_mostly_covered_in_a_large_study():
    """It is 0.92 on average over studies, and 0.29 without the grids of three."""
    assert np.median([ripple_coverage(30_000, seed) for seed in range(7, 12)]) > 0.75


@known("W21: one small site cannot show that it differs by a standard error or two")
def test_a_lone_odd_site_is_covered_by_its_borrowed_interval():
    def is_covered(odd, draw):
        sites = network([400] * 4 + [4000] * 8, placed, lambda c: 0.15 * (c["site"] == odd))
        estimate = run(sites, redrawn(draw), covariates=["age"]).estimate
        return covers(entry(estimate, f"site_{odd}").borrowed, 0.15)

    assert sum(is_covered(odd, draw) for odd in range(4) for draw in range(4)) >= 15  # which is 93%


@known("W23: nothing shows the effect at a site that is unlike all that answered")
def test_the_whole_networks_range_covers_an_unlike_absent_site():
    sites = network([2000] * 4, placed, lambda c: 0.0)
    found = run(sites, {"absent": {"unlike": 2000}}, covariates=["age"]).estimate.whole_network
    assert covers(found, 0.2 * 2.0)


def test_idle_categories_do_not_widen_the_profiles_of_flags_that_add_up():
    flags, idle = ["kind", "other"], {"age": [0], "payer": ["k00"], "ward": ["k00"], "region": ["k00"]}

    def draw(random, rows, at):
        levels = {name: kinds(*[1] * 7)(random, rows, at)["kind"] for name in [*idle][1:]}
        return levels | {name: 1.0 * (random.random(rows) < 0.2) for name in flags}

    sites, names = network([20_000] * 4, draw, lambda c: 0.3 * (c["kind"] + c["other"])), [*flags, *idle]
    few, many = (
        predicted(by_kind(sites, covariates=names, modifiers=each), kind=[1], other=[1], **idle)[0]
        for each in (flags, names)
    )
    assert many.high - many.low < 3 * (few.high - few.low)


def test_a_subgroup_that_no_site_can_release_does_not_widen_other_profiles():
    def widening(seed):
        sites, random = wards(3000, 900, 1500, seed=seed), np.random.default_rng(seed)
        for columns in sites.values():
            columns["treated"], columns["copd"] = 1.0 * (
                random.random((2, len(columns["age"]))) < [[0.04], [0.07]]
            )
            columns["days"] = random.normal(3, 1, len(columns["age"]))
        profile = MemoryTable.of({"age": np.array([65.0]), "diabetes": np.zeros(1), "copd": np.zeros(1)})
        studies = {}, {"subgroups": {"lungs": "copd = 1"}}
        plain, found = (
            run(sites, modifiers=["age", "diabetes"], **each).predict(profile)[0] for each in studies
        )
        return (found.high - found.low) / (plain.high - plain.low)

    assert np.median([*map(widening, range(5))]) < 1.5


def test_a_small_subgroups_effect_does_not_pass_for_a_modifiers():
    def is_covered(seed):
        sites, random = wards(*[1500] * 12, seed=seed), np.random.default_rng(seed)
        for columns in sites.values():
            diabetes, treated, copd = 1.0 * (random.random((3, 1500)) < [[0.1], [0.04], [0.7]])
            columns |= {"diabetes": diabetes, "treated": treated, "copd": copd * diabetes}
            columns["days"] = random.normal(3, 1, 1500) + 2 * columns["copd"] * treated
        profile = MemoryTable.of({"age": np.array([65.0]), "diabetes": np.ones(1), "copd": np.zeros(1)})
        finished = run(sites, modifiers=["age", "diabetes"], subgroups={"lungs": "copd = 1"})
        inside = MemoryTable.of({"age": np.array([65.0]), "diabetes": np.ones(1), "copd": np.ones(1)})
        return covers(finished.predict(profile)[0], 0), covers(finished.predict(inside)[0], 2)

    covered = np.mean([is_covered(seed) for seed in range(30)], axis=0)
    assert covered.mean() >= 0.9 and covered.min() > 0.8
