"""Rows beyond the first page take a path of their own: they are made only when they are read."""

from dataclasses import replace

import pytest

from fedeffect import synth
from fedeffect.cohort import blocks
from fedeffect.cohort.flat import encoded, packing
from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.table import cache
from fedeffect.cohort.workspace import Workspace
from fedeffect.learner.site import pages
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

ROWS, FITTED = 30_000, 6000


@pytest.mark.parametrize("name", ["bedside", "heavy-tails", "repeated", "censored", "missing", "latent"])
def test_the_later_rows_give_the_same_bytes_however_they_are_read(tmp_path, monkeypatch, name):
    monkeypatch.setattr(packing, "LEADING_ROWS", FITTED)
    monkeypatch.setattr(pages, "PAGE_ROWS", FITTED)
    monkeypatch.setattr(cache, "LEAST_ROWS", 0)
    world = synth.make_world(name, ROWS / synth.make_world(name).site("hospital_01").rows)
    drawn = synth.sample(world, "hospital_01").table
    table = MemoryTable.of({column: drawn[column].to_numpy() for column in world.columns})
    request = run_study(parse_study(world.study.document()).question(), {"a": table}).request

    def answer(workspace):
        draft = answers.answer(request, "a", table, Limits(), workspace)
        return draft.summary.encode(), draft.sums.tobytes()

    real = encoded.EncodedCohort.block
    with monkeypatch.context() as patch:  # every chunk stored, and every covariate read
        patch.setattr(
            encoded.EncodedCohort, "block", lambda self, start, stop, only=None: real(self, start, stop)
        )
        patch.setattr(packing, "LEADING_ROWS", 2 * ROWS)
        plain = answer(Workspace(tmp_path / "plain"))
    monkeypatch.setattr(blocks, "BLOCK_ROWS", 300)
    workspace = Workspace(tmp_path / "lazy", threads=3, store=WorkStore(tmp_path / "common"))
    assert answer(workspace) == plain
    assert answer(replace(workspace, threads=1, store=WorkStore(tmp_path / "common"))) == plain
