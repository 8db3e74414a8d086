"""Table 1, subgroups' arms and crude rates, against pandas on the pooled rows."""

from pathlib import Path
from tempfile import mkdtemp

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

from benchmarks.accuracy import table_one
from fedeffect.cohort.workspace import Workspace
from fedeffect.combining.combine import combine
from fedeffect.combining.estimate.types import Estimate
from fedeffect.console.pages import notebook_page
from fedeffect.coordinator.compute.grouping import groups_of
from fedeffect.disclosure.outgoing import outgoing
from fedeffect.disclosure.sealing.alone import open_alone
from fedeffect.messages.protocol import Limits
from fedeffect.messages.summaries import sealed_layout
from fedeffect.site import answers
from fedeffect.wire.shown import Shown
from tests.console.results import shown
from tests.machine import PUBLIC_DATA, needs_public_data
from tests.worlds.wards import BINARY, COVARIATES, EXACT, joined, run, tables, ward, wards

ARMS = (("control", 0), ("treated", 1))


def lines(estimate):
    return {(line.covariate, line.level or line.statistic): line for line in estimate.table_one.lines}


def pooled(sites):
    return pd.DataFrame(joined(sites))


def with_blanks(sites):
    for at, columns in enumerate(sites.values()):
        random, rows = np.random.default_rng(at), len(columns["age"])
        columns["lab"][random.random(rows) < 0.1 + 0.2 * columns["treated"]] = np.nan
        columns["payer"][random.random(rows) < 0.1 * at] = None
        columns["stay"] = random.lognormal(1 + 0.3 * columns["treated"], 0.7)
    return sites


def expected(rows, column, key):
    values = rows[column]
    if key in ("mean", "blank"):
        return values.mean() if key == "mean" else values.isna().mean()
    return (values.dropna() == (1.0 if key == "1" else key)).mean()


def test_without_noise_it_is_what_pandas_gives():
    sites = with_blanks(wards(9000, 2500, 700))
    estimate, rows = run(sites, EXACT, covariates=[*COVARIATES, "stay"]).estimate, pooled(sites)
    table = lines(estimate)
    assert list(table) == [
        *[("age", "mean"), ("diabetes", "1"), ("lab", "mean"), ("lab", "blank")],
        *[("payer", "a"), ("payer", "b"), ("payer", "c"), ("payer", "blank"), ("stay", "mean")],
    ]
    assert "whole cohort" in estimate.table_one.sentence and "sample" not in estimate.table_one.sentence
    for (column, key), line in table.items():
        variances = []
        for name, arm in ARMS:
            figure, own = getattr(line.before, name), rows[rows.treated == arm]
            share = expected(own, column, key)
            assert figure.value == pytest.approx(share, rel=0.002)
            variances.append(own[column].var() if key == "mean" else share * (1 - share))
            if key == "mean":
                assert figure.sd == pytest.approx(own[column].std(), rel=0.02)
                assert figure.rows == own[column].count()
        gap = line.before.treated.value - line.before.control.value
        assert line.before.difference == pytest.approx(gap / np.sqrt(np.mean(variances)), abs=0.005)
    assert table["payer", "b"].before.treated.rows == ((rows.payer == "b") & (rows.treated == 1)).sum()


def test_weighting_gives_what_the_true_propensities_give():
    sites = wards(30_000, 4000)
    table, rows = lines(run(sites, EXACT).estimate), pooled(sites)
    chance = expit(0.8 * rows.risk - 0.3)
    weight = 1 / np.where(rows.treated, chance, 1 - chance)
    for name, arm in ARMS:
        own = (rows.treated == arm).to_numpy()
        figure = getattr(table["age", "mean"].after, name)
        assert figure.value == pytest.approx(np.average(rows.age[own], weights=weight[own]), abs=0.25)
        assert figure.sd == pytest.approx(rows.age.std(), rel=0.02)
    assert table["age", "mean"].before.difference > 0.4
    assert max(abs(line.after.difference) for line in table.values()) < 0.03


