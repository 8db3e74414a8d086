"""Public data, split into sites, against the answers on the pooled rows. docs/accuracy.md has the credits."""

import pytest

from benchmarks.accuracy import real
from fedeffect.estimation.messages.protocol import Limits
from tests.machine import PUBLIC_DATA, needs_public_data


@needs_public_data
@pytest.mark.parametrize("name", ["rhc", "nhefs"])
def test_the_estimate_is_within_one_standard_error_of_the_reference(name):
    """That is without noise, whose draw moves the models as well as the sums."""
    reference = real.REFERENCES[name]
    exact, noisy = (
        real.estimate_of(reference, PUBLIC_DATA, Limits(mu=mu)).effect for mu in (float("inf"), 1.0)
    )
    assert exact.estimate == pytest.approx(reference.effect, abs=reference.standard_error)
    assert (
        noisy.low < min(reference.effect, exact.estimate) < max(reference.effect, exact.estimate) < noisy.high
    )
