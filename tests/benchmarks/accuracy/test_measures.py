"""The benchmark's own arithmetic, on records whose answers are known."""

import math

import numpy as np
import pytest

from benchmarks.accuracy import measures as m
from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.figures import Figure, Measure
from benchmarks.accuracy.records import Draw, Fit, Peers, Product, Scored, SiteRecord, Target
from benchmarks.accuracy.trial import ORDINARY, WORLDS
from fedeffect.combining.estimate.types import Range

ROWS = {"large": 900, "middling": 300, "small": 100}


def scored(error):
    return Scored(0.0, Fit(error, 1.0).interval, oracle_error=1.0)


def draw(error, small_status="included"):
    """The truth is zero everywhere. Peers err by 2 and 4 times as much as the product."""
    statuses = dict.fromkeys(ROWS, "included") | {"small": small_status}
    sites = {
        name: SiteRecord(rows, statuses[name], Target(0, error, 1), 0, *3 * [scored(error * 100 / rows)])
        for name, rows in ROWS.items()
    }
    whole = Range(error - 3, error + 3)
    product = Product(scored(error), whole, 0.0, {"old": scored(0), "young": scored(5)}, (), sites, 1.0)
    alone, shrunk = dict.fromkeys(ROWS, Fit(4 * error, 1)), dict.fromkeys(ROWS, 2 * error)
    return Draw(product, Peers(alone, shrunk, Fit(2 * error, 1), Fit(4 * error, 1)))


def test_an_oracle_covers_95_percent_at_unit_error_and_width():
    draws = [draw(error) for error in np.random.default_rng(0).normal(size=400)]
    figure = Measure("coverage", m.coverage(m.headline), at_least=0.9).figure("case", "world", draws)
    assert figure.measured == pytest.approx(0.95, abs=0.03)
    assert figure.noise == pytest.approx(math.sqrt(0.95 * 0.05 / 400), rel=0.35)
    assert m.false_positives(draws) == pytest.approx(1 - figure.measured)
    assert m.error(m.headline)(draws) == pytest.approx(1, abs=0.1)
    assert m.width(m.headline)(draws) == pytest.approx(1)


def test_errors_are_compared_with_the_better_peer():
    draws, peers = [draw(1.0), draw(-2.0)], [m.error(m.peer(name)) for name in ("pool", "meta_analysis")]
    assert m.ratio(m.error(m.headline), *peers)(draws) == pytest.approx(1 / 2)
    assert m.small_site_error(m.borrowing)(draws) == pytest.approx(math.sqrt(2.5))
    assert m.small_site_error(m.alone)(draws) == pytest.approx(4 * math.sqrt(2.5))


def test_the_worst_subgroup_is_not_hidden_by_the_mean():
    assert (m.coverage(m.subgroups)([draw(0)]), m.lowest_coverage(m.subgroups)([draw(0)])) == (0.5, 0)


def test_a_site_that_did_not_contribute_is_counted_and_not_scored():
    draws = [draw(3.0, small_status="declined")]
    assert m.share_contributing(draws) == pytest.approx(2 / 3)
    assert m.coverage(m.sites("effect"))(draws) == 1
    assert math.isnan(m.small_site_error(m.borrowing)(draws))


def test_no_interval_is_a_miss():
    assert not Scored(0.0, None).covers


@pytest.mark.parametrize(
    ("measured", "verdict"),
    [(0.95, "met"), (0.92, "near"), (0.8, "missed"), (1.1, "missed"), (math.nan, "missed")],
)
def test_verdicts(measured, verdict):
    assert Figure("case", "world", "name", measured, 0.93, 0.98, noise=0.01).verdict == verdict


def test_every_case_names_real_worlds_and_has_the_peers_that_it_needs():
    for check in (check for checks in CASES.values() for check in checks):
        assert set(check.worlds) <= {*WORLDS, *ORDINARY}
        whole = draw(1.0)
        record = Draw(
            whole.product, whole.peers if check.peers else None, whole.peers.pool if check.pooled else None
        )
        assert all(isinstance(measure.statistic([record]), float) for measure in check.measures)
