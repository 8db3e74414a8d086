"""Public data, split into sites, against the answers on the pooled rows. docs/accuracy.md has the credits."""

import pytest

from benchmarks.accuracy import real
from fedeffect.estimation.protocol import Limits
from tests.machine import PUBLIC_DATA, needs_public_data


@needs_public_data
@pytest.mark.parametrize("name", ["rhc", "nhefs"])
def test_the_estimate_is_within_one_standard_error_of_the_reference(name):
    """Without noise, which moves it by a fifth of a standard error, one way or the other."""
    reference = real.REFERENCES[name]
    exact, noisy = (
        real.estimate_of(reference, PUBLIC_DATA, Limits(mu=mu)).effect for mu in (float("inf"), 1.0)
    )
    assert exact.estimate == pytest.approx(reference.effect, abs=reference.standard_error)
    assert noisy.estimate == pytest.approx(exact.estimate, abs=0.8 * reference.standard_error)
