"""Crowded random visits of several kinds, and the entry studies that may be asked of them."""

import json
import random

import numpy as np

from tests.data.omop import records as cdm

WARD, THROUGH_EMERGENCY, EMERGENCY, INTENSIVE, NURSING = 9201, 262, 9203, 32037, 8863
KINDS = (WARD, WARD, WARD, THROUGH_EMERGENCY, EMERGENCY, INTENSIVE, NURSING)


def with_visit_kinds():
    database = cdm.Database()
    database.rows["concept"] += [(kind, "A visit", "Visit", "S") for kind in sorted({*KINDS})]
    database.rows["concept_ancestor"] += [(WARD, INTENSIVE), *((kind, kind) for kind in sorted({*KINDS}))]
    return database


def visiting(database, person, visits, *records, **facts):
    """A visit is a kind, a first day and a last day."""
    database.rows["visit_occurrence"] += [(person, *visit) for visit in visits]
    return database.patient(person, *records, **facts)


def crowded(seed, patients=120):
    draw, database = random.Random(seed), with_visit_kinds()
    for person in range(1, patients + 1):
        starts = [draw.randint(-20, 40) for _ in range(draw.randint(1, 7))]
        visits = [(draw.choice(KINDS), day, day + draw.randint(0, 7)) for day in starts]
        records = [(cdm.ULCER, day + draw.choice([0, 0, 1, 9])) for day in starts if draw.random() < 0.7]
        records += [(concept, draw.randint(-20, 50)) for concept in (cdm.BLEED, cdm.NAIL, cdm.SMOKER)]
        for drug in (cdm.TARGET, cdm.TARGET, cdm.COMPARATOR):
            day = draw.choice(starts) + draw.randint(-3, 3)
            records.append((drug, day, day + draw.randint(0, 4)))
        death = draw.choice([900, 900, draw.randint(41, 60)])
        visiting(database, person, visits, *records, deaths=[death])
    return database


def atlas_visits(*kinds):
    items = [{"concept": {"CONCEPT_ID": kind}, "includeDescendants": True} for kind in kinds]
    primary = {"CriteriaList": [{"VisitOccurrence": {"CodesetId": 0}}], "ObservationWindow": {"PriorDays": 0}}
    definition = {
        "ConceptSets": [{"id": 0, "name": "Visits", "expression": {"items": items}}],
        "PrimaryCriteria": primary | {"PrimaryCriteriaLimit": {"Type": "All"}},
        "ExpressionLimit": {"Type": "All"},
        "EndStrategy": {"DateOffset": {"DateField": "EndDate", "Offset": 0}},
    }
    return {"atlas": json.dumps(definition)}


SETS = {
    "target": [cdm.TARGET],
    "ulcer": [cdm.ULCER],
    "bleed": [cdm.BLEED],
    "admission": {"include": [WARD, THROUGH_EMERGENCY], "exclude": [NURSING]},
    "joined": {"include": [WARD, THROUGH_EMERGENCY], "gap_days": 2},
    "intensive": [INTENSIVE],
    "emergency": [EMERGENCY, THROUGH_EMERGENCY],
    "any_bed": [WARD, NURSING],
    "with_ulcer": {"of": "admission", "with": {"concepts": "ulcer", "days": [0, 0]}},
    "ulcer_in_hospital": {"of": "ulcer", "during": "admission"},
    "by_atlas": atlas_visits(WARD, THROUGH_EMERGENCY),
}


def entry_study(event, outcome, origin="entry", horizon=30, **keys):
    keys = {"event": event, "treatment": "target", "outcome_washout_days": 0} | keys
    return {
        "outcome": outcome,
        "concepts": SETS | ({"again": {"next": event}} if outcome == "again" else {}),
        "entry": keys if "grace_days" in keys else {"landmark_days": 1} | keys,
        "follow_up": {"horizon": horizon, "from": origin},
    }


def columns_of(table, names):
    """With -9 for a blank."""
    found = {name: np.nan_to_num(table.read(name, 0, table.rows), nan=-9).tolist() for name in names}
    return found | {"keys": table.keys(0, table.rows).tolist()}
