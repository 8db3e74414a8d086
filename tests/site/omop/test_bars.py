"""Barred records are not there to be read, and a study that asks for them is declined."""

import datetime
import json
import random

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.data.omop.manifest import Unusable
from fedeffect.data.sources.source import Source
from fedeffect.planning.planner import first_step
from fedeffect.site.access.policy import OmopRules, Policy
from fedeffect.site.answers import answer
from fedeffect.study.omop.design import design_of
from fedeffect.study.omop.domains import DOMAINS, PARTICULARS
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.data.omop import test_atlas as atlas
from tests.site.loading.homes import Site
from tests.worlds.wards import known

SOLUTION, OLD_HIV, BOTH, HIV_TEST, ASYLUM, HISTORY, HAD_HIV = 16, 28, 29, 31, 51, 61, 62
PRISON, OLD_PRISON, HOME, TRANSGENDER, SELF_REPORT, BLACK, WHITE = 52, 53, 54, 800, 801, 8516, 8527
BARRED = (cdm.HIV, SOLUTION, HIV_TEST, ASYLUM, PRISON, TRANSGENDER, SELF_REPORT, BLACK)
POLICY = Policy(omop=OmopRules(DOMAINS, BARRED, PARTICULARS))
PEOPLE = 120
MAPS = [
    *((code, cdm.HIV, "Maps to") for code in (OLD_HIV, BOTH)),
    (BOTH, cdm.ULCER, "Maps to"),
    (HAD_HIV, HISTORY, "Maps to"),
    (HAD_HIV, cdm.AIDS, "Maps to value"),
    (OLD_PRISON, PRISON, "Concept replaced by"),
]
OWN_COLUMNS = {
    "observation": "person_id observation_concept_id observation_date value_as_concept_id "
    "observation_source_concept_id",
    "condition_occurrence": cdm.COLUMNS["condition_occurrence"] + " condition_source_concept_id",
    "condition_era": "person_id condition_concept_id condition_era_start_date condition_era_end_date",
    "drug_era": "person_id drug_concept_id drug_era_start_date drug_era_end_date",
}


def barred_record(draw):
    day = draw.randint(-400, 2000)
    return draw.choice(
        [
            ("condition_occurrence", draw.choice([cdm.HIV, cdm.AIDS, OLD_HIV]), day),
            ("condition_occurrence", draw.choice([0, cdm.NAIL]), day, None, None, OLD_HIV),
            ("condition_occurrence", cdm.BLEED, day, None, SELF_REPORT),
            ("drug_exposure", SOLUTION, day, day + 30),
            ("measurement", HIV_TEST, day, draw.random(), cdm.MG_DL),
            ("measurement", cdm.CREATININE, day, draw.random(), cdm.MG_DL, cdm.AIDS),
            ("observation", HISTORY, day, draw.choice([cdm.HIV, OLD_HIV])),
            ("observation", HISTORY, day, None, HAD_HIV),
            ("visit_occurrence", ASYLUM, day, day + 400, HOME, 7),
        ]
    )


