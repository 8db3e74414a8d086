"""OHDSI's teaching data, where a copy lies beside the repository."""

import zipfile
from pathlib import Path

import pytest

ARCHIVE = Path(__file__).parents[3] / "shared/data/eunomia/GiBleed_5.3.zip"

GI_BLEED = {
    "outcome": "gi_bleed",
    "concepts": {"celecoxib": [1118084], "diclofenac": [1124300], "gi_bleed": [192671]},
    "new_users": {"target": "celecoxib", "comparator": "diclofenac", "prior_observation_days": 0},
    "follow_up": {"horizon": 365},
}
"""The study in The Book of OHDSI. It follows patients further, but every bleed comes within a year."""


def unpacked(folder):
    if not ARCHIVE.exists():
        pytest.skip("Eunomia is not in ../shared/data")
    with zipfile.ZipFile(ARCHIVE) as archive:
        archive.extractall(folder)
    return folder / "GiBleed_5.3"
