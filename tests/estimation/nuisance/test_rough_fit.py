"""The first pooled fit rests on few rows and a rounded curvature, and the exact step mends it."""

import numpy as np
from fedeffect.disclosure.pooled_gradient import GradientNoise
from fedeffect.messages.learner.design import Design

from fedeffect.learner.planning import pooling
from fedeffect.learner.site import map_and_fit
from fedeffect.messages.learner import packed_curvature
from fedeffect.messages.learner.quadratic import MAIN, Prior
from tests.estimation.nuisance.network import make_sites, problem, rule, share


def test_a_large_factor_in_eight_bits_gives_nearly_the_same_newton_step():
    random = np.random.default_rng(0)
    terms = random.normal(size=(400, 4000)) * random.uniform(0.01, 1, (400, 1)) + 0.1 * random.normal(
        size=4000
    )
    curvature, step = terms @ terms.T, random.normal(size=400)
    sent = packed_curvature.narrow(
        np.linalg.cholesky(curvature), packed_curvature.kind(packed_curvature.entries(400))
    )
    assert sent[0].itemsize == 1
    error = np.linalg.solve(packed_curvature.square(*sent), curvature @ step) - step
    assert error @ curvature @ error < 0.02 * step @ curvature @ step


def test_the_step_makes_up_for_the_rows_that_the_first_fit_left_out(monkeypatch):
    sites = make_sites([60_000] * 3, rule)
    whole = Design.of(share(problem(features=20), sites).message)
    monkeypatch.setattr(map_and_fit, "ROUGH_ROWS", 16_384)
    rough = Design.of(share(problem(features=20), sites).message)
    assert (len(whole.candidates), len(rough.candidates)) == (2, 1)
    mended, between_folds = rough.candidates[0] - whole.candidates[0], np.diff(whole.candidates[0], axis=0)
    assert np.std(mended) < np.std(between_folds) / 4


def test_a_pull_along_terms_that_the_curvature_cannot_tell_apart_does_not_run_away():
    """Two flags and a rule are the same in the curvature's rows, but not quite in the score's."""
    random = np.random.default_rng(0)
    terms = random.normal(size=(60, 2000))
    terms[1] = terms[2] = terms[0]
    curvature, truth = 100 * terms @ terms.T, 0.1 * random.normal(size=60)
    target = curvature @ truth + np.r_[30, -15, -15, np.zeros(57)]
    prior = Prior(np.r_[MAIN + 1, MAIN, MAIN, [MAIN + 1] * 57], np.r_[0.25, 0.04, 0.04, [0.25] * 57])
    pool, noise = pooling.Expansion(curvature, target[None], 2e5), GradientNoise("", 0.0, 2, 1.0)
    assert np.abs(pooling.minimise(pool, prior, 10**6, noise)).max() < 5  # it was 150,000
