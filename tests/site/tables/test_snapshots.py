import datetime
import gzip
import os
import re
import shutil
import tempfile
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fedeffect.data.sources.site_folder import find_sources
from fedeffect.data.sources.source import Source, TableError
from fedeffect.site.tables import ingest, ordering, permutation, snapshots, spill
from fedeffect.site.tables.snapshots import Snapshots
from fedeffect.study.grammar import parse_condition
from fedeffect.study.memory import MemoryTable
from fedeffect.study.table import Labels, read_columns, spans


def patients(rows=300, identifiers=True):
    random = np.random.default_rng(1)
    columns = {
        "age": random.integers(18, 100, rows),
        "creatinine": np.where(random.random(rows) < 0.2, np.nan, random.gamma(2, 0.6, rows).round(1)),
        "cost": np.where(np.arange(rows) < rows - 5, 3, 123_456_789),
        "payer": random.choice(["medicare", "self, pay", "private", ""], rows),
        "died": random.random(rows) < 0.3,
    }
    return ({"patient_id": random.integers(0, rows, rows)} if identifiers else {}) | columns


def snapshot_of(path, **settings):
    return Snapshots(path.parent / "snapshots", Source(path=str(path), **settings), threads=2).current()


def write_parquet(path, columns, **options):
    pq.write_table(pa.table(columns), path, **options)
    return path


def csv_text(separator=","):
    sink = pa.BufferOutputStream()
    pyarrow.csv.write_csv(pa.table(patients()), sink, pyarrow.csv.WriteOptions(delimiter=separator))
    return sink.getvalue().to_pybytes().decode()


@pytest.fixture
def clean(tmp_path):
    return snapshot_of(write_parquet(tmp_path / "clean.parquet", patients()))


@pytest.mark.parametrize("identifiers", [True, False])
@pytest.mark.parametrize("rows", [0, 1, 70_000])
def test_the_order_on_disk_is_the_order_in_memory(tmp_path, monkeypatch, identifiers, rows):
    monkeypatch.setattr(ordering, "RUN_ROWS", 9000)
    monkeypatch.setattr(ordering, "PART_ROWS", 30_000)
    monkeypatch.setattr(permutation, "TILE_ROWS", 2000)
    columns = patients(rows, identifiers)
    shuffled = {name: values[np.random.default_rng(2).permutation(rows)] for name, values in columns.items()}
    snapshot = snapshot_of(write_parquet(tmp_path / "t.parquet", shuffled, row_group_size=5000))
    memory = MemoryTable.of(columns)
    assert np.array_equal(snapshot.keys(0, rows + 9), memory.keys(0, rows))
    assert identifiers or len(set(memory.row_keys)) == rows
    for name in memory.kinds if rows else ():
        ours, theirs = snapshot.read(name, 0, rows), memory.read(name, 0, rows)
        if isinstance(ours, Labels):
            assert ours.levels == theirs.levels
            ours, theirs = ours.codes, theirs.codes
        np.testing.assert_array_equal(ours, theirs)


@pytest.mark.parametrize("held_bytes", [1, 20, 1000])
def test_flags_are_the_same_however_much_of_them_is_held_in_memory(tmp_path, monkeypatch, held_bytes):
    """In files of odd lengths, and with one column that proves late to be no flag."""
    monkeypatch.setattr(spill, "_HELD_BYTES", held_bytes)
    monkeypatch.setattr(spill, "_BLOCK_ROWS", 64)
    monkeypatch.setattr(ingest, "_WIDE_COLUMNS", 4)
    flags = np.random.default_rng(0).integers(0, 2, (10, 701))
    flags[3, -1] = 2
    columns = {"patient_id": np.arange(701)} | {f"flag_{at}": row for at, row in enumerate(flags)}
    (tmp_path / "parts").mkdir()
    for start, stop in pairwise([0, 3, 5, 210, 216, 477, 701]):
        write_parquet(tmp_path / f"parts/{start:03}.parquet", {k: v[start:stop] for k, v in columns.items()})
    table, expected = snapshot_of(tmp_path / "parts"), MemoryTable.of(columns)
    for name in expected.kinds:
        assert np.array_equal(table.read(name, 0, 701), expected.read(name, 0, 701))


