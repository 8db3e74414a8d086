"""The test of the residuals, in small studies that do not search for terms."""

import zipfile
from pathlib import Path

import numpy as np
from scipy.special import expit

from fedeffect.combining.sums.decoding import read_summary
from fedeffect.frozen.combining.estimate.assemble import combine
from fedeffect.frozen.exact.message import Message
from fedeffect.messages.request import ScoreRequest
from tests.estimation.pipeline.wards import EXACT, check, run

SMALL_STUDIES = Path(__file__).parents[2] / "fixtures" / "small_studies-0.4.0.zip"
STUDY = {"outcome": "y", "covariates": ["a", "b", "c"], "features": 6}  # too few to search for more


def network(seed, treats, harms, rows=100):
    """The treatment does nothing. A pure interaction may bear on it, on the outcome, or on both."""
    sites = {}
    for at in range(10):
        random = np.random.default_rng([seed, at])
        a, b, c = random.normal(size=(3, rows))
        both = np.tanh(2 * a * b)
        treated = random.random(rows) < expit(0.3 * (a + b) + treats * both)
        y = 0.5 * (a + b) + harms * both + random.normal(size=rows)
        sites[f"site_{at}"] = {"a": a, "b": b, "c": c, "treated": treated * 1.0, "y": y}
    return sites


def misfits(seeds, *law):
    done = [run(network(seed, *law), EXACT, **STUDY) for seed in seeds]
    return np.array(
        [
            read_summary(ScoreRequest.read(each.request), summary).bias.misfit
            for each in done
            for summary in each.summaries.values()
        ]
    )


def test_the_misfit_is_standard_normal_where_neither_model_misses_anything():
    found = misfits(range(6), 0, 0)
    assert abs(found.mean()) < 0.35 and 0.7 < found.std() < 1.25


def test_it_has_the_sign_of_the_bias_and_none_unless_both_models_are_wrong():
    assert misfits(range(2), 1, 1).mean() > 1 and misfits(range(2), 1, -1).mean() < -1
    assert abs(misfits(range(4), 0, 1).mean()) < 0.6 and abs(misfits(range(4), 1, 0).mean()) < 0.6


def test_intervals_own_up_to_an_interaction_that_no_site_could_find():
    estimates = [run(network(seed, 0.8, 0.8), **STUDY).estimate for seed in range(12)]
    assert np.mean([abs(each.effect.estimate) < 1.96 * each.standard_error for each in estimates]) < 0.3
    assert np.mean([each.effect.low < 0 < each.effect.high for each in estimates]) > 0.8


def test_a_default_study_of_the_same_sites_finds_it_and_covers():
    estimates = [run(network(seed, 0.8, 0.8), **STUDY | {"features": None}).estimate for seed in range(12)]
    assert np.mean([abs(each.effect.estimate) < 1.96 * each.standard_error for each in estimates]) > 0.6
    assert np.mean([each.effect.low < 0 < each.effect.high for each in estimates]) > 0.8


def test_method_3_says_that_a_small_study_may_miss_bias_and_warns_if_its_finding_hangs_on_that():
    """Method 3 is frozen and reads no newer request, so release 0.4.0 ran these three studies.

    They have 3,300 rows at three sites. The effect is 0.15, or 1 in `large`. Two are confounded.
    """

    def said(name):
        folder = zipfile.Path(SMALL_STUDIES) / name
        request = Message.decode((folder / "request").read_bytes())
        summaries = {
            each.name: Message.decode(each.read_bytes()) for each in (folder / "summaries").iterdir()
        }
        estimate = combine(request, summaries, (), 3)
        return [
            "too small" in text for text in (check(estimate, "model_bias").sentence, str(estimate.warnings))
        ]

    assert said("slight") == [True, True]
    assert said("large") == [True, False]
    assert said("randomised") == [False, False]
