"""ATLAS cohort definitions. benchmarks/atlas compares a whole library of them with OHDSI's own programs."""

import json

import msgspec
import pytest
from click.testing import CliRunner

from fedeffect.cli import main
from fedeffect.cohort.vetting.unrecorded_outcomes import stops
from fedeffect.console.form import values as form
from fedeffect.data.omop import atlas_cohorts
from fedeffect.data.omop.manifest import Access, Unusable
from fedeffect.messages.request import Header
from fedeffect.study.model import StudyError
from fedeffect.study.omop.sets import set_in_words
from fedeffect.study.parse import parse_study, read_study
from fedeffect.study.writing import as_written
from tests.data.omop import records as cdm
from tests.worlds.wards import known

BLEED, ULCER, ASPIRIN, STAY, TEST, HIV_CODE = range(6)
_IDS = (cdm.BLEED, cdm.ULCER, cdm.ASPIRIN, cdm.ADMISSION, cdm.CREATININE, 28)


def event(kind="ConditionOccurrence", codeset=BLEED, **keys):
    return {kind: {"CodesetId": codeset, **keys}}


def window(first, last, **keys):
    ends = {"Start": (first, -1), "End": (last, 1)}
    return keys | {
        key: {"Coeff": side} if day is None else {"Days": abs(day), "Coeff": -1 if day < 0 else 1}
        for key, (day, side) in ends.items()
    }


def related(other, first, last, count=1, kind=2, distinct=None, **keys):
    counted = {"Type": kind, "Count": count, "IsDistinct": bool(distinct), "CountColumn": distinct}
    return {"Criteria": other, "StartWindow": window(first, last), "Occurrence": counted, **keys}


def group(*criteria, kind="ALL", **keys):
    return {"Type": kind, "CriteriaList": [*criteria], "DemographicCriteriaList": [], "Groups": [], **keys}


def definition(*entries, rules=(), limit="All", before=0, **keys):
    def item(concept):
        return {"concept": {"CONCEPT_ID": concept}, "includeDescendants": True}

    return {
        "ConceptSets": [
            {"id": at, "name": f"Set <{at}>", "expression": {"items": [item(each)]}}
            for at, each in enumerate(_IDS)
        ],
        "PrimaryCriteria": {
            "CriteriaList": [*entries] or [event()],
            "ObservationWindow": {"PriorDays": before, "PostDays": 0},
            "PrimaryCriteriaLimit": {"Type": limit},
        },
        "QualifiedLimit": {"Type": "First"},
        "ExpressionLimit": {"Type": "All"},
        "InclusionRules": [{"name": "A rule", "expression": each} for each in rules],
        "EndStrategy": {"DateOffset": {"DateField": "EndDate", "Offset": 0}},
        "CensorWindow": {},
    } | keys


def listed(tmp_path, document, database):
    (tmp_path / "cohort.json").write_text(json.dumps(document))
    folder = database.write(tmp_path / "cdm")
    return CliRunner().invoke(main, ["episodes", str(tmp_path / "cohort.json"), "--tables", str(folder)])


ULCERS = event(codeset=ULCER)
AT_STAY = related(event("VisitOccurrence", STAY), None, 0, EndWindow=window(0, None, UseEventEnd=True))
ON_ASPIRIN = {"CustomEra": {"DrugCodesetId": ASPIRIN, "GapDays": 2, "Offset": 1}}
HIGH = {"ValueAsNumber": {"Op": "gte", "Value": 1.3}, "Unit": [{"CONCEPT_ID": cdm.MG_DL}]}
RECORDS = [
    *((cdm.BLEED, day) for day in (-101, 0, 1, 3)),
    *((cdm.GUT_BLEED, day) for day in (20, 60, 101)),
    *((cdm.ULCER, day) for day in (-101, 10, 10, 50, 55)),
    (cdm.ADMISSION, 15, 20),
    (cdm.ASPIRIN, 0, None, 5),
    (cdm.ASPIRIN, 8, 9),
    (cdm.ASPIRIN, 13),
    (cdm.CREATININE, 5, 1.29, cdm.MG_DL),
    (cdm.CREATININE, 7, 1.3, cdm.MG_DL),
    (cdm.CREATININE, 9, 130, cdm.UMOL_L),
]
EARLY, LATE = [(0, 2), (3, 4)], [(20, 21), (60, 61), (101, 102)]


