from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from fedeffect.site.access.approvals import Approvals
from fedeffect.site.database import Database
from fedeffect.study.series import parse_series
from fedeffect.wire.site_api import Task

FILE = {
    "treatment": "drug",
    "arms": ["a", "b", "c"],
    "outcome": "died",
    "outcome_type": "binary",
    "covariates": ["age"],
}
FIRST, SECOND, _ = (member.study.question() for member in parse_series(FILE))
TASK = Task(study="first", round=0, step="profile", request="", owner="ann", series="series-1")
LATER = replace(TASK, study="second")


@pytest.fixture
def approvals(tmp_path):
    return Approvals(Database(tmp_path / "site.sqlite"))


def hold(approvals, task=TASK, question=FIRST, file=FILE, **how):
    assert approvals.ask(task, question, datetime.now(UTC), **how) is None
    approvals.series.learn(task, file)


def test_an_approval_covers_only_the_questions_and_the_analyst_that_were_shown(approvals):
    hold(approvals)
    assert not approvals.series.approve("series-1")  # it has not been shown
    (shown,) = approvals.series.held()
    assert (shown.file, shown.studies, shown.held, shown.over_budget) == (FILE, 3, ("first",), False)
    wider = FILE | {"cohort": "age = 97"}
    approvals.series.learn(TASK, wider)
    assert approvals.series.approve("series-1") and not approvals.waiting()
    assert approvals.series.approval(LATER, SECOND) == "within budget"
    for task, question in [
        (LATER, parse_series(wider)[0].study.question()),
        (replace(LATER, owner="bob"), SECOND),
        (replace(LATER, series="series-2"), SECOND),
    ]:
        assert approvals.series.approval(task, question) is None


def test_it_covers_passing_the_budget_only_if_that_was_shown(approvals):
    hold(approvals)
    approvals.series.held()
    hold(approvals, LATER, SECOND, over_budget=True)
    approvals.series.approve("series-1")
    assert approvals.series.approval(LATER, SECOND) == "within budget"
    assert approvals.ask(LATER, SECOND, datetime.now(UTC), over_budget=True) is None

    again = replace(TASK, study="third", series="series-2")
    hold(approvals, again, over_budget=True)
    assert [each.over_budget for each in approvals.series.held()] == [True]
    approvals.series.approve("series-2")
    assert approvals.series.approval(again, SECOND) == "over budget"


@pytest.mark.parametrize("file", [None, {"arms": 3}, FILE | {"outcome": "fell"}])
def test_a_study_that_its_series_file_does_not_ask_is_held_by_itself(approvals, file):
    hold(approvals, file=file)
    assert approvals.series.held() == [] and not approvals.series.approve("series-1")
    assert [each.study for each in approvals.held()] == ["first"]
