"""The shared random Fourier features that `features` asks for."""

from dataclasses import replace

import numpy as np
import pytest
from fedeffect.learner.planning.fourier_fit import normal_curvature
from fedeffect.learner.planning.rounds import NuisanceRound
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.fourier_features import FourierFeatures, FrequencyLaw
from msgspec import structs

from fedeffect.exact.message import Message
from fedeffect.learner.planning import rounds
from fedeffect.messages.learner.problem import CODE_UNIT, Covariate
from fedeffect.messages.learner.terms import DesignColumns
from fedeffect.messages.protocol import Limits
from tests.estimation.nuisance.network import (
    checked_answer,
    make_site,
    make_sites,
    outcome_error,
    predictions,
    problem,
    remainder,
)

_RANDOM = np.random.default_rng(0)
FREQUENCIES, PHASES = _RANDOM.normal(0, 1.1, (60, 4)), _RANDOM.uniform(0, 7, (60, 1))


def process(x):
    """Nearly a Gaussian process in the first four of the six numbers."""
    return 0.17 * np.cos(FREQUENCIES @ x[:4] + PHASES).sum(axis=0)


def fitted(study, sites, answer=lambda design, name, summary: summary):
    """`answer` may change a summary, or give None for a site that is silent."""
    step = rounds.begin(study, {name: site.rows for name, site in sites.items()})
    while isinstance(step, NuisanceRound):
        request, memo = Message.decode(step.request.encode()), Message.decode(step.memo.encode())
        design = Design.of(request)
        given = {
            name: answer(design, name, checked_answer(request, name, sites[name])) for name in step.asked
        }
        step = rounds.advance(request, memo, {name: each for name, each in given.items() if each is not None})
    return step


def switched_off(shared):
    return replace(shared, message=replace(Design.of(shared.message), fourier=None).message())


@pytest.fixture(scope="module")
def sites():
    return make_sites([30_000, 30_000, 30_000, 1500], process, "identity")


@pytest.fixture(scope="module")
def shared(sites):
    return fitted(problem("identity", 1000), sites)


def test_the_features_take_out_much_of_the_bias_that_the_terms_leave(shared, sites):
    """The smallest site sends no sums for them, and gains as much."""
    assert shared.features == Design.of(shared.message).fourier.law.free == 1000
    for name in ("site 0", "site 3"):
        site = sites[name]
        with_them, without = (
            remainder(predictions(s, site).means, site) for s in (shared, switched_off(shared))
        )
        assert abs(with_them) < 0.8 * without


def test_the_metric_favours_the_numbers_that_matter(shared):
    speeds = np.square(Design.of(shared.message).fourier.frequencies).mean(axis=0)
    assert speeds[:4].min() > 10 * speeds[4:].max()


def test_a_fold_is_fitted_without_its_own_rows(shared, sites):
    design, site = Design.of(shared.message), sites["site 0"]
    request = replace(
        design, task="waves", fourier=replace(design.fourier, law=structs.replace(design.fourier.law, turn=0))
    ).message()
    labels = np.where(site.all_rows.lots % 2 == 0, 1 - site.all_rows.labels, site.all_rows.labels)
    before, after = (
        checked_answer(request, "a", s).arrays["sums"] for s in (site, site.changed(labels=labels))
    )
    assert (before[0] == after[0]).all() and (before[1] != after[1]).any()


def test_silent_and_wild_sites_cost_little(shared, sites):
    def troubled(design, name, summary):
        if design.task == "waves" and name == "site 1" and design.fourier.law.turn == 2:
            return None
        if design.task == "waves" and name == "site 2":
            return Message({}, {**summary.arrays, "sums": summary.arrays["sums"] * 1e3 + 1e4})
        return summary

    site = sites["site 0"]
    models = fitted(problem("identity", 1000), sites, troubled), switched_off(shared)
    with_them, without = (remainder(predictions(each, site).means, site) for each in models)
    assert abs(with_them) < 0.8 * without


def test_if_nobody_answers_the_terms_stand_alone(sites):
    few = {"only": sites["site 3"]}
    silent = fitted(
        problem("identity", 300), few, lambda design, _, summary: None if design.task == "waves" else summary
    )
    assert outcome_error(silent, few["only"]) == pytest.approx(
        outcome_error(switched_off(silent), few["only"]), rel=0.01
    )


@pytest.mark.parametrize("count", [301, 4000])
@pytest.mark.parametrize("link", ["logistic", "identity"])
def test_small_sites_share_each_coefficient_among_several_features(count, link):
    small = make_sites([900, 700], process, link)
    found = fitted(problem(link, count), small)
    assert found.features == count > 3 * Design.of(found.message).fourier.law.free / 2
    assert outcome_error(found, small["site 0"]) < 1.03 * outcome_error(switched_off(found), small["site 0"])


@pytest.mark.parametrize(
    "kept", [slice(6, None), slice(5, None), slice(5, 6), slice(6, 7), slice(8, None), slice(0)]
)
@pytest.mark.parametrize("count", [1, 3, 200])
def test_any_covariates_will_do(kept, count):
    site, study = make_site(4000, 0), problem(features=count)
    site, study = (
        site.changed(codes=site.all_rows.codes[kept]),
        structs.replace(study, covariates=study.covariates[kept]),
    )
    found = fitted(study, {"only": site})
    assert found.features == count or not study.covariates or count == 1
    assert outcome_error(found, site) < 0.2


def test_a_strict_site_sends_zeros(shared, sites):
    request = replace(Design.of(shared.message), task="waves").message()
    summary = checked_answer(request, "a", sites["site 0"], Limits(rows_per_entry=100))
    assert not any(array.any() for array in summary.arrays.values())


@pytest.mark.parametrize("free", [41, 10])
def test_the_closed_form_is_the_features_covariance_for_normal_inputs(free):
    correlation = np.array([[1, 0.5], [0.5, 1]])
    fourier = FourierFeatures.of(FrequencyLaw((0, 1), ((1.0, 0.0), (0.3, 0.8)), 41, free, 0), np.zeros(free))
    x = np.linalg.cholesky(correlation) @ np.random.default_rng(0).normal(size=(2, 100_000))
    codes = np.rint(CODE_UNIT * np.vstack([x.clip(-3.99, 3.99), 0 * x[0]])).astype(np.int16)
    found = np.cov(
        fourier.tied(DesignColumns([Covariate()] * 2).compile(fourier.terms).features(codes).T / 127).T
    )
    for at, block in enumerate(normal_curvature(fourier, correlation)):
        assert block == pytest.approx(found[at::2, at::2], abs=0.01 * 41 / free)