def test_spans_never_split_a_patient(clean):
    keys = clean.keys(0, clean.rows)
    assert all(keys[start - 1] != keys[start] for start, _ in spans(clean, 7))
    assert sum(stop - start for start, stop in spans(clean, 7)) == clean.rows


SAVED_FORMS = {
    "plain": csv_text,
    "semicolons": lambda: csv_text(";"),
    "tabs": lambda: csv_text("\t"),
    "windows": lambda: "\ufeff" + csv_text().replace("\n", "\r\n"),
    "capitals": lambda: csv_text().upper(),
    "spaces": lambda: csv_text("|").replace('"', "").replace("|", " | "),
    "na": lambda: csv_text().replace("nan", "NA").replace('""', "N/A"),
    "empty rows": lambda: csv_text().replace("\n", "\n\n,,,,,\n  \n", 9),
    "spelt-out identifier": lambda: csv_text().replace("patient_id", "Patient ID"),
    "whole numbers with points": lambda: re.sub(r"\n(\d+),(\d+),", r"\n\1.0,\2.0,", csv_text()),
    "title": lambda: "Extract of 3 May, final\n\n" + csv_text(),
    "padded title": lambda: "Extract,,,,,\n,,,,,\n" + csv_text(),
    "saved index": lambda: "".join(f"{i or ''},{row}\n" for i, row in enumerate(csv_text().splitlines())),
}


@pytest.mark.parametrize("form", SAVED_FORMS)
def test_a_file_as_people_save_it_gives_the_same_rows(tmp_path, clean, form):
    (tmp_path / "t.csv").write_bytes(SAVED_FORMS[form]().encode())
    assert snapshot_of(tmp_path / "t.csv").version == clean.version


def test_other_containers_give_the_same_rows(tmp_path, clean):
    (tmp_path / "t.csv.gz").write_bytes(gzip.compress(csv_text().encode()))
    pq.write_to_dataset(pa.table(patients()), tmp_path / "parts", partition_cols=["age"])
    single = patients() | {"creatinine": patients()["creatinine"].astype(np.float32)}
    write_parquet(tmp_path / "single.parquet", dict(reversed(single.items())))
    for name in ("t.csv.gz", "parts", "single.parquet"):
        assert snapshot_of(tmp_path / name).version == clean.version


@pytest.mark.parametrize(("name", "writer"), [("t.dta", "write_dta"), ("t.xpt", "write_xport")])
def test_sas_and_stata_files_give_the_same_rows(tmp_path, clean, name, writer):
    pandas, pyreadstat = pytest.importorskip("pandas"), pytest.importorskip("pyreadstat")
    getattr(pyreadstat, writer)(pandas.DataFrame(patients()).astype({"died": int}), tmp_path / name)
    assert snapshot_of(tmp_path / name).version == clean.version


def test_a_threshold_means_the_same_in_single_precision(tmp_path):
    snapshot = snapshot_of(write_parquet(tmp_path / "t.parquet", {"lab": np.float32([1.1, 1.2, np.inf])}))
    truth = parse_condition("lab > 1.1").evaluate(read_columns(snapshot, ["lab"], 0, 3))
    assert (truth.holds.sum(), truth.known.sum()) == (1, 2)
    assert "infinite" in snapshot.notes[0]


def test_a_hospital_maps_its_own_names_codes_and_units(tmp_path, clean):
    theirs = patients()
    theirs |= {"Alter": theirs.pop("age") * 12, "died": np.where(theirs["died"], "Ja", "Nein")}
    settings = {
        "columns": {"age": "alter"},
        "scale": {"age": 1 / 12},
        "codes": {"died": {"ja": 1.0, "nein": 0.0}},
    }
    assert snapshot_of(write_parquet(tmp_path / "t.parquet", theirs), **settings).version == clean.version


