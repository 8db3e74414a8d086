"""Rows that no fold was fitted on get one short model, which is as good as a fold's."""

from itertools import pairwise

import numpy as np
import pytest
from fedeffect.learner.site.merging import for_rows, pruned
from msgspec import structs

from fedeffect.learner.planning import sizing
from fedeffect.learner.site import correction
from fedeffect.messages.learner import plan
from tests.estimation.nuisance import network


def limit_fitted_rows(monkeypatch, rows):
    for module in (plan, sizing):
        monkeypatch.setattr(module, "FIT_ROWS", rows)


@pytest.mark.parametrize("link", ["logistic", "identity"])
def test_the_merged_models_are_shorter_and_no_worse_on_later_rows(monkeypatch, link):
    limit_fitted_rows(monkeypatch, 16_384)
    sites = network.make_sites([40_000, 9000, 9000], network.rule, link)
    site = sites["site 0"]
    predictor = correction.correct(network.share(network.problem(link), sites).message, site)
    (first, _), (second, short) = predictor.merged
    assert first == 16_384 and len(short.fmap) < 0.8 * len(predictor.fmap)
    rows, truth = site.all_rows, np.vstack([site.propensity, site.means])
    by_fold = np.vstack([*predictor.predict(rows).means.values()])
    merged = np.vstack([*predictor.means(predictor.packed(0, rows.codes, rows.lots)).values()])
    assert (merged[:, :first] == by_fold[:, :first]).all()
    assert ((merged - truth)[:, second:].std(1) < 1.05 * (by_fold - truth)[:, second:].std(1)).all()
    cuts = [0, 7, first + 1, second - 1, site.rows]
    parts = [predictor.packed(a, rows.codes[:, a:b], rows.lots[a:b]) for a, b in pairwise(cuts)]
    assert (np.hstack(parts) == predictor.packed(0, rows.codes, rows.lots)).all()


def test_dropped_terms_stay_in_the_outcome_on_average_and_never_enlarge_a_weight(monkeypatch):
    limit_fitted_rows(monkeypatch, 8192)
    sites = network.make_sites([16_192, 9000], network.rule)
    predictor = correction.correct(network.share(network.problem(), sites).message, sites["site 0"])
    (first, long), (second, short) = predictor.merged
    assert for_rows(predictor, 8192 + 800).merged[1][0] == 8192 + 100
    dropped = ~long.coefficients[0].astype(bool)
    assert dropped.sum() >= len(long.fmap) - len(short.fmap) > 0
    mean = np.mean([fold.coefficients for fold in predictor.folds], axis=0)
    on_average = long.coefficients * (second - first) / 8000
    assert on_average[1:, dropped] == pytest.approx(1.5 * mean[1:, dropped], abs=0.02)


def test_survival_models_are_averaged_but_lose_no_term(monkeypatch):
    limit_fitted_rows(monkeypatch, 4096)
    site, problem = network.make_site(8000, 0), network.problem()
    problem = structs.replace(
        problem, models=(problem.models[0], structs.replace(problem.models[1], name="censored"))
    )
    predictor = correction.correct(network.share(problem, {"a": site}).message, site)
    ((first, merged),) = predictor.merged
    assert first == 4096
    assert merged.coefficients == pytest.approx(
        np.mean([fold.coefficients for fold in predictor.folds], axis=0)
    )


def test_the_faintest_terms_are_dropped_up_to_what_is_allowed():
    coefficients = np.r_[np.ones(10), np.full(100, 0.02), np.full(100, 0.01)][None]
    assert pruned(np.eye(210), coefficients, np.array([0.0141]), np.array([0.1]))[0].tolist() == list(
        range(100)
    )


def test_a_strong_term_stays_however_rare():
    moments, coefficients = np.diag([1, 1e-4, 0.1, 0.1]), np.array([[0.0, 0.5, 0.05, 0.01]])
    assert pruned(moments, coefficients, np.array([1.0]), np.array([0.1]))[0].tolist() == [0, 1]


def test_a_kept_term_stands_in_for_its_twin():
    moments = np.array([[1, 0, 0], [0, 1, 0.9999], [0, 0.9999, 1]])
    kept, coefficients = pruned(moments, np.array([[0.5, 0.3, 0.2]]), np.array([1e-4]), np.array([1.0]))
    assert kept.tolist() == [0, 1]
    assert coefficients == pytest.approx(np.array([[0.5, 0.5]]), abs=1e-3)
