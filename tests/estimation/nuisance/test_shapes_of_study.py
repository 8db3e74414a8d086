"""Studies of unusual shape get through every round and give sound models."""

from dataclasses import replace

import numpy as np
import pytest
from fedeffect.messages.learner.design import Design

from fedeffect.messages.learner.problem import BLANK, Covariate, Model, NuisanceProblem
from fedeffect.messages.protocol import Limits
from tests.estimation.nuisance import network
from tests.estimation.nuisance.network import (
    COVARIATES,
    make_sites,
    outcome_error,
    predictions,
    problem,
    share,
)


@pytest.mark.parametrize("kept", [[], [0], [6], [6, 7, 8], [0, 8]])
def test_few_covariates_of_any_kind(kept):
    sites = {n: s.changed(codes=s.all_rows.codes[kept]) for n, s in make_sites([2000, 1500, 30]).items()}
    study = NuisanceProblem(tuple(COVARIATES[j] for j in kept), problem().models, None, 0)
    fitted = predictions(share(study, sites), sites["site 0"]).means["treatment"]
    assert fitted.mean() == pytest.approx(sites["site 0"].propensity.mean(), abs=0.03)


def test_a_blank_that_carries_risk_is_learned():
    sites = make_sites([4000, 3000])
    for name, site in sites.items():
        codes = site.all_rows.codes.copy()
        codes[5, codes[6] == 1], codes[6] = BLANK, 0
        sites[name] = site.changed(codes=codes)
    study = NuisanceProblem(
        (*COVARIATES[:5], Covariate(blanks=True), *COVARIATES[6:]), problem().models, None, 0
    )
    assert outcome_error(share(study, sites), sites["site 1"]) < 0.06


def test_many_followers_with_missing_labels_share_the_map():
    rng, sites = np.random.default_rng(0), make_sites([4000, 3000, 200])
    for name, site in sites.items():
        labels = np.vstack([site.all_rows.labels, rng.random((6, site.rows)) < site.means[0]])
        known = rng.random(labels.shape) < np.array([1, 0.7, 1, 1, 0.9, 0.9, 0.9, 0])[:, None]
        sites[name] = site.changed(labels=labels * known, known=known)
    followers = tuple(Model(f"control {at}", "logistic") for at in range(6))
    study = NuisanceProblem(COVARIATES, problem().models + followers, None, 0)
    fitted, truth = predictions(share(study, sites), sites["site 2"]).means, sites["site 2"].means[0]
    assert all(np.corrcoef(fitted[model.name], truth)[0, 1] > 0.8 for model in followers[:5])


def test_stricter_sites_are_asked_again_for_fewer_terms():
    sites = make_sites([3000, 3000, 3000])
    usual, strict = (
        Design.of(share(problem(), sites, limits=Limits(rows_per_entry=r)).message) for r in (3, 20)
    )
    assert 0 < strict.width < usual.width
    assert strict.candidates.any()


def test_the_allowance_widens_if_the_search_went_unanswered():
    sites = make_sites([30_000, 500], lambda x: network.linear(x) + 0.4 * np.abs(x[2]))
    shared = share(problem(features=19), sites, silent=lambda number, name: number == 0)
    assert Design.of(shared.message).reach == 0
    searched = replace(Design.of(shared.message), reach=30_000).message()
    blind, seeing = (network.allowance(m, sites["site 0"]) for m in (shared.message, searched))
    assert blind > 5 * seeing > 0
