"""Bends and the constant, which come after a fit and must not undo it."""

import numpy as np
import pytest
from fedeffect.learner.site.constant import or_constant
from scipy.special import expit

from fedeffect.learner.site import bends
from fedeffect.learner.site.fit_sample import FitSample
from fedeffect.learner.site.likelihood import Likelihood
from fedeffect.messages.learner.terms import DesignColumns
from tests.estimation.nuisance.network import COVARIATES, make_site, problem


@pytest.mark.parametrize("seed", range(40))
def test_a_bend_keeps_the_order_and_the_fit_of_calibrated_clusters(seed):
    random, rows = np.random.default_rng(seed), np.zeros(len(bends._GRID))
    for centre in [*random.uniform(-15, 15, random.integers(1, 4)), random.normal()]:
        places = random.normal(centre, random.choice([0.01, 0.3, 2]), int(10 ** random.uniform(3.5, 5.5)))
        rows += np.bincount(bends._bins(places.clip(-16, 16)), minlength=len(rows))
    events = random.binomial(rows.astype(int), expit(bends._GRID))
    lifted = bends._GRID + bends._lift(rows, events)
    assert (np.diff(lifted) > -1e-9).all()
    assert bends._loss(rows, events, lifted) < bends._loss(rows, events, bends._GRID) + 7


def test_a_model_that_loses_to_a_constant_is_replaced_by_it_and_a_sound_one_is_kept():
    site, columns = make_site(3000, 0), DesignColumns(COVARIATES)
    fmap = columns.compile([(), (columns.linear(0),)])
    likelihood = Likelihood(FitSample(site, (0, 1), 3000, 2, 0), problem().models, fmap)
    given = np.array([[0.0, 1.0], [-0.5, -4.0]])
    kept, _ = or_constant(likelihood, given, [None, None])
    assert (kept[0] == given[0]).all()
    assert kept[1, 1] == 0
    assert expit(kept[1, 0]) == pytest.approx(site.all_rows.labels[1].mean(), abs=0.03)
