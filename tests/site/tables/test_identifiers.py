"""Rows that repeat a person under any usual identifier are one patient's."""

import numpy as np
import pytest

from fedeffect.site.tables.source import TableError
from tests.site.tables.test_snapshots import snapshot_of, write_parquet

ROWS = np.arange(300)
PEOPLE = ROWS // 3 + 1000


def table_of(tmp_path, columns, **settings):
    return snapshot_of(write_parquet(tmp_path / "t.parquet", {"age": ROWS % 90} | columns), **settings)


def patients(table):
    return len(np.unique(table.keys(0, table.rows)))


@pytest.mark.parametrize(
    "name",
    ["person_id", "subject_id", "MRN", "USUBJID", "PatID", "Patient Number", "BENE_ID", "id", "study_id"],
)
@pytest.mark.parametrize("kind", [int, float, str])
def test_a_usual_identifier_serves_as_patient_id(tmp_path, name, kind):
    table = table_of(tmp_path, {name: PEOPLE.astype(kind)})
    assert table.version == table_of(tmp_path, {"patient_id": PEOPLE}).version
    assert (patients(table), list(table.kinds)) == (100, ["age"])
    assert name.lower() in table.notes[0]


@pytest.mark.parametrize(
    ("columns", "expected"),
    [
        ({}, 300),
        ({"pid": ROWS % 2, "study_id": ROWS % 5, "visit_id": PEOPLE}, 300),
        ({"mrn": [None, *ROWS[1:].tolist()]}, 300),
        ({"mrn": [None] * 300}, 300),
        ({"usubjid": ROWS, "subjid": PEOPLE}, 300),
        ({"id": ROWS, "mrn": PEOPLE}, 100),
        ({"mrn": ["removed"] * 300, "subject_id": PEOPLE}, 100),
        ({"patient_id": PEOPLE, "mrn": ROWS // 6}, 100),
        ({"person_id": ROWS % 2}, 2),
    ],
)
def test_patients_are_counted_by_the_surest_identifier(tmp_path, columns, expected):
    assert patients(table_of(tmp_path, columns)) == expected


@pytest.mark.parametrize(
    ("columns", "cause", "remedy"),
    [
        ({"mrn": [None, *PEOPLE[1:].tolist()]}, "mrn, which is blank in data row 1", {"ward": "mrn"}),
        ({"mrn": ["removed"] * 300}, "'mrn' has one value", {"ward": "mrn"}),
        ({"patient_id": ROWS, "mrn": PEOPLE}, "by mrn, but each", {"patient_id": "patient_id"}),
    ],
)
def test_a_table_whose_patients_cannot_be_told_is_refused_until_its_settings_say(
    tmp_path, columns, cause, remedy
):
    with pytest.raises(TableError, match=cause):
        table_of(tmp_path, columns)
    assert patients(snapshot_of(tmp_path / "t.parquet", columns=remedy)) == 300
