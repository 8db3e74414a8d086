"""Sites that lack a covariate widen the effect by the evidence, and nothing else."""

import numpy as np
import pytest

from tests.worlds.declaring import declaring
from tests.worlds.hospitals import BINARY, SURVIVAL, hospitals, width


def holds(interval, truth):
    return interval.low < truth < interval.high


def without(column, seed, sizes, **settings):
    """The first half of the sites lack the column."""
    world = hospitals(seed, sizes, **settings)
    for columns in [*world.columns.values()][: len(sizes) // 2]:
        del columns[column]
    return world


def test_a_lacking_sites_own_effects_allow_for_its_bias():
    """The outside case lacking_site_has_other_mix."""
    world = hospitals(1, [6000, *[40_000] * 3], risk=0.35)
    del world.columns["site_00"]["age"]
    estimate = world.run(BINARY).estimate
    assert holds(estimate.effect, world.truth("ill"))
    lacking = estimate.sites[0]
    truth = world.columns[lacking.site]["_ill"].mean()
    assert all(holds(each, truth) for each in (lacking.own, lacking.effect, lacking.borrowed))
    unallowed = world.run(BINARY, **declaring('columns.age.at.site_00 = "never measured"')).estimate.sites[0]
    assert abs(lacking.own.estimate - truth) < 0.025 < abs(unallowed.own.estimate - truth)


def test_a_covariate_in_which_the_arms_are_alike_widens_nothing():
    study = BINARY | {"covariates": [*BINARY["covariates"], "sodium"]}
    ratios = []
    for seed in range(2, 6):  # each study has noise of its own, so one ratio varies by 0.05
        world = hospitals(seed, [8000] * 4)
        for at, columns in enumerate(world.columns.values()):
            columns["sodium"] = np.random.default_rng(at).normal(140, 4, 8000).round()
        whole = world.run(study).estimate
        for site in ("site_00", "site_01"):
            del world.columns[site]["sodium"]
        estimate = world.run(study).estimate
        ratios.append(width(estimate.effect) / width(whole.effect))
        assert any(check.name == "lacking_columns" for check in estimate.diagnostics)
    assert np.mean(ratios) < 1.1


def test_other_patients_at_the_measuring_sites_do_not_widen_the_arms():
    world = without("diabetes", 3, [10_000] * 4)
    for columns in [*world.columns.values()][:2]:
        columns["stroke"] &= np.arange(10_000) % 3 == 0
    estimate = world.run(SURVIVAL).estimate
    assert width(estimate.arms.control.outcome) < 1.2 * width(estimate.effect)


@pytest.mark.parametrize("note", ["never measured", "left out"])
def test_only_a_column_that_is_never_measured_needs_no_allowance(note):
    world = without("age", 4, [20_000] * 4)
    lines = [f'columns.age.at.{site} = "{note}"' for site in ("site_00", "site_01")]
    undeclared, declared = (world.run(BINARY, **declaring(*each)).estimate for each in ((), lines))
    is_said = any("nobody measures 'age' at 'site_00'" in warning for warning in declared.warnings)
    allowed = [
        any(check.name == "lacking_columns" for check in each.diagnostics) or each.sites[0].reason
        for each in (undeclared, declared)
    ]
    assert allowed[0]
    assert is_said == (not allowed[1]) == (note == "never measured")
