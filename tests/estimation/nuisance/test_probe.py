"""The probe, against models whose errors are planted, so that the bias is known."""

from dataclasses import dataclass, replace
from itertools import combinations
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.estimation import nuisance
from fedeffect.estimation.nuisance import bias, probe
from fedeffect.estimation.nuisance.design import Design
from fedeffect.estimation.nuisance.inputs import CODE_UNIT, Model
from fedeffect.estimation.nuisance.overlooked import fit_overlooked
from fedeffect.estimation.nuisance.reading import read
from fedeffect.estimation.protocol import Workspace
from fedeffect.estimation.score.scores import ALLOWED, REMOVED, Remedy, observed_response
from tests.estimation.nuisance import network
from tests.estimation.nuisance.network import make_site, make_sites, problem, share
from tests.estimation.nuisance.test_deep import after_search, faint_terms, finish, layered, shortened
from tests.exact.test_kernels import assert_twins

ROWS = 60_000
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
        return nuisance.Predictions({"treatment": propensity, "outcome": risks})


@pytest.fixture(scope="module")
def design():
    return Design.of(share(problem(), make_sites([20_000], network.rule)).message)


def errors(site, predictor):
    rows, means = site.all_rows, predictor.predict(site.all_rows).means
    reading = read(predictor.models, means, rows)
    return probe.fit_probe(site, predictor, rows, reading).error(rows, reading), means


def measured(site, predictor):
    error, means = errors(site, predictor)
    e = means["treatment"]
    return np.mean(error * (site.all_rows.treated - e) / (e * (1 - e))), network.remainder(means, site)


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
    strangers = site.changed(lots=rows.lots)
    assert abs(measured(site, Planted(design, site, 0, 0))[0]) < 0.5 * ERROR
    assert measured(strangers, Planted(design, site, 0, 0))[0] > 0.7 * ERROR


@pytest.fixture(scope="module")
def trained():
    sites = make_sites([260_000] * 4, layered)
    turn = shortened(after_search(problem(), sites, faint_terms(30)), rows=40_000, turns=3)
    return finish(turn, sites)[0].message


def test_every_path_gives_the_same_bits_even_for_a_block_with_no_sampled_row(trained):
    site = make_site(30_000, 8, layered)
    predictor, few = nuisance.correct(trained, site), site.read(0, 500)

    def remainder():
        found = nuisance.gauge(site, predictor).remainder(few, predictor.predict(few).means)
        assert found.error.all()
        return np.array([found.error, found.overlooked])

    assert_twins(remainder)
    unsampled, large = replace(few, lots=few.lots | 1), replace(nuisance.gauge(site, predictor), rows=10**9)
    assert not large.remainder(unsampled, predictor.predict(unsampled).means).error.any()


def test_it_sees_a_networks_errors_along_the_networks_own_units(trained):
    site = make_site(3 * ROWS, 9, layered)
    predictor = nuisance.correct(trained, site)
    blind = replace(predictor, design=replace(predictor.design, deep=None))
    (found, true), (without, _) = measured(site, predictor), measured(site, blind)
    assert true > 1 / np.sqrt(site.rows)
    assert 0.4 * true < found < 1.2 * true
    assert found > 1.2 * without
    gauge = nuisance.gauge(site, predictor)
    slow = replace(gauge, overlooked=replace(gauge.overlooked, found=20 * gauge.probe.sure))
    quick = replace(gauge, overlooked=replace(gauge.overlooked, found=200 * gauge.probe.sure))
    assert gauge.probe.sure == pytest.approx(found, rel=0.3)
    assert slow.gain > 2 * quick.gain


def test_it_is_faded_where_little_was_found_and_skipped_where_nothing_was(design):
    site, plain = make_site(ROWS, 5, severity), make_site(ROWS, 5)
    more, less = (nuisance.gauge(site, Planted(design, site, error, error)).gain for error in (0.0, 0.8))
    assert 0.1 < less < more < 1
    assert nuisance.gauge(plain, nuisance.correct(design.message(), plain)).probe is None


