"""One set of OMOP tables gives one cohort, however its values, files and folders were saved."""

import datetime
import gzip
import random
import re
from decimal import Decimal

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from fedeffect.data.omop import files
from fedeffect.data.omop.manifest import Unusable
from fedeffect.data.sources.source import Source, TableError, Unreadable
from tests.data.omop import hospitals
from tests.data.omop import records as cdm

ZONES = ("Europe/Berlin", "Europe/London", "Australia/Adelaide", "Pacific/Auckland", "America/Denver")
CONDITIONS = "condition_occurrence"


@pytest.fixture(scope="module")
def database():
    return hospitals.hospital(0, 150)[0]


@pytest.fixture(scope="module")
def clean(database, tmp_path_factory):
    return cdm.compiled(database, tmp_path_factory.mktemp("clean"), hospitals.STUDY)


def spelt(cells, spell, kind=None):
    return pa.array(
        [None if each is None else spell(each) for each in cells.to_pylist()], kind or pa.string()
    )


def dates_as(draw, days):
    midnights = pc.assume_timezone(days.cast(pa.timestamp("us")), draw.choice(ZONES))
    in_utc = midnights.cast(pa.timestamp("us", "UTC"))
    return draw.choice(
        [
            days,
            pc.add(days.cast(pa.timestamp("ms")), datetime.timedelta(seconds=86_399)),
            midnights,
            in_utc,
            spelt(midnights, datetime.datetime.isoformat),
            spelt(in_utc, lambda moment: f"{moment:%Y-%m-%dT%H:%M:%S}.000Z"),
            spelt(days, lambda day: int(f"{day:%Y%m%d}"), pa.int32()),
            spelt(days, lambda day: float(f"{day:%Y%m%d}"), pa.float64()),
            spelt(days, f"{{:{draw.choice(['%Y/%m/%d', '%Y%m%d.0', '%d%b%Y', '%d.%m.%Y'])}}}".format),
        ]
    )


def numbers_as(draw, cells):
    forms = [
        cells,
        cells.cast(pa.float64()),
        spelt(cells, " {} ".format),
        spelt(cells, lambda n: str(float(n))),
    ]
    forms.append(spelt(cells, lambda number: Decimal(str(number)), pa.decimal128(38, 10)))
    return draw.choice([*forms, cells.cast(pa.uint64())] if pa.types.is_integer(cells.type) else forms)


def save(draw, rows, stem):
    columns = {}
    for name in draw.sample(rows.column_names, rows.num_columns):
        cells = rows[name].combine_chunks()
        if not pa.types.is_string(cells.type):
            cells = (dates_as if name.endswith("_date") else numbers_as)(draw, cells)
        columns[draw.choice([name, name.upper()])] = cells
    columns[f"note_{draw.randrange(9)}"] = pa.array(['a "café", or\ntwo'] * len(rows), pa.string())
    stem.parent.mkdir(parents=True, exist_ok=True)
    suffix = draw.choice([".parquet", ".parquet", ".parquet", ".csv", ".tsv", ".csv.gz"])
    if suffix == ".parquet":
        as_spark = draw.random() < 0.3
        options = {"use_deprecated_int96_timestamps": as_spark, "store_schema": not as_spark}
        pq.write_table(pa.table(columns), f"{stem}{suffix}", **options)
        return
    frame = pd.DataFrame({name: cells.to_pylist() for name, cells in columns.items()}, dtype=object)
    text = frame.to_csv(index=False, sep=draw.choice(",;|"), na_rep=draw.choice(["", "NA", "NULL", "\\N"]))
    content = text.encode(draw.choice(["utf-8", "utf-8-sig", "cp1252"]))
    stem.with_name(stem.name + suffix).write_bytes(gzip.compress(content) if "gz" in suffix else content)


