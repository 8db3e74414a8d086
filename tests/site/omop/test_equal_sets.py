"""Equal concept sets get one draw of noise, and the budget sees through sets that are nearly equal."""

import json

import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.cohort.provenance import read_provenance
from fedeffect.messages.protocol import Limits
from fedeffect.planning.planner import first_step
from fedeffect.site.access.budget import Budget, Check
from fedeffect.site.access.policy import Policy
from fedeffect.site.answers import answer
from fedeffect.site.database import Database
from fedeffect.site.omop.past import PastCohorts
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.data.omop import test_atlas as atlas
from tests.site.omop.test_budget import DRUGS, hospital
from tests.worlds.wards import known

ULCERS, RARE = 70, 15


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    database = hospital(300, DRUGS[:2])
    for concept, patients in ((cdm.AIDS, RARE), (cdm.ULCER, ULCERS)):
        database.rows["condition_occurrence"] += [(n, concept, -20 - n) for n in range(1, patients + 1)]
    return database.write(tmp_path_factory.mktemp("tables"))


def told(table, document, folder, secret=""):
    """With the cohort's own secret, as a site has it."""
    question = parse_study(document).question()
    limits = Limits(secret=table.version + secret, lasting_secret=secret)
    summary = answer(first_step(question).request, "site", table, limits, Workspace(folder / "work")).summary
    return summary, read_provenance(question, summary)


def test_a_sets_people_have_one_draw_whatever_the_design_and_the_names(tables, tmp_path):
    figures = {secret: set() for secret in "abcd"}
    for run in range(4):
        sets = {f"sore_{run}": [cdm.ULCER], f"since_{run}": {"of": f"sore_{run}", "gap_days": 5}}
        document = cdm.study(concepts=sets, covariates=[*sets], follow_up={"horizon": 300 + run})
        table = cdm.compiled(tables, tmp_path, document)
        for secret, seen in figures.items():
            people = told(table, document, tmp_path, secret)[1].people
            seen.add(tuple(people.get(name) for name in sets))
    assert all(len(seen) == 1 for seen in figures.values())
    assert len(set().union(*figures.values())) > 1  # each site has its own


def test_copies_of_a_rare_set_share_one_threshold(tables, tmp_path):
    sets = {f"rare_{at}": [cdm.AIDS] for at in range(20)}
    table = cdm.compiled(tables, tmp_path, document := cdm.study(concepts=sets, covariates=[*sets]))
    places = [at for at, name in enumerate(sorted(document["concepts"])) if name in sets]
    summaries = (told(table, document, tmp_path, str(secret))[0] for secret in range(12))
    assert {each.arrays["omop_recorded_sets"][places].sum() for each in summaries} == {0, len(sets)}


def test_sets_that_differ_in_any_rule_share_no_draw(tables, tmp_path):
    """Their figures would be equal exactly when their counts are."""
    rules = [
        {},
        {"during": "ulcer"},
        {"during": "bleed"},
        {"gap_days": 3},
        {"without": {"concepts": "ulcer", "days": [-9, 0]}},
    ]
    sets = {f"rare_{at}": {"include": [cdm.AIDS], **each} for at, each in enumerate(rules)}
    hashes = cdm.compiled(tables, tmp_path, cdm.study(concepts=sets)).provenance.set_hashes
    assert len({hashes[name] for name in sets}) == len(sets)


@pytest.mark.parametrize(("copies", "expected"), [(5, False), (40, True)])
def test_sets_that_begin_with_any_record_are_linked_by_what_else_they_read(
    tables, tmp_path, copies, expected
):
    near = atlas.group(atlas.related(atlas.event(codeset=atlas.ULCER), 0, 0))
    definition = atlas.definition({"ConditionOccurrence": {"CorrelatedCriteria": near}})
    definition["ConceptSets"][atlas.ULCER]["expression"]["items"][0]["concept"]["CONCEPT_ID"] = cdm.AIDS
    sets = {f"copy_{at}": {"of": "base", "gap_days": at} for at in range(copies)}
    document = cdm.study(concepts=sets | {"base": {"atlas": json.dumps(definition)}}, covariates=[*sets])
    table = cdm.compiled(tables, tmp_path, document)
    assert table.provenance.set_patients["copy_0"] == RARE
    assert is_held(table, document) == expected


def is_held(table, document):
    check = Check(PastCohorts(table, lambda _: table), Policy())
    return Budget(Database(":memory:")).would_overspend(
        "key", "ann", parse_study(document).question(), check, True
    )


@pytest.mark.parametrize(("copies", "expected"), [(5, False), (40, True)])
def test_near_copies_of_a_rare_outcome_are_held_too(tables, tmp_path, copies, expected):
    """A summary says of each whether enough people in the database have it."""
    sets = {f"copy_{at}": {"include": [cdm.AIDS], "gap_days": at} for at in range(copies)}
    document = cdm.study(concepts=sets, secondary_outcomes=[*sets])
    assert is_held(cdm.compiled(tables, tmp_path, document), document) == expected


