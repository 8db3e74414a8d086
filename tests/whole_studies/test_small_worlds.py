"""Seeded worlds of a few kinds of patient, with exact effects, and with chances of 0 and 1 among them."""

import numpy as np
import pytest
from scipy.special import expit

from tests.worlds.wards import EXACT, check, joined, known, redrawn, run

STUDY = {
    "outcome": "y",
    "outcome_type": "binary",
    "covariates": ["age", "egfr", "frail", "ward"],
    "features": None,
}
RULES = {
    "threshold": lambda c: c["egfr"] < 35,
    "few": lambda c: c["age"] > 87,
    "band": lambda c: (c["egfr"] > 50) & (c["egfr"] < 70),
    "level": lambda c: c["ward"] == "c",
    "combination": lambda c: (c["age"] > 65) & (c["frail"] == 1),
    "either": lambda c: (c["ward"] == "d") | (c["egfr"] > 100),
    "sum": lambda c: c["age"] - 0.4 * c["egfr"] > 55,
}


def patients(rows, random):
    return {
        "age": np.rint(random.normal(65, 12, rows)),
        "egfr": random.integers(8, 111, rows) * 1.0,
        "frail": (random.random(rows) < 0.4) * 1.0,
        "ward": random.choice(np.array(list("abcd"), object), rows, p=[0.4, 0.3, 0.2, 0.1]),
    }


def network(sizes, law, seed, spread=None):
    """`law` gives each patient's propensity and mean outcome in either arm."""
    sites = {}
    for at, rows in enumerate(sizes):
        random = np.random.default_rng([seed, at])
        columns = patients(rows, random)
        chance, *means = law(columns)
        treated = random.random(rows) < chance
        mean = np.where(treated, means[1], means[0])
        outcome = random.normal(mean, spread) if spread else random.random(rows) < mean
        truth = {"chance": chance, "effect": means[1] - means[0]}
        sites[f"site_{at}"] = columns | truth | {"treated": treated * 1.0, "y": outcome * 1.0}
    return sites


def clusters(seed, chances):
    """Eight kinds of patient, each with its own chance of treatment and risk, often none or certain."""
    random = np.random.default_rng(seed)
    chance = random.choice(chances, 8)
    chance[:2] = 0.5
    control = random.choice([0, 0, 1e-3, 0.02, 0.3, 0.5, 0.9, 1], 8)
    control[:2] = random.uniform(0.3, 0.7, 2)
    treated = np.where((control == 1) & (random.random(8) < 0.5), 1, control * random.uniform(0.6, 0.9))

    def law(columns):
        kind = 2 * np.searchsorted(list("abcd"), columns["ward"].astype(str)) + columns["frail"].astype(int)
        return chance[kind], control[kind], treated[kind]

    return law


def barring(rule, arm, exceptions=0.0):
    """The treatment helps, but would harm those whom the rule keeps in one arm."""

    def law(columns):
        off_support, risk = RULES[rule](columns), 0.2 + 0.002 * (columns["age"] - 65)
        chance = np.where(off_support, abs(arm - exceptions), expit(0.03 * (columns["age"] - 65)))
        return chance, risk, risk + np.where(off_support, 0.4, -0.04)

    return law


def miss(interval, truth):
    """In the standard errors that the interval implies."""
    return 1.96 * abs(interval.estimate - truth) / ((interval.high - interval.low) / 2)


def tilted(sites, tilt):
    rows = joined(sites)
    return np.average(rows["effect"], weights=tilt(rows["chance"]))


SIZES = [(300,) * 6, (2500,) * 3, (9000,) * 2, (30000,)]


@pytest.mark.parametrize("seed", range(12))
def test_clusters_of_risk_and_structural_zeros_give_the_right_effect(seed):
    sites = network(SIZES[seed % 4], clusters(seed, [0.1, 0.3, 0.5, 0.8]), seed)
    estimate = run(sites, **STUDY).estimate
    assert miss(estimate.effect, tilted(sites, np.ones_like)) < 3
    # Sites of 300 rows may miss a cluster, and then rightly allow for it.
    allowed = 2 * estimate.bias_allowance * (SIZES[seed % 4][0] < 1000)
    assert estimate.effect.high - estimate.effect.low - allowed < 8 / np.sqrt(estimate.rows)
    assert estimate.bias_allowance < 4 * estimate.standard_error
    assert check(estimate, "model_fit").value > -10 / min(SIZES[seed % 4])  # what a few idle terms cost


@pytest.mark.parametrize("seed", range(12))
def test_separation_in_both_models_gives_the_right_effect_for_every_population(seed):
    sites = network(SIZES[seed % 4], clusters(seed, [0, 0, 0.3, 0.5, 1]), seed)
    estimate = run(sites, **STUDY).estimate
    assert miss(estimate.effect, tilted(sites, np.ones_like)) < 3
    assert miss(estimate.estimands.treated, tilted(sites, lambda e: e)) < 3
    overlap = estimate.estimands.overlap
    assert miss(overlap, tilted(sites, lambda e: e * (1 - e))) < 3
    exact = run(sites, EXACT, **STUDY).estimate.estimands.overlap
    assert exact.high - exact.low < 11 / np.sqrt(estimate.rows)
    again = [run(sites, **STUDY, seed=seed).estimate.estimands.overlap for seed in (1, 2)]
    assert all(miss(each, tilted(sites, lambda e: e * (1 - e))) < 3 for each in again)
    usual = np.median([each.high - each.low for each in (overlap, *again)])
    assert usual < min(12 / np.sqrt(estimate.rows), 3 * (exact.high - exact.low))


