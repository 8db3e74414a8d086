"""A count of days may be several times as large at one hospital, but no smaller unit is so near a day."""

import numpy as np
import pytest

from tests.cohort.vetting.test_coding import refused
from tests.worlds.wards import run, wards


def with_stays(mean, unit=1.0):
    """The usual mean stay is 4.5 days. `mean` and `unit` are those of the first site."""
    sites, random = wards(*[3000] * 4), np.random.default_rng(0)
    for at, site in enumerate(sites.values()):
        days = (4.5 if at else mean) * np.exp(0.2 * (site["risk"] - site["risk"].mean()))
        site["days"] = (1.0 + random.negative_binomial(3, 3 / (3 + days))) * (1.0 if at else unit)
    return sites


def test_a_rehabilitation_hospital_stays_in():
    assert not refused(run(with_stays(21.0)).estimate)


@pytest.mark.parametrize("unit", [24.0, 7.0, 1 / 7])
def test_another_unit_of_time_is_refused(unit):
    assert [*refused(run(with_stays(4.5, unit)).estimate)] == ["site_0"]


def test_another_currency_is_refused():
    sites = with_stays(4.5, 4.5)
    for site in sites.values():
        site["days"] = site["days"] * 300
    assert [*refused(run(sites).estimate)] == ["site_0"]
