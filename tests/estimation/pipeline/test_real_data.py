"""Public data, split into sites, against the answers on the pooled rows. docs/accuracy.md has the credits."""

import pytest

from benchmarks.accuracy import real
from tests.machine import PUBLIC_DATA, needs_public_data


@needs_public_data
@pytest.mark.parametrize("name", ["rhc", "nhefs"])
def test_the_estimate_is_within_one_standard_error_of_the_reference(name, monkeypatch):
    monkeypatch.setattr(real, "REFERENCES", {name: real.REFERENCES[name]})
    estimate, distance, *_ = real.references(PUBLIC_DATA)
    assert distance.measured < 1, estimate
