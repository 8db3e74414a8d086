"""A covariate that some sites lack moves no estimate of an outcome whose gap may be its patients' mix."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

ROWS = 12_000
STUDY = {"treatment": "drug", "outcome": "died", "outcome_type": "binary", "covariates": ["age", "lab"]}


def test_a_secondary_harm_to_the_old_stands_though_their_hospitals_lack_a_lab():
    random, tables, effects = np.random.default_rng(0), {}, []
    for at in range(5):
        is_older = at < 2
        age, lab = random.normal(60 + 15 * is_older, 14, ROWS), random.normal(size=ROWS)
        drug = random.random(ROWS) < expit((age - 65) / 30 + 0.8 * lab * (not is_older))
        effects.append(0.15 * expit((age - 70) / 4))
        columns = {"age": age, "drug": drug, "lab": np.full(ROWS, np.nan) if is_older else 5 + lab}
        columns["died"] = random.random(ROWS) < 0.1 + 0.4 * expit((age - 60) / 15 + lab / 2) - 0.05 * drug
        columns["bleed"] = random.random(ROWS) < 0.1 + effects[-1] * drug
        tables[f"site_{at}"] = MemoryTable.of(columns)
    study = parse_study(STUDY | {"modifiers": ["age"], "secondary_outcomes": ["bleed"]})
    found = run_study(study, tables).estimate.secondary_outcomes["bleed"]
    assert found.effect.estimate == pytest.approx(np.mean(effects), abs=0.01)
