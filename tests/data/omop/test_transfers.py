"""A stay is a fact about the patient, and each outcome judges its own transfers."""

import random

import numpy as np
import pytest

from fedeffect.data.omop.manifest import Access, Unusable
from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.data.omop.stay_worlds import (
    EMERGENCY,
    INTENSIVE,
    NURSING,
    SETS,
    THROUGH_EMERGENCY,
    WARD,
    columns_of,
    crowded,
    entry_study,
    visiting,
    with_visit_kinds,
)

EVENTS = (
    "admission",
    "joined",
    "intensive",
    "emergency",
    "with_ulcer",
    "ulcer_in_hospital",
    "ulcer",
    "by_atlas",
)
DOSE = (cdm.TARGET, 1)


@pytest.mark.parametrize("origin", ["entry", "discharge"])
@pytest.mark.parametrize("event", EVENTS)
def test_further_outcomes_change_no_others_patients_days_or_stays(tmp_path, event, origin):
    draw, folder = random.Random(event + origin), crowded(event).write(tmp_path / "cdm")
    outcomes = ["again", *(name for name in SETS if name not in (event, "target"))]
    keys = draw.choice([{"landmark_days": 2}, {"landmark_days": 2}, {"grace_days": 2}])
    keys["episodes"], washout = draw.choice(["all", "all", "first"]), draw.choice([0, 3])
    lookbacks = {
        "moves": {"concepts": "any_bed", "days": [-5, keys.get("landmark_days", 0)], "take": "count"}
    }
    for main in draw.sample(outcomes, 2):
        keys["outcome_washout_days"] = washout * (main != "again")
        alone = entry_study(event, main, origin, **keys) | {"lookbacks": lookbacks}
        together = alone | {"concepts": SETS | {"again": {"next": event}}}
        together |= {"secondary_outcomes": [name for name in outcomes if name != main]}
        names = ["treated", "days_at_risk", "died", "moves", "no_prior_outcome", main, f"days_to_{main}"]
        names += ["in_hospital_after_landmark"] * (origin == "discharge" and "landmark_days" in keys)
        first, second = (
            columns_of(cdm.compiled(folder, tmp_path, each), names) for each in (alone, together)
        )
        assert first == second and len(first["keys"]) > 20


def first_events(tmp_path, document, *patients):
    """Each patient is her visits, and any other records. She has the day of the outcome, or None."""
    database = with_visit_kinds().patient(99, (cdm.BLEED, 0), (cdm.ULCER, -2000), deaths=[0])
    for person, (visits, *records) in enumerate(patients):
        visiting(database, person, visits, DOSE, *records)
    table, name = cdm.compiled(database, tmp_path, document), document["outcome"]
    found = (cdm.values(table, person, name, f"days_to_{name}") for person in range(len(patients)))
    return [day if had else None for had, day in found]


MOVED = [(WARD, 0, 4), (WARD, 5, 9), (THROUGH_EMERGENCY, 9, 12), (WARD, 20, 22)]


@pytest.mark.parametrize("event", ["admission", "with_ulcer", "ulcer_in_hospital", "ulcer", "by_atlas"])
def test_a_discharge_is_the_end_of_the_stay_that_holds_any_entry_event(tmp_path, event):
    patient = MOVED, (cdm.ULCER, 0), (cdm.BLEED, 7), (cdm.BLEED, 15)
    assert first_events(tmp_path, entry_study(event, "bleed", "discharge"), patient) == [3]


@pytest.mark.parametrize("event", ["joined", "with_ulcer", "ulcer_in_hospital", "ulcer"])
@pytest.mark.parametrize("outcome", ["admission", "any_bed", "by_atlas"])
def test_no_form_of_outcome_counts_a_transfer(tmp_path, event, outcome):
    assert first_events(tmp_path, entry_study(event, outcome), (MOVED, (cdm.ULCER, 0))) == [20]


