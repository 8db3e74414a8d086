"""A variant of a study gets the same bytes whether a site's earlier work was kept or lost."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from fedeffect.cohort import blocks
from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.table import cache
from fedeffect.cohort.workspace import Workspace
from fedeffect.learner.site import paged_fit
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from tests.site.harness import patients, question


@pytest.fixture(autouse=True)
def small_tables_keep_files(monkeypatch):
    monkeypatch.setattr(cache, "LEAST_ROWS", 0)
    monkeypatch.setattr(blocks, "BLOCK_ROWS", 333)


def score_request(asked, table):
    return run_study(asked, {"a": table, "b": table}).request


def answer(request, table, workspace):
    draft = answers.answer(request, "a", table, Limits(), workspace)
    return draft.summary.encode(), draft.sums.tobytes()


@pytest.mark.parametrize(("rows", "modifiers"), [(401, ()), (2503, ()), (2503, ("lab",))])
@pytest.mark.parametrize("outcome", [("died", "binary"), ("days", "continuous")])
def test_a_changed_subgroup_fits_nothing_and_changes_no_byte(tmp_path, monkeypatch, rows, outcome, modifiers):
    columns = patients(rows)
    table = MemoryTable.of(columns | {"days": np.random.default_rng(1).normal(columns["age"], 9)})
    first = structs.replace(question(), outcome=outcome[0], outcome_type=outcome[1])
    variant = structs.replace(first, subgroups={"old": "age > 60"}, modifiers=modifiers)
    first, variant = (score_request(asked, table) for asked in (first, variant))
    afresh = answer(variant, table, Workspace(tmp_path / "afresh"))
    workspace = Workspace(tmp_path / "study", store=WorkStore(tmp_path / "common"))
    answer(first, table, workspace)
    with monkeypatch.context() as patch:
        patch.setattr(paged_fit, "fit_site", None)
        assert answer(variant, table, workspace) == afresh
    assert answer(variant, table, replace(workspace, store=WorkStore(tmp_path / "common"))) == afresh


def test_other_studies_take_nothing_from_each_other(tmp_path):
    table = MemoryTable.of(patients(900))
    workspace = Workspace(tmp_path / "s", store=WorkStore(tmp_path / "common"))
    variants = ({}, {"seed": 1}, {"cohort": "n > 99"}, {"covariates": ("age",)}, {"outcome": "died = 0"})
    for changes in variants:
        request = score_request(question(**changes), table)
        assert answer(request, table, workspace) == answer(request, table, Workspace(tmp_path / "afresh"))
