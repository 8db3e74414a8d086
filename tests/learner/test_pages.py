"""A large site's weights are fitted on every row, a page at a time. Here the pages are scaled down."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.learner.planning.sizing import Panel
from tests.learner.sparse.network import PROBLEM
from tests.worlds.wards import EXACT, run, ward

ROWS = 60_000


@pytest.fixture(autouse=True)
def small_pages(monkeypatch):
    monkeypatch.setattr("fedeffect.messages.learner.plan._ROWS_PER_ROOT", 50)
    monkeypatch.setattr("fedeffect.cohort.blocks.BLOCK_ROWS", 2048)
    scoring = ("totals.censoring._", "totals.lost_counts.", "further.recording.")
    for module in ("learner.site.pages.", *(f"scoring.{each}" for each in scoring)):
        monkeypatch.setattr(f"fedeffect.{module}PAGE_ROWS", 4000)


def usual_error(intervals, truth=0.0):
    """In the standard errors that the intervals imply."""
    errors = [(each.estimate - truth) * 3.92 / (each.high - each.low) for each in intervals]
    return np.sqrt(np.mean(np.square(errors)))


@pytest.mark.parametrize("blank", [False, True])
def test_a_secondary_outcome_errs_no_more_than_its_interval_says(blank):
    def effect(seed):
        site, random = ward(ROWS, seed), np.random.default_rng([seed, 1])
        site["cost"] = 3 * site["risk"] + random.normal(0, 1, ROWS)
        site["cost"][blank & (random.random(ROWS) < expit(site["risk"]))] = np.nan
        return run({"a": site}, EXACT, secondary_outcomes=["cost"]).estimate.secondary_outcomes["cost"].effect

    assert usual_error(map(effect, range(6))) < 1.3


def test_a_hazard_ratio_errs_no_more_than_its_interval_says():
    def ratio(seed):
        site = ward(ROWS, seed)
        event, lost = np.random.default_rng([seed, 1]).exponential(700 * np.exp(-site["risk"]), (2, ROWS))
        site |= {"time": np.minimum(event, lost), "event": 1.0 * (event <= lost)}
        timed = {
            "outcome": "event",
            "outcome_type": "survival",
            "follow_up": {"time": "time", "horizon": 365},
        }
        return run({"a": site}, EXACT, **timed).estimate.estimands.hazard_ratio

    assert usual_error(map(ratio, range(8)), 1.0) < 1.6


def test_the_shared_fit_of_a_lone_site_reads_as_many_rows_as_the_study_needs():
    sizes = {"a": 8_000_000}
    assert Panel.of(PROBLEM, sizes, 1_400_000).rows_each(sizes, "fit") == 1_400_000