@pytest.mark.parametrize("seed", range(20))
def test_tables_that_are_saved_in_any_way_give_one_cohort(tmp_path, database, clean, seed):
    draw = random.Random(seed)
    for name in cdm.COLUMNS:
        rows = database.table(name)
        rows = rows.take(pa.array(draw.sample(range(len(rows)), len(rows)), pa.int64()))
        stems = draw.choice(
            [["{}"], ["{}", "{}.2"], ["{}_000", "{}_001"], ["{}/a", "{}/b"], ["{}/x=1/part", "{}/x=2/part"]]
        )
        for at, stem in enumerate(stems):
            save(draw, rows[at :: len(stems)], tmp_path / "cdm" / stem.format(name))
    assert cdm.compiled(tmp_path / "cdm", tmp_path, hospitals.STUDY).version == clean.version


@pytest.fixture
def folder(tmp_path, database):
    """Without its conditions."""
    (database.write(tmp_path / "cdm") / f"{CONDITIONS}.parquet").unlink()
    return tmp_path / "cdm"


def test_a_column_may_be_a_partition_s_key_and_a_file_a_link(tmp_path, folder, database, clean):
    pq.write_to_dataset(database.table(CONDITIONS), folder / CONDITIONS, ["condition_concept_id"])
    (folder / "person.parquet").unlink()
    database.table("person").to_pandas().to_csv(tmp_path / "3f9a1c")
    (folder / "person.csv").symlink_to(tmp_path / "3f9a1c")
    assert cdm.compiled(folder, tmp_path, hospitals.STUDY).version == clean.version


@pytest.mark.parametrize("as_csv", [False, True])
def test_unsigned_ids_lose_no_patient(tmp_path, database, clean, as_csv):
    (folder := tmp_path / "cdm").mkdir()
    for name in cdm.COLUMNS:
        frame = database.table(name).to_pandas()
        if "person_id" in frame:
            frame["person_id"] = frame.person_id.astype("uint64") + (2**63 - 70)
        frame.to_csv(folder / f"{name}.csv") if as_csv else frame.to_parquet(folder / f"{name}.parquet")
    table = cdm.compiled(folder, tmp_path, hospitals.STUDY)
    assert sorted(table.read("days_to_bleed", 0, 999)) == sorted(clean.read("days_to_bleed", 0, 999))


@pytest.mark.parametrize(
    ("column", "value", "fault"),
    [
        ("person_id", 1.5, "not a whole number"),
        ("person_id", "1.5", "not a whole number"),
        ("person_id", Decimal(2**70), "not a whole number"),
        ("person_id", 2.0**60, "lost their last digits"),
        ("person_id", "1.23457E+11", "lost their last digits"),
        ("condition_start_date", 43831, "not a date"),
        ("condition_start_date", "01/02/2020", "not a date"),
        ("condition_start_date", "2020-02-30", "not a date"),
    ],
)
def test_no_value_becomes_a_blank_or_another_value(tmp_path, folder, database, column, value, fault):
    rows = database.table(CONDITIONS)
    pq.write_table(rows, folder / f"{CONDITIONS}.1.parquet")
    odd = rows.drop_columns(column).append_column(column, pa.array([value] * len(rows)))
    pq.write_table(odd, folder / f"{CONDITIONS}.2.parquet")
    with pytest.raises(Unreadable, match=rf"2\.parquet, {CONDITIONS}\.{column} .*{fault}"):
        cdm.compiled(folder, tmp_path)


def test_each_part_needs_the_table_s_columns(tmp_path, folder, database):
    rows = database.table(CONDITIONS)
    (folder / CONDITIONS).mkdir()
    pq.write_table(rows[::2], folder / CONDITIONS / "wards.parquet")
    pq.write_table(rows[1::2].drop_columns("condition_start_date"), folder / CONDITIONS / "clinics.parquet")
    with pytest.raises(Unreadable, match=r"clinics\.parquet does not name the column condition_start_date"):
        cdm.compiled(folder, tmp_path)


@pytest.mark.parametrize(
    ("own", "other"),
    [
        ("/part.csv", "/part.old.csv"),
        ("/a.csv", "/b.csv"),
        (".csv", ".csv.001"),
        (".csv", "_2.csv"),
    ],
)
def test_a_file_that_may_be_a_part_or_a_copy_is_asked_about(tmp_path, folder, database, own, other):
    for ending in (own, other):
        (file := folder / (CONDITIONS + ending)).parent.mkdir(exist_ok=True)
        database.table(CONDITIONS).to_pandas().to_csv(file)
    with pytest.raises(Unreadable, match=other):
        cdm.compiled(folder, tmp_path)


