"""OHDSI's teaching data, where a copy lies beside the repository."""

import zipfile

import pytest

from tests.machine import PUBLIC_DATA

ARCHIVE = PUBLIC_DATA / "eunomia/GiBleed_5.3.zip"

GI_BLEED = {
    "outcome": "gi_bleed",
    "concepts": {"celecoxib": [1118084], "diclofenac": [1124300], "gi_bleed": [192671]},
    "new_users": {"target": "celecoxib", "comparator": "diclofenac", "prior_observation_days": 0},
    "follow_up": {"horizon": 365},
}
"""The study in The Book of OHDSI. It follows patients further, but every bleed comes within a year."""

BY_ULCER = GI_BLEED | {
    "concepts": GI_BLEED["concepts"] | {"peptic_ulcer": [4027663]},
    "covariates": ["peptic_ulcer"],
}
BY_HISTORY = GI_BLEED | {
    "new_users": GI_BLEED["new_users"] | {"covariate_days": [[-36500, -1], [-365, -1], [-30, -1]]}
}
AS_OHDSI = GI_BLEED | {
    "new_users": GI_BLEED["new_users"] | {"covariate_days": [[-365, 0], [-30, 0]]},
    "estimand": "overlap",
}
"""The book's windows take in day 0, and its stratified Cox model weighs patients much as "overlap" does."""

PUBLISHED_RATIO = 1.13
RATIO_IN_EVERYONE = 1.177
"""With exact weights for an earlier peptic ulcer, which confounds. The crude hazard ratio is 1.35."""


def unpacked(folder):
    if not ARCHIVE.exists():
        pytest.skip(f"Eunomia is not in {PUBLIC_DATA}")
    with zipfile.ZipFile(ARCHIVE) as archive:
        archive.extractall(folder)
    return folder / "GiBleed_5.3"
