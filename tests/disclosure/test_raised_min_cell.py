"""A result shows no count under the smallest cell of any hospital behind it."""

import numpy as np
import pytest

from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

ROWS, FEW = 6000, 70
STUDY = {
    "treatment": "drug",
    "outcome": "cost",
    "outcome_type": "continuous",
    "outcome_bounds": [-6, 6],
    "cohort": "NOT hospice",
    "covariates": ["age", "hiv"],
    "negative_controls": ["overdose"],
}


def small_counts(limits):
    random = np.random.default_rng(0)
    hiv, overdose, hospice, is_dear = (random.permutation(ROWS) < FEW for _ in range(4))
    columns = {"hiv": hiv, "overdose": overdose, "hospice": hospice, "age": random.normal(60, 9, ROWS)}
    columns |= {"drug": random.random(ROWS) < 0.5, "cost": random.normal(size=ROWS) + 10 * is_dear}
    tables = {"site": MemoryTable.of(columns)}
    found = run_study(parse_study(STUDY), tables, limits=limits).estimate
    events = {key: STUDY[key] for key in ("treatment", "covariates")}
    events |= {"outcome": "overdose", "outcome_type": "binary"}
    arms = run_study(parse_study(events), tables, limits=limits).estimate.arms
    (line,) = (each for each in found.table_one.lines if each.covariate == "hiv")
    return line.before.treated.rows, arms.treated.events, found.attrition[0].lost, found.outcome_bounds.cut


@pytest.mark.parametrize("seals", [True, False])
def test_a_raised_min_cell_hides_the_counts_that_the_default_shows(seals):
    assert all(small_counts(Limits(seals=seals)))
    assert not any(small_counts(Limits(seals=seals, min_cell=100)))
