"""Race, ethnicity, care site, destinations, causes of death and the Charlson index."""

import random

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedeffect.console.form import values as form
from fedeffect.data.omop.manifest import Access, Unusable
from fedeffect.local.inprocess import run_study
from fedeffect.site.access.policy import POLICY_TEMPLATE, OmopRules, Policy, open_policy
from fedeffect.site.omop.permitted import check_usable
from fedeffect.study.computing import WithDerived
from fedeffect.study.model import StudyError
from fedeffect.study.omop.domains import DOMAINS, PARTICULARS
from fedeffect.study.parse import parse_study
from fedeffect.study.roles import formulas
from fedeffect.study.writing import as_written
from tests.data.omop import records as cdm

WHITE, BLACK, ASIAN, CHINESE, HISPANIC, OTHER = 8527, 8516, 8515, 38003579, 38003563, 8522
HOSPICE, HOME_HOSPICE, REHABILITATION = 8546, 8547, 8920
RETIRED, NO_INFORMATION = 901, 44814650
NOT_HISPANIC = 38003564  # which the test's vocabulary lacks
TAKES = (cdm.TARGET, 0, 30)
TO_HOSPICE = {"include": [cdm.ADMISSION], "discharged_to": [HOSPICE]}
OF_BLEEDING = {"death": True, "cause": "bleed"}
READING = {
    "race": cdm.study(covariates=["race"]),
    "ethnicity": cdm.study(derived={"minority": "ethnicity = 'hispanic'"}, subgroups={"some": "minority"}),
    "care_site": cdm.study(cluster="care_site"),
    "discharge_destination": cdm.study(concepts={"bleed": TO_HOSPICE}),
    "cause_of_death": cdm.study(concepts={"fatal": OF_BLEEDING}, secondary_outcomes=["fatal"]),
}


def database():
    made = cdm.Database()
    for concept in (WHITE, BLACK, ASIAN, CHINESE, HISPANIC, HOSPICE, HOME_HOSPICE, REHABILITATION):
        made.rows["concept"].append((concept, f"Concept {concept}", "Other", "S"))
        made.rows["concept_ancestor"].append((concept, concept))
    made.rows["concept_ancestor"] += [(ASIAN, CHINESE), (HOSPICE, HOME_HOSPICE)]
    return made


def label(table, person, column):
    labels = table.read(column, row := cdm.row_of(table, person), row + 1)
    return labels.levels[labels.codes[0]] if labels.codes[0] >= 0 else None


def test_race_takes_in_descendants_and_is_blank_if_unknown_or_barred(tmp_path):
    made = database()
    for person, race in enumerate([WHITE, CHINESE, OTHER, 0, None, BLACK]):
        made.patient(person, TAKES).rows["person"][-1] += (race, HISPANIC * (person == 1))
    study = cdm.study(covariates=["race", "ethnicity"])
    table = cdm.compiled(made, tmp_path, study, Access(barred=(BLACK,)))
    assert [label(table, person, "race") for person in range(6)] == ["white", "asian", *[None] * 4]
    assert [label(table, person, "ethnicity") for person in range(2)] == [None, "hispanic"]


def test_the_care_site_is_that_of_the_last_visit_to_begin_that_covers_day_0(tmp_path):
    visits = [[(-5, 3, 0, 7), (-1, 0, 0, 2**40)], [(0, None, 0, 7)], [(-9, -1, 0, 7), (1, 2, 0, 7)]]
    made = database()
    for person, own in enumerate(visits):
        made.patient(person, TAKES, *((cdm.ADMISSION, *each) for each in own))
    table = cdm.compiled(made, tmp_path, READING["care_site"])
    assert [label(table, person, "care_site") for person in range(3)] == [f"id {2**40}", "id 7", None]


