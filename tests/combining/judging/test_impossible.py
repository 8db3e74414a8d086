"""No figure is outside the values that it can take."""

import numpy as np
import pytest

from fedeffect.combining.totals.assemble import combine
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score.sealed import DENOMINATORS, NUMERATORS, score_layout
from fedeffect.study.model import StudyError
from tests.combining.sums import reopened
from tests.worlds.follow_up import SURVIVAL, network
from tests.worlds.wards import BINARY, run, wards


def with_risks(layout, vector, risks, centre):
    """The same sums, but for the arms' means."""
    values = vector * layout.units
    means = values[layout.places["means 0.0"]]
    means[NUMERATORS] = (np.array(risks) - centre) * means[DENOMINATORS]
    return np.rint(values / layout.units).astype(np.int64)


def altered(finished, risks):
    """The estimate if the total had given these risks."""
    asked = PooledScore.read(finished.request)
    (total,) = totals_of(finished.request, finished.summaries, finished.opening)
    means = total.sums["means 0.0"]
    means[NUMERATORS] = (np.array(risks) - asked.plan.outcomes[0].mean) * means[DENOMINATORS]
    return combine(finished.request, finished.summaries, [total], [])


@pytest.mark.parametrize("risks", [(0.2, 102.0), (0.2, 1.4), (-0.24, 0.3)])
def test_a_risk_far_outside_fails_the_study_and_is_not_clipped(risks):
    with pytest.raises(StudyError, match="far outside"):
        altered(run(wards(4000, 4000), **BINARY), risks)


def test_a_site_whose_own_risk_is_far_outside_is_left_out():
    finished = run(wards(4000, 4000), **BINARY)
    summary = finished.summaries["site_0"]
    plan = PooledScore.read(finished.request).own_plan(summary)
    own = with_risks(score_layout(plan), summary.arrays["own"], (0.2, 1.4), plan.outcomes[0].mean)
    faulty = Message(summary.meta, {**summary.arrays, "own": own})
    found = reopened(finished, finished.summaries | {"site_0": faulty}).estimate
    assert "far outside" in found.sites[0].reason and found.rows == pytest.approx(4000, abs=20)


def test_an_interval_that_is_just_outside_is_brought_to_the_edge():
    point = altered(run(network(4000, 4000), **SURVIVAL), (-0.04, 1.04)).survival.curve[-1]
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