def test_decimal_commas_are_read_whether_they_are_drafted_or_declared(tmp_path, clean):
    (tmp_path / "t.csv").write_text(csv_text(";").replace(".", ","))
    assert snapshot_of(tmp_path / "t.csv").version == clean.version
    assert snapshot_of(tmp_path / "t.csv", decimal=",").version == clean.version


def test_a_stray_word_among_numbers_spoils_only_its_column(tmp_path):
    (tmp_path / "t.csv").write_text(csv_text() + "1,secret,1,1,private,true\n")
    snapshot = snapshot_of(tmp_path / "t.csv")
    assert list(snapshot.problems) == ["age"]
    assert "secret" not in snapshot.problems["age"]


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("t.csv", b"a,b,c\n1,2,3\n4,5,6\n7,8\n", "Row 4 .* has 2 cells"),
        ("t.csv", b"mrn,b,MRN\n1,2,3\n", "two columns named 'mrn'"),
        ("t.csv", b"1,2\n3,4\n", "no header"),
        ("t.csv", b"a,b\nx,1\nTotal,1\n", "is a total"),
        ("t.csv", b"", "no header"),
        ("t.csv", b"a,b\n1,\xe9\n", "`encoding`"),
        ("t.csv", b"a,b\n" + b"1,x\n" * 9000 + b"1,\xe9\n", "`encoding`"),
        ("t.csv", b"patient_id,b\n1,2\n,3\n", "blank in data row 2"),
        ("t.parquet", b"not parquet", "Cannot read"),
        ("t.xlsx", b"", "does not end in"),
    ],
    ids=lambda value: str(value)[:16],
)
def test_an_unreadable_table_is_refused_with_its_cause(tmp_path, name, content, cause):
    (tmp_path / name).write_bytes(content)
    with pytest.raises(TableError, match=cause):
        snapshot_of(tmp_path / name)


def test_a_replaced_table_leaves_the_pinned_version_until_it_is_pruned(tmp_path):
    path = write_parquet(tmp_path / "t.parquet", patients())
    snapshots = Snapshots(tmp_path / "snapshots", Source(path=str(path)))
    old = snapshots.current()
    write_parquet(path, patients(200))
    assert (snapshots.current().rows, snapshots.open(old.version).rows) == (200, 300)
    snapshots.prune([snapshots.current().version])
    assert snapshots.open(old.version) is None
    assert snapshots.current().rows == 200


def test_a_damaged_snapshot_is_rebuilt(tmp_path, clean):
    ages = clean.read("age", 0, clean.rows)
    (clean.folder / clean.manifest.columns["age"].file).write_bytes(bytes(clean.rows))
    np.testing.assert_array_equal(snapshot_of(tmp_path / "clean.parquet").read("age", 0, clean.rows), ages)


def test_a_stated_extract_date_does_not_outlive_its_rows(tmp_path):
    stated, later = datetime.date(2020, 1, 1), datetime.date(2020, 2, 1)

    def date_of(rows, date=stated, **settings):
        path = write_parquet(tmp_path / "t.parquet", patients(rows))
        os.utime(path, (1_600_000_000, 1_600_000_000))
        return snapshot_of(path, extract_date=date, **settings).extract_date

    assert [date_of(300), date_of(300), date_of(300, text=("age",))] == [stated] * 3
    assert [date_of(400), date_of(400), date_of(500)] == [datetime.date.fromtimestamp(1_600_000_000)] * 3
    assert date_of(500, later) == later


def test_sites_are_named_after_their_tables(tmp_path):
    for name in ("county.csv", "St_Marys.PARQUET", "study.toml", "._county.csv"):
        (tmp_path / name).touch()
    (tmp_path / "county.source.toml").write_text('decimal = ","')
    sources = find_sources(tmp_path)
    assert list(sources) == ["St_Marys", "county"]
    assert sources["county"] == Source(path=str(tmp_path / "county.csv"), decimal=",")