@pytest.mark.parametrize("column", ["discharged_to_concept_id", "discharge_to_concept_id"])
def test_a_discharge_counts_on_the_visits_last_day(column, tmp_path):
    made = database()
    for person, visit in enumerate([(-2, 9, HOSPICE), (3, 5, HOME_HOSPICE), (3, 5, REHABILITATION), (3, 5)]):
        made.patient(person, TAKES, (cdm.ADMISSION, *visit))
    made.write(tmp_path / "cdm")
    visits = made.table("visit_occurrence")
    names = [column if name.startswith("discharged") else name for name in visits.column_names]
    pq.write_table(visits.rename_columns(names), tmp_path / "cdm" / "visit_occurrence.parquet")
    study = cdm.study(concepts={"bleed": TO_HOSPICE, "stay": [cdm.ADMISSION]}, secondary_outcomes=["stay"])
    table = cdm.compiled(tmp_path / "cdm", tmp_path, study)
    found = [cdm.values(table, person, "bleed", "days_to_bleed", "stay") for person in range(4)]
    assert found == [(1, 9, None), (1, 5, 1), (0, 365, 1), (0, 365, 1)]
    with pytest.raises(Unusable, match="policy does not allow"):
        cdm.compiled(tmp_path / "cdm", tmp_path, study, Access(barred=(HOME_HOSPICE,)))


@pytest.mark.parametrize("outcome", [TO_HOSPICE, {"of": "to_hospice"}])
@pytest.mark.parametrize("period", [{"landmark_days": 0}, {"grace_days": 1}])
def test_the_entry_stays_own_discharge_is_an_outcome_and_no_transfer(period, outcome, tmp_path):
    made = database()
    stays = [[(0, 9, HOSPICE)], [(0, 3, 0), (3, 7, HOSPICE)], [(0, 9, REHABILITATION)], [(0, 0, HOSPICE)]]
    for person, visits in enumerate(stays):
        made.patient(person, TAKES, *((cdm.ADMISSION, *each) for each in visits))
    concepts = {"stay": [cdm.ADMISSION], "to_hospice": TO_HOSPICE, "end": outcome}
    study = cdm.study(
        outcome="end", concepts=concepts, entry={"event": "stay", "treatment": "target", **period}
    )
    table = cdm.compiled(made, tmp_path, study)
    found = [cdm.values(table, person, "end", "days_to_end") for person in range(4)]
    assert found == [(1, 9), (1, 7), (0, 365), (1, 0.5) if "grace_days" in period else (None, 365)]


def in_two_parts(made, folder, name, change):
    whole = made.table(name)
    (made.write(folder) / f"{name}.parquet").unlink()
    pq.write_table(whole.slice(0, 1), folder / f"{name}_1.parquet")
    pq.write_table(change(whole.slice(1)), folder / f"{name}_2.parquet")
    return folder


def two_who_die_in_a_hospice():
    made = database().patient(9, TAKES, (cdm.BLEED, 5))
    for person in range(2):
        made.patient(person, TAKES, (cdm.ADMISSION, 0, 5, HOSPICE, 7)).rows["person"][-1] += (WHITE,)
        made.rows["death"].append((person, 20, cdm.GUT_BLEED))
    return made


@pytest.mark.parametrize(
    ("outcome", "name", "column"),
    [
        (TO_HOSPICE, "visit_occurrence", "discharged_to_concept_id"),
        (OF_BLEEDING, "death", "cause_concept_id"),
    ],
)
def test_a_part_that_lacks_the_field_is_not_read_as_having_no_events(outcome, name, column, tmp_path):
    folder = in_two_parts(two_who_die_in_a_hospice(), tmp_path / "cdm", name, lambda part: part.drop(column))
    with pytest.raises(Unusable, match=column):
        cdm.compiled(folder, tmp_path, cdm.study(outcome="end", concepts={"end": outcome}))


