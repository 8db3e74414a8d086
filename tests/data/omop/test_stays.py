"""Transfers, discharge and readmission, against the contract's rules written out for one patient."""

import random
from itertools import chain

import numpy as np
import pyarrow as pa
import pytest

from fedeffect.console.form import values as form
from fedeffect.data.omop.manifest import BEFORE_DAY_1
from fedeffect.study.keys import identifier_hashes
from fedeffect.study.model import StudyError
from fedeffect.study.omop.wording import design_in_words
from fedeffect.study.parse import parse_study
from fedeffect.study.writing import as_written
from tests.data.omop import records as cdm

INPATIENT, LANDMARK, HORIZON, DEATH = 9201, 2, 30, "death_from_any_cause"
ENTRY = {"event": "admission", "treatment": "target", "landmark_days": LANDMARK}


def study(gap=0, origin="discharge", **changes):
    concepts = {
        "admission": {"include": [INPATIENT], "gap_days": gap},
        "readmission": {"next": "admission"},
        "target": [cdm.TARGET],
        "bleed": [cdm.BLEED],
    }
    return {
        "outcome": "readmission",
        "secondary_outcomes": ["bleed"],
        "concepts": concepts | changes.pop("concepts", {}),
        "entry": ENTRY,
        "follow_up": {"horizon": HORIZON, "from": origin},
    } | changes


def admitted(database, person, visits, *records, concept=INPATIENT, **facts):
    if (row := (concept, "A visit", "Visit", "S")) not in database.rows["concept"]:
        database.rows["concept"].append(row)
        database.rows["concept_ancestor"].append((concept, concept))
    database.rows["visit_occurrence"] += [(person, concept, *visit) for visit in visits]
    return database.patient(person, *records, **facts)


def episodes(visits, gap):
    found = []
    for first, last in sorted(visits):
        if found and first <= found[-1][1] + 1 + gap:
            found[-1][1] = max(found[-1][1], last)
        else:
            found.append([first, last])
    return found


@pytest.mark.parametrize("origin", ["entry", "discharge"])
@pytest.mark.parametrize("gap", [0, 3])
def test_each_patient_is_followed_as_the_rules_say(tmp_path, gap, origin):
    draw, database, patients = random.Random(gap), cdm.Database(), {}
    for person in range(1, 400):
        starts = [0, *draw.sample(range(45), draw.randint(0, 4))]
        death, end = draw.choice([99, draw.randint(0, 45)]), draw.choice([90, 90, draw.randint(0, 45)])
        visits = [(day, day + draw.randint(0, 7)) for day in starts if day <= death]
        bleeds = [day for day in draw.sample(range(-3, 45), 2) if day <= death]
        records = [(cdm.BLEED, day) for day in bleeds] + [(cdm.TARGET, draw.randint(0, 4))]
        admitted(database, person, visits, *records, periods=[(-999, end)], deaths=[death])
        patients[person] = episodes(visits, gap), bleeds, death, end
    table = cdm.compiled(database, tmp_path, study(gap, origin))
    is_from_discharge, seen = origin == "discharge", set()
    for person, (stays, bleeds, death, end) in patients.items():
        zero = min(stays[0][1], death) if is_from_discharge else 0
        if is_from_discharge:
            assert cdm.values(table, person, "in_hospital_after_landmark") == (zero > LANDMARK,)
            if zero <= LANDMARK:
                continue
        last = min(zero + HORIZON, death, end)
        days = BEFORE_DAY_1 if is_from_discharge and last == zero else max(last - zero, 0)
        assert cdm.values(table, person, "days_at_risk", "died") == (days, last == death)
        for name, records in (("readmission", [first for first, _ in stays[1:]]), ("bleed", bleeds)):
            events = sorted(day - zero for day in records if zero < day <= last)
            if any(day <= min(LANDMARK, last) for day in records):
                assert cdm.values(table, person, name) == (None,)
            else:
                assert cdm.values(table, person, name, f"days_to_{name}") == (
                    bool(events),
                    [*events, days][0],
                )
                seen.add((name, bool(events)))
        if is_from_discharge:
            assert cdm.values(table, person, DEATH, f"days_to_{DEATH}") == (last == death, days)
    assert len(seen) == 4
    rough = [each for each in table.provenance.doubts if each.reason == "rough dates"]
    assert all(
        each.patients < 100 for each in rough
    )  # every entry stay is dated 1 January, and is no outcome


def rows_of(table, person, *columns):
    (key,) = identifier_hashes(pa.array([person]))
    rows = np.flatnonzero(table.keys(0, table.rows) == key)
    found = np.transpose([table.read(column, rows[0], rows[-1] + 1) for column in columns])
    return sorted(map(tuple, np.nan_to_num(found, nan=-1).tolist()))


