"""Attrition by criterion, in a study and in a dry run, against pandas on the pooled rows."""

import math

import numpy as np
import pandas as pd
import pytest

from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.workspace import Workspace
from fedeffect.combining.dry_run import count
from fedeffect.combining.estimate.types import Criterion
from fedeffect.disclosure.outgoing import outgoing
from fedeffect.disclosure.sealing.alone import open_alone
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.summaries import check_summary, sealed_layout, summary_bytes
from fedeffect.planning.planner import first_step
from fedeffect.site import answers
from tests.worlds.wards import BINARY, EXACT, joined, run, study, tables, wards

TERMS = ["age BETWEEN 50 AND 85", "(lab > 137 OR diabetes)", "payer <> 'c'"]
COHORT = " AND ".join(TERMS)


def holed(*sizes):
    sites = wards(*sizes)
    for at, columns in enumerate(sites.values()):
        for name, share in (("lab", 0.3), ("age", 0.05), ("treated", 0.1), ("died", 0.1)):
            columns[name][np.random.default_rng([at, *name.encode()]).random(len(columns[name])) < share] = (
                np.nan
            )
    return sites


def by_pandas(sites):
    """The criteria, and the rows left. Nullable types have SQL's three truth values."""
    rows, found = pd.DataFrame(joined(sites)).convert_dtypes(), []
    tests = [rows.age.between(50, 85), (rows.lab > 137) | (rows.diabetes == 1), rows.payer != "c"]
    for text, test in zip(TERMS, tests, strict=True):
        test = test[rows.index]
        rows = rows[test.fillna(False)]
        found.append(Criterion(text, int((~test).sum()), int(test.isna().sum()), len(rows)))
    return tuple(found), rows


def dry_run(sites, folder, limits, **changes):
    question, summaries = study(**changes).question(), {}
    request = first_step(question, dry_run=True).request
    for site, table in tables(sites).items():
        draft = answers.answer(
            request, site, table, limits, Workspace(folder, store=WorkStore(folder / site))
        )
        summaries[site] = outgoing(request, site, draft, limits).summary
        check_summary(request, site, summaries[site])
        assert len(summaries[site].encode()) == summary_bytes(request, site)
    opening = open_alone(sealed_layout(request), summaries, limits.secret, dict.fromkeys(summaries))
    return count(question, summaries, totals_of(request, summaries, opening))


def test_without_noise_each_criterion_loses_what_pandas_finds():
    sites = holed(5000, 2000)
    assert run(sites, EXACT, cohort=COHORT).estimate.criteria == by_pandas(sites)[0]
    assert run(sites, EXACT).estimate.criteria == ()


def test_with_noise_the_criteria_still_add_up_and_none_stays_none():
    sites = holed(5000, 2000, 1000)
    estimate = run(sites, cohort=COHORT).estimate
    for found, exact in zip(estimate.criteria, by_pandas(sites)[0], strict=True):
        assert (found.failed, found.blank) == pytest.approx((exact.failed, exact.blank), abs=80)
    assert estimate.criteria[-1].blank == 0
    assert estimate.criteria[-1].remaining == estimate.attrition[0].remaining
    assert sum(each.failed + each.blank for each in estimate.criteria) == estimate.attrition[0].lost


def test_losses_too_small_to_show_at_each_site_are_placed_in_the_total(tmp_path):
    sites = wards(*[400] * 30)
    for columns in sites.values():
        columns["lab"][np.flatnonzero(columns["age"] >= 60)[:10]] = np.nan
    criteria = dry_run(sites, tmp_path, Limits(), cohort="age >= 60 AND lab > 0")[1].criteria
    assert [each.blank for each in criteria] == [0, pytest.approx(300, abs=15)]


def test_one_patients_many_admissions_are_not_a_count(tmp_path):
    sites = wards(2000)
    sites["site_0"]["patient_id"] = np.maximum(np.arange(2000), 99)
    sites["site_0"]["lab"][:100] = np.nan
    assert dry_run(sites, tmp_path, Limits(), cohort="lab > 140")[1].criteria[0].blank == 0


@pytest.mark.parametrize(("mu", "slack"), [(math.inf, 0), (1, 45)])
def test_a_dry_run_gives_each_arms_size_and_the_networks_events(tmp_path, mu, slack):
    sites = holed(600_000, 2000)
    by_site, totals = dry_run(sites, tmp_path, Limits(mu=mu), cohort=COHORT, **BINARY)
    criteria, rows = by_pandas(sites)
    rows = rows.dropna(subset="treated")
    expected = rows.treated.sum(), (rows.treated == 0).sum(), rows.died.sum()
    assert (totals.treated, totals.control, totals.events) == pytest.approx(expected, abs=slack)
    assert [each.blank for each in totals.criteria] == pytest.approx(
        [each.blank for each in criteria], abs=slack
    )
    assert sum(site["treated"] for site in by_site.values()) == pytest.approx(totals.treated, abs=slack)
    assert not any("events" in site for site in by_site.values())


