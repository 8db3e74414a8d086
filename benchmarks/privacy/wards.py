"""The hospitals and the studies that these benchmarks share."""

from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import numpy as np
import threadpoolctl
from scipy.special import expit, logit

from fedeffect.local.inprocess import Run, run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

Columns = dict[str, Any]
HORIZON = 365
FLAGS = [f"flag{number}" for number in range(30)]

BINARY = {"treatment": "treated", "outcome": "event", "outcome_type": "binary", "features": 64}
BINARY |= {"covariates": ["age", "lab", *FLAGS[:4]]}
SURVIVAL = BINARY | {"outcome_type": "survival", "follow_up": {"time": "days", "horizon": HORIZON}}
DETAILED = {
    "covariates": ["age", "lab", *FLAGS],
    "modifiers": ["age", "flag0"],
    "subgroups": {"old": "age >= 70", "flagged": "flag1"},
}


def ward(rows: int, seed: Sequence[int], risk: float = 0.2) -> Columns:
    """The treatment does nothing. Sicker patients get it more, and have more events."""
    random = np.random.default_rng(seed)
    columns: Columns = {"n": np.arange(rows), "age": np.rint(random.normal(65, 12, rows))}
    columns["lab"] = random.normal(0, 1, rows).round(2)
    for number, flag in enumerate(FLAGS):
        columns[flag] = 1.0 * (random.random(rows) < 0.4 / (1 + number / 5))
    severity = (columns["age"] - 65) / 25 + 0.3 * columns["lab"] + 0.5 * (columns["flag0"] - 0.4)
    columns["treated"] = 1.0 * (random.random(rows) < expit(severity - 0.3))
    columns["event"] = 1.0 * (random.random(rows) < expit(logit(risk) + 0.7 * severity))
    columns["days"] = np.where(columns["event"], random.integers(1, HORIZON, rows), HORIZON + 1.0)
    return columns


def network(sizes: Sequence[int], seed: int, risk: float = 0.2) -> dict[str, Columns]:
    return {f"site{at}": ward(rows, [seed, at], risk) for at, rows in enumerate(sizes)}


def table_of(columns: Columns) -> MemoryTable:
    return MemoryTable.of(columns | {"patient_id": columns["n"]})


def run(study: dict[str, Any], sites: dict[str, Columns], limits: Limits | None = None) -> Run:
    tables = {site: table_of(columns) for site, columns in sites.items()}
    return run_study(parse_study(study).question(), tables, limits=limits)


def pool() -> ProcessPoolExecutor:
    return ProcessPoolExecutor(3, initializer=threadpoolctl.threadpool_limits, initargs=(1,))
