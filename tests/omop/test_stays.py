"""Transfers, discharge and readmission, against the contract's rules written out for one patient."""

import random

import pytest

from fedeffect.console.form import values as form
from fedeffect.study.model import StudyError
from fedeffect.study.omop.wording import design_in_words
from fedeffect.study.parse import parse_study
from fedeffect.study.writing import as_written
from tests.omop import records as cdm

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
        days = max(last - zero, int(is_from_discharge and last == death))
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
    parsed = parse_study(study())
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
