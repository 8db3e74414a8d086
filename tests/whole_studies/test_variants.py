"""Each variant of a series gets the estimate of its own cohort and horizon."""

import numpy as np
import pytest

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.series import parse_series
from tests.worlds import wards


def test_a_narrower_cohort_gets_its_own_effect():
    def hospital(seed, rows=8000):
        draw = np.random.default_rng(seed)
        age, x = draw.uniform(20, 90, rows), draw.normal(size=rows)
        t = draw.random(rows) < 1 / (1 + np.exp(1 - np.abs(x) - (age - 55) / 30))
        y = np.abs(x) + age / 20 + t * np.where(age >= 65, 1.0, -1.0) + draw.normal(size=rows)
        return MemoryTable.of({"age": age, "x": x, "t": t, "y": y})

    study = {"treatment": "t", "outcome": "y", "outcome_type": "continuous", "covariates": ["age", "x"]}
    _, older = parse_series(study | {"modifiers": ["age"], "variants": {"older": {"restrict": "age >= 65"}}})
    estimate = run_study(older.study, {f"s{seed}": hospital(seed) for seed in range(3)}).estimate
    assert estimate.effect.low < 1 < estimate.effect.high
    assert estimate.rows == pytest.approx(24_000 * 25 / 70, rel=0.03)
    assert min(point.value for point in estimate.modifiers["age"]) >= 65


def test_a_small_variant_is_adjusted_for_what_confounds_it_alone():
    def hospital(seed, rows=280):
        draw = np.random.default_rng(seed)
        icu, measures = draw.random(rows) < 0.3, draw.normal(size=(8, rows))
        acuity = icu * measures.sum(axis=0) / 3
        t = draw.random(rows) < 1 / (1 + np.exp(-acuity))
        columns = {"icu": 1.0 * icu, "t": t, "y": acuity + draw.normal(size=rows)}
        return MemoryTable.of(columns | {f"m{at}": values for at, values in enumerate(measures)})

    study = {"treatment": "t", "outcome": "y", "outcome_type": "continuous"}
    study |= {"covariates": ["icu", *(f"m{at}" for at in range(8))], "modifiers": ["m0"]}
    _, in_icu = parse_series(study | {"variants": {"icu": {"restrict": "icu = 1"}}})
    run = run_study(in_icu.study, {f"s{seed}": hospital(seed) for seed in range(30)})
    assert abs(run.estimate.effect.estimate) < 3 * run.estimate.standard_error


def test_noise_multiplies_the_variance_of_the_totals_noise():
    sites = wards.wards(300, 300)

    def spread(**changes):
        runs = (wards.run(sites, wards.redrawn(draw), covariates=[], **changes) for draw in range(40))
        return np.std([run.estimate.effect.estimate for run in runs])

    assert 1.4 < spread(noise=4) / spread() < 2.9


def test_an_earlier_horizon_gets_its_own_risk():
    def followed(seed, rows=6000):
        draw = np.random.default_rng(seed)
        x = draw.choice([0.0, 1.0], rows)
        t = draw.random(rows) < 0.3 + 0.4 * x
        event, left = draw.exponential(200 / (1 + 2 * x) * (1 + t)), draw.exponential(300, rows)
        start = np.datetime64("2024-01-01") + draw.integers(0, 99, rows)
        dates = {"start": start, "event_on": start + (event * 86_400).astype("m8[s]")}
        dates["left_on"] = start + (left * 86_400).astype("m8[s]")
        dates["event_on"][event > left] = np.datetime64("NaT")
        return MemoryTable.of({"patient_id": np.arange(rows), "x": x, "t": t} | dates)

    study = {
        "treatment": "t",
        "outcome": "event_on IS NOT NULL",
        "outcome_type": "survival",
        "covariates": ["x"],
    }
    study |= {
        "follow_up": {"time": "days", "horizon": 90},
        "derived": {"days": "LEAST(event_on, left_on) - start"},
    }
    tables = {f"s{seed}": followed(seed) for seed in range(3)}
    series = parse_series(study | {"variants": {"early": {"follow_up": {"horizon": 30}}}})
    main, early = (run_study(member.study, tables) for member in series)
    for run, days in ((main, 90), (early, 30)):
        truth = np.mean([np.exp(-days * rate / 200) - np.exp(-days * rate / 400) for rate in (1, 3)])
        assert run.estimate.effect.estimate == pytest.approx(truth, abs=3 * run.estimate.standard_error)