@pytest.mark.parametrize(
    ("document", "expected"),
    [
        (definition(), EARLY + LATE),
        (definition(CollapseSettings={"CollapseType": "ERA", "EraPad": 1}), [(0, 4), *LATE]),
        (definition(before=101), [(1, 2), (3, 4), (20, 21), (60, 61)]),
        (definition(limit="First", EndStrategy=None), [(0, 100)]),
        (definition(limit="Last"), [(101, 102)]),
        (definition(event(First=True)), []),
        (definition(AdditionalCriteria=group(related(ULCERS, -10, 0))), [(20, 21)]),
        (definition(rules=[group(related(ULCERS, -10, 0, 2))]), LATE[:2]),
        (definition(rules=[group(related(ULCERS, -10, 0, 2, distinct="START_DATE"))]), [(60, 61)]),
        (definition(rules=[group(related(ULCERS, None, 0, 0, 0))]), [*EARLY, (101, 102)]),
        (definition(rules=[group(related(ULCERS, None, 0, 1, 1, IgnoreObservationPeriod=True))]), EARLY),
        (
            definition(rules=[group(AT_STAY, related(ULCERS, -10, 0), kind="AT_MOST", Count=1)]),
            EARLY + LATE[1:],
        ),
        (
            definition(event(CorrelatedCriteria=group(AT_STAY)), event("Measurement", TEST, **HIGH)),
            [(7, 8), (20, 21)],
        ),
        (definition(event(Age={"Op": "bt", "Value": 49, "Extent": 49})), []),
        (definition(event(OccurrenceStartDate={"Op": "gt", "Value": "2000-01-21"})), LATE[1:]),
        (definition(event("VisitOccurrence", STAY, VisitLength={"Op": "eq", "Value": 5})), [(15, 20)]),
        (definition(limit="First", EndStrategy=ON_ASPIRIN), [(0, 10)]),
        (
            definition(EndStrategy=None, CensoringCriteria=[ULCERS]),
            [(0, 10), (20, 50), (60, 100), (101, 200)],
        ),
        (definition(CensorWindow={"StartDate": "2000-01-02", "EndDate": "2000-01-04"}), [(1, 2), (3, 3)]),
        (definition({"Death": {}}), [(150, 151)]),
        (definition({"Measurement": HIGH}), [(7, 8)]),
    ],
)
def test_a_definition_gives_the_episodes_that_atlas_would(tmp_path, document, expected):
    database = cdm.Database().patient(7, *RECORDS, periods=[(-100, 100), (101, 200)], deaths=[150])
    database.rows["observation"].append((7, cdm.BLEED, 40))
    result = listed(tmp_path, document, database)
    lines = [f"7,{cdm.date(first)},{cdm.date(last)}" for first, last in expected]
    assert (result.exit_code, result.stdout.splitlines()) == (0, ["person_id,start,end", *lines])


@pytest.mark.parametrize(
    ("document", "named"),
    [
        (definition(event("Specimen")), "Specimen"),
        (definition(event(DateAdjustment={"StartOffset": 1})), "ConditionOccurrence.DateAdjustment"),
        (definition(event("Death")), "Death.CodesetId"),
        (definition(rules=[group(DemographicCriteriaList=[{"Race": [{"CONCEPT_ID": 1}]}])]), "Race"),
        (definition(rules=[group(related(ULCERS, 0, 0, distinct="QUANTITY"))]), "QUANTITY"),
        (
            definition(EndStrategy={"CustomEra": {"DrugCodesetId": 2, "DaysSupplyOverride": 0}}),
            "DaysSupplyOverride",
        ),
        (definition(event(Age={"Op": "lt", "Value": 17.5})), "decimals"),
        (definition(event(codeset=99)), "concept set 99"),
        (definition(event("DrugEra", ASPIRIN)), "drug_era"),
        (definition(event("Measurement", TEST, RangeHigh={"Op": "gt", "Value": 0})), "range_high"),
        (definition(before=-1), ">= 0"),
        ({"items": []}, "concept set"),
        ([], "not a concept set's JSON"),
    ],
)
def test_what_cannot_be_translated_or_told_is_refused_by_name(tmp_path, document, named):
    result = listed(tmp_path, document, cdm.Database().patient(7, *RECORDS))
    assert (result.exit_code, result.stdout) == (2, "") and named in result.stderr


