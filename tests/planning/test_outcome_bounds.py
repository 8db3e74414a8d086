"""A continuous outcome's bounds: where they come from, what they cut, and what the result says of that."""

import numpy as np
import pytest

from fedeffect.dictionary.model import Dictionary, Entry
from fedeffect.messages.request import header_of
from fedeffect.planning.cohort import outcome_bounds
from fedeffect.planning.wider_bounds import _bins_to_hold
from fedeffect.study.model import StudyError
from tests.worlds.wards import BINARY, EXACT, covers, joined, run, study, ward, wards


def bounds_of(sites, options=None, **changes):
    return header_of(run(sites, options, covariates=[], **changes).request).encoding.outcome.bounds


def with_days(sizes, draw, seed=0):
    sites, random = wards(*sizes, seed=seed), np.random.default_rng(seed)
    for columns in sites.values():
        columns["days"] = draw(random, len(columns["days"])) * 1.0
    return sites


@pytest.mark.parametrize("sizes", [[60], [400], [100] * 20, [40_000]], ids=str)
@pytest.mark.parametrize(
    "draw", [lambda r, n: r.normal(140, 4, n), lambda r, n: r.poisson(3, n), lambda r, n: r.random(n)]
)
def test_default_bounds_hold_an_ordinary_outcome_closely(sizes, draw):
    sites = with_days(sizes, draw)
    (low, high), days = bounds_of(sites), joined(sites)["days"]
    assert np.count_nonzero((days < low) | (days > high)) <= 1 + len(days) // 1000
    assert high - low < 13 * days.std()


@pytest.mark.parametrize("spread", [1.0, 1.5])
def test_skewed_costs_lose_under_one_standard_error_of_their_mean(spread):
    def lost(seed):
        sites = with_days([1000] * 10, lambda random, rows: random.lognormal(0, spread, rows), seed)
        days = joined(sites)["days"]
        return (days - days.clip(*bounds_of(sites))).mean() / (days.std() / 100)

    assert np.mean([lost(seed) for seed in range(6)]) < 1


def test_a_costly_arm_that_is_rare_in_a_large_site_is_within_the_bounds():
    treated, noise = np.arange(200_000) < 40, np.random.default_rng(0).normal(size=200_000)
    assert bounds_of({"s": {"treated": treated * 1.0, "days": 10 + noise + 1000 * treated}})[1] > 1015


@pytest.mark.parametrize("doublings", [5, 9, 30])
def test_a_far_count_that_noise_could_have_made_does_not_widen_the_bounds(doublings, monkeypatch):
    """Five deviations of noise in an empty bin once made every site's error a hundred times as large."""
    sites = wards(*[300] * 12)
    usual = bounds_of(sites)
    counted = outcome_bounds._Tails.of

    def with_unlucky_noise(profiles, place):
        tails = counted(profiles, place)
        tails.counts[0, tails.counts[0].argmax() + doublings + 2] = 5.5 * np.sqrt(tails.variance)
        return tails

    monkeypatch.setattr(outcome_bounds._Tails, "of", with_unlucky_noise)
    assert bounds_of(sites) == usual


def test_a_patient_with_many_extreme_rows_counts_once():
    columns = ward(400, 0) | {"patient_id": np.arange(400)}
    columns["patient_id"][:60], columns["days"][:60] = 0, 1e7 + np.arange(60)
    found = run({"s": columns}, covariates=[]).estimate.outcome_bounds
    assert found.high < 100 and found.cut is None


@pytest.mark.parametrize("changes", [{}, {"outcome": "x", "derived": {"x": "GREATEST(days, 0)"}}], ids=repr)
@pytest.mark.parametrize("far", [1, 2, 8])
def test_a_few_far_patients_move_neither_the_bounds_nor_the_width(changes, far):
    sites = wards(2500, 2500)
    usual = run(sites, **changes).estimate
    sites["site_0"]["days"][:far] = 20_000
    found = run(sites, **changes).estimate
    assert found.outcome_bounds.high == pytest.approx(usual.outcome_bounds.high, rel=0.2)
    assert found.standard_error < 1.3 * usual.standard_error


def test_fifteen_far_costs_mostly_count_in_full():
    def is_covered(seed):
        random = np.random.default_rng(seed)
        treated, days = random.random(500) < 0.5, random.lognormal(0, 1, 500)
        days[np.flatnonzero(treated)[:15]] = 130 * random.lognormal(0, 0.15, 15)
        found = run({"s": {"treated": treated, "days": days}}, covariates=[]).estimate.effect
        return covers(found, days[treated].mean() - days[~treated].mean())

    assert sum(map(is_covered, range(40))) >= 24


@pytest.mark.parametrize(
    ("tail", "least_held"), [((20, 3, 8), 0.65), ((25, 0, 0, 9), 0.7), ((30, 15, 8), 0.85), ((30,), 0.99)]
)
def test_a_tail_is_held_across_a_gap_and_seldom_further(tail, least_held):
    counts = np.pad(tail, (0, 8 - len(tail))) + np.random.default_rng(0).normal(0, 2.5, (2000, 8))
    held = np.array([_bins_to_hold(each, 2.5**2) for each in counts])
    assert np.mean(held >= len(tail)) > least_held and np.mean(held > len(tail)) < 0.05


@pytest.mark.parametrize("counts", [(10.6, 4.2, 6.6), (15.9, 3.5, 7.9)])
def test_noise_in_an_empty_bin_does_not_make_a_few_patients_a_tail(counts):
    assert _bins_to_hold(np.pad(counts, (0, 5)), 2.5**2) == 0