def test_a_large_site_counts_for_all_of_its_patients_even_in_a_rare_arm():
    sites = {"site_0": ward(400_000, 0, age=72.0), "site_1": ward(30_000, 1, age=55.0)}
    large = sites["site_0"]
    large["treated"] *= np.random.default_rng(0).random(400_000) < 0.04
    estimate, rows = run(sites).estimate, pooled(sites)
    assert estimate.table_one.sampled_rows == pytest.approx(430_000, abs=20)
    for name, arm in ARMS:
        figure = getattr(lines(estimate)["age", "mean"].before, name)
        assert abs(figure.value - rows.age[rows.treated == arm].mean()) < 1.5 * figure.margin < 0.3


def test_the_margins_hold_the_exact_figures_and_no_more(tmp_path):
    """The request is fixed, since a margin is for the weights that the study used."""
    sites = with_blanks(wards(1500, 900, 300))
    request = run(sites).request
    drafts = {
        site: answers.answer(request, site, table, Limits(), Workspace(Path(mkdtemp(dir=tmp_path))))
        for site, table in tables(sites).items()
    }

    def with_noise(limits):
        sent = {site: outgoing(request, site, drafts[site], limits).summary for site in drafts}
        opening = open_alone(sealed_layout(request), sent, limits.secret, groups_of(request, sent))
        return lines(combine(request, sent, [], opening))

    exact, draws = with_noise(Limits(mu=np.inf)), [with_noise(Limits(secret=str(at))) for at in range(60)]
    for when in ("before", "after"):
        errors = []
        for key, line in (item for draw in draws for item in draw.items() if item[0] in exact):
            noisy, true = getattr(line, when), getattr(exact[key], when)
            errors += [(noisy.treated.value - true.treated.value) / noisy.treated.margin]
            errors += [(noisy.difference - true.difference) / noisy.margin]
        assert (np.mean(errors), 1.96 * np.std(errors)) == pytest.approx((0, 1), abs=0.15)


@pytest.mark.parametrize("mu", [1, 100])
def test_a_level_of_few_patients_is_given_only_as_a_range(mu):
    sites = wards(2000, 2000)
    for columns in sites.values():
        columns["payer"][np.flatnonzero(columns["treated"] == 0)[:200]] = "rare"
    sites["site_0"]["payer"][np.flatnonzero(sites["site_0"]["treated"])[:3]] = "rare"
    line = lines(run(sites, {"limits": Limits(mu=mu)}).estimate)["payer", "rare"]
    assert (line.before.treated.value, line.before.treated.rows, line.after.treated.value) == (None,) * 3
    smallest_cell = 11 / pooled(sites).treated.sum()
    assert line.before.treated.within.low == 0 and smallest_cell < line.before.treated.within.high < 0.04
    assert line.before.control.rows == pytest.approx(400, abs=25)


def test_a_site_in_other_units_or_without_the_column_does_not_move_a_mean():
    sites = wards(3000, 3000, 3000, 3000, 1000)
    sound = pooled(sites).iloc[:12_000]
    sites["site_4"]["age"] *= 12
    del sites["site_4"]["lab"]
    estimate = run(sites, EXACT | {"absent": {"away": 5000}}).estimate
    table, treated = lines(estimate), sound[sound.treated == 1]
    assert table["age", "mean"].before.treated.value == pytest.approx(treated.age.mean(), abs=0.02)
    assert table["lab", "mean"].before.treated.value == pytest.approx(treated.lab.mean(), abs=0.02)
    assert table["lab", "blank"].before.treated.rows == sites["site_4"]["treated"].sum()
    assert {each.part: each.sites for each in estimate.omissions}["table_one.age"] == ("site_4",)


