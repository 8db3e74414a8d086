"""What the check on negative controls says: the cases empty_controls_pass and
control_warning_quotes_other_figure."""

import numpy as np
import pytest
from scipy.special import expit

from tests.worlds.wards import BINARY, check, run, wards

CONTROLS = [f"control_{letter}" for letter in "abcdef"]


def with_controls(risks):
    sites, random = wards(3000, 3000), np.random.default_rng(0)
    for own in sites.values():
        own |= {name: 1.0 * (random.random(3000) < risk) for name, risk in zip(CONTROLS, risks, strict=True)}
    return run(sites, negative_controls=CONTROLS, **BINARY).estimate


@pytest.mark.parametrize("risk", [0, 1])
def test_controls_that_nobody_has_or_everyone_neither_pass_nor_calibrate(risk):
    found = with_controls([risk] * 6)
    assert check(found, "negative_controls").verdict == "not_evaluated"
    assert found.sensitivity.calibrated is None
    assert any(all(name in warning for name in CONTROLS) for warning in found.warnings)


@pytest.mark.parametrize(("common", "calibrates"), [(4, False), (5, True)])
def test_only_the_controls_that_patients_have_are_counted(common, calibrates):
    found = with_controls([0.1] * common + [0] * (6 - common))
    assert f"of {common} negative controls" in check(found, "negative_controls").sentence
    assert bool(found.sensitivity.calibrated) == calibrates


def test_the_warning_quotes_the_controls_own_figure_though_some_sites_lack_a_covariate():
    sites, random = wards(*[10_000] * 5), np.random.default_rng(0)
    for at, own in enumerate(sites.values()):
        frail, injury = random.random(10_000) < 0.4, random.normal(size=10_000) * (at < 3)
        own["treated"] = 1.0 * (random.random(10_000) < expit(0.7 * injury + frail - 0.4))
        own["sprain"] = 1.0 * (random.random(10_000) < 0.03 + 0.1 * frail + 0.2 * expit(2 * injury))
        own["died"] = 1.0 * (random.random(10_000) < 0.3 * expit(own["risk"]))
        own |= {"troponin": 20 + 4 * injury} if at < 3 else {}
    found = run(sites, covariates=["age", "troponin"], negative_controls=["sprain"], **BINARY).estimate
    assert f"sprain ({found.negative_controls['sprain'].estimate:+.2g})" in " ".join(found.warnings)
