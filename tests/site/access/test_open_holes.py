"""Ways to learn of one patient that are still open. docs/threat-model.md describes each."""

import shutil

import numpy as np
import pytest

from fedeffect.cohort.profile.tallying import descriptions
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.messages.protocol import Limits
from fedeffect.planning.planner import first_step
from fedeffect.site import operator
from fedeffect.site.catalogue import offer
from fedeffect.study.memory import MemoryTable
from tests.site.access.test_budget import answered, in_turn, with_columns, with_pregnancy
from tests.site.harness import Hospital, question
from tests.worlds import wards


def test_the_eleventh_patient_does_not_decide_whether_a_value_is_registered():
    def chance(patients):
        table = MemoryTable.of({"ward": ["icu"] * patients + ["north", "south"] * 100})
        secrets = [Limits(secret=str(n)) for n in range(120)]
        offered = ["icu" in offer(table, "ward", each).levels for each in secrets]
        described = ["icu" in descriptions(table, ["ward"], each)["ward"].levels for each in secrets]
        return np.mean([offered, described], 1)

    chances = np.array([chance(patients) for patients in range(10, 22)])
    assert not chances[0].any() and chances[-1].min() > 0.95 and np.diff(chances, axis=0).max() < 0.3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K7: the noise is scaled to hide one patient")
def test_a_studys_own_bounds_cannot_make_ten_patients_stand_out():
    def found(secret):
        columns = wards.ward(500, 0) | {"n": np.arange(500.0)}
        columns["hiv"] = np.where(columns["n"] < 10, secret, columns["n"] % 2)
        columns["treated"][:10] = 1
        study = {"outcome": "x", "derived": {"x": "(n < 10) * hiv"}, "outcome_bounds": [0, 1]}
        return [wards.run({"s": columns}, **study, seed=seed).estimate.effect.estimate for seed in range(8)]

    without = found(0)
    assert abs(np.mean(found(1)) - np.mean(without)) <= 2 * np.std(without)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K8: it looks like an outcome of several kinds")
def test_a_patient_is_not_hidden_by_a_sum_that_known_patients_pad():
    assert answered(in_turn({"outcome": "(pregnant AND n >= 499) OR n < 40"})[:20], with_pregnancy()) <= 8


@wards.known("K22: the budget reads the patients' values, and its verdict has no noise")
def test_whether_a_study_is_held_does_not_give_a_patients_value():
    def held_after(value):
        table = with_columns(
            pregnant=lambda own: np.where(own["n"] == 499, value, own["hiv"] * (own["n"] < 500))
        )
        return answered(in_turn({"outcome": "(pregnant AND n >= 499) OR n < 40"})[:8], table)

    assert held_after(0) == held_after(1)


@wards.known("K20: a sealed sum with under 11 of the site's patients is not charged")
def test_studies_with_one_patient_alone_in_an_arm_are_held():
    assert answered(in_turn({"treatment": "n = 17"})[:20]) <= 8


@wards.known("K21: the counts of attrition take all of a patient's rows")
def test_a_patient_with_many_rows_does_not_show_in_the_attrition():
    def lost(her_rows):
        columns = wards.ward(1000, 0) | {"patient_id": np.arange(1000), "n": np.arange(1000.0)}
        table = wards.rows_of(columns, np.r_[np.zeros(her_rows, int), 1:1000])
        return wards.run({"s": table}, cohort="n >= 100").estimate.attrition[0].lost

    assert abs(lost(60) - lost(0)) < 30


@wards.known("profile_sums_cover_small_complement: they have noise, but no floor for each level")
def test_a_subgroup_is_no_trait_where_it_leaves_out_fewer_than_min_cell():
    columns = wards.ward(2000, 0) | {"n": np.arange(2000.0)}
    options = {"limits": Limits(seals=False, min_cell=100)}
    finished = wards.run({"s": columns}, options, subgroups={"most": "n >= 90"})
    assert "pull" not in totals_of(finished.request, finished.summaries, finished.opening)[0].sums


@wards.known("R8: in a small arm, one analyst's own cohorts differ by one patient, and the site sits out")
def test_ordinary_studies_are_not_held_where_few_are_treated():
    table = with_columns(
        drug=lambda own: own["n"] < 25, age=lambda own: np.where(own["n"] < 25, 18 + 3 * own["n"], own["age"])
    )
    studies = in_turn(*({"cohort": cohort} for cohort in (None, "age >= 21", "age < 90", "age < 85")))
    assert answered(studies[:60], table) == 60


@wards.known("K24: a standby learns only of the answers that a round has counted")
async def test_a_standbys_log_has_an_answer_that_left_and_was_never_counted(tmp_path):
    async with Hospital(tmp_path) as site:
        site.start()
        await site.script.ask("uncounted", first_step(question()))
        site.kill()
        shutil.rmtree(site.home.record_folder)
        site.start()
        await site.script.ask("next", first_step(question(seed=1)))
        assert "uncounted" in {entry.study for entry in operator.release_log(site.home.path)}
