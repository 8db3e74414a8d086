"""Cells that are larger than a reader's usual piece, or of Arrow's view types."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedeffect.data.sources import delimited, readers
from fedeffect.data.sources.source import Source, TableError
from tests.site.tables.test_snapshots import snapshot_of


@pytest.mark.parametrize("kind", [pa.string(), pa.large_string(), pa.binary()])
@pytest.mark.parametrize("name", ["note", "patient_id"])
def test_notes_that_many_rows_share_come_in_pieces_within_the_budget(tmp_path, kind, name):
    notes = pa.array([f"{number:03}" * 3000 for number in range(200)], kind)
    cells = pa.DictionaryArray.from_arrays(np.arange(10_000, dtype=np.int32) % 200, notes)
    path = tmp_path / "a.parquet"
    pq.write_table(pa.table({name: cells}), path, dictionary_pagesize_limit=1 << 24, store_schema=False)
    (part,) = readers.read_parts(Source(path=str(path)), False, print, ())
    sizes = [(len(piece), piece.nbytes) for piece in part.column(0)]
    assert sum(rows for rows, _ in sizes) == 10_000
    assert max(size for _, size in sizes) < 17 << 20


@pytest.mark.parametrize(
    ("kind", "view"), [(pa.binary(), pa.binary_view()), (pa.string(), pa.string_view())], ids=str
)
def test_a_view_is_read_as_its_plain_type(tmp_path, kind, view):
    """The case binary_view_id_refuses_table."""
    random = np.random.default_rng(0)
    cells = [random.bytes(16) if kind == pa.binary() else f"p{number}" for number in range(200)] * 3
    versions = set()
    for each in (kind, view):
        column = pa.array(cells, each)
        path = tmp_path / f"{each}.parquet"
        pq.write_table(pa.table({"patient_id": column, "other": column, "age": range(600)}), path)
        versions.add(snapshot_of(path).version)
    assert len(versions) == 1


def with_note(path, note, row):
    lines = [f"{number},{note if number == row else 'well'}\n" for number in range(500_000)]
    path.write_text("age,note\n" + "".join(lines))
    return path


@pytest.mark.parametrize(("quote", "row"), [("", 0), ("", 450_000), ('"', 450_000)])
def test_a_cell_larger_than_a_block_loses_and_repeats_no_row(tmp_path, quote, row):
    table = snapshot_of(with_note(tmp_path / "a.csv", quote + "x" * (9 << 20) + quote, row))
    assert np.array_equal(np.sort(table.read("age", 0, table.rows)), np.arange(500_000))


def test_a_row_over_the_limit_is_refused_as_that(tmp_path, monkeypatch):
    monkeypatch.setattr(delimited, "_BLOCK_BYTES", (1 << 20,))
    with pytest.raises(TableError, match="longer than 1 MiB"):
        snapshot_of(with_note(tmp_path / "a.csv", "x" * (3 << 20), 7))
