"""The additive sums, and the figures that their totals give, against plain analyses of the pooled rows."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs
from scipy import stats
from statsmodels.duration.hazard_regression import PHReg

from fedeffect.cohort.rows import Ending
from fedeffect.messages.learner.regressions import tilt
from fedeffect.messages.score.plan import CLIP_FACTOR
from fedeffect.messages.score.sealed import score_layout
from fedeffect.scoring.further.hazard_sums import HazardSums
from fedeffect.scoring.totals.censoring import Censoring
from fedeffect.scoring.totals.measures import WIDTHS
from fedeffect.scoring.totals.weighted import Retention, WeightedRows
from tests.scoring.worlds import (
    EXACT,
    Rows,
    binary,
    confounded,
    followed,
    marginal_log_ratio,
    plan_of,
    pooled,
    survival,
    vector_of,
)


def difference(arms):
    return arms.values[1] - arms.values[0]


def covers(error, standard_error, degrees):
    return abs(error) < stats.t.ppf(0.975, degrees) * standard_error


def with_repeats(rows, rng):
    first = rng.random(rows.rows) < 0.5
    first[0] = True
    return replace(rows, first=first)


def plain_cox(weights, treated, lived, had_event):
    """The weighted estimate and its robust standard error, from score residuals. No times are tied."""
    order = np.argsort(lived, kind="stable")
    weights, arm, events = weights[order], treated[order] * 1.0, (weights * had_event)[order]
    log_ratio = 0.0
    for _ in range(20):
        risk = weights * np.exp(log_ratio * arm)
        at_risk = risk[::-1].cumsum()[::-1]
        share = (risk * arm)[::-1].cumsum()[::-1] / at_risk
        information = events @ (share * (1 - share))
        log_ratio += events @ (arm - share) / information
    expected = risk * (arm * np.cumsum(events / at_risk) - np.cumsum(events * share / at_risk))
    return log_ratio, np.linalg.norm(events * (arm - share) - expected) / information


@pytest.mark.parametrize("estimand", ["ate", "att", "overlap"])
def test_without_noise_the_totals_give_the_pooled_doubly_robust_estimate(estimand):
    rows, risks = binary(np.random.default_rng(1), 60_000, estimand=estimand)
    members = {"ate": 1.0, "att": rows.treated, "overlap": (rows.treated - rows.propensity) ** 2}[estimand]
    members = members * np.ones(rows.rows)
    residuals = rows.weights * (rows.outcome - np.where(rows.treated, risks[1], risks[0]))
    scores = members * (risks[1] - risks[0]) + np.where(rows.treated, residuals, -residuals)
    estimate = scores.sum() / members.sum()
    error = np.linalg.norm(scores - estimate * members) / members.sum()

    totals = pooled(rows, sites=7, limits=EXACT)
    found = totals.means(totals.plan.measures()[0])
    assert difference(found) == pytest.approx(estimate, abs=0.01 * error)
    assert found.standard_error() == pytest.approx(error, rel=0.002)


def test_the_plain_cox_fit_is_statsmodels():
    rows, _ = survival(np.random.default_rng(2), 2000)
    had_event = rows.ending == Ending.EVENT
    fit = PHReg(rows.outcome, rows.treated * 1.0, status=had_event).fit()
    found = plain_cox(np.ones(rows.rows), rows.treated, rows.outcome, had_event)
    assert found[0] == pytest.approx(fit.params[0], abs=1e-6)
    assert found[1] == pytest.approx(fit.bse[0], rel=0.02)


@pytest.mark.parametrize("estimand", ["ate", "att", "overlap"])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_without_noise_the_hazard_ratio_is_within_half_a_percent_of_cox(estimand, seed, monkeypatch):
    scores = Censoring.scores  # the reference has the given weights alone, and none for censoring
    monkeypatch.setattr(Censoring, "scores", lambda *given: (scores(*given)[0], None))
    rows, _ = survival(np.random.default_rng(seed), 20_000, estimand=estimand, others=1)
    totals = pooled(rows, sites=4, limits=EXACT)
    headline, _, secondary = totals.plan.measures()
    (lived, ending), excluded = rows.others[0]
    references = {
        headline: plain_cox(rows.weights, rows.treated, rows.outcome, rows.ending == Ending.EVENT),
        secondary: plain_cox(rows.weights * ~excluded + 1e-12, rows.treated, lived, ending == Ending.EVENT),
    }
    for measure, (log_ratio, error) in references.items():
        found = totals.course(measure).hazard_ratio()
        assert found.estimate == pytest.approx(log_ratio, abs=0.002)
        assert found.standard_error == pytest.approx(error, rel=0.005)


@pytest.mark.parametrize("shape", [0.7, 1.0, 1.5])
def test_without_noise_or_censoring_the_rate_ratio_is_that_of_weighted_events_over_weighted_time(
    shape, monkeypatch
):
    scores = Censoring.scores
    monkeypatch.setattr(Censoring, "scores", lambda *given: (scores(*given)[0], None))
    rows, _ = survival(np.random.default_rng(1), 20_000, rate=0.5, shape=shape, lost=1e-6)
    weights = np.array([~rows.treated, rows.treated]) * rows.weights
    events, time = weights * (rows.ending == Ending.EVENT), weights * rows.outcome
    rates = events.sum(1) / time.sum(1)
    error = np.linalg.norm((events - rates[:, None] * time) / events.sum(1)[:, None])
    totals = pooled(rows, sites=4, limits=EXACT)
    found = totals.course(totals.plan.headline).rate_ratio()
    assert found.estimate == pytest.approx(np.log(rates[1] / rates[0]), abs=0.002)
    assert found.standard_error == pytest.approx(error, rel=0.005)


@pytest.mark.parametrize("world", [binary, survival])
@pytest.mark.parametrize("clustered", [False, True])
def test_blocks_and_threads_change_no_bit(world, clustered):
    rng = np.random.default_rng(3)
    rows = with_repeats(world(rng, 3000, others=2)[0], rng)
    if clustered:
        rows.clusters = rng.integers(0, 40, rows.rows, np.int32)[np.cumsum(rows.first) - 1]
    plan = plan_of(rows)
    assert (vector_of(plan, rows) == vector_of(plan, replace(rows, block_rows=177, threads=3))).all()


@pytest.mark.parametrize(("world", "spread"), [({"rate": 0.05}, 0.2), ({}, 0.5)])
def test_hazards_summed_from_an_outcomes_own_rows_equal_those_summed_from_all(world, spread):
    rng = np.random.default_rng(4)
    rows = with_repeats(survival(rng, 600, others=1, **world)[0], rng)
    rows.propensity[:5] = 0.01 + 0.98 * ~rows.treated[:5]
    measure, block = plan_of(rows).measures()[-1], rows.block(0, rows.rows)
    weighted = WeightedRows.of(block, rows.of_rows(0, rows.rows), "ate")
    weighted = replace(weighted, retention=Retention.of(rng.lognormal(0, spread, (len(WIDTHS), rows.rows))))

    hazards = HazardSums(weighted, block.at_risk)
    (everyone,) = hazards.of(measure, block.others[0], replace(weighted), None)
    terms = list(hazards.of(measure, block.others[0], weighted, None))
    assert len(terms) == 3
    for kind, sums in everyone.items():
        assert (sum(term[kind] for term in terms) == sums).all(), kind


def test_no_patient_moves_an_outcomes_sum_by_more_than_its_limit():
    rng = np.random.default_rng(5)
    rows, _ = binary(rng, 2000, others=1)
    rows.first[1:150] = False
    rows.treated[:150] = True
    rows.propensity[:150] = 0.02
    rows.subgroups[0][:150] = True
    rows.others[0][1][:150] = False
    plan = plan_of(rows)
    layout = score_layout(plan)
    vectors = []
    for value in (False, True):
        rows.outcome[:150] = rows.others[0][0][:150] = value
        vectors.append(vector_of(plan, rows))
    moved = np.abs(vectors[1] - vectors[0]) / layout.noise_steps
    for part in layout.parts:
        linear = moved[layout.places[part.name]][:4]
        assert (linear <= CLIP_FACTOR * 1.01).all(), part.name
    assert moved.max() > 2


def test_a_further_outcome_takes_no_more_than_the_320_bytes_that_it_took_without_a_model():
    plans = [plan_of(survival(np.random.default_rng(6), 500, others=others)[0]) for others in (0, 80)]
    one, many = (np.dot(score_layout(plan).words, [8, 4]) for plan in plans)
    assert (many - one) / 80 <= 320


def test_a_subgroup_of_too_few_stays_closed():
    rows, _ = binary(np.random.default_rng(7), 2000)
    rows.subgroups = [np.arange(rows.rows) < 16, np.arange(rows.rows) >= 16]
    totals = pooled(rows, sites=3)
    assert [totals.means(measure) is not None for measure in totals.plan.measures()] == [True, False, False]


def test_intervals_cover_with_noise_in_a_study_of_240_patients():
    hits = []
    for seed in range(600):
        rng = np.random.default_rng(seed)
        rows, hazards = survival(rng, 240, rate=0.5)
        totals = pooled(rows, sites=4)
        headline = totals.plan.measures()[0]
        risks = totals.means(headline)
        truth = np.mean(np.exp(-hazards[0]) - np.exp(-hazards[1]))
        ratio = totals.course(headline).hazard_ratio()
        error = ratio.estimate - marginal_log_ratio(rows, hazards)
        hits.append(covers(difference(risks) - truth, risks.standard_error(), risks.degrees))
        hits.append(covers(error, ratio.standard_error, ratio.degrees))
    assert 0.925 <= np.mean(hits) <= 0.975


def test_a_rare_harm_is_found_at_nearly_the_pooled_width():
    widths, found = [], 0
    for seed in range(20):
        rows, _ = binary(np.random.default_rng(seed), 20_000, risk=0.0017, effect=1.1)
        noisy, exact = (pooled(rows, limits=limits) for limits in (None, EXACT))
        headline = noisy.plan.measures()[0]
        arms = noisy.means(headline)
        widths.append(arms.standard_error() / exact.means(headline).standard_error())
        found += difference(arms) > 1.96 * arms.standard_error()
    assert found >= 18
    assert 1 < np.median(widths) < 1.1


def test_clusters_widen_the_interval_as_far_as_they_should():
    errors = []
    for seed in range(150):
        rng = np.random.default_rng(seed)
        clusters = rng.integers(0, 60, 3000, np.int32)
        treated = (np.arange(60) % 2 == 0)[clusters]
        outcome = rng.random(3000) < rng.uniform(0.1, 0.5, 60)[clusters]
        rows = Rows(
            treated, np.full(3000, 0.5), outcome, {"outcome": np.full((2, 3000), 0.3)}, clusters=clusters
        )
        totals = pooled(rows)
        arms = totals.means(totals.plan.measures()[0])
        errors.append(difference(arms) / arms.standard_error())
    assert 0.82 < np.std(errors) < 1.15


def test_a_continuous_outcome_with_a_heavy_tail_is_unbiased():
    errors = []
    for seed in range(100):
        rng = np.random.default_rng(seed)
        severity, propensity, treated = confounded(rng, 4000)
        means = np.exp(0.4 * severity + np.array([[0.0], [0.2]]))
        outcome = np.minimum(np.where(treated, means[1], means[0]) * rng.lognormal(-0.5, 1, 4000), 40) / 2
        rows = Rows(treated, propensity, outcome, {"outcome": means / 2})
        plan = plan_of(rows, is_risk=False)
        plan = structs.replace(plan, outcomes=(structs.replace(plan.outcomes[0], reach=20.0),))
        arms = pooled(rows, plan=plan).means(plan.measures()[0])
        errors.append((difference(arms) - np.mean(means[1] - means[0]) / 2) / arms.standard_error())
    assert abs(np.mean(errors)) < 0.3
    assert 0.8 < np.std(errors) < 1.2


def test_censoring_of_the_sicker_biases_neither_the_risk_nor_the_hazard_ratio():
    rows, hazards = survival(np.random.default_rng(8), 120_000, lost=0.8, informative=0.6, others=1)
    totals = pooled(rows, sites=2)
    headline, _, secondary = totals.plan.measures()
    truth = 1 - np.exp(-hazards).mean(1)
    for measure in (headline, secondary):
        risks = totals.means(measure)
        assert (np.abs(risks.values - truth) < 3 * np.sqrt(np.diag(risks.covariance))).all()
    ratio = totals.course(headline).hazard_ratio()
    assert abs(ratio.estimate - marginal_log_ratio(rows, hazards)) < 3 * ratio.standard_error


def test_a_competing_event_takes_its_share_of_the_risk():
    rng = np.random.default_rng(9)
    rows, _ = survival(rng, 40_000)
    censoring = rng.exponential(2.5, rows.rows)
    rows.outcome, rows.ending = followed(
        rng.exponential(2, rows.rows), censoring, rng.exponential(1, rows.rows)
    )
    rows.means = {"event": np.full((2, rows.rows), 0.5), "competing": np.ones((2, rows.rows))}
    rows.means["censored"] = np.full((2, rows.rows), 0.4)
    totals = pooled(rows)
    headline = totals.plan.measures()[0]
    course = totals.course(headline)
    gone = 1 - (1 - np.exp(-1.5)) / 1.5
    expected = [
        (totals.means(headline), (1 - np.exp(-1.5)) / 3),
        (course.risks(7), (1 - np.exp(-0.75)) / 3),
        (course.time_lost(totals.part("timing 0.0"), totals.means(headline), to_either=True), gone),
        (course.time_lost(totals.part("timing 0.0"), totals.means(headline), to_either=False), gone / 3),
    ]
    for arms, truth in expected:
        errors = np.sqrt(np.diag(arms.covariance))
        assert (np.abs(arms.values - truth) < 3 * errors).all()
        assert (errors < 0.006).all()


def test_a_curve_never_falls_and_a_changing_hazard_ratio_shows():
    rng = np.random.default_rng(10)
    rows, _ = survival(rng, 3000)
    steady = pooled(rows)
    event = np.where(rows.treated, rng.exponential(1, rows.rows) ** 3 * 60, rng.exponential(4, rows.rows))
    rows.outcome, rows.ending = followed(event, np.inf)
    changing = pooled(rows)
    trends = []
    for totals in (steady, changing):
        course = totals.course(totals.plan.measures()[0])
        assert (np.diff([course.risks(by).values for by in range(1, 13)], axis=0) >= 0).all()
        trends.append(abs(course.trend(course.hazard_ratio().estimate)[0]))
    assert trends[0] < 3 < trends[1]


def test_another_estimand_is_restated_from_the_same_weights():
    rows, _ = binary(np.random.default_rng(11), 5000)
    plan = plan_of(rows)
    restated = structs.replace(plan.populations[0], estimand="overlap")
    plan = structs.replace(plan, populations=(*plan.populations, restated))
    sums = pooled(rows, limits=EXACT, plan=plan).part("means 2.0").values
    assert sums[0] == pytest.approx(tilt(rows.propensity, "overlap").sum(), rel=0.03)
    direct = pooled(replace(rows, estimand="overlap"), limits=EXACT)
    found = pooled(rows, limits=EXACT, plan=plan).means(plan.measures()[2])
    assert found.values == pytest.approx(direct.means(direct.plan.measures()[0]).values, abs=1e-4)
