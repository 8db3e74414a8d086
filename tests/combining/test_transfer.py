from dataclasses import replace

import numpy as np
import pytest

from fedeffect.combining.transfer.evidence import LEVEL, SHAPE, weigh_evidence
from fedeffect.combining.transfer.families import FIRST_RIDGE, fit_families, forecast
from fedeffect.combining.transfer.family_prior import family_priors
from fedeffect.combining.transfer.posterior import borrow
from fedeffect.combining.transfer.shapes import departure
from tests.combining.sums import basis, draw, outside, summed, weights_of

SMALL = slice(16, None)
SMALL_FAMILY = 0.2 * (np.arange(24) >= 16)


def error_ratio(draws, sites=SMALL):
    after = sum(each.error(borrow(each.sums).effect, sites) for each in draws)
    return np.sqrt(after / sum(each.error(each.sums.own, sites) for each in draws))


def test_a_sites_two_parts_add_up_to_its_regression_misfit():
    sums = draw(0, sites=4).sums
    evidence = weigh_evidence(sums)
    scaling, beta = evidence.scaling, np.random.default_rng(0).normal(size=7) / 10
    parts = evidence.misfit(LEVEL, beta) + evidence.misfit(SHAPE, beta)
    slopes = scaling.rotation @ beta[1:]
    plain = np.append(beta[0] - slopes @ sums.gram[:, 0, 1:].sum(0) / sums.rows.sum(), slopes)
    for site in range(4):
        miss = plain - np.linalg.solve(sums.gram[site], sums.pull[site] / scaling.unit)
        assert parts[site] == pytest.approx(miss @ sums.gram[site] @ miss / sums.rows[site], rel=1e-6)


def test_noise_on_a_sites_shape_is_not_taken_for_a_departure():
    sums = summed(0, np.full(200, 400.0)).sums
    noise = 40 * np.random.default_rng(1).normal(size=sums.pull.shape) * (np.arange(7) > 0)
    evidence = weigh_evidence(replace(sums, pull=sums.pull + noise, pull_noise=np.full(200, 1600.0)))
    beta, _ = fit_families(evidence, np.ones((200, 1)), np.zeros(2), FIRST_RIDGE).function(0)
    assert np.mean(evidence.misfit(SHAPE, beta) / evidence.variance) == pytest.approx(6, abs=0.7)


def test_a_forecast_is_the_fit_without_the_sites_level():
    evidence = weigh_evidence(draw(1, sites=6).sums)
    core, spread = np.ones((6, 2)) * [1.0, 0.0], np.full(2, 1e-4)
    predicted = forecast(evidence, fit_families(evidence, core, spread, FIRST_RIDGE))
    moved = replace(evidence, own=evidence.own + np.eye(6)[0], forms=evidence.forms.copy())
    point = np.append(moved.mix[0], moved.own[0])
    moved.forms[LEVEL, 0] = np.outer(point, point)
    again = forecast(moved, fit_families(moved, core, spread, FIRST_RIDGE))
    assert again.level[0, 0] == pytest.approx(predicted.level[0, 0], abs=1e-5)
    assert abs(again.level[1, 0] - predicted.level[1, 0]) > 0.05


@pytest.mark.parametrize("sites", [1, 2, 3, 24])
def test_weights_sum_to_one_unaided(sites):
    weights = weights_of(borrow(draw(2, sites, shifts=SMALL_FAMILY[:sites]).sums))
    assert weights.sum(1) == pytest.approx(np.ones(sites), abs=1e-5)


def test_a_weight_is_how_far_a_shift_at_the_donor_moves_the_borrower():
    sums, step = draw(3).sums, 1e-4
    before = borrow(sums)
    shift = step * np.eye(24)[1]
    after = borrow(replace(sums, own=sums.own + shift, pull=sums.pull + shift[:, None] * sums.gram[:, 0]))
    moved = (after.effect - before.effect) / step
    # A full refit also relearns the spreads and memberships, which the weights hold fixed.
    assert np.median(np.abs(moved - weights_of(before)[:, 1])) < 0.02
    assert np.median(moved) > 0.05


def test_units_and_a_common_shift_do_not_matter():
    sums = draw(4).sums
    other = replace(
        sums, own=50 * sums.own + 7, variance=2500 * sums.variance, pull=50 * sums.pull + 7 * sums.gram[:, 0]
    )
    assert borrow(other).effect == pytest.approx(50 * borrow(sums).effect + 7, abs=1e-3)


def test_small_sites_gain_most_when_one_function_is_shared():
    draws = [draw(seed) for seed in range(12)]
    assert error_ratio(draws) < 0.3
    assert not any(outside(borrow(each.sums))[:8].any() for each in draws), "patient mix is no disagreement"