def test_a_dry_run_hides_a_few_events_and_counts_those_by_the_horizon(tmp_path):
    sites = wards(3000)
    columns = sites["site_0"]
    columns["rare"] = (np.arange(3000) < 3) * 1.0
    assert dry_run(sites, tmp_path, Limits(), outcome="rare", outcome_type="binary")[1].events is None
    columns["days"] = np.abs(columns["days"])
    survival = {"outcome": "died", "outcome_type": "survival", "follow_up": {"time": "days", "horizon": 10}}
    events = dry_run(sites, tmp_path, Limits(mu=math.inf), **survival)[1].events
    assert events == columns["died"][columns["days"] <= 10].sum()


def test_a_cohort_of_many_terms_or_of_formulas_is_counted_whole(tmp_path):
    sites, exact = wards(60_000), Limits(mu=math.inf)
    age, lab = sites["site_0"]["age"], sites["site_0"]["lab"]
    many = dry_run(sites, tmp_path, exact, cohort=" AND ".join(f"age <> {40 + k}" for k in range(40)))[1]
    assert len(many.criteria) == 32 and many.rows == ((age < 40) | (age >= 80)).sum()
    assert many.criteria[30].failed == (age == 70).sum()
    cohort = "(age + 1) * 2 BETWEEN 100 AND 160 AND ABS(lab - 140) < 4"
    first, second = dry_run(sites, tmp_path, exact, cohort=cohort)[1].criteria
    inside = (age >= 49) & (age <= 79)
    assert second.condition == "abs(lab - 140) < 4"
    assert (first.remaining, second.remaining) == pytest.approx(
        (inside.sum(), (inside & (np.abs(lab - 140) < 4)).sum()), abs=6
    )


def test_a_dry_run_counts_sites_with_six_treated_patients_as_closely_as_one_site(tmp_path):
    sites = wards(*[60] * 30)
    for columns in sites.values():
        columns["treated"] = 1.0 * (np.arange(60) < 6)
    by_site, totals = dry_run(sites, tmp_path, Limits(), **BINARY)
    assert (totals.treated, totals.events) == pytest.approx((180, joined(sites)["died"].sum()), abs=15)
    assert sum("treated" in site for site in by_site.values()) < 12


def test_a_site_that_the_totals_leave_out_is_not_called_included(tmp_path):
    sites = wards(500)
    sites["site_0"]["treated"] = 1.0 * (np.arange(500) < 8)
    by_site, totals = dry_run(sites, tmp_path, Limits(), **BINARY)
    assert totals.rows == 0
    assert by_site["site_0"]["status"] == "not_estimable"
    assert "too few patients in an arm" in by_site["site_0"]["reason"]


def refusal_of(cohort, folder, limits, few=0):
    sites = wards(300)
    sites["site_0"]["bed"] = np.arange(300.0) - few
    with pytest.raises(NotEstimable, match="no eligible patients") as caught:
        dry_run(sites, folder, limits, cohort=cohort)
    return caught.value


@pytest.mark.parametrize("mu", [1, math.inf])
def test_a_dry_run_names_the_criterion_that_leaves_nobody_at_no_cost(tmp_path, mu):
    refusal = refusal_of("bed > 5 AND (age > 200 OR bed < 0) AND bed < 250", tmp_path, Limits(mu=mu))
    assert str(refusal).endswith("Did not meet (age > 200 OR bed < 0).")
    assert refusal.is_foregone and refusal.cohort_rows == 0


@pytest.mark.parametrize("cohort", ["bed < 0 AND age > 200", "bed < 0 AND bed + 1 < 1 AND age > 200"])
def test_one_patient_hardly_changes_which_criterion_is_named(tmp_path, cohort):
    """And never, if the refusal is free."""
    secrets = [Limits(secret=bytes([at]) * 32) for at in range(20)]
    refusals = [[refusal_of(cohort, tmp_path, each, few) for each in secrets] for few in range(37)]
    named = np.array([[str(each).partition("Did not meet ")[2][:3] for each in row] for row in refusals])
    assert {*named[0]} == {"bed"} and {*named[15]} == {""} and {*named[-1]} == {"age"}
    changes = named[1:] != named[:-1]
    is_free = np.array([[each.is_foregone for each in row] for row in refusals])
    assert changes.mean(axis=1).max() < 0.4 and not (changes & (is_free[1:] | is_free[:-1])).any()
