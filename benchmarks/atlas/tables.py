"""OMOP tables made for one ATLAS cohort definition, with dates and values on and beside each of its edges.

It reads the definition's JSON by itself, so that it shares no mistake with the translation.
"""

import datetime
import itertools
import random
from collections import defaultdict
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

PEOPLE = 400
EVENTS = {
    "ConditionOccurrence": ("condition_occurrence", "condition", "condition_start_date condition_end_date"),
    "DrugExposure": ("drug_exposure", "drug", "drug_exposure_start_date drug_exposure_end_date"),
    "ProcedureOccurrence": ("procedure_occurrence", "procedure", "procedure_date"),
    "Measurement": ("measurement", "measurement", "measurement_date"),
    "Observation": ("observation", "observation", "observation_date"),
    "DeviceExposure": ("device_exposure", "device", "device_exposure_start_date device_exposure_end_date"),
    "VisitOccurrence": ("visit_occurrence", "visit", "visit_start_date visit_end_date"),
    "ConditionEra": ("condition_era", "condition", "condition_era_start_date condition_era_end_date"),
    "DrugEra": ("drug_era", "drug", "drug_era_start_date drug_era_end_date"),
}
VALUES = {
    "value_as_number": "ValueAsNumber",
    "value_as_concept_id": "ValueAsConcept",
    "unit_concept_id": "Unit",
}
ATTRIBUTES = {
    "condition_occurrence": {"condition_status_concept_id": "ConditionStatus"},
    "drug_exposure": {"days_supply": "DaysSupply", "quantity": "Quantity", "refills": "Refills"},
    "procedure_occurrence": {"quantity": "Quantity"},
    "device_exposure": {"quantity": "Quantity"},
    "measurement": VALUES | {"range_low": "RangeLow", "range_high": "RangeHigh"},
    "observation": VALUES | {"value_as_string": "ValueAsString"},
    "condition_era": {"condition_occurrence_count": "OccurrenceCount"},
    "drug_era": {"drug_exposure_count": "OccurrenceCount", "gap_days": None},
}
OTHERS = {
    "person": "person_id gender_concept_id year_of_birth race_concept_id ethnicity_concept_id",
    "observation_period": "observation_period_id person_id observation_period_start_date "
    "observation_period_end_date period_type_concept_id",
    "death": "person_id death_date cause_concept_id death_type_concept_id",
    "concept": "concept_id invalid_reason standard_concept",
    "concept_ancestor": "ancestor_concept_id descendant_concept_id",
    "concept_relationship": "concept_id_1 concept_id_2 relationship_id invalid_reason",
}
_TEXTS = ("invalid_reason", "standard_concept", "relationship_id")
_REALS = ("value_as_number", "range_low", "range_high", "quantity")
_LENGTHS = ("EraLength", "VisitLength", "PeriodLength")
_DAYS = ("Days", "PriorDays", "PostDays", "Offset", "GapDays", "EraPad")


def pairs(value):
    """Every key of a JSON value, at any depth, with what it holds."""
    for key, each in (
        value.items() if isinstance(value, dict) else enumerate(value) if isinstance(value, list) else ()
    ):
        if each is not None:
            yield key, each
            yield from pairs(each)


def limits(given):
    return [given[key] for key in ("Value", "Extent") if given.get(key) is not None]


def columns_of(table, prefix, dates):
    own = [f"{table}_id", "person_id", f"{prefix}_concept_id", *dates.split(), *ATTRIBUTES.get(table, ())]
    links = [f"{prefix}_source_concept_id", f"{prefix}_type_concept_id", "visit_occurrence_id"]
    return [*dict.fromkeys(own if table.endswith("_era") else own + links)]


