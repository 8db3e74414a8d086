"""Two cohorts' counts of lost rows do not show whether one patient's value is blank."""

import sqlite3
from contextlib import closing

import numpy as np
import pytest

from fedeffect import estimation
from fedeffect.estimation.protocol import Limits
from fedeffect.exact.message import Message
from fedeffect.site.database import Database
from fedeffect.site.differencing import clear
from fedeffect.site.history import History
from fedeffect.site.policy import Release
from fedeffect.site.row_sets import row_sets
from fedeffect.study.memory import MemoryTable
from tests.estimation.pipeline.wards import BINARY, check, run, study
from tests.site.harness import Hospital, patients, question

VICTIM, WITHOUT, PADDED = 301, "n < 301", "n <= 360"
LANDMARK = {"time": "days", "horizon": 90, "treatment_time": "start", "landmark": 10}
LOSSES = {
    "treatment": ("drug", np.nan, 1, {}),
    "outcome": ("died", np.nan, -1, {}),
    "landmark": ("days", 5, 2, {"outcome_type": "survival", "follow_up": LANDMARK}),
    "censoring": ("days", 50, -1, {"outcome_type": "survival", "follow_up": LANDMARK}),
}


def hospital(lost, column="died", value=np.nan):
    """Odd patients are treated."""
    columns = patients() | {"drug": np.arange(600) % 2 * 1.0, "start": np.ones(600)}
    columns["died"][lost] = 0
    columns["days"] = np.where(columns["died"], 40.0, 100.0)
    columns[column][lost] = value
    return columns


class Site:
    def __init__(self, columns, database=":memory:"):
        self.columns, self.history = columns, History(Database(database))

    def repeats(self, **changes):
        asked = study(**BINARY | {"treatment": "drug", "covariates": []} | changes).question()
        clearance = clear(repr(asked), row_sets(asked, MemoryTable.of(self.columns)), self.history, Release())
        self.history.record(clearance)
        assert self.history.clearance(clearance.key).repeats == clearance.repeats
        return clearance.repeats

    def estimate(self, **changes):
        options = {"limits": Limits(repeated_counts=self.repeats(**changes))}
        changes = BINARY | {"treatment": "drug", "covariates": []} | changes
        return run({"only": self.columns}, options, **changes).estimate


# The mask's edge is at 10, and those of rounding to 11 are at 5, 16 and 27.
@pytest.mark.parametrize("others", [5, 10, 16, 20, 27])
@pytest.mark.parametrize("loss", LOSSES)
def test_a_padded_cohort_does_not_show_whether_one_patient_was_lost(loss, others):
    column, value, step, changes = LOSSES[loss]
    for victim in ([], [VICTIM]):
        site = Site(hospital([*range(1, 2 * others, 2), *victim], column, value))
        assert site.repeats(cohort=WITHOUT, **changes) == {}
        estimate = site.estimate(cohort=PADDED, **changes)
        assert estimate.attrition[step].lost == (others if others >= 11 else None)
        if step == -1:
            assert check(estimate, "differential_loss").value == 11 * round(others / 11) / 180


@pytest.mark.parametrize("others", [10, 16, 20])
def test_with_no_past_the_padded_cohort_would_show_it(others):
    estimate = Site(hospital([*range(1, 2 * others, 2), VICTIM])).estimate(cohort=PADDED)
    assert estimate.attrition[-1].lost == others + 1


@pytest.mark.parametrize("first", [11, 17, 20])
def test_asking_for_the_padded_cohort_first_does_not_help(first):
    for lost in (range(first), [*range(first - 1), VICTIM]):
        site = Site(hospital(list(lost)))
        site.repeats(cohort=PADDED)
        assert site.estimate(cohort=WITHOUT).attrition[-1].lost == first


def test_an_arm_with_no_blanks_does_not_show_its_first():
    def repeats(victim):
        site = Site(hospital([*range(0, 16, 2), *victim]))
        return site.repeats(cohort=WITHOUT), site.repeats(cohort=PADDED)

    assert repeats([]) == repeats([VICTIM])


def test_clearly_different_losses_and_other_outcomes_of_one_cohort_are_counted_exactly():
    columns = hospital([*range(20), *range(400, 413)])
    site = Site(columns | {"fell": np.where(columns["n"] < 23, np.nan, columns["age"] > 60)})
    assert site.estimate(cohort=WITHOUT).attrition[-1].lost == 20
    assert site.estimate(cohort=WITHOUT, outcome="fell").attrition[-1].lost == 23
    assert site.estimate().attrition[-1].lost == 33


def test_a_chain_of_near_cohorts_cannot_carry_a_count_away():
    site = Site(hospital(list(range(0, 600, 7))))
    for size in range(140, 600, 35):
        assert 0 <= size // 7 - site.repeats(cohort=f"n < {size}").get("outcome unknown", size // 7) <= 10


def test_a_database_from_before_repeats_were_kept_opens_whole(tmp_path):
    columns, path = hospital([*range(20), VICTIM]), tmp_path / "site.sqlite"
    Site(columns, path).repeats(cohort=WITHOUT)
    with closing(sqlite3.connect(path)) as database:
        database.execute("DROP TABLE repeats")
    assert Site(columns, path).repeats(cohort=PADDED)["outcome unknown"] == 20


async def test_a_running_site_repeats_a_count_and_keeps_to_it_after_a_restart(tmp_path):
    async def ask(name, cohort, covariates=()):
        step = estimation.first_step(question(cohort=cohort, covariates=covariates))
        return (await site.script.ask(name, step)).body

    async with Hospital(tmp_path) as site:
        site.replace_table(hospital([*range(20), VICTIM, *range(400, 412)]))
        site.start()
        answers = [await ask("a", WITHOUT), await ask("b", PADDED), await ask("c", "n < 500")]
        site.kill()
        site.start()
        answers += [await ask("d", PADDED), await ask("e", PADDED, ("age",))]
    assert [estimation.attrition(Message.decode(each))[-1].lost for each in answers] == [20, 20, 33, 20, 20]
    assert answers[3] == answers[1]