def test_borrowed_intervals_cover_on_average_when_sites_vary():
    covered = []
    for seed in range(25):
        each = draw(seed, shifts=np.random.default_rng([seed, 1]).normal(0, 0.04, 24))
        found = borrow(each.sums)
        covered.append(np.abs(found.effect - each.truth) < 1.96 * np.sqrt(found.variance))
    assert 0.92 < np.mean(covered) < 0.98


def test_a_family_of_small_sites_is_not_held_to_the_large_sites_spread():
    """Its sites differ by half of a standard error, which only the large ones could have shown."""
    covered = []
    for seed in range(30):
        each = draw(seed, shifts=SMALL_FAMILY * np.random.default_rng(seed).normal(1.5, 0.14, 24))
        found = borrow(each.sums)
        covered.append(np.square(found.effect - each.truth)[SMALL] < 1.96**2 * found.variance[SMALL])
    assert np.mean(covered) > 0.93


def test_small_sites_that_differ_borrow_from_each_other():
    draws = [draw(seed, shifts=SMALL_FAMILY) for seed in range(8)]
    found = borrow(draws[0].sums)
    assert found.family.tolist() == [0] * 16 + [1] * 8
    assert weights_of(found)[SMALL, SMALL].sum(1).min() > 0.85
    assert error_ratio(draws) < 0.65


@pytest.mark.parametrize("slip", [0.3, 1000.0])
def test_a_biased_largest_site_is_outvoted_and_does_not_donate(slip):
    each = draw(5, bias=slip * np.eye(24)[0], largest=100_000)
    found = borrow(each.sums)
    assert outside(found)[0] and found.outlier_chance[0] > 0.9999
    assert np.abs(weights_of(found)[1:, 0]).max() < 1e-3
    assert found.implied[0] == pytest.approx(each.truth[0], abs=0.02)


def test_a_lone_small_site_is_hardly_harmed_among_three():
    draws = [draw(seed, sites=3, shifts=[0, 0, 0.15]) for seed in range(60)]
    assert error_ratio(draws, slice(2, None)) < 1.2


@pytest.mark.parametrize(("sites", "odd", "errors"), [(12, 1, 3.5), (12, 4, 2.2), (24, 8, 2.2)])
def test_the_smallest_third_is_hardly_harmed_when_only_small_sites_stray(sites, odd, errors):
    """Method 1 gave 1.3 to 1.6 here."""
    rows, rank = np.geomspace(30_000, 400, sites), np.arange(sites)
    shifts = errors / np.sqrt(rows) * (rank >= sites - odd) * (-1) ** rank
    draws = [summed(seed, rows, (-1) ** seed * shifts) for seed in range(2400 // sites)]
    assert error_ratio(draws, slice(sites - sites // 3, None)) < 1.1


def test_one_gross_small_site_does_not_stop_the_others_borrowing():
    rows = np.geomspace(30_000, 400, 30)
    draws = [summed(seed, rows, bias=1.0 * (np.arange(30) == 29)) for seed in range(20)]
    assert error_ratio(draws, slice(20, 29)) < 0.3


def test_the_chain_over_sizes_agrees_with_listing_every_labelling():
    rng = np.random.default_rng(0)
    likelihood, share, rows = rng.random((4, 2)), np.array([0.7, 0.3]), np.array([3.0, 1, 4, 2])
    joint = np.zeros((2,) * 4)
    for stickiness, prior in zip([0, 0.7, 0.92, 0.99], [0.5, 0.1, 0.2, 0.2], strict=True):
        step = stickiness * np.eye(2) + (1 - stickiness) * share
        joint += prior * np.einsum("b,bd,da,ac,a,b,c,d->abcd", share, step, step, step, *likelihood)
    log_prior, log_evidence = family_priors(rows, np.log(likelihood), share)
    posterior = np.exp(log_prior[0]) * likelihood[0]
    assert log_evidence == pytest.approx(np.log(joint.sum()))
    assert posterior / posterior.sum() == pytest.approx(joint.sum((1, 2, 3)) / joint.sum())


@pytest.mark.parametrize("odd", [1, 8])
def test_sites_with_a_slope_of_their_own_depart_by_it(odd):
    sums = summed(0, np.full(24, 3000.0)).sums
    is_odd = np.arange(24) < odd
    centred = sums.gram[:, 1] - sums.gram[:, 0] * sums.gram[:, :1, 1] / 3000
    found = borrow(replace(sums, pull=sums.pull + 0.2 * is_odd[:, None] * centred))
    assert found.family.tolist() == (is_odd & (odd > 1)).tolist()
    contrast = np.subtract(*basis(np.array([[0.5, 0.0], [-0.5, 0.0]])))
    for site in (0, 23):
        mean, covariance = departure(found, site)
        error = np.sqrt(contrast[1:] @ covariance @ contrast[1:])
        assert abs(mean @ contrast[1:] - 0.2 * (is_odd[site] - odd / 24)) < 3 * error < 0.12
