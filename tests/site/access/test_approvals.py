"""An approval covers only what the hospital was shown."""

from datetime import UTC, datetime

from fedeffect.site.access.approvals import Approvals
from fedeffect.site.database import Database
from fedeffect.wire.site_api import Task
from tests.site.harness import question


def test_a_study_that_passes_the_budget_after_it_was_listed_must_be_listed_again():
    approvals = Approvals(Database(":memory:"))
    asked = Task(study="s", round=0, step="profile", request="", owner="ann"), question(), datetime.now(UTC)
    approvals.ask(*asked)
    assert [held.over_budget for held in approvals.held()] == [False]
    approvals.ask(*asked, over_budget=True)
    assert not approvals.decide("s", "approved")
    assert [held.over_budget for held in approvals.held()] == [True]
    assert approvals.decide("s", "approved")
    assert approvals.ask(*asked, over_budget=True) == "approved"


def test_a_study_that_was_never_listed_cannot_be_approved():
    approvals = Approvals(Database(":memory:"))
    approvals.ask(
        Task(study="s", round=0, step="profile", request="", owner="ann"), question(), datetime.now(UTC)
    )
    assert not approvals.decide("s", "approved")
    assert approvals.held() and approvals.decide("s", "approved")
