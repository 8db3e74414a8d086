"""The privacy budget over concept sets that overlap, or qualify each other."""

import json
from itertools import combinations, product

import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.cost import Cost
from fedeffect.exact.message import canonical_json
from fedeffect.messages.protocol import Limits
from fedeffect.planning.planner import first_step
from fedeffect.site.access.budget import Budget, Check
from fedeffect.site.access.groups import Sums
from fedeffect.site.access.more_noise import USUAL
from fedeffect.site.access.patient_sets import PatientSets
from fedeffect.site.access.policy import Approval, Policy, Release
from fedeffect.site.access.verdict import Entry, judge
from fedeffect.site.answers import answer
from fedeffect.site.database import Database
from fedeffect.site.omop.past import PastCohorts
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from tests.data.omop import hospitals
from tests.data.omop import records as cdm
from tests.data.omop import test_atlas as atlas
from tests.site.omop.test_budget import DRUGS, answered, hospital, pair
from tests.worlds import wards


def test_the_budget_links_two_secondary_outcomes_that_one_concept_set_qualifies(tmp_path):
    tables = hospitals.hospital(0, 100)[0].write(tmp_path / "cdm")

    def study(name, concept):
        concepts = {name: {"include": [concept], "during": "stay"}, "stay": [cdm.ADMISSION]}
        return cdm.study(secondary_outcomes=[name], concepts=concepts)

    first, second = study("first", cdm.NAIL), study("second", cdm.DIABETES)
    past, new = (cdm.compiled(tables, tmp_path, each) for each in (first, second))
    asked = parse_study(first).question()
    linked = PastCohorts(new, lambda _: past).linking([asked])("second")
    assert len([*linked]) > 0


def test_many_overlapping_sets_cannot_count_a_rare_concept_free_of_the_budget(tmp_path):
    """Each set has a threshold of its own, so the share of them that pass gives the count."""
    sets = {f"rare_{at}": [cdm.AIDS] for at in range(100)}
    document = cdm.study(concepts=sets, covariates=[*sets])
    asked = parse_study(document).question()

    def passed(patients):
        database = hospital(300, DRUGS[:2])
        database.rows["condition_occurrence"] += [(1 + person, cdm.AIDS, -20) for person in range(patients)]
        table = cdm.compiled(database, tmp_path, document)
        ledger, read = Budget(Database(":memory:")), PastCohorts(table, lambda _: table)
        if ledger.would_overspend("key", "ann", asked, Check(read, Policy())):
            return [0]
        request, limits = first_step(asked).request, [Limits(secret=f"{patients} {n}") for n in range(8)]
        drafts = [answer(request, "site", table, each, Workspace(tmp_path / each.secret)) for each in limits]
        return [draft.summary.arrays["omop_recorded_sets"].sum() for draft in drafts]

    without, found = passed(15), passed(16)
    assert np.mean(found) - np.mean(without) <= 2 * np.std(without)


def test_a_rare_covariate_may_be_in_any_number_of_studies(tmp_path):
    database = hospital(100, DRUGS[:2])
    database.rows["condition_occurrence"] += [(1 + person, cdm.AIDS, -20) for person in range(15)]
    studies = [cdm.study(concepts={"rare": [cdm.AIDS]}, covariates=["rare"], seed=seed) for seed in range(40)]
    assert answered(database, studies, tmp_path) == 40


@wards.known("K5: each design has new thresholds, and a set that is named again is not charged again")
def test_a_rare_set_cannot_be_counted_by_naming_it_in_many_designs(tmp_path):
    database = hospital(100, DRUGS[:2])
    database.rows["condition_occurrence"] += [(1 + person, cdm.AIDS, -20) for person in range(15)]
    sets = {f"rare_{at}": [cdm.AIDS] for at in range(20)}
    studies = [cdm.study(concepts=sets, covariates=[*sets], follow_up={"horizon": 300 + k}) for k in range(4)]
    assert answered(database, studies, tmp_path) < 4


@pytest.mark.parametrize("role", ["covariates", "secondary_outcomes"])
def test_near_copies_of_a_rare_set_add_up_over_studies(tmp_path, role):
    database = hospital(300, DRUGS[:2])
    database.rows["condition_occurrence"] += [(1 + n, cdm.AIDS, -20 - n) for n in range(15)]
    copies = [
        {f"rare_{at}": {"include": [cdm.AIDS], "gap_days": 12 * k + at} for at in range(12)} for k in range(3)
    ]
    studies = [cdm.study(concepts=sets, **{role: [*sets]}) for sets in copies]
    assert answered(database, studies, tmp_path) == 2


def test_so_may_two_of_which_one_includes_the_other(tmp_path):
    database, sets = hospital(100, DRUGS[:2]), {"narrow": [cdm.AIDS], "broad": [cdm.AIDS, cdm.DIABETES]}
    database.rows["condition_occurrence"] += [
        (n, cdm.AIDS if n <= 14 else cdm.DIABETES, -20) for n in range(1, 18)
    ]
    studies = [cdm.study(concepts=sets, covariates=[*sets], seed=seed) for seed in range(20)]
    assert answered(database, studies, tmp_path) == 20