def test_marked_copies_and_other_tables_are_passed_over(tmp_path, database, clean):
    folder = database.write(tmp_path / "cdm", as_csv=True)
    for name in ("person.old.csv", "person (1).csv", "person.csv.bak", "person.csv.md5", "personnel.csv"):
        (folder / name).write_text("person_id,gender_concept_id,year_of_birth\n1,0,1800\n")
    (folder / "death_cause.csv").write_text("person_id,cause\n1,2\n")
    (folder / "CONCEPT_CPT4.csv").write_text("concept_id\tconcept_name\n1\t\n")
    assert cdm.compiled(folder, tmp_path, hospitals.STUDY).version == clean.version


def test_a_gzip_file_that_is_cut_short_is_waited_for(tmp_path, folder, database):
    packed = gzip.compress(database.table(CONDITIONS).to_pandas().to_csv().encode())
    (folder / f"{CONDITIONS}.csv.gz").write_bytes(packed[:-8])
    with pytest.raises(TableError, match="unfinished") as raised:
        cdm.compiled(folder, tmp_path)
    assert not isinstance(raised.value, Unreadable)


def test_stray_quotes_swallow_no_records(tmp_path, folder, database):
    lines = database.table(CONDITIONS).to_pandas().assign(note="x").to_csv(sep="\t").splitlines()
    lines[10], lines[300] = lines[10].replace("x", '"burning'), lines[300].replace("x", 'cut of 2"')
    (folder / f"{CONDITIONS}.csv").write_text("\n".join(lines))
    with pytest.raises(Unreadable, match=r"quote .* in row 11"):
        cdm.compiled(folder, tmp_path)


@pytest.mark.xfail(strict=True, raises=Unreadable, reason="R26: it is taken for a row that a quote took in")
def test_a_quoted_note_s_second_line_may_look_like_a_row(tmp_path, folder, database, clean):
    frame = database.table(CONDITIONS).to_pandas().assign(note="x")
    frame.loc[10, "note"] = "Doses:\n" + ",".join(["10"] * len(frame.columns))
    frame.to_csv(folder / f"{CONDITIONS}.csv", index=False)
    assert cdm.compiled(folder, tmp_path, hospitals.STUDY).version == clean.version


def test_the_source_s_settings_say_how_values_are_written(tmp_path, database, clean):
    folder = database.write(tmp_path / "cdm")
    (folder / "measurement.parquet").unlink()
    frame = database.table("measurement").to_pandas(date_as_object=False)
    text = frame.to_csv(index=False, sep=";", decimal=",", date_format="%m/%d/%Y")
    (folder / "measurement.csv").write_text(f"{text}1;{cdm.CREATININE};01/02/2030;<0,5;;\n")
    source = Source(path=str(folder), decimal=",", date_order="mdy", missing=("<0,5",))
    assert cdm.compiled(source, tmp_path, hospitals.STUDY).version == clean.version


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize("kind", ["DATE", "TIMESTAMP"])
def test_an_exposure_that_ends_at_infinity_goes_on(tmp_path, suffix, kind):
    folder = cdm.Database().patient(1, (cdm.TARGET, 0)).write(tmp_path / "cdm")
    (folder / "drug_exposure.parquet").rename(tmp_path / "drugs.parquet")
    rows = f"SELECT * REPLACE ('infinity'::{kind} AS drug_exposure_end_date) FROM '{tmp_path}/drugs.parquet'"
    duckdb.connect().execute(f"COPY ({rows}) TO '{folder}/drug_exposure.{suffix}'")
    table = cdm.compiled(folder, tmp_path, cdm.study(new_users={"on_treatment": {}}))
    assert cdm.values(table, 1, "days_at_risk") == (365,)


def test_a_damaged_page_is_no_passing_fault(tmp_path, folder, database):
    pq.write_table(database.table(CONDITIONS), file := folder / f"{CONDITIONS}.parquet")
    content = file.read_bytes()
    file.write_bytes(content[:4] + b"\xff" * 200 + content[204:])
    with pytest.raises(Unreadable):
        cdm.compiled(folder, tmp_path)


