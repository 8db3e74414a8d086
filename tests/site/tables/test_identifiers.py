"""Rows that repeat a person under any usual identifier are one patient's."""

import numpy as np
import pyarrow as pa
import pytest

from fedeffect.data.sources.source import TableError
from fedeffect.messages.protocol import Limits
from fedeffect.site.tables.repeats import suspects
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


@pytest.mark.parametrize("others", [{}, {"patient_id": ROWS}, {"subject_id": ROWS}, {"chart": ROWS}])
def test_a_usual_identifier_is_never_a_column(tmp_path, others):
    settings = {"columns": {"patient_id": "chart"}} if "chart" in others else {}
    columns = {"age": ROWS % 90, "mrn": [None, *ROWS[1:].tolist()]} | others
    table = snapshot_of(write_parquet(tmp_path / "t.parquet", columns), **settings)
    assert list(table.kinds) == ["age"] and any("'mrn'" in note for note in table.notes)


@pytest.mark.parametrize(
    "identifiers", [[f"{1_234_000_000_000 + 400_000 * row:.5E}" for row in ROWS], 1e18 + ROWS]
)
def test_identifiers_that_have_lost_their_last_digits_are_refused(tmp_path, identifiers):
    with pytest.raises(TableError, match=r"patient_id .* lost their last digits"):
        table_of(tmp_path, {"patient_id": identifiers})


def test_round_identifiers_as_r_writes_them_are_sound(tmp_path):
    assert patients(table_of(tmp_path, {"patient_id": [f"{row // 100 + 1}e+05" for row in ROWS]})) == 3


@pytest.mark.parametrize(
    "name",
    [
        *("hashed_mrn", "patient_id_hash", "Patient Code", "anon_id", "deid_person_id", "chart_no"),
        *("Patientennummer", "PatNr", "id_paciente", "numéro_patient", "codice_paziente", "LopNr"),
    ],
)
def test_a_masked_or_foreign_name_serves_where_rows_repeat_it(tmp_path, name):
    assert patients(table_of(tmp_path, {name: PEOPLE})) == 100
    few = table_of(tmp_path, {name: ROWS % 5})
    assert patients(few) == 300 and name.lower() in few.kinds


@pytest.mark.parametrize("name", ["patient_age", "num_patients", "pt", "icd_code", "doctor_id_hash", "hash"])
def test_a_name_that_is_only_like_an_identifiers_is_a_column(tmp_path, name):
    assert patients(table_of(tmp_path, {name: PEOPLE})) == 300


@pytest.mark.parametrize("mapping", [{}, {"columns": {"fallnummer": "fall"}}])
def test_rows_that_repeat_a_declared_identifier_are_one_patients(tmp_path, mapping):
    path = write_parquet(tmp_path / "t.parquet", {"age": ROWS, "fall" if mapping else "fallnummer": PEOPLE})
    table = snapshot_of(path, identifier="Fallnummer", **mapping)
    assert (patients(table), list(table.kinds)) == (100, ["age"])


def visits(people, rows_each):
    random = np.random.default_rng(0)
    who = np.repeat(np.arange(people), rows_each)
    fixed = {name: random.integers(0, 2, people)[who] for name in ("male", "treated")}
    return fixed | {"who": who + 1000, "pulse": random.normal(80, 9, len(who)), "age": 40 + who % 50}


@pytest.mark.parametrize(
    ("people", "rows_each", "spelt"),
    [
        (150, 2, int),
        (1500, 6, int),
        (1500, 6, "H{}".format),
        (150_000, 3, int),
        (150_000, 3, "H{}".format),
    ],
)
def test_an_identifier_of_unknown_name_is_asked_about(tmp_path, people, rows_each, spelt):
    columns = visits(people, rows_each)
    columns["who"] = [*map(spelt, columns["who"])]
    table = snapshot_of(write_parquet(tmp_path / "t.parquet", columns))
    assert suspects(table, ["male", "treated", "pulse"], ["who", "age"], Limits()) == ["who"]


def test_a_doctor_who_fixes_only_the_treatment_is_no_patient(tmp_path):
    columns = visits(300, 20)
    columns["male"] = np.random.default_rng(1).permutation(columns["male"])
    table = snapshot_of(write_parquet(tmp_path / "t.parquet", columns))
    assert not suspects(table, ["male", "treated", "pulse"], ["who"], Limits())