def test_parts_may_name_the_destination_as_either_version_does(tmp_path):
    def older(part):
        return part.rename_columns([name.replace("discharged", "discharge") for name in part.column_names])

    folder = in_two_parts(two_who_die_in_a_hospice(), tmp_path / "cdm", "visit_occurrence", older)
    table = cdm.compiled(folder, tmp_path, cdm.study(outcome="end", concepts={"end": TO_HOSPICE}))
    assert [cdm.values(table, person, "end") for person in range(2)] == [(1,), (1,)]


@pytest.mark.parametrize(
    ("field", "name", "column"),
    [("race", "person", "race_concept_id"), ("care_site", "visit_occurrence", "care_site_id")],
)
def test_a_site_lacks_a_column_that_one_part_lacks(field, name, column, tmp_path):
    folder = in_two_parts(two_who_die_in_a_hospice(), tmp_path / "cdm", name, lambda part: part.drop(column))
    assert field not in cdm.compiled(folder, tmp_path, READING[field]).kinds


def test_a_death_from_another_cause_competes(tmp_path):
    made = database().patient(9, TAKES, (cdm.BLEED, 5))
    for person, cause in enumerate([cdm.GUT_BLEED, cdm.ULCER, None]):
        made.patient(person, TAKES).rows["death"].append((person, 20, cause))
    study = cdm.study(outcome="fatal", concepts={"fatal": OF_BLEEDING})
    table = cdm.compiled(made, tmp_path, study)
    found = [cdm.values(table, person, "fatal", "days_to_fatal") for person in (0, 1, 2, 9)]
    assert found == [(1, 20), (0, 20), (0, 20), (0, 365)]
    with pytest.raises(Unusable, match="policy does not allow"):
        cdm.compiled(made, tmp_path, study, Access(barred=(cdm.GUT_BLEED,)))


@pytest.mark.parametrize("outcome", [TO_HOSPICE, OF_BLEEDING])
def test_a_site_that_never_fills_the_field_is_not_read_as_having_no_events(outcome, tmp_path):
    made = database().patient(99, TAKES, (cdm.BLEED, 5))
    for person in range(40):
        made.patient(person, TAKES, (cdm.ADMISSION, 3, 5, 0)).rows["death"].append((person, 50, 0))
    table = cdm.compiled(made, tmp_path, cdm.study(outcome="end", concepts={"end": outcome}))
    assert ("blank results", "end") in {
        (each.reason, each.concept_set) for each in table.provenance.doubts if each.could_matter
    }


@pytest.mark.parametrize(("outcome", "standard"), [(TO_HOSPICE, HOME_HOSPICE), (OF_BLEEDING, cdm.GUT_BLEED)])
def test_a_retired_destination_or_cause_counts_as_what_it_maps_to(outcome, standard, tmp_path):
    made = database().patient(9, TAKES, (cdm.BLEED, 5))
    for person, concept in enumerate([standard, RETIRED, RETIRED + 1]):
        made.patient(person, TAKES, (cdm.ADMISSION, 3, 20, concept)).rows["death"].append(
            (person, 20, concept)
        )
    made.rows["concept"] += [(each, "Retired", "Other", None) for each in (RETIRED, RETIRED + 1)]
    folder = made.write(tmp_path / "cdm")
    maps = {"concept_id_1": [RETIRED, RETIRED + 1], "concept_id_2": [standard, REHABILITATION]}
    maps["relationship_id"] = ["Maps to"] * 2
    pq.write_table(pa.table(maps), folder / "concept_relationship.parquet")
    table = cdm.compiled(folder, tmp_path, cdm.study(outcome="end", concepts={"end": outcome}))
    assert [cdm.values(table, person, "end")[0] for person in range(3)] == [1, 1, 0]
    assert "results that may be lost" not in {each.reason for each in table.provenance.doubts}


@pytest.mark.parametrize("cause", [0, None, RETIRED])
def test_deaths_whose_cause_is_blank_or_maps_to_nothing_give_a_warning(cause, tmp_path):
    made = database().patient(999, TAKES, (cdm.BLEED, 5))
    for person in range(200):
        made.patient(person, TAKES).rows["death"].append((person, 50, cdm.GUT_BLEED if person % 5 else cause))
    table = cdm.compiled(made, tmp_path, cdm.study(outcome="end", concepts={"end": OF_BLEEDING}))
    assert [(each.reason, each.patients) for each in table.provenance.doubts if each.could_matter] == [
        ("results that may be lost", 40)
    ]


