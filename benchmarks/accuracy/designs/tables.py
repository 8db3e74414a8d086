"""Small OMOP databases, written from arrays. A concept's domain follows from its id."""

from collections import defaultdict
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

TARGET, COMPARATOR, EVENT, SHOCK, TEST, LACTATE, ADMISSION, UNIT = 101, 102, 201, 202, 301, 302, 9201, 8554
SCAN = 203
CODES = range(210, 230)
"""Conditions in the patients' histories."""
_TABLES = {
    1: ("Drug", "drug_exposure", "drug_exposure_start_date drug_exposure_end_date"),
    2: ("Condition", "condition_occurrence", "condition_start_date"),
    3: ("Measurement", "measurement", "measurement_date value_as_number unit_concept_id"),
    92: ("Visit", "visit_occurrence", "visit_start_date visit_end_date"),
}
_FIRST_DAY = 16_436  # 1 January 2015


class Hospital:
    """Days count from each patient's own day 0."""

    def __init__(self, draw: np.random.Generator, patients: int) -> None:
        self._day0 = _FIRST_DAY + draw.integers(1500, size=patients)
        self._draw = draw
        self._tables: dict[str, list[pa.Table]] = defaultdict(list)
        self._concepts = {TARGET, COMPARATOR, EVENT, ADMISSION}

    def people(self, age, last_seen, died) -> None:
        everyone = np.ones(len(age), bool)
        years = self._day0.astype("M8[D]").astype("M8[Y]").astype(int) + 1970
        sexes = self._draw.choice([8507, 8532], len(age))
        self._add("person", everyone, gender_concept_id=sexes, year_of_birth=years - age)
        period = {"observation_period_start_date": -800, "observation_period_end_date": last_seen}
        self._add("observation_period", everyone, **period)
        self._add("death", died, death_date=last_seen)

    def records(self, concept: int, has, *values) -> None:
        """The values are those of the table's further columns, for every patient or for all alike."""
        domain, table, columns = _TABLES[concept // 100]
        self._concepts.add(concept)
        further = dict(zip(columns.split(), values, strict=True))
        self._add(table, has, **{f"{domain.lower()}_concept_id": concept}, **further)

    def drop(self, concept: int) -> None:
        """Every record in that concept's table."""
        parts = self._tables[_TABLES[concept // 100][1]]
        parts[:] = [parts[0].slice(0, 0)]

    def forget(self, place: int) -> None:
        """One patient."""
        for parts in self._tables.values():
            parts[:] = [each.filter(each["person_id"].to_numpy() != place + 1) for each in parts]

    def write(self, folder: Path) -> None:
        folder.mkdir(parents=True)
        ids = sorted(self._concepts)
        concepts = {"concept_id": ids, "concept_name": [f"Concept {each}" for each in ids]}
        concepts |= {
            "domain_id": [_TABLES[each // 100][0] for each in ids],
            "standard_concept": ["S"] * len(ids),
        }
        pq.write_table(pa.table(concepts), folder / "concept.parquet")
        ancestors = pa.table({"ancestor_concept_id": ids, "descendant_concept_id": ids})
        pq.write_table(ancestors, folder / "concept_ancestor.parquet")
        for name, parts in self._tables.items():
            pq.write_table(pa.concat_tables(parts), folder / f"{name}.parquet")

    def _add(self, table: str, has, **columns) -> None:
        found = {"person_id": 1 + np.flatnonzero(has)}
        for name, values in columns.items():
            each = np.broadcast_to(values, len(has))[has]
            found[name] = (self._day0[has] + each.astype(int)).astype("M8[D]") if "_date" in name else each
        self._tables[table].append(pa.table(found))
