"""A site cannot tell who shares its totals, so the limit for all analysts counts on no other hospital."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.cost import expected_cost
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import question_of
from fedeffect.site import answers
from fedeffect.site.access.budget import Budget, Check
from fedeffect.site.access.policy import Policy
from fedeffect.site.database import Database
from fedeffect.site.release.gate import Gate, ProposedSummary
from fedeffect.site.release.release_log import ReleaseLog
from tests.site.access.test_budget import CAMPAIGNS, hospital
from tests.site.harness import open_policy, question
from tests.site.omop import test_budget as omop
from tests.site.release.test_sealed_release import COMMITTEE, TASK
from tests.worlds import wards


def answered(studies, analysts):
    ledger, table = Budget(Database(":memory:")), hospital()
    for count, changes in enumerate(studies):
        asked = str(count), str(count % analysts), replace(question(), **changes)
        if ledger.would_overspend(*asked, Check(table, Policy())):
            return count
        ledger.charge(*asked, expected_cost(asked[-1]), Policy())
    return len(studies)


@pytest.mark.parametrize("min_cell", [11, 40])
def test_the_others_who_planned_a_study_do_not_delay_its_hold(tmp_path, min_cell):
    """One patient in each arm can have the outcome. A higher minimum has the site's total opened apart."""
    sites = wards.wards(*[300] * 5)
    for at, columns in enumerate(sites.values()):
        columns["n"] = np.arange(300.0) + 300 * at
        columns["treated"][:2] = 0, 1
    request = wards.run(sites, outcome="died AND n < 2", outcome_type="binary").request
    table, limits = wards.tables(sites)["site_0"], Limits(min_cell=min_cell)
    draft = answers.answer(request, "site_0", table, limits, Workspace(tmp_path))
    gate = Gate("site_0", ReleaseLog(tmp_path / "log"), database := Database(":memory:"))
    for name in "abcdefghi":
        task = replace(TASK, study=name, step="score", owner=name)
        summary = ProposedSummary(task, "pin", request, limits, name, draft, committee=COMMITTEE)
        assert gate.release(summary, open_policy()).kind == "summary"
    assert Budget(database).would_overspend("j", "j", question_of(request), Check(table, Policy()))


@pytest.mark.parametrize("name", CAMPAIGNS)
def test_analysts_who_share_a_campaign_get_only_twice_as_far_as_one(name):
    studies = CAMPAIGNS[name][0][:100]
    assert answered(studies, 5) <= 2 * answered(studies, 1) + 1


@pytest.mark.parametrize("analysts", [2, 17])
def test_a_shared_washout_tells_no_more_than_nine_studies_with_the_usual_noise(tmp_path, analysts):
    database = omop.hospital(150, omop.DRUGS[:2])
    shares = [
        1 / each.on_the_rest
        for each in omop.noises(database, omop.CAMPAIGNS["a washout"] * 12, tmp_path, analysts)
    ]
    assert len(shares) < 96
    assert 1 / sum(shares[::2]) + 1 / sum(shares[1::2]) >= 1 / 5 + 1 / 4


def test_sparing_an_outcome_tells_no_more_of_it_than_eight_studies_with_the_usual_noise(tmp_path):
    """Membership would stop such studies after eight, when the outcome is at half of the limit."""
    noises = [*omop.noises(omop.hospital(300, omop.DRUGS[:2]), omop.CAMPAIGNS["one pair"] * 12, tmp_path, 17)]
    shares = [1 / each.on_outcomes for each in noises]
    assert 8 < len(shares) < 96
    assert 1 / sum(shares[::2]) + 1 / sum(shares[1::2]) >= 1 / 4 + 1 / 4