@pytest.mark.parametrize(("options", "slack"), [(EXACT, 0), ({}, 25)])
def test_each_subgroup_has_its_arms_events_risks_and_ratio(options, slack):
    sites, subgroups = wards(6000, 3000), {"old": "age >= 70", "nobody": "age > 200"}
    estimate, rows = run(sites, options, **BINARY, subgroups=subgroups).estimate, pooled(sites)
    old, found = rows[rows.age >= 70], estimate.subgroups["old"]
    for name, arm in ARMS:
        figures, own = getattr(found.arms, name), old[old.treated == arm]
        assert (figures.rows, figures.events) == pytest.approx((len(own), own.died.sum()), abs=slack)
        assert figures.outcome.estimate == pytest.approx(expit(old.risk - 1 - 0.8 * arm).mean(), abs=0.04)
    risks = found.arms.treated.outcome.estimate, found.arms.control.outcome.estimate
    assert (found.estimate, found.risk_ratio.estimate) == pytest.approx(
        (risks[0] - risks[1], risks[0] / risks[1])
    )
    assert (
        found.risk_ratio.low
        < expit(old.risk - 1.8).mean() / expit(old.risk - 1).mean()
        < found.risk_ratio.high
    )
    assert found.arms.treated.rows + found.arms.control.rows == found.rows
    assert (estimate.subgroups["nobody"].arms, estimate.subgroups["nobody"].risk_ratio) == (None, None)


@pytest.mark.parametrize(("options", "slack"), [(EXACT, 1e-4), ({}, 0.04)])
def test_person_time_and_rates_count_every_admission_from_the_landmark_to_the_horizon(options, slack):
    sites = wards(5000, 3000)
    for at, columns in enumerate(sites.values()):
        random, size = np.random.default_rng(at), len(columns["age"])
        event, lost = (
            random.exponential(100 * np.exp(0.5 * columns["treated"])),
            random.exponential(200, size),
        )
        columns |= {"time": np.minimum(event, lost), "died": (event < lost) * 1.0, "start": np.zeros(size)}
        columns["patient_id"] = np.arange(size) // (1 + at)
    plan = {"time": "time", "horizon": 90, "treatment_time": "start", "landmark": 10}
    rates = run(sites, options, outcome="died", outcome_type="survival", follow_up=plan).estimate.rates
    rows = pooled(sites).query("time > 10")
    for name, arm in ARMS:
        figures, own = getattr(rates, name), rows[rows.treated == arm]
        time, events = (own.time.clip(upper=90) - 10).sum(), (own.died * (own.time <= 90)).sum()
        assert (figures.person_time, figures.events) == pytest.approx((time, events), rel=slack)
        assert figures.rate.low < events / time < figures.rate.high < 1.15 * events / time
    assert rates.ratio.low < np.exp(-0.5) < rates.ratio.high


def test_levels_add_up_and_odd_covariates_stop_nothing():
    sites = wards(1200, 800)
    for at, columns in enumerate(sites.values()):
        rows, random = len(columns["age"]), np.random.default_rng(at)
        columns |= {"constant": np.full(rows, 7.0), "none": np.zeros(rows)}
        columns["word"] = np.full(rows, "only", object)
        columns["unique"] = np.array([f"code {at} {row % 150}" for row in range(rows)], object)
        columns["huge"] = 1e15 * random.lognormal(size=rows)
    odd = ["constant", "none", "word", "unique", "huge"]
    estimate = run(sites, covariates=["payer", *odd]).estimate
    table = lines(estimate)
    assert sum(table["payer", level].before.treated.value for level in "abc") == pytest.approx(1)
    assert {column for column, _ in table} == {"payer", *odd}
    assert table["constant", "mean"].before.treated.value == pytest.approx(7, abs=0.5)
    assert table["none", "1"].before.treated.value is None
    assert Estimate.decode(estimate.encode()) == estimate
    assert "Table 1. Baseline" in notebook_page(Shown(shown(estimate)))


@needs_public_data
def test_the_catheterisation_study_is_within_its_margins():
    draws = [table_one.errors("rhc", PUBLIC_DATA, Limits(secret=secret)) for secret in ("", "1", "2")]
    found = pd.concat(draws).dropna(subset="margins")
    assert len(found) > 360 and (found.margins <= 1).mean() > 0.88 and found.deviations.median() < 0.03
