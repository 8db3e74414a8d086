"""No rule for a day reads a later one."""

import copy
import random

import numpy as np
import pytest

from fedeffect.cohort.flat.selection import in_cohort
from fedeffect.cohort.table.absent_columns import WithBlanks
from fedeffect.data.omop import interruptions
from fedeffect.site.omop.permitted import PermittedCohort
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.study.writing import as_written
from tests.data.omop import records as cdm
from tests.data.omop.stay_worlds import SETS, WARD, crowded, entry_study, visiting, with_visit_kinds
from tests.worlds.wards import known


@pytest.fixture(autouse=True)
def no_outages(monkeypatch):
    """Tables that are cut for everyone at once would seem to have stopped."""
    monkeypatch.setattr(interruptions, "find_outages", lambda *_: [])


EVENTS = ("condition_occurrence", "drug_exposure", "visit_occurrence")


def as_of(database, days):
    """Without each patient's records that start after her day."""
    cut = copy.deepcopy(database)
    for table in EVENTS:
        cut.rows[table] = [row for row in cut.rows[table] if row[2] <= days.get(row[0], 999)]
    return cut


def with_dates(document, section):
    period = {"study_period": [cdm.date(-100), cdm.date(100)]}
    return document | {section: document[section] | period}


def day_0s(table, people):
    keys = {*table.keys(0, table.rows).tolist()}
    held = (each for each in people if cdm.identifier_hashes(cdm.pa.array([each]))[0] in keys)
    return {person: int(cdm.values(table, person, "study_day")[0]) - 100 for person in held}


@pytest.mark.parametrize("event", ["admission", "joined", "with_ulcer", "ulcer_in_hospital", "by_atlas"])
@pytest.mark.parametrize("origin", ["entry", "discharge"])
def test_records_after_day_0_change_nothing_at_baseline(tmp_path, event, origin):
    draw, database = random.Random(event + origin), crowded(event + origin)
    keys = draw.choice([{"landmark_days": 2}, {"grace_days": 2}, {"landmark_days": 0, "washout_days": 3}])
    document = with_dates(entry_study(event, "bleed", origin, **keys), "entry")
    document["secondary_outcomes"] = ["any_bed"]
    document["lookbacks"] = {
        f"{take}_{name}": {"concepts": name, "days": [-15, draw.randint(-2, 0)], "take": take}
        for name in SETS
        for take in ("any", "count", "days")
    }
    names = [*document["lookbacks"], "prior_bleed", "prior_any_bed", "target", "ulcer", "prior_observation"]
    whole = cdm.compiled(database, tmp_path, document)
    days = day_0s(whole, range(1, 121))
    cut = cdm.compiled(as_of(database, days), tmp_path, document)
    assert day_0s(cut, range(1, 121)) == days and len(days) > 40
    rule = "in_hospital_after_landmark"
    for person in days:
        if rule not in whole.kinds or cdm.values(cut, person, rule) == (1,):
            assert cdm.values(whole, person, *names) == cdm.values(cut, person, *names)
            assert cdm.history_of(whole, person) == cdm.history_of(cut, person)


ARMS = {
    "long": lambda drug: {"include": [drug], "gap_days": 0, "min_days": 4},
    "tested": lambda drug: {"include": [drug], "with": {"concepts": "ulcer", "days": [0, 3]}},
    "of": lambda drug: {"of": f"long_{drug}", "stockpile": True},
    "during": lambda drug: {"include": [drug], "during": f"long_{drug}"},
    "shared": lambda drug: {"of": "ulcer", "with": {"concepts": f"any_{drug}", "days": [0, 3]}},
}


