"""Who is discordant, on networks of sums: quick enough for many draws, and for tens of millions of rows."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedeffect.combining.totals.judging.agreement import Level
from fedeffect.combining.totals.judging.discordance import OUTLIER, discordance
from fedeffect.combining.transfer.outliers import outlier_chances
from fedeffect.combining.transfer.posterior import borrow
from tests.combining.sums import outside, summed, weights_of

SHARES = np.r_[0.3, 0.7 * np.geomspace(12, 1, 9) / np.geomspace(12, 1, 9).sum()]
ODD = np.isin(np.arange(10), [0, 4])


def verdict(sums):
    levels = [Level(*each, 0.0) for each in zip(sums.own, np.sqrt(sums.variance), sums.rows, strict=True)]
    found = discordance(borrow(sums), levels)
    return SimpleNamespace(
        discordance=found, discordant=found.discordant, borrowing=borrow(sums, found.discordant)
    )


def flipped(seed):
    return summed(seed, 6e7 * SHARES, sign=1 - 2.0 * ODD)


def headline_error(each):
    network = verdict(each.sums)
    replaced = np.where(network.discordant, network.borrowing.implied, each.sums.own)
    found = np.average(replaced, weights=each.sums.rows)
    return network, found - np.average(each.truth, weights=each.sums.rows)


def test_flipped_sites_among_millions_of_rows_are_always_overruled():
    """Method 1 left the headline at face value in 12 of these: its core emptied, or slight gaps added up."""
    for seed in range(100):
        network, error = headline_error(flipped(seed))
        assert network.discordant[0] and abs(error) < 0.003, seed
        assert np.count_nonzero(~outside(network.borrowing)) >= 3, seed


def test_a_site_that_is_out_by_chance_does_not_shield_two_gross_ones():
    rows, third = 2e5 * SHARES, np.arange(10) == 7
    found = [
        verdict(summed(seed, rows, bias=2.0 * ODD + 4.5 * third / np.sqrt(rows)).sums) for seed in range(20)
    ]
    unsure = [network for network in found if OUTLIER < network.borrowing.outlier_chance[7] < 0.99]
    assert len(unsure) >= 3 and all(network.discordant[ODD].all() for network in unsure)


def test_a_true_family_is_not_excused_because_another_site_is_gross():
    each = summed(0, 6e7 * SHARES, shifts=0.05 * (np.arange(10) >= 7), bias=2.0 * (np.arange(10) == 1))
    network = verdict(each.sums)
    assert not network.discordance.has_majority and not network.discordant.any()


def test_a_moderately_biased_largest_site_is_found_beside_others():
    """Method 1 finds it in 30 of these 40."""
    rows = 2e5 * np.r_[0.3, 0.7 * np.geomspace(20, 1, 19) / np.geomspace(20, 1, 19).sum()]
    bias = 0.06 * np.isin(np.arange(20), [0, 3, 9])
    found = [verdict(summed(seed, rows, bias=bias).sums) for seed in range(40)]
    assert np.mean([network.discordant[0] for network in found]) >= 0.85
    for network in found:
        donated = np.abs(weights_of(network.borrowing)[~network.discordant][:, network.discordant])
        assert donated.max(initial=0.0) < 0.1


@pytest.mark.parametrize("sites", [6, 15, 40])
@pytest.mark.parametrize("spread", [0.0, 0.7, 1.5, 10.0])
def test_sites_that_merely_vary_are_seldom_called_strays(sites, spread):
    """The spread is in standard errors of a site of mean size."""
    rng, rows = np.random.default_rng(sites), np.geomspace(30, 1, sites)
    variance = rows.mean() / rows
    levels = rng.normal(size=(400, sites)) * np.sqrt(variance + spread**2)
    called = [outlier_chances(level - np.median(level), variance, rows).max() > OUTLIER for level in levels]
    assert np.mean(called) < (0.05 if spread else 0.01)


def test_a_stray_is_sure_however_far_out_and_among_a_thousand():
    level, ones = np.random.default_rng(0).normal(size=1000), np.ones(1000)
    level[:3] = 12, -1e6, 1e90
    chances = outlier_chances(level, ones, ones)
    assert chances[:3].min() > 0.99 and np.count_nonzero(chances > OUTLIER) <= 5


def test_a_off_support_site_gives_nothing_and_keeps_its_own_effect():
    sums = summed(0, 2e5 * SHARES, bias=0.03 * ODD).sums
    found = borrow(sums, off_support=ODD)
    assert np.abs(weights_of(found)[~ODD][:, ODD]).max() < 1e-3
    assert found.effect[0] == pytest.approx(sums.own[0], abs=0.005)
