"""Bounds on continuous outcomes, in a study that is estimated from totals."""

import numpy as np
import pytest

from fedeffect.study.model import StudyError
from tests.worlds.wards import covers, joined, known, run, true_effect, wards


def with_costs(*sizes):
    """The drug saves 300 a patient."""
    sites, random = wards(*sizes), np.random.default_rng(0)
    for columns in sites.values():
        columns["cost"] = 1000 * random.lognormal(0.1 * columns["risk"], 0.6) - 300 * columns["treated"]
    return sites


def test_a_continuous_secondary_outcome_has_bounds_and_units_of_its_own():
    sites = with_costs(3000, 2000, 500)
    found = run(sites, secondary_outcomes=["cost"]).estimate
    cost = found.secondary_outcomes["cost"]
    assert covers(found.effect, true_effect(sites)) and found.outcome_bounds.high < 50
    assert abs(cost.effect.estimate + 300) < cost.effect.high - cost.effect.low < 200
    assert 4000 < cost.outcome_bounds.high < 20_000 and cost.outcome_bounds.cut is None


def test_a_secondary_outcome_that_only_a_late_site_records_has_its_bounds_from_that_sites_profile():
    sites = with_costs(3000, 3000, 2000)
    del sites["site_0"]["cost"], sites["site_1"]["cost"]
    found = run(sites, {"late": ["site_2"]}, secondary_outcomes=["cost"]).estimate
    assert 4000 < found.secondary_outcomes["cost"].outcome_bounds.high < 20_000


@known("R47: only a table's own columns have a registered profile")
def test_a_derived_outcome_that_only_a_late_site_records_holds_no_study_up():
    sites = with_costs(3000, 3000, 2000)
    del sites["site_0"]["cost"], sites["site_1"]["cost"]
    outcome = {"derived": {"thousands": "cost / 1000"}, "secondary_outcomes": ["thousands"]}
    refusal = ""
    try:
        run(sites, {"late": ["site_2"]}, **outcome)
    except StudyError as error:
        refusal = str(error)
    assert "Too few patients differ" not in refusal


def test_a_secondary_outcomes_blanks_and_absurd_values_are_missing():
    sites = with_costs(3000, 2000)
    sites["site_1"]["cost"][:200] = np.nan
    sites["site_1"]["cost"][200:203] = 1e30
    cost = run(sites, secondary_outcomes=["cost"]).estimate.secondary_outcomes["cost"]
    assert abs(cost.effect.estimate + 300) < 150 and cost.outcome_bounds.high < 20_000


def test_a_secondary_outcome_that_too_few_have_is_refused_with_the_remedy():
    sites = with_costs(1000)
    sites["site_0"]["cost"][5:] = 0
    with pytest.raises(StudyError, match=r"'cost'.*`secondary_bounds.cost = "):
        run(sites, secondary_outcomes=["cost"])


def test_the_result_counts_what_the_studys_bounds_cut():
    sites = wards(3000, 3000)
    found = run(sites, estimand="ate", outcome_bounds=[-50, 16]).estimate
    assert found.outcome_bounds.cut == pytest.approx(np.count_nonzero(joined(sites)["days"] > 16), abs=20)
    assert any("outside -50 to 16" in warning for warning in found.warnings)


@pytest.mark.parametrize("name", ["days", "cost"])
def test_the_interval_allows_for_what_default_bounds_cut_at_a_late_site(name):
    sites = with_costs(2000, 2000, 2000)
    late = sites["site_2"]
    dear = np.flatnonzero((late["treated"] == 1) & (late["age"] > 60))[:80]
    late[name][dear] = 1e6 + np.arange(80)
    found = run(sites, {"late": ["site_2"]}, cohort="age > 60", secondary_outcomes=["cost"]).estimate
    effect = found.effect if name == "days" else found.secondary_outcomes[name].effect
    assert effect.high > 80e6 / found.arms.treated.rows
    assert any(repr(name) in warning and "allow for that" in warning for warning in found.warnings)


def test_bounds_that_the_census_widens_put_no_more_noise_on_the_count_of_rows():
    """Each site has two patients whose cost is 400 times the usual, which none can show by itself."""
    relative = []
    for seed in range(3):
        sites, random = with_costs(*[200] * 20), np.random.default_rng(seed)
        for columns in sites.values():
            columns["treated"] = np.arange(200) % 2
            columns["cost"][[1, 3]] = random.uniform(3e5, 5e5, 2)
        pooled = joined(sites)["cost"][1::2].std() / np.sqrt(2000)
        relative.append(run(sites, outcome="cost").estimate.standard_error / pooled)
    assert 0.8 < np.mean(relative) < 1.4
