"""python -m benchmarks.atlas.invented FOLDER COUNT: random definitions, with what the library seldom uses."""

import json
import random
import sys
from pathlib import Path

DAYS = (0, 1, 7, 30)
_DATED = "Age Gender OccurrenceStartDate"
_RANGES = "RangeLow RangeHigh RangeLowRatio RangeHighRatio"
ATTRIBUTES = {
    "ConditionOccurrence": f"{_DATED} OccurrenceEndDate ConditionStatus ConditionType VisitType",
    "DrugExposure": f"{_DATED} OccurrenceEndDate DaysSupply Quantity Refills DrugType VisitType",
    "ProcedureOccurrence": f"{_DATED} ProcedureType VisitType",
    "Measurement": f"{_DATED} ValueAsNumber ValueAsConcept Unit {_RANGES}",
    "Observation": f"{_DATED} ValueAsNumber ValueAsConcept Unit ObservationType VisitType",
    "DeviceExposure": f"{_DATED} OccurrenceEndDate DeviceType",
    "VisitOccurrence": f"{_DATED} OccurrenceEndDate VisitLength VisitType",
    "ConditionEra": "AgeAtStart AgeAtEnd Gender EraStartDate EraEndDate EraLength OccurrenceCount",
    "DrugEra": "AgeAtStart AgeAtEnd Gender EraStartDate EraEndDate EraLength OccurrenceCount",
    "Death": _DATED,
    "ObservationPeriod": "AgeAtStart AgeAtEnd PeriodStartDate PeriodEndDate PeriodLength",
}


def concept(number):
    return {
        "CONCEPT_ID": number,
        "CONCEPT_NAME": "",
        "CONCEPT_CODE": "",
        "DOMAIN_ID": "",
        "VOCABULARY_ID": "",
    }


def attribute(draw, key):
    if key == "Gender" or key.endswith(("Type", "Status", "Concept", "Unit")):
        return [concept(8507 if key == "Gender" else 9201)]
    limits = ("2022-06-01", "2022-07-01") if key.endswith("Date") else (50, 51) if "Age" in key else (2, 7)
    operator = draw.choice(["lt", "lte", "eq", "gte", "gt", "bt", "!bt"])
    return {"Op": operator, "Value": limits[0], "Extent": limits[1]}


def event(draw, depth):
    kind = draw.choice([*ATTRIBUTES])
    keys = {key: attribute(draw, key) for key in ATTRIBUTES[kind].split() if draw.random() < 0.12}
    word = next(
        (each for each in ("Condition", "Drug", "Procedure", "Device", "Visit") if each in kind), kind
    )
    if kind not in ("Death", "ObservationPeriod"):
        keys["CodesetId"] = draw.choice([0, 1, 2, 0, 1, 2, None])
        if not kind.endswith("Era"):
            keys[f"{word}TypeExclude"] = draw.random() < 0.3
            keys[f"{word}SourceConcept"] = draw.choice([1, *[None] * 9])
    if kind not in ("Death", "DeviceExposure"):  # circepy 0.3.0 ignores it for a device, unlike Circe
        keys["First"] = draw.random() < 0.2
    if depth and draw.random() < 0.25:
        keys["CorrelatedCriteria"] = group(draw, depth - 1)
    return {kind: {key: each for key, each in keys.items() if each is not None}}


def window(draw):
    days = sorted(draw.choice(DAYS) * draw.choice([-1, 1]) for _ in range(2))
    ends = [
        {"Coeff": side} if draw.random() < 0.35 else {"Days": abs(day), "Coeff": -1 if day < 0 else 1}
        for day, side in zip(days, (-1, 1), strict=True)
    ]
    return {
        "Start": ends[0],
        "End": ends[1],
        "UseIndexEnd": draw.random() < 0.3,
        "UseEventEnd": draw.random() < 0.4,
    }


def related(draw, depth):
    other, counted = (
        event(draw, depth),
        {"Type": draw.choice([0, 1, 2, 2]), "Count": draw.choice([0, 1, 1, 2])},
    )
    if draw.random() < 0.25 and not other.keys() & {"Death", "ObservationPeriod", "DrugEra", "ConditionEra"}:
        counted |= {
            "IsDistinct": True,
            "CountColumn": draw.choice(["DOMAIN_CONCEPT", "START_DATE", "VISIT_ID"]),
        }
    found = {"Criteria": other, "StartWindow": window(draw), "Occurrence": counted}
    found |= {"RestrictVisit": draw.random() < 0.1, "IgnoreObservationPeriod": draw.random() < 0.4}
    return found | ({"EndWindow": window(draw)} if draw.random() < 0.3 else {})


def group(draw, depth):
    keys = ["Age", "Gender", "OccurrenceStartDate", "OccurrenceEndDate"]
    return {
        "Type": draw.choice(["ALL", "ANY", "AT_LEAST", "AT_MOST"]),
        "Count": draw.choice([0, 1, 1]),
        "CriteriaList": [related(draw, depth) for _ in range(draw.choice([0, 1, 1, 2]))],
        "DemographicCriteriaList": [{key: attribute(draw, key)} for key in keys if draw.random() < 0.08],
        "Groups": [group(draw, depth - 1)] if depth and draw.random() < 0.2 else [],
    }


def definition(draw):
    def limit():
        return {"Type": draw.choice(["All", "All", "First", "Last"])}

    def item(number, is_excluded):
        flags = {"includeDescendants": draw.random() < 0.7, "includeMapped": draw.random() < 0.3}
        return {"concept": concept(number), "isExcluded": is_excluded, **flags}

    sets = [[item(100 + at, False), item(101 + at, False), item(110, True)] for at in range(3)]
    offset = {"DateField": draw.choice(["StartDate", "EndDate"]), "Offset": draw.choice([-1, *DAYS])}
    era = {"DrugCodesetId": 0, "GapDays": draw.choice(DAYS), "Offset": draw.choice(DAYS)}
    observation = {"PriorDays": draw.choice(DAYS), "PostDays": draw.choice(DAYS)}
    found = {
        "ConceptSets": [
            {"id": at, "name": "A name", "expression": {"items": each}} for at, each in enumerate(sets)
        ],
        "PrimaryCriteria": {
            "CriteriaList": [event(draw, 2) for _ in range(draw.choice([1, 2]))],
            "ObservationWindow": observation,
            "PrimaryCriteriaLimit": limit(),
        },
        "AdditionalCriteria": group(draw, 1) if draw.random() < 0.3 else None,
        "QualifiedLimit": limit(),
        "InclusionRules": [
            {"name": "A name", "expression": group(draw, 1)} for _ in range(draw.choice([0, 1, 1]))
        ],
        "ExpressionLimit": limit(),
        "EndStrategy": draw.choice([None, {"DateOffset": offset}, {"CustomEra": era}]),
        "CensoringCriteria": [event(draw, 1) for _ in range(draw.choice([0, 0, 1]))],
        "CollapseSettings": {"CollapseType": "ERA", "EraPad": draw.choice(DAYS)},
        "CensorWindow": draw.choice([{}, {}, {"StartDate": "2022-06-01"}, {"EndDate": "2022-07-01"}]),
    }
    return {key: each for key, each in found.items() if each is not None}


if __name__ == "__main__":
    Path(sys.argv[1]).mkdir(parents=True, exist_ok=True)
    for seed in range(int(sys.argv[2])):
        (Path(sys.argv[1]) / f"{seed}.json").write_text(json.dumps(definition(random.Random(seed))))
