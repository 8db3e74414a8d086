"""A file that is not read is judged by its records, and not by its name or its place."""

import zipfile
from contextlib import nullcontext

import pandas as pd
import pytest

from fedeffect.data.omop.manifest import Access
from fedeffect.data.sources.source import TableError, Unreadable
from tests.data.omop import hospitals
from tests.data.omop import records as cdm
from tests.data.omop.test_every_form import CONDITIONS
from tests.data.omop.test_every_form import clean as clean
from tests.data.omop.test_every_form import database as database

PLACES = [
    "outpatient/{}.parquet",
    "exports/2024/clinics/rows.csv",
    "clinics.csv",
    "{}_clinics.csv",
    "{}_clinics.txt",
    "study_12_{}.parquet",
    "{}_20240131.csv.zip",
    "{}_clinics.json",
    "raw/{}.jsonl",
]


def save(rows, file):
    file.parent.mkdir(parents=True, exist_ok=True)
    if file.suffix == ".parquet":
        rows.to_parquet(file)
    elif "json" in file.suffix:
        rows.to_json(file, orient="records", lines=file.suffix == ".jsonl", date_format="iso")
    else:
        rows.to_csv(file, index=False)


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("table", [CONDITIONS, "person", "observation_period"])
def test_a_part_is_asked_about_wherever_it_lies(tmp_path, database, table, place):
    folder, rows = database.write(tmp_path / "cdm"), database.table(table).to_pandas()
    save(rows[::2], folder / f"{table}.parquet")
    save(rows[1::2], folder / place.format(table))
    with pytest.raises(Unreadable, match=place.format(table)):
        cdm.compiled(folder, tmp_path)


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("share", [0, 0.2, 1])
def test_records_that_the_table_has_stop_nothing(tmp_path, database, clean, place, share):
    folder, rows = database.write(tmp_path / "cdm"), database.table(CONDITIONS).to_pandas()
    save(rows.sample(frac=share, random_state=0), folder / place.format(CONDITIONS))
    assert cdm.compiled(folder, tmp_path, hospitals.STUDY).version == clean.version


def test_other_databases_and_unrelated_files_stop_nothing(tmp_path, database, clean):
    folder = database.write(tmp_path / "cdm")
    database.write(folder / "raw", as_csv=True)
    hospitals.hospital(1, 150)[0].write(folder / "demo")
    rows = database.table(CONDITIONS).to_pandas(date_as_object=False)
    rows.to_csv(folder / "raw" / "american.csv", date_format="%m/%d/%Y")
    rows.assign(person_id="MRN 7").to_csv(folder / "raw" / "unmapped.csv")
    (folder / "raw" / "loop").symlink_to(folder)
    (folder / "raw" / "gone.csv").symlink_to(folder / "nowhere")
    (folder / "raw" / "cut.parquet").write_bytes(b"PAR1")
    (folder / "death_counts.csv").write_text("ward,2019,2020,2021,2022\nA,1,2,3,4\n")
    workbook(folder / "death_review.xlsx", "Ward", "Chair")
    assert cdm.compiled(folder, tmp_path, hospitals.STUDY).version == clean.version
    workbook(folder / "death_review.xlsx", "PERSON_ID", "DEATH_DATE")
    with pytest.raises(Unreadable, match="death_review"):
        cdm.compiled(folder, tmp_path)


def workbook(file, *texts):
    with zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("xl/sharedStrings.xml", "".join(f"<si><t>{each}</t></si>" for each in texts))


def test_a_small_part_that_holds_much_of_one_concept_is_asked_about(tmp_path):
    database = hospitals.hospital(0, 600)[0]
    folder, rows = database.write(tmp_path / "cdm"), database.table(CONDITIONS).to_pandas()
    save(pd.concat([rows] * 9), folder / f"{CONDITIONS}.parquet")
    save(rows[::40].assign(condition_concept_id=cdm.AIDS), folder / "registry" / "cases.csv")
    with pytest.raises(Unreadable, match="registry"):
        cdm.compiled(folder, tmp_path)


def test_a_later_export_beside_the_table_is_asked_about(tmp_path, database):
    folder, rows = database.write(tmp_path / "cdm"), database.table(CONDITIONS).to_pandas()
    save(rows.sample(frac=0.8, random_state=0), folder / f"{CONDITIONS}.parquet")
    save(rows, folder / f"{CONDITIONS}_20240131.csv")
    with pytest.raises(Unreadable, match="20240131"):
        cdm.compiled(folder, tmp_path)