@pytest.mark.parametrize(
    ("zone", "hour", "is_plain"),
    [("America/New_York", 9, True), ("Asia/Tokyo", 0, False), ("UTC", 15, False)],
)
def test_one_hour_in_utc_moves_no_date_by_a_guess(tmp_path, folder, database, clean, zone, hour, is_plain):
    rows = database.table(CONDITIONS)
    stamped = pc.assume_timezone(
        pc.add(rows[2].cast(pa.timestamp("us")), datetime.timedelta(hours=hour)), zone
    )
    rows = rows.set_column(2, "condition_start_date", stamped.cast(pa.timestamp("us", "UTC")))
    pq.write_table(rows, folder / f"{CONDITIONS}.parquet")
    if not is_plain:
        with pytest.raises(Unreadable, match=r"condition_start_date .* `time_zone`"):
            cdm.compiled(folder, tmp_path)
    source = Source(path=str(folder), time_zone=None if is_plain else zone)
    assert cdm.compiled(source, tmp_path, hospitals.STUDY).version == clean.version


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (r",90,", ",89.5,"),
        (r"(-\d\d),", r"\1-00.00.00.000000,"),
        (r"(-\d\d),", r"\1 00:00:00.000 America/New_York,"),
        (r"(-\d\d),", r"\1+01:00,"),
        (r"(?m)^(\d+),", r"\1.,"),
        (r",x\n", ",a|b|c|d|e|f|g|h\n"),
        (r",x\n", ",x,\n"),
    ],
)
def test_databases_exports_are_read(tmp_path, database, clean, old, new):
    folder = database.write(tmp_path / "cdm", as_csv=True)
    text = database.table("drug_exposure").to_pandas().convert_dtypes().assign(note="x").to_csv(index=False)
    changed, changes = re.subn(old, new, text)
    (folder / "drug_exposure.csv").write_text(changed)
    (folder / "death.csv").write_text("person_id,death_date")
    assert changes and cdm.compiled(folder, tmp_path, hospitals.STUDY).version == clean.version


@pytest.mark.parametrize("endings", [("_1_of_3", "_2_of_3"), ("_002", "_003"), ("", "_1")])
def test_numbered_files_that_are_not_plainly_a_whole_table_are_asked_about(
    tmp_path, folder, database, endings
):
    rows = database.table(CONDITIONS)
    for at, ending in enumerate(endings):
        pq.write_table(rows[at::2], folder / f"{CONDITIONS}{ending}.parquet")
    with pytest.raises(Unreadable, match="If it is a part of it"):
        cdm.compiled(folder, tmp_path)


@pytest.mark.parametrize("endings", [("", "_2"), ("_1", "_2"), ("/june", "/may"), ("_1/part", "_2/part")])
def test_an_earlier_export_is_known_by_its_records(tmp_path, folder, database, endings):
    rows = database.table(CONDITIONS).to_pandas()
    for ending, kept in zip(endings, (1, 0.8), strict=True):
        (file := folder / f"{CONDITIONS}{ending}.parquet").parent.mkdir(exist_ok=True)
        rows.sample(frac=kept, random_state=len(ending), ignore_index=True).reset_index().to_parquet(file)
        rows = rows[::-1]
    with pytest.raises(Unreadable, match="earlier export"):
        cdm.compiled(folder, tmp_path)
    cdm.compiled(Source(path=str(folder), accept=("repeated parts",)), tmp_path)


def test_parts_may_share_records_that_the_table_repeats(tmp_path, folder, database, clean):
    rows = pd.concat([database.table(CONDITIONS).to_pandas()] * 3).sample(frac=1, random_state=0)
    for part in (0, 1):
        rows[part::2].to_parquet(folder / f"{CONDITIONS}_{part}.parquet")
    assert cdm.compiled(folder, tmp_path, hospitals.STUDY).rows == clean.rows


def with_midnights_in_utc(rows, zone):
    stamped = pc.assume_timezone(rows[2].cast(pa.timestamp("us")), zone)
    return rows.set_column(2, rows.column_names[2], stamped.cast(pa.timestamp("us", "UTC")))


