"""A variant of a study gets the same bytes whether its models and predictions were kept, lost or damaged."""

from dataclasses import replace

import numpy as np
import pytest
from fedeffect.learner.site.predictor import Predictor
from msgspec import structs

from fedeffect.cohort import blocks
from fedeffect.cohort.memo import Memo
from fedeffect.cohort.table import cache
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.protect import protect
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.planning.planner import first_step, next_step
from fedeffect.scoring.score import kept_predictions, row_pass, sampled_figures, scoring
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from tests.estimation.pipeline import wards
from tests.site.harness import patients, question


@pytest.fixture(autouse=True)
def small_tables_keep_files(monkeypatch):
    monkeypatch.setattr(cache, "LEAST_ROWS", 0)
    monkeypatch.setattr(blocks, "BLOCK_ROWS", 333)
    for reader in (row_pass, sampled_figures, scoring):
        monkeypatch.setattr(reader, "LEADING_ROWS", 333)


def score_request(asked, table, folder):
    step = first_step(asked)
    while not step.final:
        summary = answers.answer(step.request, "a", table, Limits(), Workspace(folder)).summary
        summary = protect(step.request, "a", summary, Limits()).summary
        step = next_step(step, dict.fromkeys(step.asked or "ab", summary))
    return step.request


def answer(request, table, workspace):
    return answers.answer(request, "a", table, Limits(), workspace).summary.encode()


@pytest.mark.parametrize(("rows", "modifiers"), [(401, ()), (2503, ()), (2503, ("lab",))])
@pytest.mark.parametrize("outcome", [("died", "binary"), ("days", "continuous")])
def test_a_changed_subgroup_predicts_nothing_and_changes_no_byte(
    tmp_path, monkeypatch, rows, outcome, modifiers
):
    columns = patients(rows)
    table = MemoryTable.of(columns | {"days": np.random.default_rng(1).normal(columns["age"], 9)})
    first = structs.replace(question(), outcome=outcome[0], outcome_type=outcome[1])
    variant = structs.replace(first, subgroups={"old": "age > 60"}, modifiers=modifiers)
    first, variant = (score_request(asked, table, tmp_path / "planning") for asked in (first, variant))
    afresh = answer(variant, table, Workspace(tmp_path / "afresh"))
    workspace = Workspace(tmp_path / "study", table_cache=tmp_path / "common")
    answer(first, table, workspace)
    with monkeypatch.context() as patch:
        patch.setattr(Predictor, "predict", None)
        assert answer(variant, table, workspace) == afresh
    damaged = min(workspace.table_cache.glob("predictions-*/*"))
    damaged.write_bytes(bytes(8) + damaged.read_bytes()[8:])
    assert answer(variant, table, replace(workspace, memo=Memo())) == afresh


def test_other_studies_share_no_predictions_and_only_the_latest_are_kept(tmp_path, monkeypatch):
    monkeypatch.setattr(kept_predictions, "MOST_STUDIES", 2)
    table, workspace = (
        MemoryTable.of(patients(900)),
        Workspace(tmp_path / "s", table_cache=tmp_path / "common"),
    )
    for changes in ({}, {"seed": 1}, {"cohort": "n > 99"}, {"covariates": ("age",)}):
        request = score_request(question(**changes), table, tmp_path / "planning")
        assert answer(request, table, workspace) == answer(request, table, Workspace(tmp_path / "afresh"))
    assert len(list(workspace.table_cache.glob("predictions-*"))) == 2


def test_variants_that_share_a_wider_cohorts_models_give_the_same_bytes_in_either_order(tmp_path):
    """The last site has a payer of its own, which flags it only where the payer is a modifier."""
    sites = wards.wards(3000, 3000, 3000, 3000)
    sites["site_3"]["payer"][::4] = "d"
    variant = {"cohort": "age >= 45", "fit_cohort": ""}
    requests = [wards.run(sites, modifiers=modifiers, **variant).request for modifiers in ([], ["payer"])]
    assert all(header_of(request).fit_encoding for request in requests)
    table = MemoryTable.of(sites["site_3"])
    afresh = [answer(request, table, Workspace(tmp_path / "afresh")) for request in requests]
    for order in (1, -1):
        workspace = Workspace(tmp_path / f"study{order}", table_cache=tmp_path / f"common{order}")
        assert [answer(request, table, workspace) for request in requests[::order]] == afresh[::order]
