"""A rule on the ratio of two tests."""

import numpy as np
from scipy.special import expit

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from tests.worlds.wards import known

TESTS = [f"test_{at}" for at in range(28)]
ROWS = 30_000


def hospital(draw):
    """Its table, and each patient's score under the true models. Four rules each read two of the tests."""
    logs = draw.normal(size=(len(TESTS), ROWS))
    rules = np.sum(logs[0:8:2] - logs[1:8:2] > 0.85, axis=0) - 1.1
    chance, untreated, treated = expit(0.9 * rules + np.array([[-0.2], [-1.0], [-1.1]]))
    on_drug = draw.random(ROWS) < chance
    died = draw.random(ROWS) < np.where(on_drug, treated, untreated)
    errors = np.where(on_drug, (died - treated) / chance, (untreated - died) / (1 - chance))
    columns = dict(zip(TESTS, (10 * np.exp(0.4 * logs)).round(2), strict=True))
    return MemoryTable.of(columns | {"treated": on_drug, "died": died}), treated - untreated + errors


@known("W116: the search seeks a step in one covariate, or along a direction that the model already has")
def test_a_threshold_on_a_ratio_is_adjusted_for():
    """`threshold_on_a_ratio_stays_in_the_estimate`. The oracle has the same rows, and so the same luck."""
    tables, scores = zip(*(hospital(np.random.default_rng(at)) for at in range(12)), strict=True)
    study = {"treatment": "treated", "outcome": "died", "outcome_type": "binary", "covariates": TESTS}
    effect = run_study(
        parse_study(study), {f"site_{at}": each for at, each in enumerate(tables)}
    ).estimate.effect
    assert abs(effect.estimate - np.mean(scores)) < np.std(scores) / np.sqrt(np.size(scores))
