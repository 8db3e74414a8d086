"""No figure is outside the values that it can take."""

import numpy as np
import pytest

from fedeffect.combining.estimate.assemble import combine
from fedeffect.exact.message import Message
from fedeffect.messages.score import summary as at
from fedeffect.study.model import StudyError
from tests.estimation.pipeline.follow_up import SURVIVAL, network
from tests.estimation.pipeline.wards import BINARY, run, wards


def altered(finished, effect, figures, values):
    """The estimate if every site had sent these figures for one effect."""
    summaries = {}
    for name, summary in finished.summaries.items():
        effects = summary.arrays["effects"].copy()
        effects[effect, figures] = values
        summaries[name] = Message(summary.meta, {**summary.arrays, "effects": effects})
    return combine(finished.request, summaries, [])


@pytest.mark.parametrize("risks", [(0.2, 102.0), (0.2, 1.4), (-0.24, 0.3)])
def test_a_risk_far_outside_fails_the_study_and_is_not_clipped(risks):
    with pytest.raises(StudyError, match="far outside"):
        altered(run(wards(4000, 4000), **BINARY), 0, at.MEANS, risks)


def test_an_interval_that_is_just_outside_is_brought_to_the_edge():
    finished = run(network(4000, 4000), **SURVIVAL)
    point = altered(finished, -1, at.MEANS, (-0.04, 1.04)).survival.curve[-1]
    assert point.control.low == point.control.estimate == 0 < point.control.high
    assert point.treated.low < point.treated.estimate == point.treated.high == 1
    assert point.difference.low < point.difference.estimate == point.difference.high == 1


def test_a_ratio_is_null_where_the_allowance_could_take_a_risk_to_nothing():
    sites = wards(6000, 6000)
    for site in sites.values():
        site["treated"][site["age"] > 70] = 0
        site["died"] *= np.arange(6000) % 20 == 0
    estimate = run(sites, **BINARY).estimate
    assert estimate.bias_allowance > estimate.arms.control.outcome.estimate
    assert estimate.estimands.risk_ratio is estimate.estimands.odds_ratio is None
