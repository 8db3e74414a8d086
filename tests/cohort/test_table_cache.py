"""What a site keeps between studies, and what it puts off encoding, never changes a byte of an answer."""

import numpy as np
import pytest

from fedeffect.cohort import blocks
from fedeffect.cohort.flat import codes, membership, packing
from fedeffect.cohort.flat.selection import first_rows, select
from fedeffect.cohort.profile.pair_counts import count_pairs
from fedeffect.cohort.profile.tallying import standing_profile
from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.table import cache, distinct, masks
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.rows import unpack
from fedeffect.messages.protocol import Limits
from fedeffect.planning.planner import first_step, next_step
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import Question

ROWS = 2503
COVARIATES = ("age", "lab", "score", "ward", "smoker", "sex", "absent")
LISTED = tuple(name for name in COVARIATES if name != "score")


def hospital(seed, units=1.0, patients=2000):
    """Patients with several rows, so that chunks do not start on whole bytes of bits."""
    rng = np.random.default_rng(seed)
    age = np.sort(rng.integers(10, 95, ROWS)).astype(float)
    columns = {
        "patient_id": rng.integers(0, patients, ROWS),
        "age": age,
        "lab": np.where(rng.random(ROWS) < 0.1, np.nan, units * np.round(rng.normal(9, 1, ROWS), 1)),
        "score": rng.normal(size=ROWS),
        "ward": rng.choice(["north", "south", "east"], ROWS).astype(object),
        "code": np.array([f"c{code}" for code in rng.integers(0, 300, ROWS)], object),
        "smoker": rng.integers(2, size=ROWS),
        "sex": rng.choice(["f", "m"], ROWS).astype(object),
        "drug": np.where(rng.random(ROWS) < 0.05, np.nan, rng.integers(2, size=ROWS)),
        "died": np.where(rng.random(ROWS) < 0.05, np.nan, rng.random(ROWS) < age / 200),
        "days": rng.normal(age, 9),
    }
    return MemoryTable.of(columns | ({} if units != 1 else {"absent": rng.integers(9, size=ROWS)}))


def question(cohort, outcome, outcome_type, covariates=COVARIATES):
    parts = {"covariates": covariates, "modifiers": ("age", "lab", "sex"), "subgroups": {"old": "age > 60"}}
    return Question(treatment="drug", outcome=outcome, outcome_type=outcome_type, cohort=cohort, **parts)


@pytest.mark.parametrize("threads", [1, 2])
def test_studies_in_turn_get_the_bytes_that_each_would_get_afresh(tmp_path, monkeypatch, threads):
    tables, shared = {"a": hospital(0), "b": hospital(1), "odd": hospital(2, units=88.4)}, tmp_path / "common"
    studies = [
        ("age >= 18", "died", "binary"),
        ("age > 40", "days", "continuous"),
        ("age >= 18", "died", "binary", LISTED),
        ("age > 80", "died", "binary", LISTED),
        *[(None, "died", "binary", ("age", "lab", "sex", "code"))] * 2,
    ]
    for number, study in enumerate(studies):
        step = first_step(question(*study))
        while True:
            folder = tmp_path / str(number)
            afresh = {
                site: answers.answer(step.request, site, table, Limits(), Workspace(folder / site))
                for site, table in tables.items()
            }
            with monkeypatch.context() as patch:
                patch.setattr(cache, "LEAST_ROWS", 0)
                patch.setattr(cache, "_ROWS", 1000)
                patch.setattr(distinct, "MOST_VALUES", 512)
                patch.setattr(masks, "_ROWS", 640)
                patch.setattr(codes, "_ROWS", 256)
                patch.setattr(packing, "LEADING_ROWS", 500)
                patch.setattr(blocks, "BLOCK_ROWS", 101)
                workspace = Workspace(folder / "reusing", threads, store=WorkStore(shared))
                reusing = answers.answer(step.request, "odd", tables["odd"], Limits(), workspace)
            assert reusing.summary.encode() == afresh["odd"].summary.encode(), (number, step.name)
            assert np.array_equal(reusing.sums, afresh["odd"].sums), (number, step.name)
            if step.final:
                break
            step = next_step(step, {site: afresh[site].summary for site in step.asked or tables})
    kinds = [path.name.partition("-")[0] for path in shared.iterdir()]
    assert {"bits", "lots"} < set(kinds)
    assert kinds.count("values") == kinds.count("places") + 1, "`score` has too many values to list"


def test_the_standing_profile_is_the_same_from_the_common_files(tmp_path, monkeypatch):
    table = hospital(0)
    afresh = standing_profile(table, table.kinds, Limits(), Workspace(tmp_path))
    pairs = count_pairs(table, afresh, Limits(), Workspace(tmp_path))
    monkeypatch.setattr(cache, "LEAST_ROWS", 0)
    assert count_pairs(table, afresh, Limits(), Workspace(tmp_path, 2, store=WorkStore(tmp_path))) == pairs
    assert (
        standing_profile(table, table.kinds, Limits(), Workspace(tmp_path, 2, store=WorkStore(tmp_path)))
        == afresh
    )
    assert any(tmp_path.glob("places-*"))


@pytest.mark.parametrize("cohort", [None, "age > 80", "lab > 9"])
@pytest.mark.parametrize("patients", [9, 2000])
def test_patients_are_counted_from_bits_as_from_their_keys(cohort, patients, monkeypatch):
    monkeypatch.setattr(membership, "_CENSUS_ROWS", 128)
    table, asked = hospital(0, patients=patients), question(cohort, "died", "binary")
    rows, keys = select(asked, table, 0, ROWS), table.keys(0, ROWS)
    members, expected = membership.CohortMembership(asked, table), np.zeros(ROWS, bool)
    expected[rows.kept] = first_rows(keys[rows.kept])
    for start in range(0, ROWS - 100, 64):
        first = members.read(start, start + 100)[1](lambda rows: rows.kept)
        np.testing.assert_array_equal(unpack(first, 0, 100), expected[start : start + 100])
    assert members.census().eligible_patients == len(set(keys[rows.kept]))
    assert members.census().lost_patients[0] == len(set(keys[~rows.passed[0]]))
