"""Public data, split into sites, against the answers on the pooled rows. docs/accuracy.md has the credits."""

from functools import cache

import pandas as pd
import pytest

from benchmarks.accuracy import real
from fedeffect.messages.protocol import Limits
from tests.machine import PUBLIC_DATA, needs_public_data
from tests.worlds.wards import covers, known, redrawn

BOOSTED = {"rhc": -0.79}
"""By AIPW on the pooled rows, with LightGBM and five folds: journal/bugs/small-study-ward-rule.md."""


@cache
def with_noise(name):
    return real.estimate_of(real.REFERENCES[name], PUBLIC_DATA).effect


@needs_public_data
def test_without_noise_the_stroke_trial_has_every_country_with_eleven_in_each_arm_and_is_narrow():
    reference = real.REFERENCES["ist"]
    found = real.estimate_of(reference, PUBLIC_DATA, Limits(mu=float("inf")))
    assert len(found.transfer.sites) == 34
    assert found.effect.estimate == pytest.approx(reference.effect, abs=reference.standard_error)
    assert found.effect.high - found.effect.low < 1.3 * 3.92 * reference.standard_error


@needs_public_data
@pytest.mark.parametrize("name", ["rhc", "nhefs"])
def test_the_estimate_is_within_one_standard_error_of_the_reference(name):
    """That is without noise, whose draw moves the models as well as the sums.

    RHC's published figure comes from linear models, so it is set beside boosted ones on the pooled rows.
    """
    reference = real.REFERENCES[name]
    exact = real.estimate_of(reference, PUBLIC_DATA, Limits(mu=float("inf"))).effect
    noisy = with_noise(name)
    expected = BOOSTED.get(name, reference.effect)
    assert exact.estimate == pytest.approx(expected, abs=reference.standard_error)
    assert noisy.low < min(expected, exact.estimate) < max(expected, exact.estimate) < noisy.high


@needs_public_data
@known("P18: it is at the very end of the interval in about half of the draws")
def test_the_interval_for_catheterisation_holds_the_published_figure():
    reference = real.REFERENCES["rhc"]
    for draw in range(30):
        found = real.estimate_of(reference, PUBLIC_DATA, redrawn(draw)["limits"])
        assert all(
            covers(found.effect, reference.effect + side * reference.standard_error / 2) for side in (-1, 1)
        )


@needs_public_data
@known("P43: in some draws the model finds half of the treated, with too few controls to tell from none")
def test_no_draw_of_the_noise_doubles_the_interval_for_the_rotterdam_data():
    covariates = ["age", "meno", "size", "grade", "nodes", "pgr", "er", "chemo", "year"]
    study = {"treatment": "hormon", "outcome": "status", "outcome_type": "binary", "estimand": "att"}
    rows = pd.read_csv(PUBLIC_DATA / "rotterdam" / "rotterdam.csv.gz")
    widths = []
    for draw in range(40):
        sites = (rows[at::4] for at in range(4))
        effect = real._run(study | {"covariates": covariates}, sites, **redrawn(draw)).estimate.effect
        widths.append(effect.high - effect.low)
        assert max(widths) < 2 * min(widths)


@needs_public_data
@known("P56: from 1991, nearly all post-menopausal women with positive nodes were treated")
def test_the_weights_balance_the_rotterdam_data():
    """The case `rotterdam_weights_do_not_balance`. A pooled logistic model with splines leaves under 0.3."""
    covariates = ["age", "meno", "size", "grade", "nodes", "pgr", "er", "chemo", "year"]
    study = {"treatment": "hormon", "outcome": "status", "outcome_type": "survival", "estimand": "att"}
    study |= {"covariates": covariates, "follow_up": {"time": "dtime", "horizon": 1826}}
    rows = pd.read_csv(PUBLIC_DATA / "rotterdam" / "rotterdam.csv.gz")
    for draw in range(10):
        estimate = real._run(study, (rows[at::4] for at in range(4)), **redrawn(draw)).estimate
        assert max(abs(line.after or 0) for line in estimate.balance) <= 0.3
