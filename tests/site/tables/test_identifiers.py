"""Rows that repeat a person under any usual identifier are one patient's."""

import numpy as np
import pyarrow as pa
import pytest

from fedeffect.sources.source import TableError
from fedeffect.study.keys import identifier_hashes, text_hashes
from tests.site.tables.test_snapshots import snapshot_of, write_parquet

ROWS = np.arange(300)
PEOPLE = ROWS // 3 + 1000


def table_of(tmp_path, columns, **settings):
    return snapshot_of(write_parquet(tmp_path / "t.parquet", {"age": ROWS % 90} | columns), **settings)


@pytest.mark.parametrize("fewest", [1, 8, 9, 16])
@pytest.mark.parametrize("more", [0, 1, 15])
def test_a_whole_number_is_the_patient_of_its_digits(fewest, more):
    ends = 10 ** np.arange(fewest - 1, min(fewest + more, 18) + 1)
    some = np.random.default_rng(0).integers(ends[:-1], ends[1:], (50, len(ends) - 1)).ravel()
    for numbers in (np.r_[some, ends[:-1], ends[1:] - 1], np.r_[some, 0], -some, np.int8([0, 7, 127])):
        assert np.array_equal(identifier_hashes(pa.array(numbers)), text_hashes(pa.array(map(str, numbers))))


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