class Hospital:
    def __init__(self, definition, seed):
        self.draw, self.rows = random.Random(seed), defaultdict(list)
        rules = [*pairs({key: each for key, each in definition.items() if key != "ConceptSets"})]
        self.criteria = [(key, each) for key, each in rules if key in EVENTS or key == "Death"]
        self.entries = [
            pair for each in definition["PrimaryCriteria"]["CriteriaList"] for pair in each.items()
        ]
        self.criteria += [
            ("DrugExposure", {"CodesetId": each}) for key, each in rules if key == "DrugCodesetId"
        ]
        self.criteria += [("VisitOccurrence", {"Kinds": each}) for key, each in rules if key == "VisitType"]
        days = {each for key, each in rules if key in _DAYS and isinstance(each, int)}
        days |= {limit for key, each in rules if key in _LENGTHS for limit in limits(each)}
        self.edges = sorted({0, 1, *(day for day in days if abs(day) < 5000)})
        self.ages = [
            limit for key, each in rules if str(key).startswith("Age") for limit in limits(each)
        ] or [50]
        dates = (
            each
            for _, each in rules
            if isinstance(each, str) and each[:2] in ("19", "20") and len(each) == 10
        )
        self.dates = [datetime.date(2022, 6, 1), *map(datetime.date.fromisoformat, dates)]
        self.ids = iter(self.draw.sample(range(1, 10**7), 10**6 // 4))
        self.sets = self._vocabulary(definition.get("ConceptSets", []))
        for person in range(1, PEOPLE + 1):
            self._patient(person)

    def _vocabulary(self, sets):
        """Each id gets a descendant, one that is not valid and a source code. A few are not in it at all."""
        new, kin, found = itertools.count(1_900_000_000), {}, {}
        for each in sets:
            found[each["id"]] = [] if each["expression"]["items"] else [1]
            for item in each["expression"]["items"]:
                concept = item["concept"]["CONCEPT_ID"]
                if concept not in kin:
                    child, invalid, code = kin[concept] = next(new), next(new), next(new)
                    known = [(child, None, "S"), (invalid, "D", None), (code, None, None)]
                    self.rows["concept"] += known + [(concept, None, "S")] * (len(kin) % 9 != 5)
                    self.rows["concept_ancestor"] += [(concept, below) for below in (concept, child, invalid)]
                    self.rows["concept_relationship"].append(
                        (code, self.draw.choice([concept, child]), "Maps to", None)
                    )
                if item.get("isExcluded") and found[each["id"]]:
                    self.rows["concept_ancestor"] += [
                        (found[each["id"]][0], below) for below in (concept, kin[concept][0])
                    ]
                found[each["id"]] += [concept] * (1 if item.get("isExcluded") else 6) + [*kin[concept]]
        self.rows["concept"].append((2, None, "S"))
        return found

    def _days(self):
        """On or beside an edge, or the sum of two."""
        draw = self.draw
        return sum(draw.choice(self.edges) for _ in range(draw.choice([1, 1, 1, 2]))) + draw.choice(
            [-1, 0, 0, 1]
        )

    def _patient(self, person):
        draw = self.draw
        zero = draw.choice(self.dates) + datetime.timedelta(draw.choice([-1, 0, 1, 1, 40]))

        def date(day):
            return None if day is None else zero + datetime.timedelta(day)

        born = zero.year - draw.choice(self.ages) + draw.choice([-1, 0, 1])
        self.rows["person"].append((person, draw.choice([8507, 8532]), born, 0, 0))
        first, last = (draw.choice([abs(self._days()), 9000]) for _ in range(2))
        periods = [(-first, last), (last + draw.choice([1, 2, 30]), last + 9000)][: draw.choice([1, 1, 2])]
        self.rows["observation_period"] += [(next(self.ids), person, *map(date, each), 0) for each in periods]
        share, visits = draw.choice([0.05, 0.2, 0.5, 0.9]), [next(self.ids)]
        chosen = [draw.choice(self.entries), *(each for each in self.criteria if draw.random() < share)]
        days, is_dead = [0], False
        for kind, rule in sorted(chosen, key=lambda each: each[0] != "VisitOccurrence"):
            for _ in range(draw.choice([1, 1, 2, 4])):
                day = draw.choice([0, draw.choice(days) + draw.choice([-1, 1]) * self._days()])
                end = day + abs(self._days())
                days += [day, end] if abs(end) < 15_000 else []
                if kind == "Death" and not is_dead:
                    is_dead = True
                    self.rows["death"].append((person, date(day), 0, 0))
                elif kind in EVENTS:
                    may_lack_end = not kind.endswith(("Era", "VisitOccurrence")) and draw.random() < 0.4
                    self._record(kind, rule, person, [date(day), date(None if may_lack_end else end)], visits)

    def _record(self, kind, rule, person, dates, visits):
        draw, (table, prefix, date_columns) = self.draw, EVENTS[kind]
        word = prefix.capitalize()
        concept, source = (self.sets.get(rule.get(key), [2]) for key in ("CodesetId", f"{word}SourceConcept"))
        if rule.get("Kinds"):
            concept = [2, *(each["CONCEPT_ID"] for each in rule["Kinds"])]
        if draw.random() < 0.05:  # a record that only its source concept places
            concept, source = [2], concept
        row = {
            "visit_occurrence_id": draw.choice([*visits, visits[-1], None]),
            f"{table}_id": next(self.ids),
            "person_id": person,
            f"{prefix}_concept_id": draw.choice(concept),
            f"{prefix}_source_concept_id": draw.choice(source),
            f"{prefix}_type_concept_id": self._value(rule.get(f"{word}Type"), "_id"),
            **dict(zip(date_columns.split(), dates, strict=False)),
            **{
                column: self._value(rule.get(key), column)
                for column, key in ATTRIBUTES.get(table, {}).items()
            },
        }
        for key, column in (("RangeLowRatio", "range_low"), ("RangeHighRatio", "range_high")):
            if rule.get(key) and row[column]:
                row["value_as_number"] = row[column] * (rule[key]["Value"] + draw.choice([-0.25, 0, 0.25]))
        if table == "visit_occurrence":
            visits.append(row["visit_occurrence_id"])
        self.rows[table].append([row[column] for column in columns_of(*EVENTS[kind])])

    def _value(self, rule, column):
        draw = self.draw
        if draw.random() < 0.1:
            return None
        if column.endswith("_id"):
            return draw.choice([3, *(each["CONCEPT_ID"] for each in (rule or []) * 3)])
        if not rule:
            return abs(self._days()) if column == "days_supply" else draw.choice([0, 2, 4])
        step = 0.01 if column in _REALS else 1
        return round(draw.choice(limits(rule)) + step * draw.choice([-1, 0, 1]), 6)

    def write(self, folder: Path):
        folder.mkdir(parents=True, exist_ok=True)
        tables = {name: columns.split() for name, columns in OTHERS.items()}
        for name, columns in (tables | {each[0]: columns_of(*each) for each in EVENTS.values()}).items():
            cells = {}
            for at, column in enumerate(columns):
                kind = (
                    pa.date32()
                    if column.endswith("_date")
                    else pa.string()
                    if column in _TEXTS
                    else pa.int64()
                )
                cells[column] = pa.array(
                    [row[at] for row in self.rows[name]], pa.float64() if column in _REALS else kind
                )
            pq.write_table(pa.table(cells), folder / f"{name}.parquet")
        return folder
