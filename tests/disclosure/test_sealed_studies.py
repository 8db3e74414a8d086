"""Sealed sums through a whole study in one process, and through its bundle."""

import io
import zipfile

import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.combining.bundle import SEAL_BYTES, AuditError, audit, pack_bundle
from fedeffect.combining.combine import UNOPENED
from fedeffect.coordinator.compute.grouping import groups_of
from fedeffect.disclosure.outgoing import outgoing
from fedeffect.disclosure.sealing.alone import open_alone
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.exact.message import Message, sha256
from fedeffect.local import inprocess
from fedeffect.messages.protocol import Limits
from fedeffect.messages.summaries import sealed_layout
from fedeffect.site import answers
from tests.worlds.networks import synthetic


@pytest.fixture(scope="module")
def network():
    study, tables, _ = synthetic("demo", 0.05)
    return study, tables


def noise_in(total, exact):
    """Each entry of Table 1, less its exact value, in the standard deviations that the layout states."""
    return ((total.sums["table"] - exact.sums["table"]) / np.sqrt(total.variances["table"])).ravel()


def without_noise(request, tables, folder):
    layout = sealed_layout(request)
    drafts = [
        answers.answer(request, site, tables[site], Limits(), Workspace(folder / site)) for site in tables
    ]
    return layout.read(sum(draft.sums for draft in drafts), tuple(tables), 0, 0.0)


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
        for total in step.totals:
            rows = sum(network[1][site].rows for site in total.sites)
            assert total.patients.sum() == pytest.approx(rows, abs=25)  # the noise is about 5
        assert {site for total in step.totals for site in total.sites} == set(step.asked or network[1])


def test_a_bundle_audits_and_shows_no_sites_sums(network, tmp_path):
    run = inprocess.run_study(*network)
    bundle = audit(bundle_of(run, tmp_path / "bundle", run.opening.encode()))
    assert bundle.estimate.opening == sha256(run.opening.encode())
    total = totals_of(bundle.request, bundle.summaries, bundle.opening)[0]
    exact = without_noise(run.request, {site: network[1][site] for site in total.sites}, tmp_path)
    assert noise_in(total, exact).std() == pytest.approx(1, rel=0.3)
    for summary in bundle.summaries.values():
        assert np.median(np.abs(summary.arrays["sealed"] / 2**63)) > 0.2
        assert np.median(np.abs(summary.arrays["sealed_narrow"] / 2**31)) > 0.2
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
    for total in found:
        (site,) = total.sites
        exact = without_noise(run.request, {site: network[1][site]}, tmp_path)
        assert noise_in(total, exact).std() > 2 / 3


def test_a_site_whose_total_stays_closed_has_no_summary_in_an_estimate_that_audits(network, tmp_path):
    study, tables = network
    request = inprocess.run_study(study, tables).request
    strict = min(tables, key=lambda site: tables[site].rows)
    sent = {}
    for site, table in tables.items():
        limits = Limits(min_cell=table.rows // 2 if site == strict else 11)
        draft = answers.answer(request, site, table, limits, Workspace(tmp_path / site))
        sent[site] = outgoing(request, site, draft, limits).summary
    opening = open_alone(sealed_layout(request), sent, Limits().secret, groups_of(request, sent))
    run = inprocess.Run(request, sent, (), opening)

    (entry,) = (each for each in run.estimate.sites if each.site == strict)
    assert (entry.status, entry.reason, entry.summary) == ("not_estimable", UNOPENED, None)
    del sent[strict]
    assert audit(bundle_of(run, tmp_path / "bundle", opening.encode())).estimate == run.estimate
