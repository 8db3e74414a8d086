"""Hospitals that see only the start of the horizon."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.accuracy.short_follow_up import WORLDS, Site, World, draw, trial


def over_draws(world, draws):
    """Errors, widths and coverage, each as (the effect and the arms' risks, draws)."""
    return np.transpose([trial(world, seed) for seed in range(draws)])


def test_a_site_that_sees_a_week_of_the_year_neither_narrows_the_interval_nor_spoils_the_estimate():
    """The case short_site_narrows_interval. Without that site the effect's width is 0.059."""
    errors, widths, covered = over_draws(WORLDS["7 days"], 20)
    assert covered.mean(axis=1).min() >= 0.9
    assert widths[0].min() > 0.055 and widths[0].mean() < 0.14
    assert np.sqrt(np.square(errors[0]).mean()) < 0.03


def test_such_a_site_keeps_a_level_that_is_plainly_its_own():
    errors, _, covered = over_draws(WORLDS["7 days, risky"], 12)
    assert covered.mean() > 0.8
    assert abs(errors[1].mean()) < 0.07  # at the others' level it would be 0.16 too low


def test_late_events_are_not_foretold_from_an_interval_that_the_short_sites_partly_saw():
    *_, covered = over_draws(WORLDS["events end early"], 10)
    assert covered.mean(axis=1).min() >= 0.8


@pytest.mark.parametrize("long_sites", [(), (Site(300, hazard=0.6),)])
def test_a_curves_early_points_do_not_take_the_errors_of_its_late_ones(long_sites):
    """W75, the case late_points_drag_curve_down."""
    short = World((Site(10_000, 150, 0.6),) * 3, last_day=165)
    for seed in range(3):
        curve = draw(replace(short, sites=short.sites + long_sites), seed)[0].survival.curve
        _, truths = draw(World((Site(300, hazard=0.6),) * 10, last_day=109), seed)
        for risk, truth in zip((curve[2].control, curve[2].treated), truths, strict=True):
            assert risk.high - risk.low < 0.04 and abs(risk.estimate - truth) < 0.02
