"""Designs and options whose memory or disk grows with a site's size. Each test names its first case."""

import tracemalloc

import numpy as np
import pytest

from benchmarks.accuracy.designs import tables
from benchmarks.accuracy.omop.worlds import compiled
from fedeffect.cohort.workspace import Workspace
from fedeffect.data.omop.engine import Engine
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from tests.worlds.wards import known

ROOM = 600 * 2**20 / 8_000_000
"""The bytes for each row that a site of 8 million has, beside its engine's share of the default memory."""
FLAGS = [f"flag_{at}" for at in range(8)]
FLAT = {
    "treatment": "treated",
    "outcome": "died",
    "outcome_type": "binary",
    "covariates": ["age"],
    "features": 4,
}


def peak_of(work):
    tracemalloc.start()
    try:
        work()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def households(rows):
    draw = np.random.default_rng(0)
    columns = {name: draw.random(rows) < 0.3 for name in ("treated", "died", *FLAGS)}
    return MemoryTable.of(columns | {"age": draw.integers(40, 90, rows), "home": np.arange(rows) // 2})


def peak_of_score(study, rows, folder):
    request, table = (
        run_study(parse_study(FLAT | study), {"site": households(4000)}).request,
        households(rows),
    )
    return peak_of(lambda: answers.answer(request, "site", table, Limits(), Workspace(folder)))


@known("H40: every block has an array over all clusters")
def test_small_clusters_take_no_memory_for_each_row(tmp_path):
    """`small_clusters_pass_the_memory_limit`."""
    study = {"cluster": "home", "subgroups": {f"over_{age}": f"age > {age}" for age in (55, 65, 75)}}
    small, large = (peak_of_score(study, rows, tmp_path / str(rows)) for rows in (300_000, 600_000))
    assert large - small < ROOM * 300_000


@known("H40: every family's predictions are held at once")
def test_subgroups_own_models_take_no_memory_for_each_family(tmp_path):
    """`subgroups_own_models_run_out_of_memory`."""
    few, many = (
        peak_of_score({"subgroups": {name: name for name in FLAGS[:count]}}, 100_000, tmp_path / str(count))
        for count in (2, 8)
    )
    assert many < 1.25 * few


def admitted(folder, patients, stays=1):
    draw, everyone = np.random.default_rng(0), np.ones(patients, bool)
    made = tables.Hospital(draw, patients)
    made.people(draw.integers(40, 90, patients), 3 * stays + 90, ~everyone)
    for day in range(0, 3 * stays, 3):
        made.records(tables.ADMISSION, everyone, day, day)
        made.records(tables.TARGET, draw.random(patients) < 0.3, day, day)
        made.records(tables.EVENT, draw.random(patients) < 0.1, day + 1)
    made.write(folder / "sites" / "site")


def compile_entries(folder, horizon=60, **entry):
    concepts = {"admission": [tables.ADMISSION], "heparin": [tables.TARGET], "clot": [tables.EVENT]}
    study = {"outcome": "clot", "concepts": concepts, "follow_up": {"horizon": horizon}}
    study["entry"] = {"event": "admission", "treatment": "heparin", **entry}
    compiled(study, folder / "sites", folder / "cohorts")


@known("H40: the cohort's columns, and a grace period's days, are held whole")
@pytest.mark.parametrize("entry", [{"landmark_days": 2}, {"grace_days": 30}], ids=str)
def test_compiling_a_cohort_takes_no_memory_for_each_patient(entry, tmp_path):
    """`large_omop_cohort_runs_out_of_memory` and `grace_period_runs_out_of_memory`."""
    sizes, peaks = (10_000, 20_000) if "grace_days" in entry else (60_000, 120_000), []
    for patients in sizes:
        admitted(folder := tmp_path / str(patients), patients)
        peaks.append(peak_of(lambda: compile_entries(folder, **entry)))
    assert peaks[1] - peaks[0] < ROOM * (sizes[1] - sizes[0])


@known("H41: each stay is joined to all of its patient's records")
def test_a_patients_stays_do_not_cost_their_square(tmp_path, monkeypatch):
    """`frequent_visits_cost_their_square`. It counts the rows of the engine's largest table."""
    largest, run = [], Engine.run

    def measured(engine, query, **parameters):
        run(engine, query, **parameters)
        if query.startswith("CREATE TEMP TABLE"):
            (sizes,) = engine.arrays("SELECT estimated_size FROM duckdb_tables()").values()
            largest[-1] = max([largest[-1], *sizes])

    monkeypatch.setattr(Engine, "run", measured)
    for stays in (50, 200):
        largest.append(0)
        admitted(folder := tmp_path / str(stays), 20, stays)
        compile_entries(folder, 1, landmark_days=0, episodes="all", outcome_washout_days=0)
    assert largest[1] < 6 * largest[0]
