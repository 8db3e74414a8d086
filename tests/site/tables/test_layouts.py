"""How a snapshot stores its rows never changes what they are, nor their order."""

import itertools
import os
import shutil
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from fedeffect.cohort.flat.packing import flag_masks
from fedeffect.cohort.profile.pair_counts import count_pairs
from fedeffect.cohort.profile.tallying import standing_profile
from fedeffect.cohort.workspace import Workspace
from fedeffect.data.sources import readers
from fedeffect.data.sources.files import signature
from fedeffect.data.sources.source import Source, TableError
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.exact.rows import unpack
from fedeffect.messages.cohort.encoding import Category
from fedeffect.messages.protocol import Limits
from fedeffect.site.database import Database
from fedeffect.site.tables import ordering, permutation, spill
from fedeffect.site.tables.snapshots import Snapshots
from fedeffect.site.tasks.pins import Pins, token
from fedeffect.study.memory import MemoryTable
from fedeffect.study.table import Labels
from fedeffect.support.checked import Damaged
from tests.site.tables.test_snapshots import snapshot_of, write_parquet

STORED = Path(__file__).parents[2] / "fixtures" / "snapshots"
"""Releases 0.1.0 to 0.3.0 wrote layouts 1 to 3, 0.6.0 layout 5, and 0.7.0 layout 6, which is of flags.csv.
Layouts 1, 2 and 5 are of table.csv. Never write them again."""


def assert_same_rows(ours, theirs):
    assert (ours.rows, dict(ours.kinds)) == (theirs.rows, dict(theirs.kinds))
    assert np.array_equal(ours.keys(0, ours.rows), theirs.keys(0, ours.rows))
    for name in ours.kinds.keys() - ours.problems.keys():
        left, right = ours.read(name, 0, ours.rows), theirs.read(name, 0, ours.rows)
        if isinstance(left, Labels):
            assert left.levels == right.levels
            left, right = left.codes, right.codes
        assert left.dtype == right.dtype
        np.testing.assert_array_equal(left, right, name)


def with_ties_sorted(table):
    """Earlier releases put one patient's rows in another order."""
    read = {
        name: table.read(name, 0, table.rows) for name in sorted(table.kinds.keys() - table.problems.keys())
    }
    cells = [each.codes if isinstance(each, Labels) else each for each in read.values()]
    order = np.lexsort([*cells, table.keys(0, table.rows)])
    same = {name: getattr(table, name) for name in ("rows", "kinds", "problems", "keys")}
    return SimpleNamespace(**same, read=lambda name, *_: read[name][order])


def upgraded_site(tmp_path, version, source=None):
    """One whose unfinished study `s` is pinned to that version."""
    database = Database(Path(":memory:"))
    database.change("INSERT INTO pins VALUES (?, ?)", "s", version)
    snapshots = Snapshots(tmp_path / "snapshots", source or Source(path=str(STORED / "table.csv")))
    return snapshots, Pins(database, snapshots, tmp_path / "pins")


def stored_snapshot(tmp_path, layout):
    (folder,) = (STORED / f"layout-{layout}").iterdir()
    return shutil.copytree(folder, tmp_path / "snapshots" / folder.name)


@pytest.mark.parametrize("layout", [1, 2, 5])
def test_an_earlier_releases_snapshot_opens_but_no_study_begins_on_it(tmp_path, layout):
    version = stored_snapshot(tmp_path, layout).name
    snapshots, pins = upgraded_site(tmp_path, version)
    pinned, fresh = (
        pins.snapshot(SimpleNamespace(study="s", pin=token("s", version), submitted=0)),
        snapshots.current(),
    )
    assert (pinned.version, pinned.manifest.layout, fresh.manifest.layout) == (version, layout, 7)
    assert_same_rows(*map(with_ties_sorted, (pinned, fresh)))
    assert pins.snapshot(SimpleNamespace(study="s", pin=None, submitted=0)).version == fresh.version


