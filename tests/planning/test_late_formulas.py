"""Values that a formula or the dictionary gives only at a site which missed the planning."""

import numpy as np
import pytest

from tests.combining.judging.test_lacking import network, study
from tests.worlds.declaring import declaring
from tests.worlds.wards import BINARY, entry, run


@pytest.mark.parametrize("formula", ["ln(creatinine)", "urea / creatinine", "sqrt(creatinine - 0.01)"])
def test_the_late_site_counts(formula):
    sites = network([], count=3, rows=2000)
    sites["site_2"]["creatinine"][:100] = 0
    changes = {"derived": {"made": formula, "twice": "2 * made"}, "covariates": ["age", "twice"]}
    assert entry(study(sites, late=["site_2"], **changes).estimate, "site_2").status == "included"


def test_so_does_one_with_numbers_of_its_own_in_a_declared_category():
    sites = network([], count=3, rows=2000)
    for own, wards in zip(sites.values(), (3, 3, 5), strict=True):
        own["ward"] = 10.0 * (1 + np.arange(2000) % wards)
    options = declaring('columns.ward.type = "category"') | {"late": ["site_2"]}
    finished = run(sites, options, **BINARY | {"covariates": ["age", "ward"]})
    assert entry(finished.estimate, "site_2").status == "included"
