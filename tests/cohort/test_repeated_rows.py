"""Rows that repeat a patient add nothing, so they must cost nothing."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.disclosure.sealing.totals import totals_of
from tests.worlds.wards import BINARY, EXACT, redrawn, rows_of, run, ward, wards


@pytest.mark.parametrize("outcome", [BINARY, {}], ids=["binary", "continuous"])
def test_six_copies_of_each_patient_give_the_answer_of_one(outcome):
    sites = {name: each | {"patient_id": np.arange(1200)} for name, each in wards(1200, 1200, 1200).items()}
    copied = {name: rows_of(each, np.arange(6 * 1200) // 6) for name, each in sites.items()}
    once, often = (run(tables, EXACT, features=None, **outcome).estimate for tables in (sites, copied))
    assert 0.9 < often.standard_error / once.standard_error < 1.15
    assert abs(often.effect.estimate - once.effect.estimate) < 0.7 * once.standard_error


def visits(patients, rows_each):
    columns = rows_of(
        ward(patients, 0) | {"patient_id": np.arange(patients)}, np.arange(patients).repeat(rows_each)
    )
    risk = expit(columns["risk"] - 1 - 0.8 * columns["treated"])
    return columns | {"died": (np.random.default_rng(1).random(len(risk)) < risk) * 1.0, "chance": risk}


def test_twenty_rows_a_patient_get_no_more_noise_than_they_need():
    def error(rows_each):
        sites = {"unit": visits(1000, rows_each)}
        return np.mean([run(sites, redrawn(draw), **BINARY).estimate.standard_error for draw in range(10)])

    assert error(20) < 1.5 * error(14)


def test_an_outcome_that_is_seldom_recorded_gets_no_more_noise_than_it_needs():
    def error(share):
        columns = ward(40_000, 0)
        columns["died"][round(share * 40_000) :] = np.nan
        return run({"site": columns}, **BINARY).estimate.standard_error

    assert error(0.05) < 1.5 * error(0.075)


@pytest.mark.parametrize("rows_each", [1, 4])
def test_the_sensitivity_analysis_has_the_outcomes_own_residual_variance(rows_each):
    columns = visits(5000, rows_each)
    finished = run({"site": columns}, **BINARY)
    (total,) = totals_of(finished.request, finished.summaries, finished.opening)
    assert total.sums["errors"][1] / finished.estimate.rows == pytest.approx(
        np.mean(columns["chance"] * (1 - columns["chance"])), rel=0.06
    )


def test_table_ones_margins_allow_for_a_sample_of_whole_patients():
    random, labs = np.random.default_rng(0), [f"lab_{at}" for at in range(10)]
    columns = ward(20_000, 0) | {lab: random.normal(100, 10, 20_000) for lab in labs}
    columns = rows_of(
        columns | {"patient_id": np.arange(20_000)},
        np.arange(20_000).repeat(random.geometric(1 / 10, 20_000)),
    )
    lines = run({"site": columns}, **BINARY, covariates=labs).estimate.table_one.lines
    outside = [
        abs(figure.value - columns[line.covariate][columns["treated"] == arm].mean()) > figure.margin
        for line in lines
        for arm, figure in enumerate((line.before.control, line.before.treated))
    ]
    assert sum(outside) <= 3
