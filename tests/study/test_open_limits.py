"""Limits that are still applied too late."""

import numpy as np
import pytest

from fedeffect.study.model import StudyError
from tests.worlds.wards import run, wards


def test_a_study_that_is_too_wide_is_refused_before_any_site_works():
    sites, random, rounds = wards(4000), np.random.default_rng(0), []
    names, levels = [f"code_{at}" for at in range(150)], np.array([f"k{at}" for at in range(20)], object)
    sites["site_0"] |= {name: random.choice(levels, 4000) for name in names}

    def noting(ask, asked, *rest):
        rounds.append(asked)
        return map(ask, asked, *rest)

    with pytest.raises(StudyError, match="can have at most"):
        run(sites, {"mapper": noting}, covariates=names)
    assert not rounds
