"""Public data, split into sites, against the answers on the pooled rows. docs/accuracy.md has the credits."""

from pathlib import Path

import pytest

from benchmarks.accuracy import real

DATA = Path(__file__).parents[4] / "shared" / "data"


@pytest.mark.skipif(not DATA.exists(), reason="the public data sets are not here")
@pytest.mark.parametrize("name", ["rhc", "nhefs"])
def test_the_estimate_is_within_one_standard_error_of_the_reference(name, monkeypatch):
    monkeypatch.setattr(real, "REFERENCES", {name: real.REFERENCES[name]})
    estimate, distance, *_ = real.references(DATA)
    assert distance.measured < 1, estimate
