"""Small OMOP databases, written as a test states them. Days count from 1 January 2000."""

import csv
import datetime
from collections import defaultdict
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedeffect.data.omop.compiler import compile_cohort
from fedeffect.data.omop.manifest import Access, Allowance
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import Source
from fedeffect.exact.sparse import concept_hashes
from fedeffect.study.keys import identifier_hashes
from fedeffect.study.omop.design import design_of
from fedeffect.study.omop.events import Cells
from fedeffect.study.parse import parse_study

NSAID, TARGET, TARGET_PILL, COMPARATOR, COMPARATOR_PILL, ASPIRIN = 10, 11, 12, 13, 14, 15
DISEASE, BLEED, GUT_BLEED, ULCER, NAIL, HIV, AIDS, DIABETES = 20, 21, 22, 23, 24, 25, 26, 27
CREATININE, SCAN, ADMISSION, SMOKER, STENT = 30, 40, 50, 60, 80
POSITIVE, NEGATIVE = 70, 71
MG_DL, UMOL_L = 8840, 8749
FEMALE, MALE = 8532, 8507

PARENTS = {
    **dict.fromkeys((TARGET, COMPARATOR, ASPIRIN), NSAID),
    **dict.fromkeys((BLEED, ULCER, NAIL, HIV, DIABETES), DISEASE),
    TARGET_PILL: TARGET,
    COMPARATOR_PILL: COMPARATOR,
    GUT_BLEED: BLEED,
    AIDS: HIV,
}
CONCEPTS = (NSAID, DISEASE, *PARENTS, CREATININE, SCAN, ADMISSION, SMOKER)
DOMAINS = {
    1: "Drug",
    2: "Condition",
    3: "Measurement",
    4: "Procedure",
    5: "Visit",
    6: "Observation",
    8: "Device",
}
COLUMNS = {
    "person": "person_id gender_concept_id year_of_birth",
    "observation_period": "person_id observation_period_start_date observation_period_end_date",
    "death": "person_id death_date",
    "drug_exposure": "person_id drug_concept_id drug_exposure_start_date drug_exposure_end_date days_supply",
    "condition_occurrence": "person_id condition_concept_id condition_start_date "
    "condition_status_concept_id condition_type_concept_id",
    "measurement": "person_id measurement_concept_id measurement_date value_as_number unit_concept_id "
    "value_as_concept_id",
    "procedure_occurrence": "person_id procedure_concept_id procedure_date",
    "visit_occurrence": "person_id visit_concept_id visit_start_date visit_end_date",
    "observation": "person_id observation_concept_id observation_date",
    "device_exposure": "person_id device_concept_id device_exposure_start_date",
    "concept": "concept_id concept_name domain_id standard_concept",
    "concept_ancestor": "ancestor_concept_id descendant_concept_id",
    "vocabulary": "vocabulary_id vocabulary_version",
}
FURTHER = {
    "person": "race_concept_id ethnicity_concept_id",
    "death": "cause_concept_id",
    "visit_occurrence": "discharged_to_concept_id care_site_id",
}
"""Written only where a row has them."""
TABLES = dict(zip(DOMAINS, list(COLUMNS)[3:10], strict=True))
STUDY = {
    "outcome": "bleed",
    "concepts": {"target": [TARGET], "comparator": [COMPARATOR], "bleed": [BLEED], "ulcer": [ULCER]},
    "new_users": {"target": "target", "comparator": "comparator"},
    "follow_up": {"horizon": 365},
}


def date(day):
    return datetime.date(2000, 1, 1) + datetime.timedelta(int(day))


def lineage(concept):
    return [concept, *(lineage(PARENTS[concept]) if concept in PARENTS else ())]


def study(**changes):
    """`STUDY`, with more keys in its sections."""
    document = dict(STUDY)
    if "entry" in changes:
        del document["new_users"]
    for key, value in changes.items():
        document[key] = document.get(key, {}) | value if isinstance(value, dict) else value
    return document


class Database:
    def __init__(self):
        self.rows = defaultdict(list)
        self.rows["concept"] = [(each, f"Concept {each}", DOMAINS[each // 10], "S") for each in CONCEPTS]
        self.rows["concept_ancestor"] = [(above, each) for each in CONCEPTS for above in lineage(each)]
        self.rows["vocabulary"] = [("None", "v5.0 30-AUG-24")]

    def patient(self, person, *records, periods=((-1000, 1000),), deaths=(), sex=FEMALE, born=1950):
        """A record is a concept and a day, and then its table's further columns."""
        self.rows["person"].append((person, sex, born))
        self.rows["observation_period"] += [(person, *period) for period in periods]
        self.rows["death"] += [(person, day) for day in deaths]
        for record in records:
            self.rows[TABLES[record[0] // 10]].append((person, *record))
        return self

    def table(self, name):
        columns = {}
        usual, further = COLUMNS[name].split(), FURTHER.get(name, "").split()
        for at, column in enumerate((usual + further)[: max(map(len, [usual, *self.rows[name]]))]):
            values = [row[at] if at < len(row) else None for row in self.rows[name]]
            if column.endswith("_date"):
                columns[column] = pa.array(
                    [None if day is None else date(day) for day in values], pa.date32()
                )
            else:
                is_text = name == "vocabulary" or (name == "concept" and at > 0)
                kind = pa.string() if is_text else pa.float64() if column == "value_as_number" else pa.int64()
                columns[column] = pa.array(values, kind)
        return pa.table(columns)

    def write(self, folder, *, as_csv=False):
        folder.mkdir(parents=True, exist_ok=True)
        for name in COLUMNS:
            if as_csv:
                with (folder / f"{name}.csv").open("w", newline="") as file:
                    rows = (row.values() for row in self.table(name).to_pylist())
                    csv.writer(file).writerows([self.table(name).column_names, *rows])
            else:
                pq.write_table(self.table(name), folder / f"{name}.parquet")
        return folder


def compiled(source, scratch: Path, document=STUDY, access=None) -> StoredCohort:
    if isinstance(source, Database):
        source = source.write(scratch / "cdm")
    if isinstance(source, Path):
        source = Source(path=str(source))
    folder = scratch / f"cohort-{len(list(scratch.glob('cohort-*')))}"
    folder.mkdir()
    compile_cohort(source, design_of(parse_study(document)), access or Access(), Allowance(), folder)
    return StoredCohort(folder)


def row_of(table, person):
    (key,) = identifier_hashes(pa.array([person]))
    (row,) = np.flatnonzero(table.keys(0, table.rows) == key)
    return row


def values(table, person, *columns):
    """A blank is None."""
    row = row_of(table, person)
    found = [table.read(column, row, row + 1)[0] for column in columns]
    return tuple(None if np.isnan(each) else each for each in found)


def history_of(table, person):
    """Pairs of a concept and a window's place."""
    history = table.history
    cells = Cells(40, (concept_hashes(history.concepts) >> np.uint64(24)).astype(np.int64))
    flags = history.flags(np.array([row_of(table, person)]), cells)
    return {(history.concepts[each // history.windows], each % history.windows) for each in flags.columns}
