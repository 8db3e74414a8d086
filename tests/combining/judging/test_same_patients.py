"""Patients whom two sites hold count once, as in the case one_table_at_two_sites."""

from functools import cache
from itertools import product

import numpy as np
import pytest

from fedeffect.combining.totals.judging.shared_patients import copies
from tests.worlds.wards import BINARY, known, redrawn, run, ward


def told(estimate):
    return [warning for warning in estimate.warnings if "same patients" in warning]


@pytest.fixture(scope="module", params=[["north", "south"], ["east", "north", "south"]], ids=["two", "three"])
def holders(request):
    return request.param


@pytest.fixture(params=["binary", "continuous"])
def kind(request):
    return request.param


@cache
def held_at(kind, draw, *holders):
    sites = dict.fromkeys(holders, ward(10_000, 0)) | {"county": ward(1000, 1)}
    study = BINARY if kind == "binary" else {}
    return run(sites, redrawn(draw), **study).estimate


@known("P11: the models count the copies, and about one study in eight is over the limit")
def test_copies_move_the_standard_error_by_under_a_tenth():
    for draw, kind, others in product(range(20), ("binary", "continuous"), (["south"], ["east", "south"])):
        once, copied = held_at(kind, draw, "north"), held_at(kind, draw, "north", *others)
        assert copied.standard_error == pytest.approx(once.standard_error, rel=0.1)


def test_a_table_at_several_sites_has_the_standard_error_of_one(kind, holders):
    ratios = []
    for draw in range(8 if kind == "continuous" else 4):  # its sums of squares are much noisier
        once = held_at(kind, draw, "north")
        found = held_at(kind, draw, *holders)
        (warning,) = told(found)
        assert all(name in warning for name in holders) and "county" not in warning and not told(once)
        ratios.append(found.standard_error / once.standard_error)
    assert 0.9 < np.mean(ratios) < 1.25  # the models still count them twice


def test_sites_of_one_size_from_one_population_are_no_copies():
    assert not told(run({f"site_{at}": ward(5000, at) for at in range(12)}, **BINARY).estimate)


def test_one_copy_is_found_among_a_thousand_sites_of_one_size():
    random = np.random.default_rng(0)
    ones = np.ones(1000)
    exact = random.normal(size=(1000, 32))
    exact[700] = exact[3]
    assert copies(exact + 0.2 * random.normal(size=exact.shape), ones, 0.04 * ones, ones) == [[3, 700]]


def test_sites_with_only_flags_are_no_copies_unless_they_hold_one_table():
    sites = {f"site_{at}": ward(8000, at % 5) for at in range(6)}
    (warning,) = told(run(sites, covariates=["diabetes"], **BINARY).estimate)
    assert [name for name in sites if name in warning] == ["site_0", "site_5"]


def test_tables_of_nothing_but_flags_are_no_copies_unless_they_are_one_table():
    """With no identifier, like rows have like keys at every site."""
    flags = "diabetes", "sprain", "treated", "died"
    sites = {f"site_{at}": {name: ward(8000, at % 5)[name] for name in flags} for at in range(6)}
    (warning,) = told(run(sites, covariates=["diabetes", "sprain"], **BINARY).estimate)
    assert [name for name in sites if name in warning] == ["site_0", "site_5"]


@known("P57: three flags say too little to tell two samples of one size from one table")
def test_tables_of_one_covariate_flag_are_never_taken_for_copies():
    flags = "diabetes", "treated", "died"
    for seed in range(6):
        sites = {f"site_{at}": {name: ward(8000, [seed, at])[name] for name in flags} for at in range(12)}
        assert not told(run(sites, covariates=["diabetes"], **BINARY).estimate)