@pytest.mark.parametrize("wrap", [dict, json.dumps])
def test_a_definition_saved_from_webapi_is_read_and_an_unknown_id_is_named(tmp_path, wrap):
    document = {"id": 5, "name": "A cohort", "expression": wrap(definition(event(codeset=HIV_CODE)))}
    result = listed(tmp_path, document, cdm.Database().patient(7, *RECORDS))
    assert (result.exit_code, result.stdout) == (
        0,
        "person_id,start,end\n",
    ) and "nothing: 28." in result.stderr


def in_study(name, document, **changes):
    return cdm.study(concepts={name: {"atlas": json.dumps(document)}}, **changes)


def hospital():
    database = (
        cdm.Database().patient(1, (cdm.TARGET, 4), *RECORDS[4:]).patient(2, (cdm.COMPARATOR, 0), RECORDS[4])
    )
    database.rows["concept"].append((28, "A code for HIV", "Condition", None))
    return database


def test_a_definition_serves_as_an_outcome_a_criterion_and_an_arm(tmp_path):
    document = in_study("bleed", definition(event(CorrelatedCriteria=group(AT_STAY))), cohort="ulcer")
    document["concepts"]["ulcer"] = {"atlas": json.dumps(definition(ULCERS))}
    aspirin = definition(event("DrugExposure", ASPIRIN), rules=[group(related(ULCERS, -5, -1))])
    document["concepts"]["target"] = {"atlas": json.dumps(aspirin)}
    table = cdm.compiled(hospital(), tmp_path, document)
    found = [cdm.values(table, person, "treated", "ulcer", "bleed", "days_to_bleed") for person in (1, 2)]
    assert found == [(1, 1, 1, 20 - 13), (0, 0, 0, 365)]
    assert table.provenance.set_people == {"bleed": 1, "comparator": 1, "target": 1, "ulcer": 1}


@pytest.mark.parametrize(
    ("document", "access"),
    [
        (definition(CensoringCriteria=[ULCERS]), Access(barred=(cdm.ULCER,))),
        (definition(rules=[group(AT_STAY)]), Access(domains=("condition", "drug"))),
        (definition(rules=[group(related({"ConditionOccurrence": {}}, 0, 0))]), Access(barred=(cdm.HIV,))),
        (
            definition({"ConditionOccurrence": {"ConditionSourceConcept": HIV_CODE}}),
            Access(barred=(cdm.HIV,)),
        ),
        (
            definition(event("Measurement", TEST, ValueAsConcept=[{"CONCEPT_ID": cdm.HIV}])),
            Access(barred=(cdm.HIV,)),
        ),
    ],
)
def test_no_part_of_a_definition_passes_a_policy(tmp_path, document, access):
    with pytest.raises(Unusable, match="policy does not allow the concept set 'bleed'") as raised:
        cdm.compiled(hospital(), tmp_path, in_study("bleed", document), access)
    assert raised.value.is_denied


def test_an_outcome_is_the_same_where_only_a_sample_of_other_people_is_judged(tmp_path, monkeypatch):
    database = hospital()
    for person in range(3, 200):
        database.patient(person, *RECORDS[4:], *[(cdm.TARGET, 4)] * (person < 20))
    document = in_study("bleed", definition(event(CorrelatedCriteria=group(AT_STAY))))
    whole = cdm.compiled(database, tmp_path, document)
    monkeypatch.setattr(atlas_cohorts, "LEAST_SAMPLE", 20)
    sampled = cdm.compiled(database, tmp_path, document)
    assert [*sampled.read("days_to_bleed", 0, 19)] == [*whole.read("days_to_bleed", 0, 19)]
    shares = [
        (each.outcomes["bleed"][0], each.people_for("bleed"))
        for each in (whole.provenance, sampled.provenance)
    ]
    assert shares[0] == (198, 199) and shares[1][0] + 1 == shares[1][1] < 60


