"""Studies of one or two thousand patients, whose codes are each too faint to stand out.

The outside scripts are `small_omop_study_stays_confounded` (W3) and `omop_trim_removes_too_few` (W55).
"""

import numpy as np
import pytest

from fedeffect.messages.protocol import Limits
from tests.data.omop import records as cdm
from tests.learner.sparse import network
from tests.learner.sparse.test_stage import make
from tests.learner.sparse.test_studies import STUDY, estimate_of, study_of

POOLED_WIDTH = 0.13
"""That of double selection on the pooled rows, in the world of `estimates`."""


@pytest.fixture(scope="module")
def estimates(tmp_path_factory):
    folder = tmp_path_factory.mktemp("small")
    study = cdm.study(secondary_outcomes=["nail"], concepts={"nail": [cdm.NAIL]})
    return [estimate_of(folder, (1500,), seed=seed, study=study, usual_days=500) for seed in range(24)]


def test_a_small_cohorts_estimate_is_centred_and_about_as_narrow_as_a_pooled_one(estimates):
    assert abs(np.mean([each.effect.estimate / each.standard_error for each in estimates])) < 2 / np.sqrt(6)
    assert sum(each.effect.low < 0 < each.effect.high for each in estimates) >= 21
    assert np.mean([each.effect.high - each.effect.low for each in estimates]) < 1.15 * POOLED_WIDTH


def test_so_is_a_secondary_outcomes(estimates):
    effects = [each.secondary_outcomes["nail"].effect for each in estimates]
    assert abs(np.mean([effect.estimate for effect in effects])) < 0.027
    assert sum(effect.low < 0 < effect.high for effect in effects) >= 21
    assert np.mean([effect.high - effect.low for effect in effects]) < 1.3 * POOLED_WIDTH


def test_the_interval_reaches_further_on_the_side_to_which_unlearned_codes_point(estimates):
    for effects in zip(
        *((each.effect, each.secondary_outcomes["nail"].effect) for each in estimates), strict=True
    ):
        below = np.mean([each.estimate - each.low for each in effects])
        above = np.mean([each.high - each.estimate for each in effects])
        assert 1.05 * above < below < 1.5 * above


def test_trimming_a_small_cohort_removes_about_as_many_as_are_truly_out_of_range(tmp_path):
    trimmed = truly = 0
    for seed in range(12):
        study = STUDY | {"trim": [0.1, 0.9]}
        estimate, propensities = study_of(tmp_path, (500, 500), seed, study, confounding=1.4)
        trimmed += sum(each.lost or 0 for each in estimate.attrition if each.step == "trimmed by propensity")
        truly += np.count_nonzero(abs(propensities - 0.5) > 0.4)
    assert trimmed == pytest.approx(truly, rel=0.4)


@pytest.mark.parametrize(("rows", "rounds"), [(1500, 7), (4000, 8), (7000, 7)])
def test_a_study_takes_few_rounds(tmp_path, rows, rounds):
    *states, _ = network.states(network.sources_of(make(0, sizes=(rows,))[0], tmp_path), Limits())
    assert len(states) == rounds