def test_a_rare_small_divisor_counts_in_full_where_its_terms_could_cancel():
    """As in the outside case divisor_of_three_terms_cut."""
    sites = wards(*[2500] * 16)
    random = np.random.default_rng(2)
    for columns in sites.values():
        is_long = random.random(2500) < np.where(columns["treated"], 0.001, 0.005)
        columns["days"] = 1.0 + random.poisson(3, 2500) + is_long * random.gamma(10, 10, 2500)
        columns["years"] = 1 + random.random(2500) / 100
        columns["sum"] = 1 / columns["days"] + columns["years"] + columns["diabetes"]
    found = run(sites, outcome="x", derived={"x": "1 / (sum - years - diabetes)"}).estimate
    assert covers(found.effect, -0.4) and found.standard_error < 0.25


@pytest.mark.parametrize("secret", [0, 1])
def test_a_formula_that_only_ten_patients_could_have_is_refused_whatever_they_share(secret):
    columns = ward(500, 0) | {"n": np.arange(500.0)}
    columns["hiv"] = np.where(columns["n"] < 10, secret, columns["n"] % 2)
    for seed in range(8):
        with pytest.raises(StudyError, match="Too few patients differ in the outcome 'x'"):
            run({"s": columns}, outcome="x", derived={"x": "1e6 * (n < 10) * hiv"}, seed=seed)


def test_a_studys_own_bounds_define_the_outcome():
    sites = wards(3000, 3000)
    for columns in sites.values():
        columns["capped"] = columns["days"].clip(5, 14)
    found = run(sites, EXACT, outcome_bounds=[5, 14]).estimate
    days = joined(sites)["days"].astype(np.float32)
    assert found.effect.estimate == pytest.approx(
        run(sites, EXACT, outcome="capped").estimate.effect.estimate, abs=0.02
    )
    bounds = found.outcome_bounds
    assert (bounds.low, bounds.high, bounds.source) == (5, 14, "study")
    assert bounds.cut == np.count_nonzero((days < 5) | (days > 14))
    assert any("outside 5 to 14" in warning for warning in found.warnings)


def test_the_count_of_cut_values_has_noise():
    sites = wards(3000, 3000)
    exact = np.count_nonzero(joined(sites)["days"] > 16)
    found = [run(sites, outcome_bounds=[-50, 16], seed=seed).estimate.outcome_bounds for seed in range(4)]
    assert len({each.cut for each in found}) > 1
    assert all(abs(each.cut - exact) < 30 and each.cut < each.cut_at_most for each in found)


@pytest.mark.parametrize("cost", [45.0, 5000.0])
def test_the_interval_allows_for_values_that_default_bounds_surely_cut(cost):
    """The late site's cohort has costs that no other site's has."""
    sites = wards(2000, 2000, 2000)
    late = sites["site_2"]
    dear = np.flatnonzero((late["treated"] == 1) & (late["diabetes"] == 0) & (late["age"] > 60))[:80]
    late["days"][dear] = cost + np.arange(80) / 10
    asked = {"cohort": "diabetes = 0 AND age > 60"}
    whole = run(sites, EXACT, outcome_bounds=[-1e4, 1e4], **asked).estimate.face_value.estimate
    found = run(sites, {"late": ["site_2"]}, **asked).estimate
    assert found.outcome_bounds.high < cost and found.outcome_bounds.cut > 40
    assert covers(found.effect, whole)
    assert any("outcome_bounds" in warning for warning in found.warnings)


@pytest.mark.parametrize(
    ("declared", "source", "highest"), [((-10.0, 40.0), "dictionary", 40), ((-8.0, 1e6), "profile", 30)]
)
def test_a_dictionarys_range_gives_the_bounds_unless_it_is_far_wider_than_the_values(
    declared, source, highest
):
    dictionary = Dictionary(columns={"days": Entry(range=declared)})
    found = run(wards(1000, 1000), {"dictionary": dictionary}).estimate.outcome_bounds
    assert found.source == source and found.low >= declared[0]
    assert found.high == pytest.approx(highest, rel=0.2)


def test_a_cohort_in_which_few_differ_takes_the_whole_tables_bounds():
    sites = wards(1500, 1500)
    for columns in sites.values():
        survives = (columns["diabetes"] == 0) & (np.arange(1500) % 200 > 0)
        columns["days"] = np.where(survives, 30, columns["days"].clip(1, 29))
    found = run(sites, cohort="diabetes = 0 AND age > 60").estimate.outcome_bounds
    assert -60 < found.low <= 1 and 30 <= found.high < 90


def test_an_event_has_no_bounds_to_report():
    assert run(wards(400), **BINARY).estimate.outcome_bounds is None


@pytest.mark.parametrize(
    "changes",
    [{"outcome_bounds": each} for each in ([3, 3], [4, 1], [0], [0, float("inf")], [float("nan"), 1], "0, 1")]
    + [BINARY | {"outcome_bounds": [0, 1]}],
    ids=repr,
)
def test_bad_bounds_are_refused_by_name(changes):
    with pytest.raises(StudyError, match="outcome_bounds"):
        study(**changes)


def test_an_arms_mean_of_a_very_skewed_cost_is_covered():
    def is_covered(seed):
        random = np.random.default_rng([seed, 2])  # not the stream of either site's ages
        sites = with_days([1000] * 2, lambda _, rows: random.lognormal(-1.125, 1.5, rows), seed)
        arms = run(sites, covariates=[]).estimate.arms
        return covers(arms.treated.outcome, 1), covers(arms.control.outcome, 1)

    assert np.mean([is_covered(seed) for seed in range(50)]) > 0.9
