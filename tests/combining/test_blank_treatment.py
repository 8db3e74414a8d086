"""Patients whose treatment is blank are in no figure, and the result says so where they are many."""

import numpy as np

from tests.worlds.wards import run, wards


def test_a_site_whose_treatment_is_mostly_blank_is_named():
    sites = wards(3000, 3000, 3000)
    assert not any("treatment is blank" in warning for warning in run(sites).estimate.warnings)
    sites["site_1"]["treated"][150:] = np.nan
    found = run(sites).estimate
    assert "No patients are left out" not in found.whole_network_assumes
    (warning,) = (each for each in found.warnings if "treatment is blank" in each)
    assert "'site_1'" in warning and "'site_0'" not in warning
