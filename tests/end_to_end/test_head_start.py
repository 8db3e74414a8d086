"""The head start forks, so each test runs it in a process of its own."""

import subprocess
import sys

import pytest

_SCRIPT = """
import sys
from pathlib import Path
from fedeffect.local.head_start import head_start
from fedeffect.site.tables import snapshots
from fedeffect.data.sources.site_folder import find_sources

sites, kept = map(Path, sys.argv[1:])
with head_start(sites) as ahead:
    ahead.hand_over(kept)
snapshots.ingest = None
rows = kept.exists() and snapshots.Snapshots(kept, find_sources(sites)[ahead.site]).current().rows
print(ahead.site, rows, ahead.home.exists())
"""


@pytest.mark.parametrize(("last_row", "said"), [("3,4", "large 51 False"), ("3,4,5", "large False False")])
def test_the_largest_table_is_handed_over_whole_or_not_at_all(tmp_path, last_row, said):
    (sites := tmp_path / "sites").mkdir()
    (sites / "small.csv").write_text("a,b\n1,2\n")
    (sites / "large.csv").write_text("a,b\n" + "1,2\n" * 50 + f"{last_row}\n")
    command = [sys.executable, "-c", _SCRIPT, sites, tmp_path / "data" / "snapshots"]
    done = subprocess.run(command, capture_output=True, text=True, check=True)
    assert (done.stdout.strip(), done.stderr) == (said, "")


def test_a_site_that_has_no_table_to_read_does_not_load_arrow():
    script = "import sys, fedeffect.cli.local, fedeffect.site.node; print('pyarrow' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script], capture_output=True, text=True).stdout == "False\n"