def weighty(table):
    found = (each for each in table.provenance.doubts if each.could_matter)
    return [(each.reason, each.concept_set, each.column, each.patients) for each in found]


@pytest.mark.parametrize("destination", [RETIRED, REHABILITATION, NO_INFORMATION, 0, None])
def test_only_discharges_whose_destination_maps_to_nothing_give_a_warning(destination, tmp_path):
    made = database()
    for person in range(200):
        made.patient(person, TAKES, (cdm.ADMISSION, 3, 20, HOSPICE if person % 5 else destination))
    table = cdm.compiled(made, tmp_path, cdm.study(outcome="end", concepts={"end": TO_HOSPICE}))
    assert weighty(table) == [("results that may be lost", "end", None, 40)] * (destination == RETIRED)
    assert [cdm.values(table, person, "end")[0] for person in range(2)] == [0, 1]


def test_a_site_with_no_standard_destination_is_not_read_as_having_no_events(tmp_path):
    made = database()
    for person in range(40):
        made.patient(person, TAKES, (cdm.ADMISSION, 3, 5, RETIRED))
    table = cdm.compiled(made, tmp_path, cdm.study(outcome="end", concepts={"end": TO_HOSPICE}))
    assert ("blank results", "end", None, 40) in weighty(table)


@pytest.mark.parametrize("column", ["race", "ethnicity"])
@pytest.mark.parametrize(
    ("concept", "is_lost"), [(RETIRED, True), (OTHER, False), (NO_INFORMATION, False), (0, False)]
)
def test_a_race_or_ethnicity_that_maps_to_nothing_gives_a_warning(column, concept, is_lost, tmp_path):
    made = database().patient(999, TAKES, (cdm.BLEED, 5))
    for person in range(200):
        own = {"race": WHITE, "ethnicity": NOT_HISPANIC} | ({} if person % 5 else {column: concept})
        made.patient(person, TAKES).rows["person"][-1] += (*own.values(),)
    table = cdm.compiled(made, tmp_path, cdm.study(covariates=["race", "ethnicity"]))
    assert weighty(table) == [("unplaced concepts", None, column, 40)] * is_lost


def test_the_charlson_index_counts_the_worst_grade_of_each_disease(tmp_path):
    document = cdm.study(cohort="charlson < 9", covariates=["charlson"])
    study, made = parse_study(document), database()
    ids = {name[9:]: each for name, each in study.concepts.items() if name.startswith("charlson_")}
    for concept in (concept for each in ids.values() for concept in each):
        made.rows["concept"].append((concept, "A disease", "Condition", "S"))
        made.rows["concept_ancestor"].append((concept, concept))
    histories = {
        0: [],
        2: ["heart_attack", "diabetes", "diabetes"],
        5: ["diabetes", "complicated_diabetes", "mild_liver", "severe_liver"],
        29: [*ids],
    }
    for person, diseases in histories.items():
        made.patient(person, TAKES).rows["condition_occurrence"] += [
            *((person, ids[name][-1], -500) for name in diseases),
            (person, ids["aids"][0], 1),
        ]
    table = cdm.compiled(made, tmp_path, document)
    scores = WithDerived(table, formulas(study), set()).read("charlson", 0, table.rows)
    assert [scores[cdm.row_of(table, person)] for person in histories] == [*histories]
    with pytest.raises(Unusable, match="policy does not allow the concept set 'charlson_aids'"):
        check_usable(cdm.compiled(made, tmp_path, document, Access(barred=ids["aids"])), study)