@pytest.mark.parametrize("layout", [1, 2])
def test_an_earlier_releases_snapshot_is_verified_on_opening_and_on_reading(tmp_path, layout):
    folder = stored_snapshot(tmp_path, layout)
    snapshots, _ = upgraded_site(tmp_path, folder.name)
    opened = snapshots.open(folder.name)
    (folder / "keys").write_bytes((folder / "keys").read_bytes()[::-1])
    with pytest.raises(Damaged):
        opened.keys(0, 1)
    snapshots.doubt()
    assert snapshots.open(folder.name) is None


@pytest.mark.parametrize("listed_from", [1, 650, 10**6])
@pytest.mark.parametrize("identifiers", [None, 700, 10**9])
def test_columns_that_outgrow_their_type_midway_keep_every_value(
    tmp_path, monkeypatch, identifiers, listed_from
):
    monkeypatch.setattr(spill, "LEAST_LISTED_ROWS", listed_from)
    monkeypatch.setattr(spill, "MOST_LISTED", 300)
    monkeypatch.setattr(spill, "_ROOM", 512)
    monkeypatch.setattr(readers, "_PIECE_ROWS", 101)
    monkeypatch.setattr(readers, "_PIECE_ROWS_OF_TEXT", 37)
    monkeypatch.setattr(spill, "_BLOCK_ROWS", 64)
    monkeypatch.setattr(ordering, "RUN_ROWS", 300)
    monkeypatch.setattr(permutation, "TILE_ROWS", 3)
    random, rows = np.random.default_rng(3), 1_003
    columns = {f"flag {index}": random.random(rows) < 0.05 for index in range(19)}
    for index, late in enumerate([np.nan, 2, 127, 128, -1, 0.5, 257, 2.0**40]):
        columns[f"late {index}"] = np.where(np.arange(rows) == 510 + 70 * index, late, columns["flag 0"])
    columns["blank at first"] = np.where(np.arange(rows) < 300, np.nan, columns["flag 1"])
    columns |= {f"{count} values": np.arange(rows) % count / 8 for count in (256, 257, 300, 301, 900)}
    columns["ward"] = np.array([f"ward {row // 5}" for row in range(rows)])
    if identifiers:
        columns["patient_id"] = random.integers(identifiers, size=rows)
    snapshot = snapshot_of(write_parquet(tmp_path / "t.parquet", columns))
    assert_same_rows(snapshot, MemoryTable.of(columns))
    assert sum(file.stat().st_size for file in snapshot.folder.glob("flags-*")) == 3 * rows


def test_a_listed_column_is_the_same_from_any_order_and_type_and_gives_the_same_profile(tmp_path):
    random, rows = np.random.default_rng(5), spill.LEAST_LISTED_ROWS + 1
    columns = {
        "patient_id": np.arange(rows),
        "lab": np.where(random.random(rows) < 0.1, np.nan, random.lognormal(0, 0.5, rows).round(2)),
        "pulse": random.normal(110, 20, rows).round(),
        "stage": random.choice([1, 2, 4, np.nan], rows),
        "payer": random.choice(["a", "b", ""], rows),
        "raw": random.random(rows),
    }
    other = columns | {"lab": np.where(np.isnan(columns["lab"]), -np.nan, columns["lab"]).astype("float32")}
    table = snapshot_of(write_parquet(tmp_path / "a.parquet", columns))
    backwards = write_parquet(tmp_path / "b.parquet", {name: cells[::-1] for name, cells in other.items()})
    assert snapshot_of(backwards).version == table.version
    assert [name for name in table.kinds if not table.listed(name)] == ["raw"]

    def registered(table):
        profile = standing_profile(
            table, sorted(table.kinds), exact := Limits(mu=np.inf), Workspace(tmp_path)
        )
        return profile, count_pairs(table, profile, exact, Workspace(tmp_path))

    assert registered(table) == registered(MemoryTable.of(columns))


