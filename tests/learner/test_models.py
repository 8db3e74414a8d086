from dataclasses import replace

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.messages.learner.problem import CODE_UNIT
from fedeffect.messages.learner.terms import directions_of, pack
from fedeffect.messages.protocol import Limits
from tests.learner import network
from tests.learner.network import (
    allowance,
    make_site,
    make_sites,
    outcome_error,
    predictions,
    problem,
    share,
)


def test_a_rule_of_three_conditions_is_found_with_its_cuts():
    sites = make_sites([30_000, 500], network.rule)
    shared = share(problem(), sites)
    rules = [t for t in shared.learned if [a.source[0][0] for a in t] == [2, 3, 7]]
    assert [atom.start / CODE_UNIT for atom in rules[0][:2]] == pytest.approx([0.3, 0.6], abs=0.05)
    assert abs(network.remainder(predictions(shared, sites["site 0"]).means, sites["site 0"])) < 0.002


def test_a_severity_index_is_found_as_a_direction():
    sites = make_sites([20_000, 500], network.index, "identity")
    shared = share(problem("identity"), sites)
    strongest = sorted(shared.learned, key=lambda term: -shared.strengths[shared.terms.index(term)])
    weights = dict(directions_of(strongest)[0])
    found = np.array([weights.get(column, 0) for column in range(6)])
    assert abs(found @ [1, 0, 1, -1, 1, 1]) / np.sqrt(5 * found @ found) > 0.99
    additive = share(problem("identity"), sites, silent=lambda asked, _: asked.stage in ("propose", "survey"))
    assert outcome_error(shared, sites["site 1"]) < 0.6 * outcome_error(additive, sites["site 1"])


def test_a_threshold_on_a_points_score_is_learned_by_the_second_layer(monkeypatch):
    def score(x):
        points = (x[:6] > 0.8).sum(axis=0) + x[6] + x[7]
        return 0.3 * points + 1.2 * (points >= 3) - 1

    sites = make_sites([60_000], score, "identity")
    shared = share(problem("identity"), sites)
    assert pack(shared.learned, shared.columns)["units"].any()
    monkeypatch.setattr("fedeffect.learner.search.points_scores._LEAST_UNITS", 999)
    shallow = share(problem("identity"), sites)
    assert outcome_error(shared, sites["site 0"]) < 0.7 * outcome_error(shallow, sites["site 0"])


def test_a_few_strong_terms_call_for_little_allowance_and_a_crowd_of_faint_ones_for_much():
    def strong(x):
        return network.linear(x) + 0.4 * x[2] * x[3]

    def crowd(x):
        return network.linear(x) + 0.06 * (np.triu(np.ones((6, 6)), 1) @ x[:6] * x[:6]).sum(axis=0)

    def allowed(severity, seed):
        sites = {f"site {at}": make_site(10_000, 4 * seed + at, severity) for at in range(4)}
        return allowance(share(problem(), sites), sites) * np.sqrt(40_000)

    assert np.median([abs(allowed(strong, seed)) for seed in range(9)]) < 0.25
    assert allowed(crowd, 0) < -0.5  # an unbiased estimate would be lower


def test_the_allowance_is_slight_where_confounding_is_linear():
    left = []
    for seed in range(8):
        sites = {f"site {at}": make_site(6000, 2 * seed + at) for at in range(2)}
        left.append(allowance(share(problem(), sites, limits=Limits(mu=np.inf)), sites))
    errors = np.array(left) * np.sqrt(6000)  # the standard error is about 1 / sqrt(n)
    assert np.sqrt(np.mean(errors**2)) < 0.35  # which widens an interval by about 6%


@pytest.mark.parametrize(("floor", "low", "high"), [(0.03, 0.012, 0.05), (0.0, 0.0, 0.006)])
def test_the_least_propensities_level_off_only_where_the_true_ones_do(floor, low, high):
    site, rng = make_site(40_000, 0), np.random.default_rng(1)
    codes = site.whole.codes / CODE_UNIT
    treated = rng.random(site.rows) < floor + (1 - floor) * expit(1.3 * (codes[0] + codes[1] + codes[2]) - 1)
    site = site.changed(treated=treated, labels=np.array([treated, site.whole.labels[1]]))
    draws = [share(problem(features=1), {"only": site}, Limits(secret=str(draw))) for draw in range(7)]
    assert low < np.median([np.quantile(predictions(each, site).propensity, 0.001) for each in draws]) < high


def test_a_small_site_gains_by_borrowing():
    sites = make_sites([3000, 3000, 3000, 80])
    alone = share(problem(), {"site 3": sites["site 3"]})
    assert outcome_error(share(problem(), sites), sites["site 3"]) < 0.7 * outcome_error(
        alone, sites["site 3"]
    )


def inverted(site):
    return site.changed(labels=np.array([site.whole.labels[0], 1 - site.whole.labels[1]]))


def test_the_largest_site_with_its_outcome_inverted_does_not_spoil_the_others():
    sites = make_sites([16_000, 2500, 2500, 2500, 2500, 400])
    spoilt = share(problem(), sites | {"site 0": inverted(sites["site 0"])})
    without = share(problem(), {name: site for name, site in sites.items() if name != "site 0"})
    assert outcome_error(spoilt, sites["site 5"]) < 1.25 * outcome_error(without, sites["site 5"])


def test_a_site_does_not_keep_a_borrowed_model_that_is_worse_than_its_own():
    wrong = share(problem(), {name: inverted(site) for name, site in make_sites([3000, 3000]).items()})
    site = make_site(2000, 9)
    assert outcome_error(wrong, site) < 1.2 * outcome_error(share(problem(), {"own": site}), site)


def test_threads_change_no_bit():
    sites = make_sites([11_000, 700], network.rule)
    busy = {name: replace(site, workspace=replace(site.workspace, threads=3)) for name, site in sites.items()}
    first, second = share(problem(features=200), sites), share(problem(features=200), busy)
    assert first.message().encode() == second.message().encode()
    one, three = predictions(first, sites["site 0"]), predictions(first, busy["site 0"])
    assert all((one.means[name] == three.means[name]).all() for name in one.means)


@pytest.mark.parametrize("features", [1, 40, 4000])
def test_the_number_of_features_asked_for_is_used(features):
    site = make_site(1500, 0, network.rule)
    shared = share(problem(features=features), {"only": site})
    assert shared.features == features
    assert len(shared.balance) - len(shared.terms) == features
    assert outcome_error(shared, site) < 0.13


@pytest.mark.parametrize("answered", [(), (0,), (1,), (0, 2), (0, 1)])
def test_any_round_may_go_unanswered(answered):
    sites = make_sites([1200, 1200, 1200])
    shared = share(problem(), sites, silent=lambda request, site: request.number not in answered)
    assert outcome_error(shared, sites["site 0"]) < 0.1


@pytest.mark.parametrize("link", ["logistic", "identity"])
@pytest.mark.parametrize("rows", [2, 22, 800])
def test_degenerate_rows_give_finite_predictions(link, rows):
    site = make_site(rows, 0, link=link)
    flat = site.changed(labels=site.whole.labels * [[1], [0]], codes=np.zeros_like(site.whole.codes))
    unlabelled = site.changed(known=site.whole.known & [[True], [False]])
    wild = site.changed(labels=site.whole.labels * [[1], [1 if link == "logistic" else 1e15]])
    for odd in (flat, unlabelled, wild):
        shared = share(problem(link), {"a": odd, "b": odd})
        fitted = predictions(shared, odd)
        assert all(np.isfinite(values).all() for values in fitted.means.values())
        assert np.isfinite(allowance(shared, {"a": odd}))