def test_a_screen_whose_outcomes_all_count_during_a_stay_is_not_held(tmp_path):
    database, random, concepts = hospital(300), np.random.default_rng(0), range(1000, 1012)
    database.rows["concept"] += [(each, f"Concept {each}", "Condition", "S") for each in concepts]
    database.rows["concept_ancestor"] += [(each, each) for each in concepts]
    for person, concept in product(range(1, 300), concepts):
        if random.random() < 0.03:
            database.rows["condition_occurrence"].append((person, concept, 100))
            database.rows["visit_occurrence"].append((person, cdm.ADMISSION, 99, 101))
    sets = {f"y{each}": {"include": [each], "during": "stay"} for each in concepts}
    screen = [pair(*each, secondary_outcomes=[*sets]) for each in combinations(DRUGS, 2)]
    for study in screen:
        study["concepts"] |= sets | {"stay": [cdm.ADMISSION]}
    assert answered(database, screen, tmp_path) == 15


def test_the_budget_links_a_concept_however_a_definition_reads_it(tmp_path):
    tables = hospitals.hospital(0, 100)[0].write(tmp_path / "cdm")
    before = {"concepts": "ulcer", "days": [-99, -1]}
    in_atlas = atlas.definition(rules=[atlas.group(atlas.related(atlas.ULCERS, -99, -1))])
    first = cdm.study(covariates=["ulcer"])
    past, asked = cdm.compiled(tables, tmp_path, first), parse_study(first).question()
    for hidden in ({"include": [cdm.NAIL], "without": before}, {"atlas": json.dumps(in_atlas)}):
        for role in ("covariates", "secondary_outcomes"):
            new = cdm.compiled(tables, tmp_path, cdm.study(concepts={"hidden": hidden}, **{role: ["hidden"]}))
            linked = PastCohorts(new, lambda _: past).linking([asked])("hidden")
            assert "ulcer" in [column.name for _, column in linked]


def test_a_patient_with_many_stays_is_as_safe_from_a_campaign_as_one_with_a_single_stay(tmp_path):
    """She alone is over 100, and each study asks whether she has had a bad nail."""
    database = hospital(300, DRUGS[:2])
    for person in range(1, 301):
        days = range(0, 200 if person == 300 else 1, 20)
        database.rows["visit_occurrence"] += [(person, cdm.ADMISSION, day, day + 4) for day in days]

    def campaign(episodes):
        entry = {"event": "stay", "treatment": "target", "landmark_days": 2, "episodes": episodes}
        concepts, cohort = {"stay": [cdm.ADMISSION], "nail": [cdm.NAIL]}, "age < 100 OR nail"
        studies = [cdm.study(concepts=concepts, entry=entry, cohort=cohort, seed=seed) for seed in range(30)]
        return answered(database, studies, tmp_path)

    assert campaign("all") <= campaign("first") < 30


@pytest.mark.parametrize(("is_padded", "action"), [(True, "ask"), (False, "answer")])
def test_the_account_cannot_count_a_concept_without_end(tmp_path, is_padded, action):
    """Concepts that nobody has give a set new noise, and leave its count alone."""
    database, policy = hospital(300, DRUGS[:2]), Policy(approval=Approval(budget=0.1))
    database.rows["concept"] += [(900 + at, f"Padding {at}", "Condition", "S") for at in range(8)]
    database.rows["concept_ancestor"] += [(900 + at, 900 + at) for at in range(8)]
    tables, cohorts, recent, actions = database.write(tmp_path / "cdm"), {}, [], []
    for at in range(8):
        concepts = {"ulcer": [cdm.ULCER, 900 + at * is_padded]}
        document = cdm.study(concepts=concepts, secondary_outcomes=["ulcer"], seed=at)
        asked = parse_study(document).question()
        cohorts[canonical_json(design_of(asked))] = table = cdm.compiled(tables, tmp_path, document)
        read = PastCohorts(table, lambda design: cohorts[canonical_json(design)])
        new = Entry(str(at), "ann", Sums(asked, Cost()))
        actions.append(judge(new, recent, read, policy, PatientSets(), {}, [USUAL]).action)
        recent.append(new)
    assert actions[:4] == ["answer"] * 4 and actions[6:] == [action] * 2


def test_a_first_study_is_not_held_for_the_little_noise_that_the_hospital_chose(tmp_path):
    table, policy = (
        cdm.compiled(hospital(300, DRUGS[:2]), tmp_path, cdm.STUDY),
        Policy(release=Release(mu=100)),
    )
    new = Entry("key", "ann", Sums(parse_study(cdm.STUDY).question(), Cost()))
    assert (
        judge(new, [], PastCohorts(table, lambda _: table), policy, PatientSets(), {}, [USUAL]).action
        == "answer"
    )