@known("P42: noise in the balancing reaches the overlap population")
def test_no_draw_of_the_noise_doubles_the_overlap_interval_where_most_patients_have_no_choice():
    sites = network(SIZES[1], clusters(9, [0, 0, 0.3, 0.5, 1]), 9)
    for draw in range(80):
        estimate = run(sites, redrawn(draw), **STUDY).estimate
        overlap = estimate.estimands.overlap
        assert overlap.high - overlap.low < 12 / np.sqrt(estimate.rows)


def test_terms_that_separate_the_arms_stay_in_the_model_whatever_the_noise():
    sites = network(SIZES[1], clusters(9, [0, 0, 0.3, 0.5, 1]), 9)
    for seed in range(20):
        assert miss(run(sites, **STUDY, seed=seed).estimate.effect, tilted(sites, np.ones_like)) < 3


@pytest.mark.parametrize(("rule", "arm"), [(rule, at % 2) for at, rule in enumerate(RULES)])
def test_intervals_hold_the_effect_of_patients_whom_one_arm_lacks(rule, arm):
    sites = network((5000,) * 3, barring(rule, arm), 1)
    estimate, rows = run(sites, **STUDY, subgroups={"old": "age >= 60"}).estimate, joined(sites)
    assert estimate.effect.low < rows["effect"].mean() < estimate.effect.high
    assert (
        estimate.subgroups["old"].low
        < rows["effect"][rows["age"] >= 60].mean()
        < estimate.subgroups["old"].high
    )
    assert miss(estimate.estimands.overlap, -0.04) < 3
    seeds = range(1, 41 if rule == "band" else 5)  # there a third of the draws are over the limit
    again = (run(sites, **STUDY, subgroups={"old": "age >= 60"}, seed=seed).estimate for seed in seeds)
    overlaps = [each.estimands.overlap for each in (estimate, *again)]
    widths = [each.high - each.low for each in overlaps]
    assert np.median(widths) < 0.045 and max(widths) < 0.07
    assert widths[0] < 0.045 or rule == "band"
    exact = run(sites, EXACT, **STUDY, subgroups={"old": "age >= 60"}).estimate.estimands.overlap
    assert exact.high - exact.low < 0.045
    assert all(miss(each, -0.04) < 3 for each in overlaps)
    assert any("allows for any effect" in warning for warning in estimate.warnings)


@pytest.mark.parametrize(("sizes", "exceptions"), [((150,) * 30, 0), ((8000,) * 2, 0.001)])
def test_a_bar_is_found_at_small_sites_and_despite_a_few_exceptions(sizes, exceptions):
    sites = network(sizes, barring("threshold", 0, exceptions), 2)
    effect = run(sites, **STUDY).estimate.effect
    assert effect.low < joined(sites)["effect"].mean() < effect.high


def barred_with_a_continuous_outcome(options=None):
    sites = network((4000,) * 2, barring("threshold", 0), 3, spread=0.2)
    study = STUDY | {"outcome_type": "continuous", "subgroups": {"well": "egfr >= 50"}}
    return sites, run(sites, options, **study).estimate


def test_a_continuous_outcome_is_bounded_too():
    sites, estimate = barred_with_a_continuous_outcome()
    assert estimate.effect.low < joined(sites)["effect"].mean() < estimate.effect.high
    assert miss(estimate.subgroups["well"], -0.04) < 3
    assert "'egfr'" in check(estimate, "overlap").sentence


def test_a_subgroup_with_overlap_stays_narrow_with_a_continuous_outcome():
    def width(draw):
        _, estimate = barred_with_a_continuous_outcome(redrawn(draw))
        well = estimate.subgroups["well"]
        return well.high - well.low

    assert np.median([width(draw) for draw in range(9)]) < 0.04


def test_strong_but_smooth_confounding_is_not_taken_for_a_bar():
    def law(columns):
        severity = (columns["age"] - 65) / 9 - (columns["egfr"] - 60) / 25
        return expit(severity), expit(severity / 2 - 1), expit(severity / 2 - 1.3)

    estimate = run(network((400, 2000, 10000), law, 4), **STUDY).estimate
    assert estimate.bias_allowance < estimate.standard_error


def test_one_patients_many_events_are_not_shown():
    (columns,) = network((2000,), barring("few", 0), 5).values()
    columns["patient_id"], columns["y"] = np.maximum(np.arange(2000), 13), np.arange(2000) < 14
    columns["treated"][:14] = 1
    assert run({"site": columns}, **STUDY).estimate.arms.treated.events is None
