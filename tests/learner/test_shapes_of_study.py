"""Studies of unusual shape get through every round and give sound models."""

import numpy as np
import pytest

from fedeffect.messages.learner.problem import BLANK, Covariate, Model
from fedeffect.messages.learner.regressions import Problem
from tests.learner import network
from tests.learner.network import (
    COVARIATES,
    make_sites,
    outcome_error,
    predictions,
    problem,
    share,
)


@pytest.mark.parametrize("kept", [[], [0], [6], [6, 7, 8], [0, 8]])
def test_few_covariates_of_any_kind(kept):
    sites = {n: s.changed(codes=s.whole.codes[kept]) for n, s in make_sites([2000, 1500, 30]).items()}
    study = Problem(tuple(COVARIATES[j] for j in kept), problem().models, None, 0, "ate")
    fitted = predictions(share(study, sites), sites["site 0"]).means["treatment"]
    assert fitted.mean() == pytest.approx(sites["site 0"].propensity.mean(), abs=0.03)


def test_a_blank_that_carries_risk_is_learned():
    sites = make_sites([4000, 3000])
    for name, site in sites.items():
        codes = site.whole.codes.copy()
        codes[5, codes[6] == 1], codes[6] = BLANK, 0
        sites[name] = site.changed(codes=codes)
    study = Problem(
        (*COVARIATES[:5], Covariate(blanks=True), *COVARIATES[6:]), problem().models, None, 0, "ate"
    )
    assert outcome_error(share(study, sites), sites["site 1"]) < 0.06


def test_many_followers_with_missing_labels_share_the_map():
    rng, sites = np.random.default_rng(0), make_sites([4000, 3000, 200])
    for name, site in sites.items():
        labels = np.vstack([site.whole.labels, rng.random((6, site.rows)) < site.risks[0]])
        known = rng.random(labels.shape) < np.array([1, 0.7, 1, 1, 0.9, 0.9, 0.9, 0])[:, None]
        sites[name] = site.changed(labels=labels * known, known=known)
    followers = tuple(Model(f"control {at}", "logistic") for at in range(6))
    study = Problem(COVARIATES, problem().models + followers, None, 0, "ate")
    fitted, truth = predictions(share(study, sites), sites["site 2"]).means, sites["site 2"].risks[0]
    assert all(np.corrcoef(fitted[model.name], truth)[0, 1] > 0.8 for model in followers[:5])


def test_a_bend_is_still_learned_if_the_large_sites_search_goes_unanswered():
    sites = make_sites([30_000, 500], lambda x: network.linear(x) + 0.4 * np.abs(x[2]))
    shared = share(problem(features=19), sites, silent=lambda request, site: request.stage == "propose")
    bias = network.remainder(predictions(shared, sites["site 0"]).means, sites["site 0"])
    assert abs(bias) < 0.25 / np.sqrt(30_000)