def test_keys_that_differ_only_in_their_last_bits_are_still_sorted():
    keys = np.uint64(2**63) + np.random.default_rng(0).integers(3000, size=1000).astype(np.uint64)
    assert np.array_equal(permutation.ranking(keys), np.argsort(keys, kind="stable"))


def test_rows_with_no_value_are_dropped_from_every_column(tmp_path, monkeypatch):
    monkeypatch.setattr(readers, "_PIECE_ROWS", 2)
    monkeypatch.setattr(readers, "_PIECE_ROWS_OF_TEXT", 3)
    filled = {"a": [1, None, None, 4], "b": ["x", "y", None, None], "c": [None, None, 0.5, 2.5]}
    gapped = {name: [None, *cells[:2], None, None, *cells[2:], None] for name, cells in filled.items()}
    gapped["b"][0] = " "
    expected = snapshot_of(write_parquet(tmp_path / "filled.parquet", filled))
    assert expected.rows == 4
    assert snapshot_of(write_parquet(tmp_path / "gapped.parquet", gapped)).version == expected.version
    with pytest.raises(TableError, match="blank in data row 3"):
        snapshot_of(write_parquet(tmp_path / "t.parquet", gapped | {"patient_id": [None, 1, 2, *[None] * 5]}))


def test_codes_that_look_like_numbers_for_megabytes_are_still_text(tmp_path, monkeypatch):
    monkeypatch.setattr(readers, "_PART_BYTES", 1)
    padding = "x" * 500
    (tmp_path / "t.csv").write_text("ward,pad\n" + f"01,{padding}\n2,{padding}\n" * 9000 + f"2a,{padding}\n")
    ward = snapshot_of(tmp_path / "t.csv").read("ward", 0, 20_000)
    assert (ward.levels, np.bincount(ward.codes).tolist()) == (("01", "2", "2a"), [9000, 9000, 1])


@pytest.mark.parametrize("levels", [("0", "1"), ("1", "0"), ("1",), ("0",), ("yes", "no")])
def test_stored_flags_are_encoded_as_if_they_had_been_read(tmp_path, levels):
    random = np.random.default_rng(4)
    columns = {f"flag {index}": random.random(500) < 0.4 for index in range(11)}
    columns |= {"gaps": random.choice([0, 1, np.nan], 500), "word": random.choice(["yes", "no"], 500)}
    table = snapshot_of(write_parquet(tmp_path / "t.parquet", columns))
    wanted = [Category(name, levels, len(levels) == 1, False, 1) for name in [*reversed(columns), "flag 3"]]
    assert [table.flag(name, 0, 9) is None for name in ("word", "flag 9", "gaps")] == [True, False, True]
    for column in wanted:
        expected = column.encode(table.read(column.name, 64, 313))
        np.testing.assert_array_equal(unpack(flag_masks(column, table).read(64, 313)[0], 0, 249), expected)


@pytest.mark.parametrize("identifiers", [None, 300])
def test_damage_after_any_write_of_a_build_never_reaches_a_snapshot(tmp_path, monkeypatch, identifiers):
    monkeypatch.setattr(readers, "_PIECE_ROWS", 250)
    monkeypatch.setattr(ordering, "RUN_ROWS", 300)
    monkeypatch.setattr(ordering, "PART_ROWS", 300)
    random, rows = np.random.default_rng(5), 500
    columns = {"flag": random.random(rows) < 0.5, "ward": random.choice(["b", "a"], rows)}
    columns["widens"] = np.where(np.arange(rows) < 400, columns["flag"], 0.5)
    if identifiers:
        columns["patient_id"] = random.integers(identifiers, size=rows)
    source, pwrite = Source(path=str(write_parquet(tmp_path / "t.parquet", columns))), os.pwrite

    def build(struck):
        def write(file, data, offset):
            writes.append(None)
            flipped = bytes([data[0] ^ 1]) + bytes(data[1:])
            return pwrite(file, flipped if len(writes) == struck else data, offset)

        writes = []
        monkeypatch.setattr(os, "pwrite", write)
        return Snapshots(tmp_path / str(struck), source).current().version, len(writes)

    sound, count = build(0)
    refused = 0
    for struck in range(1, count + 1):
        try:
            assert build(struck)[0] == sound
        except Damaged:
            refused += 1
    assert refused > 0.8 * count > 20


