"""A check's verdict and a warning's words agree with the numbers beside them."""

from dataclasses import replace

import pytest

from fedeffect.combining.estimate.types import Site
from fedeffect.combining.totals import diagnostics
from fedeffect.combining.totals.warnings import missing
from tests.combining.studies import patients, run


@pytest.mark.parametrize(("errors", "verdict"), [(1.5, "pass"), (7, "fail"), (-7, "fail")])
def test_an_allowance_of_many_standard_errors_fails_however_clear_the_effect(monkeypatch, errors, verdict):
    checks = diagnostics.diagnostics

    def with_bias(reading):
        return checks(replace(reading, model_bias=errors * reading.headline.standard_error))

    monkeypatch.setattr(diagnostics, "diagnostics", with_bias)
    estimate = run([patients(0, 2000, shift=2.0)]).estimate
    (check,) = (each for each in estimate.diagnostics if each.name == "model_bias")
    assert estimate.effect.estimate > 30 * estimate.standard_error
    assert (check.value, check.verdict) == (pytest.approx(abs(errors)), verdict)
    assert (check.sentence in estimate.warnings) == (verdict == "fail")


@pytest.mark.parametrize(
    ("left_out", "words"), [(0, "patients only."), (11, " over 99.99% of all;"), (250_000, " 80% of all;")]
)
def test_some_of_the_sites_are_never_said_to_hold_all_the_patients(left_out, words):
    sites = [Site("county", "included"), Site("valley", "not_estimable", expected_rows=left_out)]
    (warning,) = missing(1_000_000, sites)
    assert words in warning and "100%" not in warning
