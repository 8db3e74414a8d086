"""A cumulative risk never falls, as it did in the case risk_curve_falls."""

from itertools import pairwise

import numpy as np
import pytest

from fedeffect.exact.monotone import rising_to_last
from tests.worlds.wards import run, wards


def test_a_level_risk_has_a_curve_that_never_falls_and_ends_at_the_arms_risk():
    sites = wards(*[650] * 4)
    for own in sites.values():
        own["time"] = np.where(own["died"], 1 + np.arange(650) % 90, 400.0)
    found = run(sites, outcome="died", outcome_type="survival", follow_up={"time": "time", "horizon": 365})
    curve, arms = found.estimate.survival.curve, found.estimate.arms
    for arm in ("treated", "control"):
        risks = [getattr(point, arm) for point in curve]
        assert risks[-1] == getattr(arms, arm).outcome
        assert all(risk.low < risk.estimate < risk.high for risk in risks)
        assert all(
            a.estimate <= b.estimate and a.low <= b.low and a.high <= b.high for a, b in pairwise(risks)
        )
    for point in curve:
        assert point.difference.estimate == pytest.approx(point.treated.estimate - point.control.estimate)


def test_an_imprecise_last_value_does_not_drag_precise_earlier_ones_down():
    fitted = rising_to_last(np.array([0.1, 0.21, 0.19, 0.05]), np.array([1e-6, 1e-6, 3e-6, 1e-2]))
    assert fitted == pytest.approx([0.1, 0.205, 0.205, 0.205], abs=1e-3)