def test_records_that_a_definition_passes_over_are_counted(tmp_path):
    database = hospital()
    for person in range(3, 9):
        database.patient(person, (cdm.TARGET, 0)).rows["observation"].append((person, cdm.BLEED, 5))
    doubts = cdm.compiled(database, tmp_path, in_study("bleed", definition())).provenance.doubts
    assert [(each.concept_set, each.patients) for each in doubts if each.reason == "unread records"] == [
        ("bleed", 6)
    ]


def test_a_file_and_its_pasted_text_give_one_study_which_survives_the_form(tmp_path):
    document = definition(rules=[group(AT_STAY, related(ULCERS, -10, 0), kind="ANY")], EndStrategy=ON_ASPIRIN)
    document["CensorWindow"] = {"EndDate": "2020-12-31"}
    (tmp_path / "bleed.json").write_text(json.dumps(document, indent=2), encoding="utf-8-sig")
    (tmp_path / "study.toml").write_bytes(msgspec.toml.encode(cdm.study(concepts={"bleed": "bleed.json"})))
    parsed = read_study(tmp_path / "study.toml")
    assert (
        parsed
        == parse_study(in_study("bleed", document))
        == parse_study(json.loads(msgspec.json.encode(parsed)))
    )
    written, faults = form.to_document(form.to_texts(as_written(parsed), "new_users"), "new_users")
    assert not faults and parse_study(written) == parsed
    words = set_in_words(parsed.concepts["bleed"], str)
    assert "meeting at least 1 of" in words and all(
        f" {each}, with descendants" in words for each in _IDS[:4]
    )


@pytest.mark.parametrize(
    ("document", "message"),
    [
        (definition(rules=[group(related(ULCERS, 0, 30))]), "`landmark_days` to 30"),
        (definition(rules=[group(related(ULCERS, 0, None))]), "any later day"),
        (definition(limit="Last"), "any later day"),
        (
            definition(event("DrugEra", ASPIRIN, EraLength={"Op": "gte", "Value": 30})),
            "`landmark_days` to 30",
        ),
    ],
)
def test_an_arm_that_looks_ahead_needs_a_landmark(document, message):
    with pytest.raises(StudyError, match=message):
        parse_study(in_study("target", document))
    assert parse_study(in_study("bleed", document))


def test_a_length_that_another_rule_makes_known_needs_no_landmark():
    long = related(event("DrugEra", ASPIRIN, EraLength={"Op": "gt", "Value": 30}), None, -30, 0, 0)
    recent = related(event("DrugEra", ASPIRIN), -30, 0, 0, 0)
    assert parse_study(in_study("target", definition(rules=[group(long, recent)])))
    with pytest.raises(StudyError, match="`landmark_days` to 1"):
        parse_study(in_study("target", definition(rules=[group(long, recent, kind="ANY")])))


@pytest.mark.parametrize(
    "criteria",
    [
        [],
        [{"kind": "merge", "gap_days": 0}],
        [{"kind": "records", "table": "person"}],
        [{"kind": "records", "table": "drug", "concepts": "'; --"}],
        [{"kind": "deaths"}, {"kind": "compare", "field": "start", "operator": "<", "limits": [1e20]}],
        [{"kind": "deaths"}, {"kind": "compare", "field": "age", "operator": "between", "limits": [1]}],
        [{"kind": "of", "concepts": "ulcer"}],
    ],
)
def test_criteria_that_no_translation_gives_are_refused(criteria):
    with pytest.raises(StudyError):
        parse_study(
            cdm.study(concepts={"bleed": {"translated": json.dumps({"codesets": {}, "criteria": criteria})}})
        )


