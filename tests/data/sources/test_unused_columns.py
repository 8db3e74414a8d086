"""A column that no study can use costs neither the table nor much memory."""

import subprocess
import sys

import numpy as np
import pyarrow as pa
import pytest

from fedeffect.site.access.policy import open_policy
from fedeffect.site.check import findings
from fedeffect.study.keys import text_hashes
from tests.site.tables.test_snapshots import snapshot_of, write_parquet


@pytest.mark.parametrize(
    ("text", "settings"),
    [
        ("age,x\n80,88\n70,<20\n", {"scale": {"x": 0.01131}}),
        ("age,x,X\n80,a,b\n70,c,d\n", {}),
        (f"age,x\n80,{'Dear colleague. ' * 9000}\n70,\n", {}),
        ("age,x\n" + "".join(f"80,{n / 10}\n70,not done\n70,not done\n" for n in range(30)), {}),
    ],
    ids=["a word under a scale", "a repeated name", "a letter", "a test that is seldom done"],
)
def test_one_column_spoils_only_itself(tmp_path, text, settings):
    (tmp_path / "t.csv").write_text(text)
    table = snapshot_of(tmp_path / "t.csv", **settings)
    assert (list(table.problems), set(table.read("age", 0, 99))) == (["x"], {70, 80})


def test_text_that_is_not_utf8_spoils_only_its_column(tmp_path):
    town = pa.array([b"K\xf6ln"]).view(pa.string())
    table = snapshot_of(write_parquet(tmp_path / "t.parquet", {"age": [80], "town": town, "labs": [[1, 2]]}))
    assert (list(table.problems), table.read("age", 0, 9).tolist()) == (["labs", "town"], [80])


def test_the_check_of_a_table_goes_on_past_a_column_that_is_set_aside(tmp_path):
    (tmp_path / "t.csv").write_text("crp,smoker\n<5,1\n9,2\n")
    assert "smoker" in {
        finding.column for finding in findings(snapshot_of(tmp_path / "t.csv"), open_policy())
    }


def test_one_long_text_neither_changes_nor_widens_the_others_hashes():
    texts, before = (
        [f"entry {n}" * (n % 30) for n in range(5000)],
        pa.default_memory_pool().total_bytes_allocated(),
    )
    hashes = text_hashes(pa.array([*texts, "x" * 9000]))
    assert pa.default_memory_pool().total_bytes_allocated() - before < 10 << 20
    assert hashes[:60].tolist() == [text_hashes(pa.array([text]))[0] for text in texts[:60]]


def test_a_column_of_notes_is_read_in_less_memory_than_it_fills(tmp_path):
    rows, length = 300_000, 800
    notes = pa.compute.ascii_rpad(pa.array(np.arange(rows)).cast(pa.string()), length, "x")
    path = write_parquet(tmp_path / "t.parquet", {"age": np.arange(rows) % 90, "note": notes})
    script = """
import sys, pyarrow
from fedeffect.site.tables.snapshots import Path, Snapshots, Source
table = Snapshots(Path(sys.argv[1]).with_name("snapshots"), Source(path=sys.argv[1])).current()
print(*table.problems, pyarrow.default_memory_pool().max_memory())
"""
    problem, peak = subprocess.check_output([sys.executable, "-c", script, path], text=True).split()
    assert problem == "note" and int(peak) < rows * length
