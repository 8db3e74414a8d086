"""Effects for patient profiles whose intervals still miss."""

import numpy as np

from fedeffect.study.memory import MemoryTable
from tests.combining.profiles.test_modifier_levels import network
from tests.worlds.wards import covers, known, run


def coverage(finished, profiles, effect, site=None):
    """A profile that gets no answer is not misled, and so counts as covered."""
    table = MemoryTable.of(profiles)
    truths = effect({name: table.read(name, 0, table.rows) for name in profiles})
    found = zip(finished.predict(table, site), truths, strict=True)
    return float(np.mean([interval is None or covers(interval, truth) for interval, truth in found]))


def test_a_sites_profiles_follow_a_bend_that_is_its_own():
    def bend(columns):
        return 0.5 * (columns["age"] ** 2 - 1)

    sites = network([6000] * 6, lambda _, n, at: {"at": np.full(n, at)}, lambda c: bend(c) * (c["at"] == 0))
    finished = run(sites, covariates=["age"], modifiers=["age"], features=None)
    assert coverage(finished, {"age": np.linspace(-2, 2, 41)}, bend, "site_0") > 0.8


@known("W22: a site's own sums hold no product of two modifiers")
def test_a_sites_profiles_follow_an_interaction_that_is_its_own():
    def product(columns):
        return columns["age"] * columns["x"]

    def further(random, rows, at):
        return {"at": np.full(rows, at), "x": random.normal(size=rows)}

    names = ["age", "x"]
    sites = network([6000] * 6, further, lambda columns: product(columns) * (columns["at"] == 0))
    finished = run(sites, covariates=names, modifiers=names, features=None)
    profiles = dict(zip(names, np.random.default_rng(0).uniform(-1.5, 1.5, (2, 100)), strict=True))
    assert coverage(finished, profiles, product, "site_0") > 0.8


@known("W46: the probes notice a ripple in four modifiers in only half of the studies")
def test_a_ripple_in_four_modifiers_is_mostly_covered_in_a_large_study():
    names = ["age", "x", "y", "z"]

    def ripple(columns):
        return np.prod([np.sin(3 * columns[name]) for name in names], axis=0)

    sites = network([30_000] * 2, lambda r, n, _: {name: r.normal(size=n) for name in names[1:]}, ripple)
    profiles = dict(zip(names, np.random.default_rng(0).uniform(-1, 1, (4, 200)), strict=True))
    for seed in range(10):
        finished = run(sites, covariates=names, modifiers=names, features=None, seed=seed)
        assert coverage(finished, profiles, ripple) > 0.75


@known("W46: the features have too few products of three modifiers, and what they miss is too faint to probe")
def test_an_effect_that_levels_off_in_the_sum_of_four_modifiers_is_covered():
    names = ["age", "x", "y", "z"]

    def effect(columns):
        return 0.5 * np.tanh(0.7 * sum(columns[name] for name in names))

    def covered(seed):
        sites = network(
            [30_000] * 2, lambda r, n, _: {name: r.normal(size=n) for name in names[1:]}, effect, seed
        )
        return coverage(run(sites, covariates=names, modifiers=names, features=None), profiles, effect)

    profiles = dict(zip(names, np.random.default_rng(0).uniform(-1, 1, (4, 200)), strict=True))
    assert np.mean([*map(covered, range(4))]) > 0.93