def hospital(folder, seed=None):
    """The same patients and open records every time. With a `seed`, some have barred ones too."""
    made, draw, secret = cdm.Database(), random.Random(0), random.Random(seed)
    standard = (SOLUTION, HIV_TEST, ASYLUM, HISTORY, PRISON, HOME, TRANSGENDER, SELF_REPORT, BLACK, WHITE)
    for each in (*standard, OLD_HIV, BOTH, HAD_HIV, OLD_PRISON):
        domain = cdm.DOMAINS.get(each // 10, "Other")
        made.rows["concept"].append((each, f"Concept {each}", domain, "S" if each in standard else None))
    made.rows["concept_ancestor"] += [*zip(standard, standard, strict=True), (cdm.ASPIRIN, SOLUTION)]
    made.rows["concept_ancestor"] += [(cdm.NSAID, SOLUTION), (cdm.SMOKER, cdm.AIDS)]

    def hidden(*barred):
        return secret.choice([None, *barred]) if seed else None

    for person in range(1, PEOPLE + 1):
        records = [(draw.choice([cdm.TARGET, cdm.COMPARATOR]), draw.randint(1, 90))]
        records += [
            (each, draw.randint(-300, 300))
            for each in (cdm.BLEED, cdm.ULCER, cdm.NAIL, cdm.SMOKER, cdm.ASPIRIN)
            if draw.random() < 0.4
        ]
        records += [(cdm.CREATININE, -person, draw.random(), cdm.MG_DL), (HISTORY, -person, cdm.NAIL)]
        records += [(cdm.ADMISSION, -person, 90, HOME if person % 2 else hidden(PRISON, OLD_PRISON), 1)]
        for day in draw.sample(range(-1000, 1000), 8):  # or the site would find outages
            records += [(each, day) for each in (cdm.DIABETES, cdm.ASPIRIN, cdm.CREATININE, cdm.SMOKER)]
            records += [(cdm.ADMISSION, day, day + 2, HOME, 2)]
        made.patient(person, *records, periods=[(-1000, None if person % 9 == 0 else 1000)])
        sex, race = (cdm.FEMALE, WHITE) if person % 10 else (hidden(TRANSGENDER) or 0, hidden(BLACK))
        made.rows["person"][-1] = person, sex, 1950, race, 0
        made.rows["condition_occurrence"].append(
            (person, cdm.ULCER, -person, None, None, BOTH * (person < 30))
        )
        made.rows["drug_era"].append((person, cdm.TARGET, 0, 9))
        made.rows["condition_era"] += [(person, cdm.NAIL, 0, 9), (person, cdm.ULCER, 0, 9)]
        if person % 4 == 0:
            made.rows["death"].append(
                (person, 100 + 7 * person, cdm.BLEED if person % 8 else hidden(cdm.AIDS, OLD_HIV))
            )
        for table, *record in (barred_record(secret) for _ in range(secret.randrange(5) if seed else 0)):
            made.rows[table].append((person, *record))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cdm, "COLUMNS", cdm.COLUMNS | OWN_COLUMNS)
        made.write(folder / "cdm")
    names = ["concept_id_1", "concept_id_2", "relationship_id"]
    pq.write_table(pa.table([*zip(*MAPS, strict=True)], names), folder / "cdm/concept_relationship.parquet")
    source = Source(path=str(folder / "cdm"), extract_date=datetime.date(2026, 1, 1))
    return Site(folder / "home", source, POLICY)


def defined(kind, concept=None, **keys):
    document = atlas.definition({kind: keys})
    document["ConceptSets"] = [
        {"id": 0, "expression": {"items": [{"concept": {"CONCEPT_ID": concept or 0}}]}}
    ]
    return {"atlas": json.dumps(document)}


SETS = {
    "history": [HISTORY],
    "nails": {"include": [HISTORY], "results": [cdm.NAIL]},
    "as_stored": defined("Observation", HISTORY, CodesetId=0),
    "women": defined("ConditionOccurrence", cdm.NAIL, CodesetId=0, Gender=[{"CONCEPT_ID": cdm.FEMALE}]),
    "stay": [cdm.ADMISSION],
    "home": {"include": [cdm.ADMISSION], "discharged_to": [HOME]},
    "test": [cdm.CREATININE],
    "fatal": {"death": True, "cause": "bleed"},
}
STUDY = cdm.study(
    concepts=SETS,
    lookbacks={"level": {"concepts": "test", "take": "latest", "unit": cdm.MG_DL}},
    covariates=["history", "nails", "as_stored", "women", "stay", "home", "level", "race", "care_site"],
    secondary_outcomes=["fatal", "ulcer"],
)


def cohort_of(site, document):
    return site.cohorts.compiled(design_of(parse_study(document)), site.policy)


def released(site, folder):
    """Every later round is a function of the request and of the cohort, whose version hashes all of it."""
    cohort, request = cohort_of(site, STUDY), first_step(parse_study(STUDY).question()).request
    assert cohort.rows == PEOPLE and not cohort.manifest.problems
    limits = site.policy.release.limits(cohort.version, bytes(32))
    summary = answer(request, "site", cohort, limits, Workspace(folder / "work")).summary
    return msgspec.json.encode(site.registration()), summary.encode(), cohort.version


