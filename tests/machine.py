"""What this machine may lack, and what is running on it."""

from contextlib import suppress
from pathlib import Path

import pytest

PUBLIC_DATA = Path(__file__).parents[2] / "shared" / "data"
"""Beside the repository, which holds no copy. docs/accuracy.md lists the files and their credits."""
STROKE_TRIAL = PUBLIC_DATA / "ist" / "ist.csv.gz"

needs_public_data = pytest.mark.skipif(not PUBLIC_DATA.exists(), reason="the public data sets are not here")


def descendants(pid):
    children = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            children += map(int, path.read_text().split())
    return [each for child in children for each in (child, *descendants(child))]


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False