@pytest.mark.parametrize(("patients_with_many", "is_refused"), [(1, True), (12, False)])
def test_a_placeholder_identifier_is_refused_but_not_long_records(tmp_path, patients_with_many, is_refused):
    identifiers = np.r_[np.repeat(np.arange(patients_with_many), 11_000), 100:5100]
    path = write_parquet(tmp_path / "t.parquet", {"patient_id": identifiers, "age": identifiers % 90})
    if is_refused:
        with pytest.raises(TableError, match=r"patient_id .* unknown patients"):
            snapshot_of(path)
    else:
        assert patients(snapshot_of(path)) == 5012


@pytest.mark.parametrize(
    ("patient", "visit"),
    [
        ("pid", "chart_no"),
        ("patient", "anon_case_id"),
        ("hashed_patient_id", "record_id"),
        ("pid", "hashed_mrn"),
        ("hashed_mrn", "record_id"),
    ],
)
def test_a_less_usual_name_does_not_displace_the_identifier(tmp_path, patient, visit):
    assert patients(table_of(tmp_path, {patient: ROWS // 4, visit: ROWS // 2})) == 75


def test_a_declared_identifier_comes_before_any_usual_name(tmp_path):
    columns = {"hashed_mrn": ROWS // 4, "record_id": ROWS // 2}
    assert patients(table_of(tmp_path, columns, identifier="hashed_mrn")) == 75


@pytest.mark.parametrize(("is_patient", "expected"), [(True, ["who"]), (False, [])])
def test_an_identifier_is_found_though_most_columns_change_between_visits(tmp_path, is_patient, expected):
    random, columns = np.random.default_rng(1), visits(1500, 4)
    columns["age"] = random.integers(30, 90, 1500).repeat(4) + np.tile(np.arange(4), 1500)
    if not is_patient:  # as with couples
        columns["male"] = random.permutation(columns["male"])
    labs = {f"lab_{letter}": random.normal(size=6000) for letter in "abcdefgh"}
    table = snapshot_of(write_parquet(tmp_path / "t.parquet", columns | labs))
    assert suspects(table, [*labs, "age"], ["who"], Limits()) == expected


def test_rows_that_are_taken_for_patients_are_a_guess_until_the_identifier_is_declared(tmp_path):
    """W51. Nothing shows this identifier, since sex and age are known only by their names."""
    random, columns = np.random.default_rng(1), visits(1500, 4)
    columns["geschlecht"], columns["alter"] = columns.pop("male"), columns.pop("age") + np.arange(6000) % 4
    labs = {f"lab_{letter}": random.normal(size=6000) for letter in "abcdefgh"}
    path = write_parquet(tmp_path / "t.parquet", columns | labs)
    assert [each.line for each in snapshot_of(path).manifest.guesses] == ['row = "patient"']
    (tmp_path / "declared").mkdir()
    table = snapshot_of(write_parquet(tmp_path / "declared" / "t.parquet", columns | labs), identifier="who")
    assert patients(table) == 1500 and not table.manifest.guesses


def test_a_long_identifier_s_hashes_are_the_same_from_any_format_and_are_no_column(tmp_path):
    rows = pa.table(
        {
            "age": np.arange(120_000) % 90,
            "who": [f"H{row // 3}" if row % 999 else None for row in range(120_000)],
        }
    )
    rows.to_pandas()[::-1].to_csv(tmp_path / "t.csv", index=False)
    table = snapshot_of(write_parquet(tmp_path / "t.parquet", rows))
    assert table.version == snapshot_of(tmp_path / "t.csv").version
    assert (table.kinds, [*table.problems]) == ({"age": "number", "who": "blank"}, ["who"])


@pytest.mark.parametrize("are_matched", [False, True])
def test_strata_and_matched_sets_are_no_patients(tmp_path, are_matched):
    columns = visits(1500, 4) | {"age": np.random.default_rng(1).integers(30, 90, 1500).repeat(4)}
    columns |= (
        {"patient_id": np.arange(6000)} if are_matched else {"who": 2 * columns["age"] + columns["male"]}
    )
    table = snapshot_of(write_parquet(tmp_path / "t.parquet", columns))
    assert not suspects(table, ["pulse", "age"], ["who"], Limits())


@pytest.mark.parametrize("rows_each", [1, 2])
def test_text_of_very_many_values_may_stand_beside_the_identifier(tmp_path, rows_each):
    rows = np.arange(70_000)
    columns = {"patient_id": rows // rows_each, "age": rows % 90, "visit": [f"V{row // 2}" for row in rows]}
    assert patients(snapshot_of(write_parquet(tmp_path / "t.parquet", columns))) == 70_000 // rows_each
