# Runs at commit c05edf61.
"""What an outcome of a series would lose if it were read from the main study's secondary outcomes."""

import numpy as np

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study


def hospital(seed, kind, rows=5000):
    """Nothing has an effect. The second outcome is confounded by x0, and foretold by x1."""
    draw = np.random.default_rng(seed)
    x = draw.normal(size=(4, rows))
    columns = {f"x{at}": each for at, each in enumerate(x)}
    columns["t"] = draw.random(rows) < 1 / (1 + np.exp(-x[0]))
    for name, mean in (("first", x[0]), ("second", x[0] + 2 * x[1])):
        value = mean + draw.logistic(size=rows)
        columns[name] = value > 2 if kind == "binary" else value
    return MemoryTable.of(columns)


for kind in ("binary", "continuous"):
    ratios = []
    for seed in range(6):
        tables = {f"s{at}": hospital([seed, at], kind) for at in range(4)}
        study = {"treatment": "t", "outcome_type": kind, "covariates": ["x0", "x1", "x2", "x3"]}
        own = run_study(parse_study(study | {"outcome": "second"}), tables).estimate.effect
        both = parse_study(study | {"outcome": "first", "secondary_outcomes": ["second"]})
        shared = run_study(both, tables).estimate.secondary_outcomes["second"].effect
        ratios.append((shared.high - shared.low) / (own.high - own.low))
    print(kind, "width as a secondary outcome, over its own study's:", np.round(ratios, 2), np.mean(ratios))