@pytest.mark.parametrize("zone", ["Europe/London", "Europe/Berlin"])
@pytest.mark.parametrize("rows_each", [4, 10_000])
def test_midnights_are_known_by_the_whole_column(
    tmp_path, folder, database, clean, monkeypatch, zone, rows_each
):
    monkeypatch.setattr(files, "_BATCH_ROWS", 4)
    rows = with_midnights_in_utc(database.table(CONDITIONS).sort_by("condition_start_date"), zone)
    (folder / CONDITIONS).mkdir()
    for start in range(0, len(rows), rows_each):
        pq.write_table(rows[start : start + rows_each], folder / CONDITIONS / f"{start}.parquet")
    assert cdm.compiled(folder, tmp_path, hospitals.STUDY).version == clean.version


def test_a_stated_zone_moves_no_column_of_midnights(tmp_path, folder, database, clean):
    pq.write_table(with_midnights_in_utc(database.table(CONDITIONS), "UTC"), folder / f"{CONDITIONS}.parquet")
    source = Source(path=str(folder), time_zone="America/New_York")
    assert cdm.compiled(source, tmp_path, hospitals.STUDY).version == clean.version


def test_a_column_of_few_dates_goes_by_the_other_tables(tmp_path, folder, database):
    rows = with_midnights_in_utc(database.table(CONDITIONS), "Europe/Berlin")
    pq.write_table(rows, folder / f"{CONDITIONS}.parquet")
    drugs = with_midnights_in_utc(database.table("drug_exposure")[:4], "Europe/Berlin")
    versions = set()
    for saved in (drugs, database.table("drug_exposure")[:4]):
        pq.write_table(saved, folder / "drug_exposure.parquet")
        versions.add(cdm.compiled(folder, tmp_path, cdm.study(follow_up={"horizon": 3000})).version)
    assert len(versions) == 1


@pytest.mark.parametrize(
    "ending",
    ["_new.csv", "_old_town.csv", "_2.csv.zip", "_clinics.csv", "_20240131.csv", "_01152025.csv", " 2.csv"],
)
def test_no_part_is_passed_over_for_its_name_or_packing(tmp_path, database, ending):
    folder = database.write(tmp_path / "cdm")
    pq.write_table(database.table(CONDITIONS)[::2], folder / f"{CONDITIONS}.parquet")
    database.table(CONDITIONS)[1::2].to_pandas().to_csv(folder / (CONDITIONS + ending))
    with pytest.raises(Unreadable, match=ending):
        cdm.compiled(folder, tmp_path)


def test_the_settings_reach_ids_but_not_athena_s_files(tmp_path, database, clean):
    folder = database.write(tmp_path / "cdm", as_csv=True)
    database.table("measurement").to_pandas().to_csv(folder / "measurement.csv", na_rep="None")
    concepts = database.table("concept").to_pandas().replace(f"Concept {cdm.NAIL}", "\u201cNail\u201d")
    concepts.to_csv(folder / "concept.csv", sep="\t", index=False)
    source = Source(path=str(folder), missing=("None",), encoding="cp1252")
    assert cdm.compiled(source, tmp_path, hospitals.STUDY).version == clean.version


def test_a_fault_in_what_a_study_never_uses_does_not_stop_it(tmp_path, database, clean):
    folder = database.write(tmp_path / "cdm", as_csv=True)
    drugs = folder / "drug_exposure.csv"
    drugs.write_text(drugs.read_text().replace(",,90", ",0000-00-00,90", 1))
    (folder / "cdm_source.csv").write_text('name,description,holder,year\nx,"a, b, 2020\nc, d",y,2020\n')
    assert cdm.compiled(folder, tmp_path, hospitals.STUDY).version == clean.version
    with pytest.raises(Unusable, match="drug_exposure_end_date holds a value that is not a date"):
        cdm.compiled(folder, tmp_path, cdm.study(new_users={"on_treatment": {}}))


