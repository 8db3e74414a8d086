"""Intervals for some of the patients, where those vary more than a site's usual patient does."""

from itertools import product

import numpy as np
import pytest
from scipy.special import expit

from tests.worlds.wards import EXACT, known, redrawn, run

SUBGROUPS = {"flagged": "flag = 1", "others": "flag = 0"}


def hospital(kind, seed, rows=2000):
    """The treatment does nothing. What differs for the flagged patients is the `kind`."""
    random = np.random.default_rng(seed)
    age, flag = random.normal(size=rows), 1.0 * (random.random(rows) < (0.15 if kind == "overlap" else 0.08))
    odds = 0.5 * age + {"overlap": -2.6 * flag, "treated": 2.5 * flag - 2}.get(kind, 0.0)
    days = (4 + 12 * flag) * random.gamma(1.5, 1 / 1.5, rows)
    if kind == "overlap":
        days = 1.0 * (random.random(rows) < expit(0.5 * age - 1))
    return {"age": age, "flag": flag, "treated": 1.0 * (random.random(rows) < expit(odds)), "days": days}


def widths(kind, options):
    sites = {f"site_{at}": hospital(kind, at) for at in range(8)}
    outcome_type = "binary" if kind == "overlap" else "continuous"
    found = run(sites, options, covariates=["age", "flag"], subgroups=SUBGROUPS, outcome_type=outcome_type)
    estimate = found.estimate
    if kind == "treated":
        shown = [estimate.estimands.treated]
    else:
        flagged = estimate.subgroups["flagged"]
        shown = [flagged, flagged.arms.treated.outcome, *(each.difference for each in estimate.contrasts)]
    return np.array([each.high - each.low for each in shown])


@pytest.fixture(scope="module", params=["spread", "overlap", "treated"])
def by_draw(request):
    kind = request.param
    return np.array([widths(kind, redrawn(draw)) for draw in range(10)]) / widths(kind, EXACT)


def test_noise_does_not_narrow_an_interval(by_draw):
    ratios = by_draw.mean(axis=0)
    assert ratios.min() > 0.97 and ratios.max() < 2


@known("P5: the variance has noise too, and about one study in eight is outside these limits")
def test_no_draw_of_the_noise_narrows_or_doubles_an_interval():
    exact = {kind: widths(kind, EXACT) for kind in ("spread", "overlap", "treated")}
    for draw, kind in product(range(30), exact):
        ratios = widths(kind, redrawn(draw)) / exact[kind]
        assert ratios.min() > 0.97 and ratios.max() < 2
