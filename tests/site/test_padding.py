"""Groups padded with patients whose outcome is known, and ordinary groups that an outcome helps to choose."""

import gzip
import sqlite3
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from fedeffect.estimation import first_step
from fedeffect.estimation.protocol import NotEstimable
from fedeffect.site.database import Database
from fedeffect.site.differencing import TooClose, clear
from fedeffect.site.history import History
from fedeffect.site.policy import Release
from fedeffect.site.row_sets import row_sets
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import FollowUp, Question
from tests.estimation.pipeline.wards import run
from tests.site.harness import Hospital, question
from tests.site.test_differencing import BANDS, patients

SURVIVAL = {"outcome_type": "survival", "follow_up": FollowUp(time="days", horizon=90)}
LANDMARK = {
    "outcome_type": "survival",
    "follow_up": FollowUp(time="days", horizon=90, treatment_time="start", landmark=10),
}
COST = {"outcome": "cost", "outcome_type": "continuous"}


def hospital(victim_died=1):
    """Patient 900 is the one to be singled out. From 3500 on, patients are `lost` alive on day 20."""
    columns = patients()
    lost = columns["n"] >= 3500
    columns["died"][lost], columns["days"][lost] = 0, 20
    columns["died"][900], columns["days"][900] = victim_died, 40 if victim_died else 100
    extra = {"lost": lost * 1.0, "cost": columns["died"] * columns["days"], "start": columns["n"] % 7}
    return columns | extra | {"fell": np.roll(columns["died"], 1)}


class Site:
    def __init__(self, columns=None, database=":memory:"):
        self.table = MemoryTable.of(columns or hospital())
        self.history = History(Database(database))

    def release(self, **parts):
        defaults = {"treatment": "drug", "outcome": "died", "outcome_type": "binary", "covariates": ()}
        question = Question(**defaults | parts)
        sets = row_sets(question, self.table, other_outcomes=self.history.outcome_columns())
        clearance = clear(repr(parts), sets, self.history, Release())
        self.history.record(clearance)
        return clearance.withheld

    def refusal(self, **parts):
        with pytest.raises(TooClose) as refused:
            self.release(**parts)
        return str(refused.value)


PADDED = [
    ("n <= 900 OR lost = 1", SURVIVAL),
    ("n <= 900 OR (n > 3000 AND died = 0)", {}),
    ("NOT (n > 900 AND NOT (n > 3000 AND died < 1))", {}),
    ("(n <= 900 AND died IN (0, 1)) OR (n > 3000 AND died = 0)", {}),
    ("n <= 900 OR (n > 3000 AND days > 90)", SURVIVAL),
    ("n <= 900 OR (n > 3000 AND days > 90) OR (n > 2000 AND days <= 10)", LANDMARK),
    ("n <= 900 OR (n > 3000 AND cost = 0)", COST),
    ("n <= 900 OR (n > 3000 AND died = 0)", {"outcome": "fell", "negative_controls": ("died",)}),
]


@pytest.mark.parametrize("victim_died", [0, 1])
@pytest.mark.parametrize("padded", ["n <= 900 OR lost = 1", "n <= 900 OR (n > 3000 AND died = 0)"])
def test_unchecked_the_two_summaries_would_show_one_patients_death(padded, victim_died):
    plan = {"outcome": "died", "outcome_type": "survival", "follow_up": {"time": "days", "horizon": 90}}
    site = {"only": hospital(victim_died)}
    first, second = (
        run(site, cohort=cohort, treatment="drug", covariates=[], **plan).summaries["only"].arrays["events"]
        for cohort in ("n < 900", padded)
    )
    assert (second - first).tolist() == [0, victim_died]


@pytest.mark.parametrize("victim_died", [0, 1])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(("padded", "parts"), PADDED)
def test_patients_with_no_event_cannot_pad_a_cohort(padded, parts, order, victim_died):
    site, (first, second) = Site(hospital(victim_died)), ["n < 900", padded][::order]
    site.release(cohort=first, **parts)
    site.refusal(cohort=second, **parts)
    assert site.release(cohort=second.replace("900", "1100"), **parts) == set()


@pytest.mark.parametrize(("padded", "parts"), PADDED[:-1])
def test_patients_with_no_event_cannot_pad_a_subgroup(padded, parts):
    assert Site().release(subgroups={"a": "n < 900", "b": padded}, **parts) == {"b"}