def test_a_vocabulary_that_was_exported_twice_gives_the_same_cohort(tmp_path, folder, database, clean):
    for name in ("concept", "concept_ancestor", "vocabulary"):
        (folder / f"{name}.parquet").unlink(missing_ok=True)
        for codec in ("snappy", "zstd"):
            pq.write_to_dataset(database.table(name), folder / name, compression=codec)
    pq.write_table(database.table(CONDITIONS), folder / f"{CONDITIONS}.parquet")
    assert cdm.compiled(folder, tmp_path, hospitals.STUDY).version == clean.version


def test_one_time_of_day_moves_no_midnights(tmp_path, folder, database, clean):
    rows = with_midnights_in_utc(database.table(CONDITIONS), "UTC")
    later = pc.add(rows[2], pa.array([26 * 3600] + [0] * (len(rows) - 1), pa.duration("s")))
    pq.write_table(rows.set_column(2, rows.column_names[2], later), folder / f"{CONDITIONS}.parquet")
    source = Source(path=str(folder), time_zone="America/New_York")
    assert cdm.compiled(source, tmp_path, hospitals.STUDY).version == clean.version


@pytest.mark.parametrize("stated", ["UTC", None])
def test_evenings_in_utc_are_asked_about_and_then_keep_their_day(tmp_path, folder, database, clean, stated):
    rows, zone = database.table(CONDITIONS), "America/New_York"
    times = pa.array([21 * 3600 + at % 7000 for at in range(len(rows))], pa.duration("s"))
    evenings = pc.assume_timezone(pc.add(rows[2].cast(pa.timestamp("us")), times), zone)
    rows = rows.set_column(2, "condition_start_date", evenings.cast(pa.timestamp("us", stated)))
    pq.write_table(rows, folder / f"{CONDITIONS}.parquet")
    with pytest.raises(Unreadable, match=r"condition_start_date .* UTC"):
        cdm.compiled(Source(path=str(folder), time_zone=None if stated else zone), tmp_path)
    source = Source(
        path=str(folder), time_zone=zone, times={} if stated else {"condition_start_date": "instants"}
    )
    assert cdm.compiled(source, tmp_path, hospitals.STUDY).version == clean.version


@pytest.mark.parametrize(
    ("name", "encoding", "above"),
    [
        ("{}_outpatient.csv", "utf-16", ""),
        ("{}_outpatient.csv", "utf-8", "Conditions\n\n"),
        ("{}_outpatient.csv", "utf-8", None),
        ("{}_outpatient.txt", "utf-8", ""),
        ("{}_outpatient.xlsx", "cp500", ""),
        ("{}_outpatient.csv.zip", "cp500", ""),
        ("{}_outpatient/rows.csv", "utf-8", ""),
        ("outpatient_{}.csv", "utf-8", ""),
    ],
)
def test_no_file_that_may_hold_a_table_s_rows_is_passed_over(
    tmp_path, database, clean, name, encoding, above
):
    folder = database.write(tmp_path / "cdm")
    text = database.table(CONDITIONS).to_pandas().to_csv(index=False, header=above is not None)
    (folder / f"{CONDITIONS}_outpatient").mkdir()
    (folder / f"{CONDITIONS}_outpatient" / "README").write_text("From the clinics")
    (folder / f"{CONDITIONS}_counts.csv").write_text("year,records\n2020,12\n")
    (folder / f"{CONDITIONS}.csv.zip").write_bytes(b"PK")
    (folder / f"make_{CONDITIONS}.sql").write_text(f"SELECT {', '.join(cdm.COLUMNS[CONDITIONS])} FROM x")
    assert cdm.compiled(folder, tmp_path, hospitals.STUDY).version == clean.version
    pq.write_table(database.table(CONDITIONS)[::2], folder / f"{CONDITIONS}.parquet")
    (folder / name.format(CONDITIONS)).write_text((above or "") + text, encoding)
    with pytest.raises(Unreadable, match="outpatient"):
        cdm.compiled(folder, tmp_path)


def test_a_part_in_a_subfolder_of_another_name_is_asked_about(tmp_path, folder, database):
    (folder / "outpatient").mkdir()
    for half, place in enumerate((folder, folder / "outpatient")):
        pq.write_table(database.table(CONDITIONS)[half::2], place / f"{CONDITIONS}.parquet")
    with pytest.raises(Unreadable, match="outpatient"):
        cdm.compiled(folder, tmp_path)