@pytest.fixture(scope="module")
def unbarred(tmp_path_factory):
    return released(hospital(folder := tmp_path_factory.mktemp("clean")), folder)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_no_byte_that_leaves_changes_with_barred_records(tmp_path, unbarred, seed):
    assert released(hospital(tmp_path, seed), tmp_path) == unbarred


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return hospital(tmp_path_factory.mktemp("barred"), 1)


def test_a_code_for_two_diseases_still_counts_for_the_one_that_is_not_barred(site):
    cohort = cohort_of(site, cdm.study(covariates=["ulcer"]))
    assert cohort.read("ulcer", 0, cohort.rows).all()


NOT_OTHER = {"kind": "listed", "field": "result", "ids": [cdm.HIV], "is_excluded": True}
NEGATED = {
    "codesets": {"c": {"include_only": [HISTORY]}},
    "criteria": [
        {"kind": "records", "table": "observation", "concepts": "c"},
        {"kind": "group", "least": 0, "most": 0, "filters": [NOT_OTHER]},
    ],
}


@pytest.mark.parametrize(
    "outcome",
    [
        defined("DrugEra", cdm.ASPIRIN, CodesetId=0),
        defined("ConditionEra", cdm.NAIL, CodesetId=0),
        {"include": [HISTORY], "results": [OLD_HIV]},
        defined("Observation", HISTORY, CodesetId=0, ValueAsConcept=[{"CONCEPT_ID": OLD_HIV}]),
        {"include": [cdm.ADMISSION], "discharged_to": [OLD_PRISON]},
        defined("Observation", HISTORY, CodesetId=0, Gender=[{"CONCEPT_ID": TRANSGENDER}]),
        defined("Observation", HAD_HIV, ObservationSourceConcept=0),
        {"translated": json.dumps(NEGATED)},
    ],
)
def test_a_study_that_asks_for_them_is_declined_and_not_left_empty(site, outcome):
    with pytest.raises(Unusable, match="policy does not allow the concept set 'bleed'") as raised:
        cohort_of(site, cdm.study(concepts={"bleed": outcome}))
    assert raised.value.is_denied


def test_so_is_any_era_where_a_type_of_record_is_barred(tmp_path, monkeypatch):
    monkeypatch.setitem(cdm.DOMAINS, SELF_REPORT // 10, "Type Concept")
    study = cdm.study(concepts={"bleed": defined("DrugEra", cdm.TARGET, CodesetId=0)})
    with pytest.raises(Unusable, match="policy does not allow"):
        cohort_of(hospital(tmp_path), study)


@pytest.mark.parametrize(("kind", "concept"), [("DrugEra", cdm.TARGET), ("ConditionEra", cdm.ULCER)])
def test_the_eras_of_another_concept_can_be_read(site, kind, concept):
    era = defined(kind, concept, CodesetId=0)
    assert not cohort_of(site, cdm.study(concepts={"era": era}, covariates=["era"])).manifest.problems


@known("R60: all of a concept's eras are declined if any one may rest on a barred record")
def test_barred_records_do_not_decide_whether_a_study_of_eras_is_declined(tmp_path):
    study = cdm.study(concepts={"bleed": defined("ConditionEra", cdm.NAIL, CodesetId=0)})

    def is_declined(seed):
        (folder := tmp_path / str(seed)).mkdir()
        try:
            cohort_of(hospital(folder, seed), study)
        except Unusable as error:
            return error.is_denied
        return False

    assert is_declined(1) == is_declined(None)


@known("K32: what is worked out when the tables are loaded counts barred records too")
def test_a_table_that_has_only_barred_records_looks_empty(tmp_path):
    def provenance(name, records):
        made = cdm.Database()
        for person in range(1, 40):
            made.patient(
                person, (cdm.TARGET if person % 2 else cdm.COMPARATOR, person), (cdm.BLEED, 2 * person)
            )
        made.rows["measurement"] += records
        source = Source(path=str(made.write(tmp_path / name)), extract_date=datetime.date(2026, 1, 1))
        policy = Policy(omop=OmopRules(DOMAINS, (cdm.CREATININE,)))
        return cohort_of(Site(tmp_path / f"{name} home", source, policy), cdm.STUDY).provenance

    assert (
        provenance("some", [(1, cdm.CREATININE, -5, 1.0, cdm.MG_DL)]).domains
        == provenance("none", []).domains
    )