@pytest.mark.parametrize(("gap", "washout"), [(0, None), (None, None), (2, 6)])
def test_every_stay_is_a_row_with_its_own_day_0(tmp_path, gap, washout):
    draw, database, patients = random.Random(1), cdm.Database(), {}
    for person in range(1, 200):
        death, end = draw.choice([999, draw.randint(20, 120)]), draw.choice([200, draw.randint(20, 120)])
        visits = [(day, day + draw.randint(0, 7)) for day in (0, *draw.sample(range(100), 6)) if day <= death]
        doses, ulcer, bleed = (
            draw.sample(range(100), 20),
            draw.randint(0, 99),
            draw.randint(0, min(death, 150)),
        )
        records = [(cdm.ULCER, ulcer), (cdm.BLEED, bleed), *((cdm.TARGET, day) for day in doses)]
        admitted(database, person, visits, *records, periods=[(0, end)], deaths=[death])
        patients[person] = episodes(visits, gap or 0), doses, ulcer, bleed, death, end
    entry = ENTRY | {
        "episodes": "all",
        "prior_observation_days": 5,
        "study_period": ["2000-01-01", "2000-12-31"],
    }
    entry |= {"washout_days": washout} if washout else {}
    table = cdm.compiled(database, tmp_path, study(gap, entry=entry, concepts={"ulcer": [cdm.ULCER]}))
    rules, studied = ("study_day", "prior_observation", "in_hospital_after_landmark"), 0
    for person, (stays, doses, ulcer, bleed, death, end) in patients.items():
        found = rows_of(
            table, person, *rules, "treated", "ulcer", "readmission", "days_to_readmission", "bleed"
        )
        befores = [-999, *(last for _, last in stays)]
        entered = [
            each for each, before in zip(stays, befores, strict=False) if each[0] - before > (washout or 0)
        ]
        for (day0, discharge), row in zip(entered, found, strict=True):
            zero = min(discharge, death)
            assert row[:3] == (day0, 5 <= day0 <= end, zero - day0 > LANDMARK)
            if all(row[1:3]):
                last = min(zero + HORIZON, death, end)
                back = [first - zero for first, _ in stays if discharge < first <= last]
                days = [*back, BEFORE_DAY_1 if last == zero else max(last - zero, 0)][0]
                is_treated = any(0 <= day - day0 <= LANDMARK for day in doses)
                bled = -1 if bleed <= min(day0 + LANDMARK, last) else zero < bleed <= last
                assert row[3:] == (is_treated, ulcer < day0, bool(back), days, bled)
                studied += 1
    assert studied > 200


def test_a_site_counts_patients_however_many_stays_they_have(tmp_path):
    database = cdm.Database()
    for person in range(1, 4):
        tests = [(cdm.CREATININE, day, 1.0, cdm.MG_DL) for day in range(0, 500, 10)]
        visits = [(day, day + 4) for day in range(0, 500, 10)]
        admitted(database, person, visits, (cdm.TARGET, 1), *tests, sex=0, born=None, deaths=[900])
        database.rows["condition_occurrence"] += [(person, 0, day) for day in range(0, 500, 10)]
    table = cdm.compiled(database, tmp_path, study(entry=ENTRY | {"episodes": "all"}))
    stated = table.provenance
    counts = [*table.measurements().values(), *stated.set_patients.values(), *stated.set_people.values()]
    counts += [*chain(*stated.unmapped.values()), *(each.patients or 0 for each in stated.doubts)]
    assert (table.rows, max(counts)) == (150, 3)
    assert {"unknown ages", "unknown sexes"} <= {each.reason for each in stated.doubts}


@pytest.mark.parametrize(("concept", "next_day"), [(INPATIENT, 20), (9203, 6)])
def test_plain_visits_as_entry_and_outcome_count_no_transfer(tmp_path, concept, next_day):
    database = cdm.Database()
    visits = {
        1: [(0, 5), (5, 9), (20, 22)],
        2: [(0, 5), (6, 9), (20, 22)],
        3: [(0, 9), (4, 6)],
        4: [(0, 5), (7, 9)],
    }
    for person, own in visits.items():
        admitted(database, person, own, (cdm.TARGET, 1), concept=concept)
    plain = {"admission": [concept], "readmission": [concept]}
    document = study(origin="entry", concepts=plain, entry=ENTRY | {"outcome_washout_days": 0})
    table = cdm.compiled(database, tmp_path, document)
    found = [cdm.values(table, person, "readmission", "days_to_readmission") for person in visits]
    assert found == [(1, 20), (1, next_day), (0, HORIZON), (1, 7)]


def test_an_earlier_stay_rules_nobody_out(tmp_path):
    database = admitted(cdm.Database(), 1, [(-50, -45), (0, 5), (9, 12)], (cdm.TARGET, 1), deaths=[500])
    entry = ENTRY | {"washout_days": 0, "study_period": ["2000-01-01", "2000-12-31"]}
    table = cdm.compiled(database, tmp_path, study(entry=entry))
    assert cdm.values(table, 1, "no_prior_outcome", "readmission", "days_to_readmission") == (1, 1, 4)


def test_the_study_is_the_same_once_written_out_or_put_through_the_form():
    assert parse_study(study(entry=ENTRY | {"episodes": "first"})) == parse_study(study())
    parsed = parse_study(study(entry=ENTRY | {"episodes": "all"}))
    assert parsed.secondary_outcomes == ("bleed", DEATH)
    document, faults = form.to_document(form.to_texts(as_written(parsed), "entry"), "entry")
    assert not faults and parse_study(document) == parsed
    assert "30 days after discharge" in " ".join(design_in_words(parsed.question()))


@pytest.mark.parametrize(
    ("document", "message"),
    [
        (study(concepts={"readmission": {"next": "target"}}), "must name the `event`"),
        (study(concepts={"readmission": {"next": "admission", "gap_days": 1}}), "no other key"),
        (study(lookbacks={"stays": {"concepts": "readmission"}}), "can only be an outcome"),
        (study(origin="admission"), "admission"),
        (cdm.study(follow_up={"from": "discharge"}), r"needs an \[entry\]"),
    ],
)
def test_a_mistake_is_named(document, message):
    with pytest.raises(StudyError, match=message):
        parse_study(document)