@pytest.mark.parametrize("field", PARTICULARS)
def test_only_a_policy_that_names_a_field_allows_it(field):
    study, others = parse_study(READING[field]), tuple(each for each in PARTICULARS if each != field)
    older = msgspec.toml.decode(b'[columns]\nany = ["*"]', type=Policy)
    enrolled = msgspec.toml.decode(POLICY_TEMPLATE.replace("# domains", "domains"), type=Policy)
    for policy in older, enrolled, Policy(omop=OmopRules(DOMAINS, (), others)), open_policy().within(older):
        assert repr(field) in policy.denial(study) and not policy.denial(parse_study(cdm.STUDY))
    assert not Policy(omop=OmopRules(DOMAINS, (), (field,))).denial(study)
    assert older.is_within(open_policy()) and not open_policy().is_within(older)


def test_a_study_cannot_hide_a_field_from_the_policy_or_reach_a_closed_domain():
    lying = msgspec.to_builtins(parse_study(READING["race"]))
    del lying["new_users"]["labelled"]
    assert parse_study(lying) == parse_study(READING["race"])
    closed = Policy(omop=OmopRules(("drug", "condition"), (), PARTICULARS))
    assert "domain visit" in closed.denial(parse_study(READING["care_site"]))


@pytest.mark.parametrize("document", [*READING.values(), cdm.study(modifiers=["charlson"])])
def test_a_study_survives_its_file_and_the_form(document):
    study = parse_study(document)
    written, faults = form.to_document(form.to_texts(as_written(study), "new_users"), "new_users")
    assert not faults and "labelled" not in written["new_users"] and parse_study(written) == study


def test_a_studys_own_sets_keep_these_names():
    study = cdm.study(concepts={"race": [cdm.NAIL], "charlson": [cdm.HIV]}, covariates=["race", "charlson"])
    assert not parse_study(study).new_users.labelled and not parse_study(study).derived


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"cohort": "care_site = '3'"}, "only be a covariate or the cluster"),
        ({"cohort": "race = 'caucasian'"}, "caucasian"),
        ({"concepts": {"end": {"include": [cdm.NAIL], "cause": "bleed"}}}, "needs the key `death`"),
        ({"concepts": {"end": {"death": True, "cause": "bled"}}}, "bled"),
        ({"concepts": {"end": {"of": "bleed", "discharged_to": [HOSPICE]}}}, "only one of these"),
    ],
)
def test_a_mistake_is_refused_with_its_cause(changes, cause):
    with pytest.raises(StudyError, match=cause):
        parse_study(cdm.study(**changes))


@pytest.mark.parametrize(
    ("wards", "design"),
    [(4, {}), (30, {}), (120, {}), (30, {"matching": {}}), (30, {"matching": {"strata": 10}})],
)
def test_race_and_care_site_are_adjusted_for_though_hospitals_share_ids(wards, design, tmp_path):
    draw, tables = random.Random(0), {}
    study = cdm.study(covariates=["race", "care_site"], subgroups={"white": "race = 'white'"}, **design)
    for at in range(2):
        made = database()
        for person in range(4000):
            race, ward = draw.choice([WHITE, BLACK]), draw.randint(1, wards)
            risk = 0.15 + 0.3 * (race == BLACK) + 0.3 * (ward % 2 == at)
            drug = cdm.TARGET if draw.random() < risk else cdm.COMPARATOR
            records = [(drug, 0, 30), (cdm.ADMISSION, 0, 1, 0, ward)]
            records += [(cdm.BLEED, draw.randint(1, 365))] * (draw.random() < risk)
            made.patient(person, *records).rows["person"][-1] += (race,)
        tables[str(at)] = cdm.compiled(made.write(tmp_path / str(at)), tmp_path, study)
    estimate = run_study(parse_study(study), tables).estimate
    found = estimate.effect.estimate, estimate.subgroups["white"].estimate
    assert np.abs(found).max() < 0.06  # unadjusted, they are 0.18 and 0.11; their errors are under 0.02
    assert "race" in {line.covariate for line in estimate.table_one.lines}
