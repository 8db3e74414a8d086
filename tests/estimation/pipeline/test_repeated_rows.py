"""Rows that repeat a patient add nothing, so they must cost nothing."""

import numpy as np
import pytest

from tests.estimation.pipeline.wards import BINARY, EXACT, rows_of, run, wards


@pytest.mark.parametrize("outcome", [BINARY, {}], ids=["binary", "continuous"])
def test_six_copies_of_each_patient_give_the_answer_of_one(outcome):
    sites = {name: each | {"patient_id": np.arange(1200)} for name, each in wards(1200, 1200, 1200).items()}
    copied = {name: rows_of(each, np.arange(6 * 1200) // 6) for name, each in sites.items()}
    once, often = (run(tables, EXACT, features=None, **outcome).estimate for tables in (sites, copied))
    assert 0.9 < often.standard_error / once.standard_error < 1.15
    assert abs(often.effect.estimate - once.effect.estimate) < 0.7 * once.standard_error