@pytest.mark.parametrize("last", range(4))
def test_patients_with_no_event_cannot_pad_a_combination(last):
    site, cohorts = Site(), [*BANDS[:3], "n <= 2000 OR (n > 3000 AND died = 0)"]
    final = cohorts.pop(last)
    for cohort in cohorts:
        site.release(cohort=cohort)
    site.refusal(cohort=final)


def test_patients_with_no_event_cannot_pad_an_arm():
    site = Site()
    site.release(treatment="n < 900")
    site.refusal(treatment="n <= 900 OR (n > 3000 AND died = 0)")


def test_an_earlier_outcome_cannot_be_counted_by_a_cohorts_size():
    site = Site()
    site.release(cohort="n < 900")
    site.refusal(cohort="n <= 900 AND died = 1", outcome="fell")


@pytest.mark.parametrize(
    "cohort", ["n < 900 OR (n = 900 AND died = 1)", "n <= 900 AND (n < 900 OR died = 0)"]
)
def test_a_refusal_does_not_show_the_outcome_that_a_cohort_asks_about(cohort):
    sites = [Site(hospital(victim_died)) for victim_died in (0, 1)]
    for site in sites:
        site.release(cohort="n < 900")
    assert len({site.refusal(cohort=cohort) for site in sites}) == 1


@pytest.mark.parametrize("few", [0, 3, 15, 300])
def test_ordinary_studies_that_select_by_an_outcome_go_through(few):
    columns = hospital()
    columns["days"][:few] = 0
    site, subgroups = Site(columns), {"a": "n < 900", "b": "n >= 900", "c": "n < 2000", "d": "cost > 0"}
    for treatment in ("drug", "other_drug"):
        for parts in (
            {},
            SURVIVAL,
            COST,
            {"outcome": "fell"},
            {"outcome": "days", "outcome_type": "continuous"},
        ):
            assert site.release(cohort="days > 0", treatment=treatment, subgroups=subgroups, **parts) == set()
    assert site.release(cohort="days > 0 AND n > 400", **SURVIVAL) == set()
    assert site.release(cohort="days > 0", treatment="days > 30") == set()


@pytest.mark.parametrize("censored", [1, 10, 12, 150])
def test_censoring_costs_no_first_study_and_no_later_horizon(censored):
    columns = patients(200)
    columns["days"] += 100 * (columns["died"] == 0)
    columns["days"][:censored], columns["died"][:censored] = np.arange(censored) % 80 + 1, 0
    site = Site(columns)
    for horizon in (90, 30):
        assert (
            site.release(outcome_type="survival", follow_up=FollowUp(time="days", horizon=horizon)) == set()
        )


def test_a_cohort_that_cuts_an_outcome_too_finely_to_check_is_not_answered():
    cohort = " OR ".join(f"(days > {day} AND n > {day})" for day in range(1, 70))
    with pytest.raises(NotEstimable, match="too many tests of outcome columns"):
        Site().release(cohort=cohort, **SURVIVAL)


def test_a_history_from_the_first_release_opens_and_protects(tmp_path):
    """It holds one study of `died` among `n < 900`."""
    stored = gzip.decompress((Path(__file__).parents[1] / "fixtures/history-0.1.0.sql.gz").read_bytes())
    with closing(sqlite3.connect(tmp_path / "site.sqlite")) as connection:
        connection.executescript(stored.decode())
    site = Site(database=tmp_path / "site.sqlite")
    site.refusal(cohort="n <= 900")
    site.refusal(cohort="n < 900", outcome="died = 1 OR n < 4")
    site.refusal(cohort="n <= 900 OR (n > 3000 AND died = 0)")
    site.refusal(cohort="n <= 900 AND died = 1", outcome="fell")
    assert site.release(cohort="n < 900") == set()


async def test_a_running_site_knows_its_outcomes_from_its_policy(tmp_path):
    """`cost` is 0 for those who lived, and no study has yet used it as an outcome."""
    async with Hospital(tmp_path) as site:
        site.replace_table(hospital())
        site.home.policy_file.write_text('[columns]\nany = ["*"]\noutcome = ["cost"]')
        site.start()
        cohorts = ["n < 900", "n <= 900 OR (n > 3000 AND cost = 0)", "n <= 1100 OR (n > 3000 AND cost = 0)"]
        steps = [first_step(question(cohort=cohort, covariates=())) for cohort in cohorts]
        answers = [await site.script.ask(f"s{number}", step) for number, step in enumerate(steps)]
    assert [answer.route for answer in answers] == ["summary", "refuse", "summary"]
