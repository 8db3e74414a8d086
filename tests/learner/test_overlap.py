"""A barred kind of patient widens a small study's interval, and a tail that is merely thin does not."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

STUDY = {"treatment": "t", "outcome": "y", "outcome_type": "binary", "covariates": ["age", "egfr"]}


def width(seed, propensity):
    rng = np.random.default_rng(seed)
    columns = {"age": rng.normal(65, 15, 3000).round(), "egfr": 1.0 * rng.integers(10, 111, 3000)}
    columns["t"] = 1.0 * (rng.random(3000) < propensity(**columns))
    columns["y"] = 1.0 * (rng.random(3000) < 0.15 + 0.1 * expit((columns["age"] - 65) / 10))
    tables = {f"site_{at}": MemoryTable.of({n: c[at::6] for n, c in columns.items()}) for at in range(6)}
    effect = run_study(parse_study(STUDY | {"estimand": "ate"}).question(), tables).estimate.effect
    return effect.high - effect.low


def test_a_barred_band_widens_the_interval():
    """The outside case contraindication_at_small_sites. In about one draw of 20, a sine blurs the band."""
    widths = [
        width(seed, lambda age, egfr: (abs(egfr - 53) > 9) * expit((age - 65) / 30)) for seed in range(16)
    ]
    assert sum(each > 0.25 for each in widths) >= 14


@pytest.mark.parametrize("seed", range(3))
def test_a_thin_tail_does_not(seed):
    assert width(seed, lambda age, egfr: expit((age - 70) / 10)) < 0.15
