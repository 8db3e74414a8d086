"""The shared encoding keeps order and detail, whatever a column's shape and whoever is miscoded."""

import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.learner.problem import BLANK, CODE_LIMIT, CODE_UNIT
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.planning.planner import first_step, next_step
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import run, study, wards

SHAPES = {
    "normal": lambda random, rows: random.normal(140, 4, rows),
    "date": lambda random, rows: random.integers(17_000, 18_000, rows) * 86_400.0,
    "skewed": lambda random, rows: random.lognormal(0, 1.5, rows),
    "mostly zero": lambda random, rows: random.lognormal(0, 1, rows) * (random.random(rows) < 0.3),
    "sentinel": lambda random, rows: np.where(random.random(rows) < 0.02, 99_999, random.normal(7, 1, rows)),
}


def agreed(columns, folder):
    step, summaries = first_step(study(covariates=["x"]).question()), {}
    for site, x in enumerate(columns):
        table = MemoryTable.of({"x": x, "treated": np.arange(len(x)) % 2, "days": np.arange(len(x))})
        summaries[str(site)] = answers.answer(
            step.request, str(site), table, Limits(), Workspace(folder)
        ).summary
    return header_of(next_step(step, summaries).request).encoding.columns[0]


@pytest.mark.parametrize("shape", SHAPES)
def test_codes_keep_order_and_detail(shape, tmp_path):
    random = np.random.default_rng(0)
    column = agreed([SHAPES[shape](random, rows) for rows in (20_000, 3000, 200)], tmp_path)
    values = np.sort(SHAPES[shape](random, 20_000))
    codes = column.encode(values)
    assert (np.diff(codes) >= 0).all()
    assert len(np.unique(codes)) > 800
    assert np.mean(np.abs(codes) == CODE_LIMIT) < 0.002
    assert 0.4 < codes.std() / CODE_UNIT < 1.3
    assert column.encode(np.array([np.nan, 1e308])).tolist() == [BLANK, CODE_LIMIT]


@pytest.mark.parametrize(
    ("cohort", "stands"),
    [(None, True), ("age >= 50 AND lab < 150", True), ("diabetes = 0", True), ("age > 60", False)],
)
def test_a_broad_cohorts_encoding_does_not_depend_on_who_answered(cohort, stands):
    sites = wards(1500, 1200, 900)
    found = [
        header_of(run(sites, {"late": late}, cohort=cohort).request).encoding for late in ([], ["site_1"])
    ]
    assert (found[0] == found[1]) == stands
    assert (found[0] == header_of(run(sites).request).encoding) == stands


def test_a_count_keeps_equal_steps(tmp_path):
    column = agreed([np.random.default_rng(seed).binomial(4, 0.3, 5000) for seed in (0, 1)], tmp_path)
    assert np.ptp(np.diff(column.encode(np.arange(5.0)))) <= 1


def test_the_largest_site_in_other_units_leaves_the_encoding_as_it_was_without_it(tmp_path):
    random = np.random.default_rng(0)
    sound = [random.lognormal(0, 0.4, 2000) for _ in range(3)]
    with_it = agreed([*sound, 88.4 * random.lognormal(0, 0.4, 50_000)], tmp_path)
    assert with_it.knots == agreed(sound, tmp_path).knots
