"""Sealed sums through a whole study in one process, and through its bundle."""

import io
import zipfile
from dataclasses import replace

import numpy as np
import pytest

from fedeffect.combining.bundle import SEAL_BYTES, AuditError, audit, pack_bundle
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.exact.message import Message, sha256
from fedeffect.local import inprocess
from fedeffect.messages import sealed, summaries
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.messages.sums import Layout, Part
from fedeffect.site import answers
from tests.estimation.networks import synthetic

LAYOUT = Layout((Part("rows", (50,), 2.0**-8, 3.0),))


@pytest.fixture(scope="module")
def network():
    study, tables, _ = synthetic("demo", 0.05)
    return study, tables


@pytest.fixture(autouse=True)
def every_round_counts_rows(monkeypatch):
    def answer(request, site, table, *rest, plain=answers.answer):
        exact = LAYOUT.pack([table.rows / 2] * 2, {"rows": table.rows})
        return replace(plain(request, site, table, *rest), sums=exact)

    monkeypatch.setattr(answers, "answer", answer)
    monkeypatch.setattr(
        summaries, "sealed_layout", lambda request: None if header_of(request).step == "profile" else LAYOUT
    )


def bundle_of(run, path, opening):
    encoded = {site: summary.encode() for site, summary in run.summaries.items()}
    estimate = run.estimate.encode()
    path.write_bytes(
        pack_bundle(estimate, run.request.encode(), encoded, study="s", version=1, opening=opening)
    )
    return path


def test_the_planner_is_given_each_rounds_total(network, monkeypatch):
    closed = []
    planner = inprocess.next_step
    monkeypatch.setattr(
        inprocess, "next_step", lambda step, heard: closed.append(step) or planner(step, heard)
    )
    inprocess.run_study(*network)
    assert closed[0].totals == [] and len(closed) > 2
    for step in closed[1:]:
        (total,) = step.totals
        rows = sum(network[1][site].rows for site in total.sites)
        assert total.sums["rows"] == pytest.approx(rows, abs=15)


def test_a_bundle_audits_and_shows_no_sites_sums(network, tmp_path):
    run = inprocess.run_study(*network)
    bundle = audit(bundle_of(run, tmp_path / "bundle", run.opening.encode()))
    assert bundle.estimate.opening == sha256(run.opening.encode())
    (total,) = totals_of(bundle.request, bundle.summaries, bundle.opening)
    assert total.sums["rows"].std() == pytest.approx(3, rel=0.3)
    for summary in bundle.summaries.values():
        assert np.median(np.abs(sealed.vector_of(summary) / 2**63)) > 0.2
    names = zipfile.ZipFile(io.BytesIO((tmp_path / "bundle").read_bytes()[:-SEAL_BYTES])).namelist()
    assert len(names) == len(run.summaries) + 4


def test_a_bundle_with_another_opening_or_none_fails_its_audit(network, tmp_path):
    run = inprocess.run_study(*network)
    moved = Message(run.opening.meta, {"shares": run.opening.arrays["shares"] + 1})
    with pytest.raises(AuditError, match="The opening was altered"):
        audit(bundle_of(run, tmp_path / "moved", moved.encode()))
    with pytest.raises(AuditError, match="The opening is missing"):
        audit(bundle_of(run, tmp_path / "none", None))


def test_sites_that_do_not_seal_each_protect_their_own_sums(network, tmp_path):
    run = inprocess.run_study(*network, limits=Limits(seals=False))
    assert run.opening is None
    bundle = audit(bundle_of(run, tmp_path / "bundle", None))
    found = totals_of(bundle.request, bundle.summaries, None)
    assert [total.sites for total in found] == [(site,) for site in sorted(run.summaries)]
    assert all(total.sums["rows"].std() > 2 for total in found)