def test_a_misplaced_table_matters_only_if_studies_may_read_it(tmp_path, database):
    folder = database.write(tmp_path / "cdm")
    (folder / "labs").mkdir()
    (folder / "measurement.parquet").rename(folder / "labs" / "measurement.parquet")
    cdm.compiled(folder, tmp_path, access=Access(("condition", "drug")))
    with pytest.raises(Unreadable, match="labs"):
        cdm.compiled(folder, tmp_path)


@pytest.mark.parametrize("repeated", [0.3, 1])
def test_a_part_is_asked_about_however_much_of_the_table_it_repeats(tmp_path, repeated):
    """W73: the case overlapping_part_passes_for_backup."""
    database = hospitals.hospital(0, 600)[0]
    folder, rows = database.write(tmp_path / "cdm"), database.table(CONDITIONS).to_pandas()
    apart = rows[rows.condition_concept_id.isin([cdm.BLEED, cdm.GUT_BLEED])][:20]
    save(kept := rows.drop(apart.index), folder / f"{CONDITIONS}.parquet")
    part = pd.concat([kept.sample(frac=repeated, random_state=0), apart])
    save(part, file := folder / f"{CONDITIONS}_emergency.csv")
    with pytest.raises(Unreadable, match="emergency"):
        cdm.compiled(folder, tmp_path)
    file.rename(folder / f"_{file.name}")
    assert cdm.compiled(folder, tmp_path).rows == 600


def test_a_part_is_asked_about_where_dates_were_shifted_past_2099(tmp_path, database):
    folder, rows = (
        database.write(tmp_path / "cdm"),
        database.table(CONDITIONS).to_pandas(date_as_object=False),
    )
    rows["condition_start_date"] += pd.Timedelta(days=50_000)
    save(rows[::2], folder / f"{CONDITIONS}.parquet")
    save(rows[1::2], folder / "clinics.csv")
    with pytest.raises(Unreadable, match="clinics"):
        cdm.compiled(folder, tmp_path)


def vocabulary_rows(database, table):
    maps = {"concept_id_1": [45_000_001, 45_000_002], "concept_id_2": 30, "relationship_id": "Maps to"}
    return pd.DataFrame(maps) if table == "concept_relationship" else database.table(table).to_pandas()


@pytest.mark.parametrize("place", ["{}_1.csv", "{}_local.parquet", "{}_20240131.csv.zip"])
@pytest.mark.parametrize("table", ["concept", "concept_ancestor", "concept_relationship"])
def test_a_part_of_the_vocabulary_is_asked_about_and_a_copy_is_not(tmp_path, database, clean, table, place):
    folder, rows = database.write(tmp_path / "cdm"), vocabulary_rows(database, table).drop_duplicates()
    save(rows, folder / f"{table}.parquet")
    save(rows[-1:], folder / place.format(table))
    save(vocabulary_rows(database, "concept").assign(concept_id=2_000_000_001), folder / "CONCEPT_CPT4.csv")
    assert cdm.compiled(folder, tmp_path, hospitals.STUDY).rows == clean.rows
    save(rows[:-1], folder / f"{table}.parquet")
    with pytest.raises(Unreadable, match=place.format(table)):
        cdm.compiled(folder, tmp_path)


def test_mappings_that_cannot_be_read_are_not_taken_for_absent(tmp_path, database):
    file = database.write(tmp_path / "cdm") / "concept_relationship.parquet"
    save(vocabulary_rows(database, file.stem), file)
    file.write_bytes(file.read_bytes()[:200])
    with pytest.raises(TableError, match=file.name):
        cdm.compiled(file.parent, tmp_path)


@pytest.mark.parametrize("is_unmapped", [False, True])
def test_source_concepts_must_be_readable_if_records_have_no_other(tmp_path, database, clean, is_unmapped):
    folder, rows = database.write(tmp_path / "cdm"), database.table(CONDITIONS).to_pandas()
    rows["condition_source_concept_id"] = ["I10", *["45000001"] * (len(rows) - 1)]
    rows.loc[1, "condition_concept_id"] *= not is_unmapped
    save(rows, folder / f"{CONDITIONS}.parquet")
    with pytest.raises(Unreadable, match="condition_source_concept_id") if is_unmapped else nullcontext():
        assert cdm.compiled(folder, tmp_path, hospitals.STUDY).rows == clean.rows
