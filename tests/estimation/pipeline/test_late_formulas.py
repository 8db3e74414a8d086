"""A formula that is blank only at a site which missed the planning."""

import pytest

from tests.estimation.pipeline.test_lacking import network, study
from tests.estimation.pipeline.wards import entry


@pytest.mark.parametrize("formula", ["ln(creatinine)", "urea / creatinine", "sqrt(creatinine - 0.01)"])
def test_the_late_site_counts(formula):
    sites = network([], count=3, rows=2000)
    sites["site_2"]["creatinine"][:100] = 0
    changes = {"derived": {"made": formula, "twice": "2 * made"}, "covariates": ["age", "twice"]}
    assert entry(study(sites, late=["site_2"], **changes).estimate, "site_2").status == "included"