@pytest.mark.parametrize(("copies", "expected"), [(5, False), (40, True)])
def test_so_are_near_copies_of_a_doubt_that_is_near_its_threshold(tmp_path, copies, expected):
    database = hospital(300, DRUGS[:2])
    database.rows["condition_occurrence"] += [
        (n, cdm.NAIL, -20 - n if n > RARE else None) for n in range(1, 100)
    ]
    sets = {f"copy_{at}": {"include": [cdm.NAIL], "gap_days": at} for at in range(copies)}
    document = cdm.study(concepts=sets, secondary_outcomes=[*sets])
    table = cdm.compiled(database, tmp_path, document)
    [doubt] = (each for each in table.provenance.doubts if each.concept_set == "copy_0")
    assert doubt.tolerated <= 11 <= doubt.patients <= 21
    assert is_held(table, document) == expected


def test_rare_outcomes_that_share_only_their_setting_are_not_held(tmp_path):
    database, concepts = hospital(300, DRUGS[:2]), range(1000, 1040)
    database.rows["concept"] += [(each, "Rare", "Condition", "S") for each in concepts]
    database.rows["concept_ancestor"] += [(each, each) for each in concepts]
    database.rows["visit_occurrence"] += [(n, cdm.ADMISSION, n, n + 50) for n in range(1, 300)]
    database.rows["condition_occurrence"] += [
        (n, each, n + each % 50) for each in concepts for n in range(1, RARE + 1)
    ]
    sets = {f"rare_{each}": {"include": [each], "during": "stay"} for each in concepts}
    document = cdm.study(concepts=sets | {"stay": [cdm.ADMISSION]}, secondary_outcomes=[*sets])
    table = cdm.compiled(database, tmp_path, document)
    assert table.provenance.outcomes["rare_1000"][0] == RARE and not is_held(table, document)


def test_the_scales_of_two_lookbacks_do_not_show_the_one_patient_between_them(tmp_path):
    """Each pair differs only if she has AIDS. Their factors would find any difference within the rounding."""
    factors = [1 + at / 300 for at in range(30)]
    units = [{"take": "latest", "unit": 0, "other_units": [[cdm.MG_DL, each]]} for each in factors]
    lookbacks = {f"{side}_{at}": {"concepts": side, **each} for side in "ab" for at, each in enumerate(units)}
    sets = {"a": [cdm.CREATININE], "b": {"of": "a", "without": {"concepts": "aids", "days": [-99, 0]}}}
    tests = " OR ".join(f"{name} > 0" for name in lookbacks)
    document = cdm.study(concepts=sets | {"aids": [cdm.AIDS]}, lookbacks=lookbacks, subgroups={"any": tests})

    def differing(name, is_ill):
        database = hospital(130, DRUGS[:2])
        database.rows["measurement"] += [
            (n, cdm.CREATININE, -7 * n, 1.1**n, cdm.MG_DL) for n in range(1, 130)
        ]
        database.rows["condition_occurrence"] += [(1, cdm.AIDS, -20)] * is_ill
        table = cdm.compiled(database.write(tmp_path / name), tmp_path, document)
        found = (told(table, document, tmp_path, str(secret))[1].scales for secret in range(8))
        return sum(
            any(scales.get(f"a_{at}") != scales.get(f"b_{at}") for at in range(30)) for scales in found
        )

    assert differing("ill", True) <= differing("well", False)


def test_a_tested_lookbacks_scale_is_near_the_truth_and_no_others_is_told(tmp_path):
    database = hospital(400, DRUGS[:2])
    database.rows["measurement"] += [(n, cdm.CREATININE, -2 * n, n / 200, cdm.MG_DL) for n in range(1, 400)]
    level = {"concepts": "test", "take": "latest", "unit": cdm.MG_DL}
    lookbacks = dict.fromkeys(("level", "untested"), level)
    document = cdm.study(concepts={"test": [cdm.CREATININE]}, lookbacks=lookbacks, cohort="level > 0.1")
    table = cdm.compiled(database, tmp_path, document)
    found = [told(table, document, tmp_path, str(secret))[1].scales for secret in range(8)]
    assert all([*scales] == ["level"] and 0.7 < scales["level"][0] < 1.4 for scales in found)


@known("K31: the columns of a compiled cohort are described from one sample, so two can be compared exactly")
def test_the_quantiles_of_two_lookbacks_do_not_show_the_one_patient_between_them(tmp_path):
    units = [{"take": "latest", "unit": 0, "other_units": [[cdm.MG_DL, 1 + at / 30]]} for at in range(30)]
    lookbacks = {f"{side}_{at}": {"concepts": side, **each} for side in "ab" for at, each in enumerate(units)}
    sets = {"a": [cdm.CREATININE], "b": {"of": "a", "without": {"concepts": "aids", "days": [-99, 0]}}}
    document = cdm.study(concepts=sets | {"aids": [cdm.AIDS]}, lookbacks=lookbacks, covariates=[*lookbacks])
    described = parse_study(document).question().described

    def differing(name, is_ill):
        database = hospital(130, DRUGS[:2])
        database.rows["measurement"] += [
            (n, cdm.CREATININE, -7 * n, n / 50, cdm.MG_DL) for n in range(1, 130)
        ]
        database.rows["condition_occurrence"] += [(1, cdm.AIDS, -20)] * is_ill
        table = cdm.compiled(database.write(tmp_path / name), tmp_path, document)
        arrays = (told(table, document, tmp_path, str(secret))[0].arrays for secret in range(8))
        found = (dict(zip(described, each["spreads"], strict=False)) for each in arrays)
        return sum(any(spreads[f"a_{at}"] != spreads[f"b_{at}"] for at in range(30)) for spreads in found)

    assert differing("ill", True) <= differing("well", False)
