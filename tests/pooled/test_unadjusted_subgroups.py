"""A subgroup's column need not be a covariate, even if it decides treatment."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.study.memory import MemoryTable
from tests.pooled.hospitals import Hospitals, errors, width

STUDY = {"treatment": "treated", "outcome": "stay", "outcome_type": "continuous", "covariates": ["age"]}


def studied(sizes, favoured, **changes):
    rng, sites = np.random.default_rng(0), {}
    for at, rows in enumerate(sizes):
        age, icu = rng.normal(size=rows), rng.random(rows) < 0.25
        treated = rng.random(rows) < expit(age / 2 - 1 + favoured * icu)
        stay = age + icu * (2 - treated) + rng.normal(size=rows)
        sites[f"site_{at}"] = {"age": age, "icu": icu, "treated": treated, "stay": stay}
    return Hospitals(sites).run(STUDY | {"subgroups": {"critical": "icu = 1"}} | changes)


@pytest.mark.parametrize(
    ("sizes", "favoured", "estimand"),
    [([6000] * 2, 1.5, "ate"), ([6000] * 2, -1, "att"), ([300] * 15, 1.5, "ate")],
)
def test_its_effect_and_its_contrast_with_the_rest_are_right(sizes, favoured, estimand):
    estimate = studied(sizes, favoured, estimand=estimand).estimate
    for found in (estimate.subgroups["critical"], estimate.contrasts[0].difference):
        assert errors(found, -1) < 3 and width(found) < 0.9


def test_a_profile_that_gives_its_column_is_covered():
    finished = studied([6000] * 2, 1.5, modifiers=["age"])
    outside, inside = finished.predict(MemoryTable.of({"age": [0.0, 0.0], "icu": [0.0, 1.0]}))
    assert outside.low < 0 < outside.high and inside.low < -1 < inside.high
