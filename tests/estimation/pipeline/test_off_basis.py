"""Profile intervals when the effect has ripples that no term of the basis follows."""

from functools import cache
from unittest.mock import patch

import numpy as np
import pytest

from fedeffect.combining.estimate.assemble import predict
from fedeffect.exact.message import Message
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import BadSummary
from fedeffect.messages.summaries import check_summary
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

STUDY = {
    "treatment": "treated",
    "outcome": "y",
    "outcome_type": "continuous",
    "covariates": ["x", "z"],
    "modifiers": ["x", "z"],
}
EFFECTS = {
    "linear": lambda x, z: 1 + 0.5 * x,
    "ripple": lambda x, z: 1 + 0.5 * x + 0.7 * np.sin(5 * x),
    "weave": lambda x, z: 1 + 0.5 * x + np.sin(3 * x) * np.cos(2.5 * z),
}
PROFILES = MemoryTable.of(dict(zip("xz", np.random.default_rng(0).uniform(-1.5, 1.5, (2, 200)), strict=True)))


@cache
def study(shape):
    rng, tables = np.random.default_rng(1), {}
    for name, rows in {"large": 12_000, "middle": 4_000, "small": 200}.items():
        x, z = rng.normal(size=(2, rows))
        treated = 1.0 * (rng.random(rows) < 0.5 + 0.2 * np.tanh(x))
        y = 10 * (x + treated * EFFECTS[shape](x, z) + rng.normal(size=rows))
        tables[name] = MemoryTable.of({"x": x, "z": z, "treated": treated, "y": y})
    return run_study(parse_study(STUDY), tables)


def coverage_and_width(shape):
    run = study(shape)
    found = predict(run.request, run.summaries, PROFILES)
    low, high = np.array([(each.low, each.high) for each in found]).T
    truth = 10 * EFFECTS[shape](*(np.asarray(PROFILES.read(name, 0, 200)) for name in "xz"))
    return np.mean((low < truth) & (truth < high)), np.mean(high - low)


def unmeasured(shape):
    with patch("fedeffect.combining.estimate.profiles.missed_variance", return_value=0.0):
        return coverage_and_width(shape)


@pytest.mark.parametrize("shape", ["ripple", "weave"])
def test_intervals_cover_ripples_that_the_basis_cannot_see(shape):
    assert unmeasured(shape)[0] < 0.8
    assert coverage_and_width(shape)[0] > 0.9


def test_a_linear_effect_pays_little_for_that():
    assert coverage_and_width("linear")[1] < 1.2 * unmeasured("linear")[1]


def test_a_site_measures_the_ripples_variance_and_a_small_one_not_at_all():
    summaries = study("ripple").summaries
    along_x, along_z, _ = summaries["large"].arrays["off_basis"]
    assert along_x[0] > 8 * along_x[1] and abs(along_z[0]) < 4 * along_z[1]
    assert not summaries["small"].arrays["off_basis"].any()


def test_a_summary_with_a_missing_or_senseless_measure_is_refused():
    run = study("ripple")
    arrays = dict(run.summaries["middle"].arrays)
    measured = arrays.pop("off_basis")
    with pytest.raises(BadSummary, match="its arrays are not those"):
        check_summary(run.request, "middle", Message({}, arrays))
    for wrong in (-measured, measured[1:], measured * 1e200):
        with pytest.raises(BadSummary, match="off_basis"):
            check_summary(run.request, "middle", Message({}, arrays | {"off_basis": wrong}))


def test_a_level_that_few_patients_have_is_in_no_grid():
    rng, tables = np.random.default_rng(2), {}
    for name, holders in {"common": 900, "rare": 4}.items():
        x, treated = rng.normal(size=3000), 1.0 * (rng.random(3000) < 0.5)
        columns = {"x": x, "z": 1.0 * (np.arange(3000) < holders), "treated": treated}
        tables[name] = MemoryTable.of(columns | {"y": x + treated + rng.normal(size=3000)})
    summaries = run_study(parse_study(STUDY), tables).summaries
    assert summaries["common"].arrays["off_basis"][:, 1].all()
    assert (summaries["rare"].arrays["off_basis"][:, 1] > 0).tolist() == [True, False]
