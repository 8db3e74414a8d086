"""An interaction that confounds a small study."""

import zipfile
from pathlib import Path

import numpy as np
import pytest
from scipy.special import expit

from fedeffect_frozen.method4.combining.estimate.assemble import combine
from fedeffect_frozen.method4.exact.message import Message
from tests.worlds.wards import check, run

SMALL_STUDIES = Path(__file__).parents[1] / "fixtures" / "small_studies-0.4.0.zip"
STUDY = {"outcome": "y", "covariates": ["a", "b", "c"]}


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


@pytest.mark.parametrize("features", [6, None])
def test_an_interaction_that_no_site_could_find_alone_is_found_and_intervals_cover(features):
    estimates = [run(network(seed, 0.8, 0.8), **STUDY, features=features).estimate for seed in range(12)]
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
