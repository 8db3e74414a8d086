"""No patient decides whether a site finds an empty arm, a leaked outcome, other units or other codes.

Each test moves one patient at a time from one verdict to the other, and takes the chance over many secrets.
"""

import itertools

import numpy as np
import pytest

from fedeffect.cohort.profile.sample import PatientSample
from fedeffect.cohort.profile.tallying import own_description
from fedeffect.cohort.vetting import unlike
from fedeffect.cohort.vetting.inquiry import Inquiry
from fedeffect.cohort.vetting.leaks import Leaks
from fedeffect.dictionary.model import NOTHING_DECLARED
from fedeffect.messages.cohort.conventions import Codes, Majority, Units
from fedeffect.messages.cohort.encoding import Typical
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study.memory import MemoryTable
from tests.worlds import wards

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
        return any("any effect" in warning for warning in found.warnings)

    without, found = ([is_widened(secret, seed) for seed in range(8)] for secret in (0, 1))
    assert sum(without) >= 7
    assert sum(found) >= 4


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


def is_asked(question, conventions, table, limits):
    return refuses(
        unlike.miscoded, Inquiry(question, NOTHING_DECLARED, "site", table, table, limits), conventions
    )


WARDS = Codes("x", {"icu": 0.05}, ("icu", "north"), 1.0, text=True, also=("itu",))
DIAGNOSES = Codes("x", {"i50": 0.1}, ("i50", "j18"), 0.5, text=True, also=("i5*",))
FLAG = Codes("x", {"0": 0.8, "1": 0.2}, ("0", "1"), 1.0, text=False)
EDGES = {
    "the needed value": (WARDS, lambda n: {"icu": n, "north": 200, "east": 100}),
    "other values": (WARDS, lambda n: {"north": 300, "east": n}),
    "a listed word": (WARDS, lambda n: {"itu": n, "north": 200, "east": 100}),
    "known codes among many": (DIAGNOSES, lambda n: {"j18": n, "428": 200}),
    "a matched code": (DIAGNOSES, lambda n: {"i51": n, "428": 200}),
    "a shift": (FLAG, lambda n: {1: 200, 2: n}),
    "a reversed share": (Majority("x", "0", 0.9), lambda n: {0: 80 + n, 1: 300}),
    "other units": (Units("x", Typical(10.0, 1.0, 0.0)), lambda n: dict.fromkeys(range(1000, 1001 + n), 1)),
}


def table_of(counts):
    return MemoryTable.of({"x": np.repeat([*counts], [*counts.values()]).tolist()})


def is_refused(conventions, counts, limits):
    return is_asked(wards.study(covariates=[]).question(), conventions, table_of(counts), limits)


@pytest.mark.parametrize("edge", EDGES)
def test_a_question_about_units_or_codes_depends_only_on_the_coarse_description(edge):
    convention, counts = EDGES[edge]
    verdicts = set()
    for patients, limits in itertools.product(range(0, 40, 2), SECRETS[:6]):
        registered = own_description(table_of(counts(patients)), "x", limits)
        verdicts.add(verdict := is_refused([convention], counts(patients), limits))
        assert verdict == bool(convention.doubt(registered))
    assert verdicts == {False, True}


@pytest.mark.parametrize("counts", [{"dead": 100}, {"alive": 2, "dead": 100}, {0: 0, 1: 100}, {0: 2, 1: 100}])
def test_a_rare_outcome_that_is_reversed_is_always_found(counts):
    study = wards.study(**wards.BINARY | {"outcome": "x = 'dead'" if "dead" in counts else "x"}).question()
    usual = Majority("x", "alive", 0.98, True) if "dead" in counts else Majority("x", "0", 0.98)
    assert all(is_asked(study, [usual], table_of(counts), limits) for limits in SECRETS[:40])


def test_a_few_of_the_usual_codes_do_not_excuse_another_system():
    def refusals(counts):
        return {is_refused([DIAGNOSES], counts, limits) for limits in SECRETS[:20]}

    assert refusals({"i50": 8, "j18": 30, "428": 4000}) == {True}
    assert refusals({"i50": 8, "j18": 1000, "c50": 3000}) == {False}
    assert refusals({"i50": 100, "c50": 4000}) == {False}


def test_a_site_that_lacks_a_value_and_has_no_other_is_never_refused():
    sizes = range(10, 300, 20)
    assert not any(is_refused([WARDS], {"north": n}, limits) for n in sizes for limits in SECRETS[:30])
