"""The privacy budget where a patient has several rows."""

import numpy as np
import pytest

from fedeffect.disclosure.cost import Cost
from fedeffect.site.access.exposure import Reading
from fedeffect.site.access.groups import Sums
from fedeffect.site.access.influence import Column
from fedeffect.study.memory import MemoryTable
from tests.site.access.replay import exposure_of
from tests.site.access.test_budget import answered, in_turn
from tests.site.harness import question


@pytest.mark.parametrize("first_only", [{"cohort": "visit = 1"}, {"rows_per_patient": 1}])
def test_studies_that_differ_by_one_of_a_patients_rows_are_held(first_only):
    random, who = np.random.default_rng(0), np.append(np.arange(1000), 17)
    columns = {"patient_id": who, "age": 18 + who % 77, "drug": who % 3 == 0, "visit": [1] * 1000 + [2]}
    table = MemoryTable.of(columns | {"died": random.random(len(who)) < 0.3})
    assert answered(in_turn({}, first_only)[:60], table) < 60


def visits(who, **columns):
    died = np.random.default_rng(0).random(len(who)) < 0.3
    plain = {"patient_id": who, "age": 18 + who % 77, "drug": who % 3 == 0, "died": died}
    return MemoryTable.of(plain | {"n": np.arange(len(who))} | columns)


def test_one_row_is_guarded_as_a_patient_with_one_row_is():
    studies = in_turn({}, {"cohort": "n != 18"})[:60]
    her_own, one_of_two = visits(np.arange(1000)), visits(np.insert(np.arange(999), 18, 17))
    assert answered(studies, one_of_two) == answered(studies, her_own) < 30


def test_a_row_that_the_noise_hides_five_times_over_stops_nothing():
    assert answered(in_turn({}, {"cohort": "n != 18"})[:60], visits(np.arange(1000) // 5)) == 60


def test_limits_that_many_patients_pass_single_nobody_out():
    who = np.repeat(np.arange(600), 1 + np.arange(600) % 4)
    assert answered(in_turn({}, *({"rows_per_patient": most} for most in (1, 2, 3)))[:60], visits(who)) == 60


@pytest.mark.parametrize(("by_row", "lacking"), [(False, [34, 35]), (True, [35])])
def test_a_patient_and_a_row_are_followed_across_compiled_cohorts_with_repeats(by_row, lacking):
    def exposure(whole, less):
        asked, tables = Sums(question(), Cost(outcome=100.0)), {"whole": visits(whole), "less": visits(less)}
        return exposure_of([Reading(asked, Column(tables[n], "died", n, by_row=by_row)) for n in tables])

    who = np.arange(2000) // 2
    assert exposure(who, who) < 0.1 and exposure(who, np.delete(who, lacking)) > 8