@pytest.mark.parametrize("exports", [1, 2])
def test_a_snapshot_outlives_a_power_cut_and_then_its_source(tmp_path, monkeypatch, exports):
    synced = set()

    def identity(stat):
        return stat.st_ino, stat.st_mtime_ns

    monkeypatch.setattr(os, "fsync", lambda file: synced.add(identity(os.fstat(file))))
    for export in range(exports):  # the same rows again replace only the manifest
        pinned = snapshot_of(write_parquet(tmp_path / "t.parquet", patients(), row_group_size=100 + export))
    for path in pinned.folder.iterdir():
        if identity(path.stat()) not in synced:
            path.write_bytes(b"")
    source = Source(path=str(write_parquet(tmp_path / "t.parquet", patients(400))))
    assert Snapshots(tmp_path / "snapshots", source).open(pinned.version).rows == 300
    assert {pinned.folder.stat().st_ino, pinned.folder.parent.stat().st_ino} <= {inode for inode, _ in synced}


@pytest.mark.parametrize(
    ("rows", "settings"), [(300, {}), (400, {"text": ("age",)}), (300, {"text": ("age",)})]
)
def test_a_stated_extract_date_does_not_follow_the_path_to_other_rows(tmp_path, rows, settings):
    stated = datetime.date(2020, 1, 1)
    snapshot_of(write_parquet(tmp_path / "january.parquet", patients()), extract_date=stated)
    later = write_parquet(tmp_path / "february.parquet", patients(rows) | {"cost": np.ones(rows)})
    assert snapshot_of(later, extract_date=stated, **settings).extract_date > stated


def test_a_stale_extract_date_does_not_return_once_the_snapshots_are_lost(tmp_path):
    stated, path = datetime.date(2020, 1, 1), tmp_path / "t.parquet"

    def dated(rows):
        shutil.rmtree(tmp_path / "snapshots", ignore_errors=True)
        source = Source(path=str(write_parquet(path, patients(rows))), extract_date=stated)
        return Snapshots(tmp_path / "snapshots", source, dates=tmp_path / "dates").current().extract_date

    assert [dated(rows) == stated for rows in (300, 300, 400, 400, 300)] == [True, True, False, False, True]


def test_the_copy_that_a_killed_node_left_makes_room_for_the_next(tmp_path, monkeypatch):
    (tmp_path / "snapshots").mkdir()
    left, real, seen = Path(tempfile.mkdtemp(dir=tmp_path / "snapshots")), snapshots.ingest, []
    monkeypatch.setattr(snapshots, "ingest", lambda *given: seen.append(left.exists()) or real(*given))
    snapshot_of(write_parquet(tmp_path / "t.parquet", patients()))
    assert seen == [False]


def test_a_stated_extract_date_outlasts_saving_the_rows_again_with_a_new_mapping(tmp_path):
    stated = datetime.date(2020, 1, 1)
    snapshot_of(write_parquet(tmp_path / "t.parquet", patients()), extract_date=stated)
    again = write_parquet(tmp_path / "t.parquet", patients(), compression="gzip")
    assert snapshot_of(again, extract_date=stated, text=("age",)).extract_date == stated
    assert snapshot_of(again, extract_date=stated, scale={"age": 12}).extract_date == stated


@pytest.mark.parametrize("added", [0, 1])
def test_a_stated_extract_date_outlasts_another_separator_and_scale_unless_the_rows_change(tmp_path, added):
    stated, path = datetime.date(2020, 1, 1), tmp_path / "t.csv"
    path.write_text("age,lab\n" + "".join(f"{at},{at}.5\n" for at in range(300)))
    snapshot_of(path, extract_date=stated, separator=",")
    path.write_text("age;lab\n" + "".join(f"{at + added};{at},5\n" for at in range(300)))
    found = snapshot_of(path, extract_date=stated, separator=";", decimal=",", scale={"age": 12})
    assert (found.extract_date == stated) == (not added)


def test_rows_that_the_old_mapping_cannot_read_are_other_rows(tmp_path):
    stated, path = datetime.date(2020, 1, 1), tmp_path / "t.parquet"
    snapshot_of(write_parquet(path, {"old": np.arange(300)}), extract_date=stated, columns={"n": "old"})
    later = write_parquet(path, {"new": np.arange(300) + 1})
    assert snapshot_of(later, extract_date=stated, columns={"n": "new"}).extract_date > stated
