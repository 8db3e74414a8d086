"""Rows beyond those fitted take a path of their own: made when scored, and predicted by merged models."""

from dataclasses import replace

import numpy as np
import pytest

from fedeffect import synth
from fedeffect.cohort import blocks
from fedeffect.cohort.flat import encoded, packing
from fedeffect.cohort.memo import Memo
from fedeffect.cohort.table import cache
from fedeffect.cohort.workspace import Workspace
from fedeffect.learner.planning import sizing
from fedeffect.learner.site import merging
from fedeffect.messages.learner import plan
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score import summary
from fedeffect.scoring.score import row_pass, sampled_figures, scoring
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from tests.estimation.pipeline.test_reuse import score_request

ROWS, FITTED = 30_000, 6000


@pytest.mark.parametrize("name", ["bedside", "heavy-tails", "repeated", "censored", "missing", "latent"])
def test_the_later_rows_give_the_same_bytes_however_they_are_read(tmp_path, monkeypatch, name):
    for module, constant, value in (
        (sizing, "FIT_ROWS", FITTED),
        (plan, "FIT_ROWS", FITTED),
        *((reader, "LEADING_ROWS", 3000) for reader in (row_pass, sampled_figures, scoring)),
        (cache, "LEAST_ROWS", 0),
    ):
        monkeypatch.setattr(module, constant, value)
    world = synth.make_world(name, ROWS / synth.make_world(name).site("hospital_01").rows)
    drawn = synth.sample(world, "hospital_01").table
    table = MemoryTable.of({column: drawn[column].to_numpy() for column in world.columns})
    request = score_request(parse_study(world.study.document()).question(), table, tmp_path / "planning")

    def answer(workspace):
        return answers.answer(request, "a", table, Limits(), workspace).summary

    real = encoded.EncodedCohort.block
    with monkeypatch.context() as patch:  # every chunk stored, and every covariate read
        patch.setattr(
            encoded.EncodedCohort, "block", lambda self, start, stop, only=None: real(self, start, stop)
        )
        plain = answer(Workspace(tmp_path / "plain"))
        patch.setattr(merging, "_LEAST_ROWS", np.inf)
        by_folds = answer(Workspace(tmp_path / "plain"))
    monkeypatch.setattr(packing, "FIT_ROWS", FITTED)
    monkeypatch.setattr(blocks, "BLOCK_ROWS", 300)
    workspace = Workspace(tmp_path / "lazy", threads=3, table_cache=tmp_path / "common")
    assert answer(workspace).encode() == plain.encode()
    assert answer(replace(workspace, threads=1, memo=Memo())).encode() == plain.encode()
    assert (by_folds.encode() == plain.encode()) == (name == "latent")
    effects = [np.diff(each.arrays["effects"][0, summary.MEANS]) for each in (plain, by_folds)]
    error = np.sqrt(plain.arrays["effects"][0, summary.SQUARES][-1]) / plain.arrays["rows"].sum()
    assert abs(effects[0] - effects[1]) < error