@pytest.mark.parametrize("form", ARMS)
def test_the_last_day_on_treatment_stands_if_the_patient_dies_on_the_next(tmp_path, form):
    draw, database = random.Random(form), cdm.Database()
    for person in range(1, 300):
        doses = [(draw.choice([cdm.TARGET, cdm.COMPARATOR]), draw.randint(0, 40)) for _ in range(6)]
        records = [(drug, day, day + draw.randint(0, 9)) for drug, day in doses]
        records += [(cdm.ULCER, day + draw.randint(-1, 1)) for _, day in doses if draw.random() < 0.6]
        database.patient(person, *records, (cdm.BLEED, 900))
    concepts = {"target": ARMS[form](cdm.TARGET), "comparator": ARMS[form](cdm.COMPARATOR)}
    for drug in (cdm.TARGET, cdm.COMPARATOR):
        concepts |= {f"long_{drug}": ARMS["long"](drug), f"any_{drug}": [drug]}
    rules = {"landmark_days": 3, "on_treatment": {"gap_days": 5, "lag_days": 6}}
    document = with_dates(cdm.study(concepts=concepts, new_users=rules), "new_users")
    whole = cdm.compiled(database, tmp_path, document)
    followed = {
        person: cdm.values(whole, person, "days_at_risk")[0] for person in day_0s(whole, range(1, 300))
    }
    for day in (5, 9, 13):
        last = {person: day0 + day for person, day0 in day_0s(whole, followed).items()}
        dying = as_of(database, last)
        dying.rows["drug_exposure"] = [
            (*row[:3], min(row[3], last.get(row[0], 99))) for row in dying.rows["drug_exposure"]
        ]
        dying.rows["death"] = [*last.items()]
        cut = cdm.compiled(dying, tmp_path, document)
        treated = [person for person in last if cdm.values(whole, person, "one_drug_on_day_0") == (1,)]
        assert [cdm.values(cut, each, "days_at_risk")[0] for each in treated] == [
            min(followed[each], day) for each in treated
        ]
    assert len(treated) > 100


def test_a_short_course_of_the_other_drug_is_a_switch(tmp_path):
    database = cdm.Database().patient(1, (cdm.TARGET, 0, 200), (cdm.COMPARATOR, 50, 51), (cdm.BLEED, 900))
    concepts = {"target": ARMS["long"](cdm.TARGET), "comparator": ARMS["long"](cdm.COMPARATOR)}
    document = cdm.study(concepts=concepts, new_users={"landmark_days": 3, "on_treatment": {}})
    assert cdm.values(cdm.compiled(database, tmp_path, document), 1, "days_at_risk") == (50,)


def test_a_limit_on_rows_keeps_a_patients_earliest_stays_in_the_cohort(tmp_path):
    database = with_visit_kinds()
    for person in range(40):
        visiting(
            database,
            person,
            [(WARD, day, day + 3) for day in range(0, 10 + 10 * (person % 8), 10)],
            (cdm.TARGET, 1),
            deaths=[900],
        )
    document = with_dates(entry_study("admission", "again", episodes="all"), "entry")
    document |= {"rows_per_patient": 2, "cohort": "study_day > 100"}
    table, question = cdm.compiled(database, tmp_path, document), parse_study(document).question()
    kept = in_cohort(question, WithBlanks(PermittedCohort(table, question), question), 0, table.rows)
    days, counts = np.unique(table.read("study_day", 0, table.rows)[kept], return_counts=True)
    assert (days.tolist(), counts.tolist()) == ([110, 120], [35, 30])


def measured(**changes):
    measures = {"bleeds": {"concepts": "bleed", "days": [1, 90], "take": "count"}}
    document = cdm.study(outcome="bleeds", outcome_type="continuous", measures=measures, **changes)
    return document | {"follow_up": None}


@pytest.mark.parametrize("name", ["bleed", "prior_bleed"])
def test_a_proxy_that_names_a_measured_set_is_its_earlier_records(name):
    study = parse_study(measured(proxies={"treatment": ["ulcer"], "outcome": [name]}))
    assert study.proxies.outcome == ("prior_bleed",)
    assert study.new_users.excluded_covariates == ("bleed", "ulcer")
    assert parse_study(as_written(study)) == study


LATER = {"of": "ulcer", "without": {"concepts": "bleed", "days": [0, 9]}}
AGAIN = entry_study("admission", "again")


@pytest.mark.parametrize(
    ("document", "message"),
    [
        (
            cdm.study(concepts={"late": LATER}, new_users={"censor_at": ["late"]}),
            "`censor_at` cannot name it",
        ),
        (
            cdm.study(
                concepts={"late": ARMS["long"](cdm.ASPIRIN)},
                new_users={"censor_at": ["late"], "landmark_days": 9},
            ),
            "`censor_at` cannot name it",
        ),
        (measured(proxies={"treatment": ["ulcer"], "outcome": ["died"]}), "only after day 0"),
        (measured(proxies={"treatment": ["days_to_bleed"], "outcome": ["ulcer"]}), "only after day 0"),
        (cdm.study(cluster="days_at_risk"), "only after day 0"),
        (AGAIN | {"cohort": "NOT again"}, "name 'admission' itself"),
        (AGAIN | {"outcome": "bleed", "covariates": ["again"]}, "name 'admission' itself"),
    ],
)
def test_a_rule_that_reads_a_later_day_is_refused(document, message):
    with pytest.raises(StudyError, match=message):
        parse_study(document)


