"""Small coded networks whose true models are known, and the rounds run over them."""

from pathlib import Path

import numpy as np
from scipy.special import expit

from fedeffect.cohort.model_rows import LOTS, ModelRows
from fedeffect.cohort.workspace import Workspace
from fedeffect.learner.planning import pipeline
from fedeffect.learner.site.open_parts import open_part
from fedeffect.learner.site.site_fit import fit_site
from fedeffect.messages.learner.bias_rule import further_move
from fedeffect.messages.learner.problem import CODE_UNIT, Covariate, Model
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.protocol import Limits
from tests.learner.rounds import learn
from tests.learner.studies import Site

ONE_THREAD = Workspace(Path())
COVARIATES = (*[Covariate()] * 6, Covariate(2), Covariate(2), Covariate(4))


def linear(x):
    return 0.5 * x[0] - 0.4 * x[1] + 0.5 * x[6] + 0.2 * x[8]


def rule(x):
    return linear(x) + 1.2 * (x[2] > 0.3) * (x[3] < 0.6) * x[7]


def index(x):
    return linear(x) + np.abs(0.5 * (x[0] + x[2] - x[3] + x[4] + x[5])) - 1


def make_site(rows, seed, severity=linear, link="logistic"):
    rng = np.random.default_rng(seed)
    numbers = np.rint(rng.normal(rng.normal(0, 0.2), 1, (6, rows)).clip(-3.9, 3.9) * CODE_UNIT)
    levels = [rng.random(rows) < 0.3, rng.random(rows) < 0.5, rng.integers(0, 4, rows)]
    sick = severity(np.vstack([numbers / CODE_UNIT, levels]))
    propensity = expit(0.8 * sick + rng.normal(-0.5, 0.3))
    treated, means = rng.random(rows) < propensity, np.array([sick - 1, sick - 1.3])
    means = expit(means) if link == "logistic" else means / 1.3
    mean = np.where(treated, means[1], means[0])
    outcome = rng.random(rows) < mean if link == "logistic" else rng.normal(mean, 0.7)
    codes, labels = np.vstack([numbers, levels]).astype(np.int16), np.array([treated, outcome], float)
    lots = rng.integers(0, LOTS, rows).astype(np.uint8)
    return Site(
        ModelRows(codes, treated, labels, np.ones((2, rows), bool), lots, np.ones(rows, bool)),
        propensity,
        means,
        ONE_THREAD,
    )


def make_sites(sizes, severity=linear, link="logistic"):
    return {f"site {at}": make_site(rows, at, severity, link) for at, rows in enumerate(sizes)}


def problem(link="logistic", features=None):
    models = Model("treatment", "logistic", guides=True), Model("outcome", link, by_arm=True, guides=True)
    return Problem(COVARIATES, models, features, 0, "ate")


def spoken(request, site, limits=None):
    """A speaker's open part, which must have the request's shapes and keep within the limits."""
    limits = limits or Limits()
    draft = open_part(request, request.speakers[0], site, limits)
    assert {k: (a.dtype.name, a.shape) for k, a in draft.summary.arrays.items()} == request.open_shapes
    assert all(np.all(np.asarray(cells) >= limits.min_cell) for cells in draft.cells.values())
    assert all(part.entries * limits.rows_per_entry <= part.behind for part in draft.parts)
    return draft.summary


def call_for_proposals(study):
    return pipeline.begin(study, {"only": 10**5}).request


def share(study, sites, limits=None, silent=lambda request, site: False):
    def reply(request, site, vector):
        return None if silent(request, site) else vector

    return learn(study, sites, limits or Limits(), reply).models


def predictions(shared, site):
    return fit_site(shared, site).predict(site.whole)


def allowance(shared, sites):
    evidence = np.hstack([predictions(shared, site).evidence for site in sites.values()])
    return further_move(evidence.mean(axis=1), np.zeros(1))


def outcome_error(shared, site):
    return np.sqrt(np.mean((predictions(shared, site).means["outcome"] - site.risks) ** 2))


def remainder(means, site):
    """The bias of the doubly robust score, given the fitted models."""
    propensity, (control, treated) = means["treatment"], site.risks - means["outcome"]
    return np.mean((site.propensity - propensity) * (treated / propensity + control / (1 - propensity)))
