"""The probe, against models whose errors are planted, so that the bias is known."""

from dataclasses import dataclass, replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from fedeffect.learner.site.bias import remaining_bias
from fedeffect.learner.site.linearisation import linearise
from fedeffect.learner.site.predictor import Predictions
from fedeffect.messages.learner.design import Design
from fedeffect.messages.score.bias_evidence import SIZES
from scipy.special import expit

from fedeffect.cohort.workspace import Workspace
from fedeffect.learner.site import correction, probe
from fedeffect.messages.learner.problem import CODE_UNIT, Model
from tests.estimation.nuisance import network
from tests.estimation.nuisance.network import make_site, make_sites, problem, share
from tests.estimation.nuisance.test_neural_network import (
    after_search,
    faint_terms,
    finish,
    layered,
    shortened,
)
from tests.exact.test_kernels import assert_twins

ROWS = 100_000
ERROR = 1 / np.sqrt(ROWS)  # about the effect's standard error


def edge(x):
    """The rule's own shape, near its threshold: a variant of a term that the search finds."""
    return np.sin(2 * x[2]) * (x[3] < 0.6) * x[7]


def severity(x):
    return network.rule(x) + 0.8 * edge(x)


@dataclass(frozen=True)
class Planted:
    """The true models, less so much of `edge` in each."""

    design: Design
    site: network.Site
    treatment: float
    outcome: float
    models: tuple[Model, ...] = problem().models

    def predict(self, rows):
        x = np.vstack([rows.codes[:6] / CODE_UNIT, rows.codes[6:]])
        sick, first = severity(x), self.site.read(0, 1).codes[:, 0]
        start = np.log(self.site.propensity[0] / (1 - self.site.propensity[0]))
        start -= 0.8 * severity(np.r_[first[:6] / CODE_UNIT, first[6:]])
        propensity = expit(start + 0.8 * (sick - self.treatment * edge(x)))
        risks = expit(sick - self.outcome * edge(x) - [[1], [1.3]])
        return Predictions({"treatment": propensity, "outcome": risks})


@pytest.fixture(scope="module")
def design():
    return Design.of(share(problem(), make_sites([20_000], network.rule)).message)


def measured(site, predictor):
    rows = site.read(0, 8192)
    found = probe.measured_bias(
        site, predictor, rows, linearise(predictor.models, predictor.predict(rows).means, rows)
    )
    return found, network.remainder(predictor.predict(site.all_rows).means, site)


def test_it_measures_a_bias_that_lies_near_the_maps_terms(design):
    site = make_site(ROWS, 1, severity)
    found, true = measured(site, Planted(design, site, 0.8, 0.8))
    assert true > 3 * ERROR
    assert 0.6 * true < found < 1.2 * true


@pytest.mark.parametrize("wrong", [(0.0, 0.0), (0.8, 0.0), (0.0, 0.8)])
def test_it_finds_nothing_unless_both_models_are_wrong(design, wrong):
    sites = [make_site(ROWS, seed, severity) for seed in range(4)]
    found = np.array([measured(site, Planted(design, site, *wrong))[0] for site in sites])
    assert abs(found.mean()) < 0.25 * ERROR
    assert found.std() < 0.35 * ERROR


def test_a_patients_own_admissions_are_never_paired(design):
    """Here each patient's second treatment copies their first outcome, which is no bias of the models."""
    site = make_site(ROWS, 2, severity)
    rows, twice = site.all_rows, np.arange(ROWS) // 2 * 2
    propensity, means, rng = site.propensity[twice], site.means[:, twice], np.random.default_rng(0)
    luck = rng.random((2, ROWS))
    luck[0, 1::2] = luck[1, ::2]
    treated = luck[0] < propensity
    labels = np.array([treated, luck[1] < np.where(treated, means[1], means[0])], float)
    site = replace(site, propensity=propensity, means=means).changed(
        codes=rows.codes[:, twice].copy(), treated=treated, labels=labels, lots=rows.lots[twice]
    )
    assert abs(measured(site, Planted(design, site, 0, 0))[0]) < 0.5 * ERROR


@pytest.fixture(scope="module")
def trained():
    sites = make_sites([260_000] * 4, layered)
    turn = shortened(after_search(problem(), sites, faint_terms(30)), rows=40_000, turns=3)
    return finish(turn, sites)[0].message


def test_every_path_and_number_of_threads_gives_the_same_bits(trained):
    site = make_site(80_000, 8, layered)
    predictor = correction.correct(trained, site)
    threaded = replace(site, workspace=Workspace(Path(), threads=3))
    signs = remaining_bias(site, predictor)
    assert all(signs[:SIZES])
    assert signs == remaining_bias(threaded, predictor)
    assert_twins(lambda: np.array(remaining_bias(site, predictor)))


def test_it_sees_a_networks_errors_along_the_networks_own_units(trained):
    site = make_site(2 * ROWS, 9, layered)
    predictor = correction.correct(trained, site)
    blind = replace(predictor, design=replace(predictor.design, deep=None))
    (found, true), (without, _) = measured(site, predictor), measured(site, blind)
    assert true > 1 / np.sqrt(site.rows)
    assert 0.4 * true < found < 1.2 * true
    assert found > 1.2 * without


def test_it_measures_a_bias_that_comes_of_mismodelling_who_is_lost(design):
    site = make_site(2 * ROWS, 4, severity)
    rows, planted = site.all_rows, Planted(design, site, 0.0, 0.8)
    x = np.vstack([rows.codes[:6] / CODE_UNIT, rows.codes[6:]])
    known = np.random.default_rng(0).random(site.rows) < 0.6 + 0.38 * edge(x) * (2 * rows.treated - 1)

    def predict(rows):
        return Predictions(planted.predict(rows).means | {"observed": np.full((2, len(rows.lots)), 0.6)})

    predictor = SimpleNamespace(design=design, models=design.models, predict=predict)
    found, _ = measured(site.changed(known=np.array([rows.known[0], known])), predictor)
    true = np.mean((site.means - planted.predict(rows).means["outcome"]).sum(axis=0) * edge(x)) * 0.38 / 0.6
    assert true > 3 * ERROR
    assert 0.5 * true < found < 1.2 * true


def test_a_small_site_or_one_with_few_events_has_none(design):
    small, large = make_site(ROWS // 2, 6, severity), make_site(ROWS, 6, severity)
    assert measured(small, Planted(design, small, 0.8, 0.8))[0] == 0

    def rare(rows):
        means = Planted(design, large, 0.0, 0.0).predict(rows).means
        return Predictions(means | {"outcome": 0.05 * means["outcome"]})

    assert measured(large, SimpleNamespace(design=design, models=design.models, predict=rare))[0] == 0


@pytest.mark.parametrize("link", ["logistic", "identity"])
def test_degenerate_rows_give_a_finite_probe(link):
    site = make_site(ROWS, 0, link=link)
    shared = share(problem(link, features=8), {"a": make_site(1000, 0, link=link)})
    flat = site.changed(labels=site.all_rows.labels * [[1], [0]], codes=np.zeros_like(site.all_rows.codes))
    unlabelled = site.changed(known=site.all_rows.known & [[True], [False]])
    wild = site.changed(labels=site.all_rows.labels * [[1], [1 if link == "logistic" else 1e15]])
    for odd in (flat, unlabelled, wild):
        assert np.isfinite(measured(odd, correction.correct(shared.message, odd))[0])