@pytest.mark.parametrize(
    ("event", "outcome", "visits", "day"),
    [
        ("admission", "emergency", [(WARD, 0, 4), (EMERGENCY, 5, 5)], 5),
        ("admission", "emergency", [(WARD, 0, 4), (EMERGENCY, 4, 4), (THROUGH_EMERGENCY, 5, 9)], None),
        ("emergency", "admission", [(EMERGENCY, 0, 2), (WARD, 3, 6)], 3),
        ("admission", "any_bed", [(WARD, 0, 4), (NURSING, 4, 9)], 4),
        ("intensive", "again", [(INTENSIVE, 0, 4), (WARD, 4, 9), (INTENSIVE, 9, 12)], 9),
        ("intensive", "admission", [(INTENSIVE, 0, 4), (WARD, 5, 9), (WARD, 9, 12), (WARD, 20, 21)], 20),
        ("ulcer_in_hospital", "intensive", [(WARD, 0, 4), (INTENSIVE, 4, 9)], 4),
    ],
)
def test_another_kind_of_visit_is_an_outcome_unless_it_continues_the_stay(
    tmp_path, event, outcome, visits, day
):
    assert first_events(tmp_path, entry_study(event, outcome), (visits, (cdm.ULCER, 0))) == [day]


def test_from_discharge_an_event_outside_a_stay_is_no_entry(tmp_path):
    patient = [(WARD, 0, 4)], (cdm.ULCER, -9), (cdm.ULCER, 0), (cdm.ULCER, 1), (cdm.BLEED, 6)
    document = entry_study("ulcer", "bleed", "discharge", episodes="all")
    assert first_events(tmp_path, document, patient) == [2]


def test_a_site_that_cannot_tell_a_discharge_says_so(tmp_path):
    database, document = with_visit_kinds(), entry_study("ulcer", "bleed", "discharge")
    for person in range(30):
        visiting(
            database, person, [(WARD, 0, None if person % 2 else 5)], DOSE, (cdm.ULCER, 0), (cdm.BLEED, 9)
        )
    doubts = cdm.compiled(database, tmp_path, document).provenance.doubts
    assert ("blank ends", "ulcer") in {
        (each.reason, each.concept_set) for each in doubts if each.could_matter
    }
    with pytest.raises(Unusable, match="visit_occurrence, which the site's policy does not allow"):
        cdm.compiled(database, tmp_path, document, Access(domains=("condition", "drug")))


def test_a_count_takes_each_stay_once_beside_a_measure_of_its_days(tmp_path):
    database = visiting(with_visit_kinds(), 1, [*MOVED, (WARD, 23, 25), (WARD, 28, 28)], DOSE)
    document = entry_study("admission", "stays") | {"follow_up": None, "outcome_type": "continuous"}
    del document["entry"]["outcome_washout_days"]
    measure = {"concepts": "admission", "days": [3, 30]}
    document["measures"] = {"stays": measure | {"take": "count"}, "bed_days": measure | {"take": "days"}}
    assert cdm.values(cdm.compiled(database, tmp_path, document), 1, "stays", "bed_days") == (2, 17)


def test_censoring_at_discharge_moves_neither_deaths_in_hospital_nor_the_first_days_events(tmp_path):
    draw, database = random.Random(0), with_visit_kinds()
    for person in range(8000):
        left, dies, bleeds = draw.randint(4, 9), draw.random() < 0.2, draw.random() < 0.5
        records = [DOSE] * (person % 2) + [(cdm.BLEED, left + draw.choice([1, 1, 3]))] * (bleeds and not dies)
        end = left if dies or draw.random() < (0.6 if person % 2 else 0.1) else 99
        visiting(database, person, [(WARD, 0, left)], *records, periods=[(-999, end)], deaths=[left] * dies)
    document = entry_study("admission", "bleed", "discharge", horizon=4)
    document["concepts"] = {name: SETS[name] for name in ("admission", "bleed", "target")}
    table = cdm.compiled(database, tmp_path, document)
    estimate = run_study(parse_study(document), {"site": table}).estimate
    deaths = estimate.secondary_outcomes["death_from_any_cause"]
    risks = [
        arm.outcome.estimate for each in (estimate, deaths) for arm in (each.arms.treated, each.arms.control)
    ]
    assert np.abs(np.subtract(risks, [0.4, 0.4, 0.2, 0.2])).max() < 0.035, risks
