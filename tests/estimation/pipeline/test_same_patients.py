"""Patients whom two sites hold count once, as in the case one_table_at_two_sites."""

import numpy as np
import pytest
from fedeffect.combining.estimate.same_patients import copies

from tests.estimation.pipeline.wards import BINARY, run, ward


def told(estimate):
    return [warning for warning in estimate.warnings if "same patients" in warning]


@pytest.mark.parametrize("study", [BINARY, {}], ids=["binary", "continuous"])
@pytest.mark.parametrize("holders", [["north", "south"], ["east", "north", "south"]])
def test_a_table_at_several_sites_has_the_standard_error_of_one(study, holders):
    shared, other = ward(10_000, 0), ward(1000, 1)
    once = run({"north": shared, "county": other}, **study).estimate
    found = run(dict.fromkeys(holders, shared) | {"county": other}, **study).estimate
    (warning,) = told(found)
    assert all(name in warning for name in holders) and "county" not in warning and not told(once)
    assert found.standard_error == pytest.approx(once.standard_error, rel=0.1)


def test_sites_of_one_size_from_one_population_are_no_copies():
    assert not told(run({f"site_{at}": ward(5000, at) for at in range(12)}, **BINARY).estimate)


def test_one_copy_is_found_among_a_thousand_sites_of_one_size():
    random, ones = np.random.default_rng(0), np.ones((1000, 20))
    exact = random.normal(size=ones.shape)
    exact[700] = exact[3]
    assert copies(exact + 0.1 * random.normal(size=ones.shape), ones, 0.01 * ones, ones[:, 0]) == [[3, 700]]
