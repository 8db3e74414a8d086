"""No patient decides whether a site finds an empty arm, a leaked outcome or other units.

Each test moves one patient at a time from one verdict to the other, and takes the chance over many secrets.
"""

import numpy as np
import pytest

from fedeffect.estimation.messages.cohort.conventions import Units
from fedeffect.estimation.messages.cohort.encoding import Typical
from fedeffect.estimation.messages.protocol import Limits, NotEstimable
from fedeffect.estimation.site.profile.sample import PatientSample
from fedeffect.estimation.site.score import kinds
from fedeffect.estimation.site.vetting import units_and_codes
from fedeffect.estimation.site.vetting.leaks import Leaks
from fedeffect.study.memory import MemoryTable
from tests.estimation.pipeline import wards

SECRETS = [Limits(secret=str(number)) for number in range(240)]


def assert_is_gradual(decide, cases):
    """From always to never. A sixth is measured to within about 0.08."""
    chances = np.array([np.mean([decide(case, limits) for limits in SECRETS]) for case in cases])
    assert (chances[0], chances[-1]) == (1, 0)
    assert np.abs(np.diff(chances)).max() < 0.26


def refuses(check, *arguments):
    try:
        check(*arguments)
    except NotEstimable:
        return True
    return False


@pytest.mark.parametrize("column", ["marked", "age"])
def test_whether_an_arm_is_closed_does_not_turn_on_one_patient(column):
    def is_widened(secret, seed):
        columns = wards.ward(5000, seed)
        marked = np.argsort(-columns["age"])[:111]
        columns["treated"][marked] = np.r_[secret, np.zeros(110)]
        columns["marked"] = np.isin(np.arange(5000), marked) * 1.0
        columns["age"][marked] += 10
        found = wards.run({"site": columns}, **wards.BINARY, covariates=[column]).estimate
        return any("widened" in warning for warning in found.warnings)

    without, found = ([is_widened(secret, seed) for seed in range(8)] for secret in (0, 1))
    assert sum(without) >= 7
    assert sum(found) >= 4


@pytest.mark.parametrize(
    "ends",
    [[(80, treated) for treated in range(10)], [(rows, 0) for rows in range(72, 20, -1)]],
    ids=["exceptions", "size"],
)
def test_an_end_opens_by_degrees(ends):
    def is_closed(end, limits):
        counts = np.full((2, 40), 25)
        counts[:, 0] = end[0] - end[1], end[1]
        return kinds.closed_ends(counts, np.full(2, 0.02), kinds.Judge(limits, ()))[1, 0]

    assert_is_gradual(is_closed, ends)


def test_which_covariate_is_named_does_not_turn_on_one_patient():
    def named(seed):
        columns = wards.ward(1000, seed)
        columns["treated"][:100] = 0
        columns["first"], columns["second"] = (np.arange(1000) < 100) * 1.0, (np.arange(1000) < 99) * 1.0
        found = wards.run({"site": columns}, **wards.BINARY, covariates=["first", "second"]).estimate
        return "'second'" in wards.check(found, "overlap").sentence

    assert 0 < sum(map(named, range(24))) < 24


def leaks(outcome, covariate, **study):
    table = MemoryTable.of({"treated": np.arange(len(outcome)) % 2, "y": outcome, "x": covariate})
    question = wards.study(outcome="y", covariates=["x"], **study).question()
    sample = PatientSample.of(question, table)
    return lambda limits: refuses(Leaks(question, sample, limits).check, "x", sample.read("x"))


def first(count, rows=150):
    return np.arange(rows) < count


FORMS = {
    "flag": lambda inside: inside * 1.0,
    "word": lambda inside: np.where(inside, "morgue", "home").astype(object),
    "blank": lambda inside: np.where(inside, np.nan, np.arange(150) % 7),
    "number": lambda inside: inside + np.arange(150) * 37 % 150 / 150,
}


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    "sizes",
    [[(32, 32 + others) for others in range(14)], [(events, events) for events in range(32, 8, -1)]],
    ids=["others", "events"],
)
def test_a_leak_at_a_small_site_is_found_by_degrees(form, sizes):
    cases = [leaks(first(events) * 1.0, FORMS[form](first(n)), outcome_type="binary") for events, n in sizes]
    assert_is_gradual(lambda case, limits: case(limits), cases)


def test_a_leak_does_not_turn_on_the_patient_at_a_quantile():
    cases = [
        leaks(first(50) * 1.0, first(n) * (1.0 + np.arange(150)), outcome_type="binary")
        for n in range(50, 14, -1)
    ]
    assert_is_gradual(lambda case, limits: case(limits), cases)


def test_a_copy_of_the_outcome_is_found_by_degrees():
    days = np.random.default_rng(0).normal(10, 2, 120)
    cases = [leaks(days, days + 3.0 * first(off, 120) * np.sign(10 - days)) for off in range(14)]
    assert_is_gradual(lambda case, limits: case(limits), cases)


@pytest.mark.parametrize("edge", ["median", "patients"])
def test_other_units_are_found_by_degrees(edge):
    question = wards.study(covariates=[]).question()
    units = Units("days", Typical(centre=10.0, spread=1.0, between=0.0), 5.0)
    days = np.linspace(-17, 17, 101)
    if edge == "median":
        tables = [np.r_[50 + days / 2, np.full(n, 43.0)] for n in range(20)]
        tables = [np.r_[50 + days / 2, np.full(n, 57.0)] for n in range(10, 0, -1)] + tables
    else:
        tables = [np.full(n, 1000.0) + np.arange(n) for n in range(28, 12, -1)]
    samples = [PatientSample.of_table(MemoryTable.of({"days": each})) for each in tables]
    assert_is_gradual(
        lambda sample, limits: refuses(units_and_codes.check, question, [units], sample, limits), samples
    )