@pytest.mark.parametrize(
    "damage",
    [lambda text: bytes(len(text)), lambda text: b"\xff" + text, lambda text: text.replace(b"age", b"agf")],
)
def test_a_manifest_that_is_damaged_as_it_is_written_is_built_again(tmp_path, monkeypatch, damage):
    snapshots = Snapshots(
        tmp_path / "s", Source(path=str(write_parquet(tmp_path / "t.parquet", {"age": [1, 2]})))
    )
    write = Path.write_bytes
    with monkeypatch.context() as patch, pytest.raises(Damaged):
        patch.setattr(Path, "write_bytes", lambda path, text: write(path, text and damage(text)))
        snapshots.current()
    assert list(snapshots.current().kinds) == ["age"]


def test_no_flipped_bit_in_a_manifest_changes_what_it_says(tmp_path):
    source = Source(path=str(write_parquet(tmp_path / "t.parquet", {"age": [1, 2]})))
    sound = Snapshots(tmp_path / "s", source).current()
    text = (path := sound.folder / "manifest.json").read_bytes()
    for (at, byte), bit in itertools.product(enumerate(text), range(8)):
        path.write_bytes(text[:at] + bytes([byte ^ 1 << bit]) + text[at + 1 :])
        found = Snapshots(tmp_path / "s", source).open(sound.version)
        assert found is None or found.manifest == sound.manifest


def test_rows_that_release_0_3_misread_serve_only_the_studies_that_began_on_them(tmp_path):
    """That release read the code "N/A" as a blank, and recorded the source as unchanged since."""
    folder = shutil.copytree(STORED / "layout-3", tmp_path / "snapshots")
    (version,) = (path.name for path in folder.iterdir())
    (tmp_path / "t.csv").write_text("age,back\n80,Yes\n70,N/A\n")
    source = Source(path=str(tmp_path / "t.csv"), codes={"back": {"Yes": 1.0, "N/A": 0.0}})
    (folder / f"{sha256(canonical_json([3, source, signature(source)]))}.state").write_text(version)
    database = Database(Path(":memory:"))
    database.change("INSERT INTO pins VALUES (?, ?)", "unanswered", version)
    pins = Pins(database, Snapshots(folder, source), tmp_path / "pins")
    tasks = {"begun": token("begun", version), "unanswered": None, "new": None}
    tables = [
        pins.snapshot(SimpleNamespace(study=study, pin=pin, submitted=0)) for study, pin in tasks.items()
    ]
    assert [np.isnan(table.read("back", 0, 2)).sum() for table in tables] == [1, 0, 0]


def test_a_study_that_takes_the_id_of_one_that_a_restore_lost_reads_the_present_table(tmp_path):
    (path := tmp_path / "t.csv").write_text("age\n80\n")
    pins = Pins(Database(Path(":memory:")), Snapshots(tmp_path / "s", Source(path=str(path))), tmp_path / "p")
    pins.snapshot(SimpleNamespace(study="id", pin=None, submitted=1.5))
    path.write_text("age\n80\n70\n")
    assert pins.snapshot(SimpleNamespace(study="id", pin=None, submitted=1.5)).rows == 1
    assert pins.snapshot(SimpleNamespace(study="id", pin=None, submitted=2.5)).rows == 2
    path.write_text("age\n80\n70\n60\n")
    assert pins.snapshot(SimpleNamespace(study="id", pin=None, submitted=2.5)).rows == 2