def test_a_large_site_keeps_a_floor_only_if_many_learned_terms_confound():
    def rules(x):
        return 0.5 * sum((x[i] > cut) * (x[j] > -cut) * (-1) ** i for cut in (-0.6, 0.6) for i, j in pairs)

    pairs, allowances = list(combinations(range(6), 2)), []
    for shape in (network.rule, rules):
        site = make_site(ROWS, 7, shape)
        predictor = nuisance.correct(share(problem(), {"a": site}).message, site)
        means = predictor.predict(site.all_rows).means
        reading = read(predictor.models, means, site.all_rows)
        overlooked = fit_overlooked(predictor.design, site.all_rows, means, reading, 10**8)
        allowances.append(abs(overlooked.bias(site.all_rows, reading).mean()) * ROWS)
    assert allowances[0] < 10
    assert 60 < allowances[1] < 200


def test_rare_events_get_fewer_features_and_then_none(design):
    site = make_site(3 * ROWS, 6, severity)

    def probe_at(risk):
        def predict(rows):
            means = Planted(design, site, 0.0, 0.0).predict(rows).means
            return nuisance.Predictions(means | {"outcome": risk * means["outcome"]})

        events = site.all_rows.labels * [
            np.ones(site.rows),
            np.random.default_rng(0).random(site.rows) < risk,
        ]
        predictor = SimpleNamespace(design=design, models=design.models, predict=predict)
        return nuisance.gauge(site.changed(labels=events), predictor).probe

    assert len(probe_at(0.06).variants.fmap) < 0.06 * site.all_rows.labels[1].sum() / 7
    assert probe_at(0.01) is None


def test_threads_blocks_and_sampled_lots_leave_each_rows_figures_alone(design, monkeypatch):
    site = make_site(30_000, 3, severity)
    predictor = Planted(design, site, 0.8, 0.8)

    def remainder(site, start=0, stop=None):
        rows = site.read(start, stop)
        return nuisance.gauge(site, predictor).remainder(rows, predictor.predict(rows).means)

    whole, piece = remainder(site), remainder(replace(site, workspace=Workspace(Path(), threads=3)), 777, 790)
    assert whole.error.all()
    assert np.array_equal(piece.error, whole.error[777:790])
    assert np.array_equal(piece.overlooked, whole.overlooked[777:790])
    monkeypatch.setattr(bias, "_PROBED_ROWS", 7500)
    assert np.array_equal(remainder(site).error, 4 * whole.error * (site.all_rows.lots < 15))


def test_the_score_loses_what_was_measured_even_if_it_is_the_loss_of_outcomes_that_is_mismodelled(design):
    site = make_site(2 * ROWS, 4, severity)
    rows, predictor = site.all_rows, Planted(design, site, 0.0, 0.8)
    x = np.vstack([rows.codes[:6] / CODE_UNIT, rows.codes[6:]])
    known = np.random.default_rng(0).random(site.rows) < 0.6 + 0.38 * edge(x) * (2 * rows.treated - 1)
    error, means = errors(site.changed(known=np.array([rows.known[0], known])), predictor)
    inverse, chance = 1 / np.array([1 - site.propensity, site.propensity]), np.full((2, 1), 0.6)
    plain = observed_response(rows.labels[1], known, rows.treated, means["outcome"], chance, risk=True)
    remedy = Remedy.of(nuisance.Remainder(error, 0 * error), inverse, rows.treated, known / 0.6)
    cured = remedy(plain)
    before, after = (np.mean(r.means[1] - r.means[0] + remedy.signed * r.residual) for r in (plain, cured))
    true = np.mean((site.means - means["outcome"]).sum(axis=0) * edge(x)) * 0.38 / 0.6
    assert true > 3 * ERROR
    assert 0.5 * true < (before - after) / REMOVED < 1.2 * true
    assert cured.bias[0].mean() / ALLOWED == pytest.approx((before - after) / REMOVED)


@pytest.mark.parametrize("link", ["logistic", "identity"])
def test_degenerate_rows_give_a_finite_probe(link):
    site = make_site(probe.LEAST_ROWS, 0, link=link)
    shared = share(problem(link, features=8), {"a": make_site(1000, 0, link=link)})
    flat = site.changed(labels=site.all_rows.labels * [[1], [0]], codes=np.zeros_like(site.all_rows.codes))
    unlabelled = site.changed(known=site.all_rows.known & [[True], [False]])
    wild = site.changed(labels=site.all_rows.labels * [[1], [1 if link == "logistic" else 1e15]])
    for odd in (flat, unlabelled, wild):
        assert np.isfinite(errors(odd, nuisance.correct(shared.message, odd))[0]).all()