def test_episodes_are_read_with_the_settings_in_a_sites_home(tmp_path):
    made = cdm.Database().patient(1, (cdm.ULCER, 1))
    expected = listed(tmp_path, definition(ULCERS), made).stdout
    file = made.write(tmp_path / "export", as_csv=True) / "condition_occurrence.csv"
    file.write_text(file.read_text().replace("2000-01-02", "02/01/2000"))
    (tmp_path / "site.toml").write_text('[source]\npath = "export"\ndate_order = "dmy"')
    found = CliRunner().invoke(main, ["episodes", str(tmp_path / "cohort.json"), "--tables", str(tmp_path)])
    assert found.stdout == expected and "1,2000-01-02," in expected


def weighty(database, tmp_path, document):
    doubts = cdm.compiled(database, tmp_path, in_study("bleed", document)).provenance.doubts
    return {each.reason for each in doubts if each.could_matter and not each.only_warns}


@pytest.mark.parametrize(
    ("unknown", "limits", "doubts"),
    [
        (9_999_999, {"Op": "gte", "Value": 4}, {"codes for unknown"}),
        (9_999_999, {"Op": "bt", "Value": 4, "Extent": 30}, set()),
        (None, {"Op": "gte", "Value": 4}, {"blank values"}),
        (5, {"Op": "gte", "Value": 4}, set()),
    ],
)
def test_the_values_that_a_definition_compares_are_accounted_for(tmp_path, unknown, limits, doubts):
    database = cdm.Database()
    for person in range(900):
        value = 0.5 + person / 200 if person % 3 else unknown if unknown != 5 else 4 + person / 900
        database.patient(person, (cdm.TARGET, 0), (cdm.CREATININE, 2 + person % 13, value, cdm.MG_DL))
    document = definition(event("Measurement", TEST, **HIGH | {"ValueAsNumber": limits}))
    assert weighty(database, tmp_path, document) == doubts


def bleeding_in_hospital(monkeypatch, visit):
    """Everyone does, and half of the records have this visit. Also the definition of such a bleed."""
    for table in ("condition_occurrence", "visit_occurrence"):
        monkeypatch.setitem(cdm.COLUMNS, table, f"{cdm.COLUMNS[table]} visit_occurrence_id")
    database = cdm.Database()
    for person in range(60):
        bleed = cdm.BLEED, 5, None, None, 7 if person % 2 else visit
        database.patient(person, (cdm.TARGET, 0), bleed, (cdm.ADMISSION, 5, 9, 7))
    return database, definition(event(VisitType=[{"CONCEPT_ID": cdm.ADMISSION}]))


@pytest.mark.parametrize("visit", [None, 7])
def test_records_that_lack_the_visit_which_a_definition_needs_are_counted(tmp_path, monkeypatch, visit):
    database, document = bleeding_in_hospital(monkeypatch, visit)
    assert weighty(database, tmp_path, document) == (set() if visit else {"unread records"})


@known("W143: they are dropped, with only a warning")
def test_records_that_lack_their_visit_are_events_or_keep_the_site_out(tmp_path, monkeypatch):
    database, document = bleeding_in_hospital(monkeypatch, None)
    table = cdm.compiled(database, tmp_path, study := in_study("bleed", document))
    header = Header("profile", parse_study(study).question())
    is_out = any(each.could_matter and stops(header, each) for each in table.provenance.doubts)
    assert is_out or table.read("bleed", 0, table.rows).sum() == 60


def test_older_spellings_give_the_same_definition_and_a_misspelt_option_is_refused():
    def spelt(days, date, gap, **keys):
        since = event(OccurrenceStartDate={"Value": date, "Op": "gte"})
        rules = [group(related(ULCERS, -10, 0, count=days))]
        return definition(since, rules=rules, before=days, CollapseSettings={"EraPad": gap}, **keys)

    today = spelt(30, "2018-04-01", 73_051)
    for older in (
        spelt("30", "2018-4-1", 999_999, expressionType="SIMPLE"),
        spelt([30], ["2018-04-01"], 73_051),
    ):
        assert parse_study(in_study("bleed", older)) == parse_study(in_study("bleed", today))
    misspelt = json.loads(json.dumps(today).replace("includeDescendants", "includeDescendents"))
    with pytest.raises(StudyError, match="includeDescendents"):
        parse_study(in_study("bleed", misspelt))
