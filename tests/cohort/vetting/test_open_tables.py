"""Known faults of tables that still pass, and sound tables that are still questioned."""

import numpy as np

from tests.combining.judging.test_same_patients import told
from tests.worlds.wards import BINARY, known, rows_of, run, ward, wards


@known("W27: only whole copies of a table are found")
def test_patients_whom_two_hospitals_share_are_noticed():
    region = ward(12_000, 0)
    sites = {"north": rows_of(region, slice(8000)), "south": rows_of(region, slice(4000, None))}
    assert told(run(sites, **BINARY).estimate)


@known("W49: a small table's signs drown in noise")
def test_a_small_table_at_two_sites_is_noticed():
    assert told(run(dict.fromkeys(["north", "south"], ward(300, 0)), **BINARY).estimate)


@known("P31: a site counts only at its rows with a treatment")
def test_patients_with_a_blank_treatment_count_against_coverage():
    sites = wards(1000, 1000, 1000)
    sites["site_1"]["treated"][150:] = np.nan
    site = run(sites).estimate.sites[1]
    assert (site.expected_rows or site.rows) > 900
