"""A covariate whose values mean other things at each hospital."""

import numpy as np
import pytest

from fedeffect.exact.random import Stream
from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study
from tests.worlds.wards import redrawn, tables

STUDY = {"treatment": "treated", "outcome": "died", "outcome_type": "binary", "covariates": ["ward"]}


def hospital(at, rows=3000):
    """The treatment does nothing. A third of the wards, and others at each hospital, have the sickest."""
    place, choice, fate = Stream(f"own wards {at}").uniform((3, rows))
    ward = (12 * place).astype(int)
    is_sick = ward % 3 == at
    return {
        "ward": np.char.add("ward ", ward.astype(str)),
        "treated": 1.0 * (choice < 0.25 + 0.4 * is_sick),
        "died": 1.0 * (fate < 0.15 + 0.2 * is_sick),
    }


@pytest.mark.parametrize("design", [{}, {"matching": {"strata": 10}}, {"matching": {"ratio": 1}}])
def test_wards_that_are_named_alike_at_each_hospital_are_adjusted_for(design):
    sites = tables({f"h{at}": hospital(at) for at in range(3)})
    runs = (run_study(parse_study(STUDY | design), sites, **redrawn(draw)) for draw in range(7))
    effect = np.mean([run.estimate.effect.estimate for run in runs])
    assert abs(effect) < 0.03  # unadjusted it is 0.075, and stratified by the true wards 0.01