@pytest.mark.parametrize(
    ("document", "name"),
    [
        (measured(new_users={"outcome_washout_days": 90}), "bleed"),
        (entry_study("admission", "again", "discharge", outcome_washout_days=90), "admission"),
    ],
)
def test_a_washout_that_would_do_nothing_is_refused(document, name):
    with pytest.raises(
        StudyError, match=rf'`outcome_washout_days`.* concepts = "{name}", days = \[-90, -1\]'
    ):
        parse_study(document)


def era(drug):
    return {"include": [drug], "gap_days": 6, "min_days": 8}


def with_refills(seed):
    draw, database = random.Random(seed), cdm.Database()
    for person in range(1, 300):
        drugs = [draw.choice([cdm.TARGET, cdm.COMPARATOR])] * 3 + [cdm.ASPIRIN] * 5
        days = [0, *(draw.randint(0, 16) for _ in range(2)), *(draw.randint(-20, 12) for _ in range(5))]
        doses = ((drug, day, day + draw.randint(0, 4)) for drug, day in zip(drugs, days, strict=True))
        database.patient(person, *doses, (cdm.ULCER, -2), (cdm.ADMISSION, -1, 20), (cdm.BLEED, 900))
    return database


def unchanged_after(tmp_path, document, day, names):
    """Whether the patients who enter by day 0 keep these columns, without the records after that day."""
    database, section = with_refills(0), "entry" if "entry" in document else "new_users"
    found = []
    for each in (database, as_of(database, dict.fromkeys(range(300), day))):
        table = cdm.compiled(each, tmp_path, with_dates(document, section))
        people = (person for person, day0 in day_0s(table, range(1, 300)).items() if day0 <= 0)
        found.append({person: cdm.values(table, person, *names) for person in people})
    assert len({*found[0].values()}) > 1
    return found[0] == found[1]


ERAS = {"target": era(cdm.TARGET), "comparator": era(cdm.COMPARATOR), "era": era(cdm.ASPIRIN)}
JOINED = {"joined": {"include": [cdm.ASPIRIN], "gap_days": 6}}


@pytest.mark.parametrize("design", ["new_users", "entry"])
def test_no_refill_after_the_landmark_completes_an_era(tmp_path, design):
    rules = {"new_users": {"landmark_days": 7}}
    if design == "entry":
        rules = {"entry": {"event": "stay", "treatment": "target", "landmark_days": 8}}
    lookbacks = {"eras": {"concepts": "later", "days": [-9, 0], "take": "count"}}
    concepts = ERAS | {"stay": [cdm.ADMISSION], "later": {"of": "era"}}
    document = cdm.study(concepts=concepts, lookbacks=lookbacks, **rules)
    assert unchanged_after(tmp_path, document, 7, ["treated", "era", "eras"])


def test_no_refill_after_day_0_changes_a_covariate(tmp_path):
    lookbacks = {
        "covered": {"concepts": "joined", "days": [-9, -1], "take": "days"},
        "long": {"concepts": "era", "days": [-30, -8]},
    }
    concepts = JOINED | {"era": ERAS["era"]}
    document = cdm.study(
        concepts=concepts, lookbacks=lookbacks, covariates=[*lookbacks], new_users={"landmark_days": 9}
    )
    assert unchanged_after(tmp_path, document, 0, lookbacks)


@pytest.mark.parametrize(
    "rule",
    [
        {"during": "joined"},
        pytest.param(
            {"with": {"concepts": "era", "days": [-30, -6]}},
            marks=known("J10: a neighbour's refill is not dated"),
        ),
    ],
)
def test_no_refill_after_day_0_decides_what_lies_in_or_near_an_era(tmp_path, rule):
    concepts = JOINED | {"era": ERAS["era"], "on_drug": {"of": "ulcer", **rule}}
    assert unchanged_after(tmp_path, cdm.study(concepts=concepts, covariates=["on_drug"]), 0, ["on_drug"])
