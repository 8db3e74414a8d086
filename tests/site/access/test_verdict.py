"""Where ordinary studies expose a patient, a site asks for more noise or sits out. Else it asks a person."""

from contextlib import contextmanager

import numpy as np
import pytest
from msgspec.structs import replace

from fedeffect.disclosure.cost import charged, expected_cost
from fedeffect.site.access.budget import Budget, Check, Undecided
from fedeffect.site.access.groups import Sums
from fedeffect.site.access.more_noise import USUAL, MoreNoise
from fedeffect.site.access.policy import Policy
from fedeffect.site.database import Database
from tests.site.access.replay import exposure, put
from tests.site.access.test_budget import CAMPAIGNS, answered, hospital, in_turn, with_columns
from tests.site.harness import question

BY_AGE = in_turn(*({"cohort": cohort} for cohort in (None, "age >= 21", "age < 90", "age < 85")))[:100]


def few_treated(**made):
    """One of the 25 is under 21, and one is 90."""
    return with_columns(
        drug=lambda own: own["n"] < 25,
        age=lambda own: np.where(own["n"] < 25, 18 + 3 * own["n"], own["age"]),
        **made,
    )


def verdicts(studies, table, analysts):
    ledger = Budget(Database(":memory:"))
    return [
        put(ledger, str(count), str(count % analysts), replace(question(), **changes), table)
        for count, changes in enumerate(studies)
    ]


def test_a_week_of_ordinary_cohorts_is_not_held_where_few_are_treated():
    found = verdicts(BY_AGE, few_treated(), 19)
    assert {each.action for each in found} == {"answer"}
    assert {each.noise for each in found[:8]} == {USUAL} and found[-1].noise != USUAL


def test_one_analyst_is_stopped_with_no_more_noise_and_no_person_is_asked():
    found = verdicts(BY_AGE, few_treated(), 1)
    assert {*found} == {("answer", USUAL), ("sit out", USUAL)}


def test_a_long_series_is_shared_out_from_its_first_study_and_tells_no_more():
    def series(size):
        ledger, table, told, found = Budget(Database(":memory:")), few_treated(), [], []
        for count, changes in enumerate(BY_AGE[:60]):
            asked = replace(question(), **changes)
            found.append(verdict := put(ledger, str(count), "ann", asked, table, series_size=size))
            if verdict.action == "answer":
                told.append(Sums(asked, verdict.noise.lowers(charged(asked, expected_cost(asked)))))
        return found, max(exposure(column, told, table) for column in ("died", "drug", "age"))

    (alone, usual), (short, _), (long, told) = map(series, (1, 31, 60))
    assert short == alone and ("sit out", USUAL) in alone
    assert {each.action for each in long} == {"answer"} and told <= usual


def test_whether_a_site_sits_out_does_not_depend_on_its_outcomes():
    def actions(risk):
        table = few_treated(died=lambda own: np.random.default_rng(1).random(len(own["n"])) < risk)
        return [each.action for each in verdicts(BY_AGE, table, 1)]

    assert actions(0) == actions(0.002) == actions(0.05) == actions(0.5)


@pytest.mark.parametrize(
    ("name", "action"),
    [
        ("with and without", "sit out"),
        ("a changed arm", "sit out"),
        ("an outcome for one patient", "ask"),
        ("a trait in the cohort", "ask"),
        ("a covariate for one patient", "ask"),
        ("one patient reversed", "ask"),
    ],
)
def test_a_person_is_asked_only_if_a_condition_is_written_for_a_patient(name, action):
    studies = CAMPAIGNS[name][0]
    assert verdicts(studies[: answered(studies) + 1], hospital(), 1)[-1].action == action


@pytest.mark.parametrize("name", ["with and without", "new padding each time", "an outcome for one patient"])
def test_more_noise_takes_analysts_who_share_a_campaign_no_further_than_their_limit(name):
    """The reader's squared z-score is worked out from the noise that each study had."""
    studies = CAMPAIGNS[name][0]
    found = verdicts(studies, hospital(), 20)
    told = [
        expected_cost(question()).outcome / each.noise.on_outcomes * (each.action == "answer")
        for each in found
    ]
    if "outcome" in name:
        squared_z = sum(told)
    elif "padding" in name:
        pairs = zip(told[::2], told[1::2], strict=True)
        squared_z = 0.8 * sum(one * other / (one + other) for one, other in pairs if one and other)
    else:
        squared_z = 0.8 / (1 / sum(told[::2]) + 1 / sum(told[1::2]))
    assert 4 < squared_z <= 7.3


def test_studies_that_arrive_together_are_each_judged_with_those_admitted_before():
    ledger, table, admitted = Budget(Database(":memory:")), hospital(), 0
    for count, changes in enumerate(CAMPAIGNS["with and without"][0][:40]):
        asked = replace(question(), **changes)
        if ledger.admission("ann", asked, Check(table, Policy())).action == "answer":
            ledger.admit(str(count), "ann", asked, "table", Policy(), USUAL)
            admitted += 1
    assert admitted == answered(CAMPAIGNS["with and without"][0])
    for count in range(40):
        ledger.release(str(count))
    assert ledger.admission("ann", asked, Check(table, Policy())).action == "answer"


def test_a_question_keeps_its_noise_on_one_version_of_the_table():
    ledger, more = Budget(database := Database(":memory:")), MoreNoise(1, 4)
    assert ledger.admit("first", "ann", question(), "table", Policy(), more) == more
    assert ledger.admit("twin", "bob", question(), "table", Policy(), USUAL) == more
    ledger.release("first")
    assert Budget(database).noise_of(question(), "table") == more
    assert ledger.noise_of(question(), "refreshed") is None


def test_one_analysts_long_programme_gets_more_noise_in_place_of_being_stopped():
    studies = in_turn({})[100:140] + BY_AGE[:48]
    found = verdicts(studies, few_treated(), 1)
    assert answered(studies, few_treated()) < 60
    assert {each.action for each in found} == {"answer"} and found[-1].noise != USUAL


def test_no_study_is_stopped_for_one_that_is_still_being_judged():
    ledger, table, campaign = Budget(Database(":memory:")), hospital(), CAMPAIGNS["with and without"][0]
    *earlier, last, other = (replace(question(), **each) for each in campaign[: answered(campaign) + 1])
    for count, asked in enumerate(earlier):
        ledger.admit(str(count), "ann", asked, "table", Policy(), USUAL)

    @contextmanager
    def meanwhile():
        with pytest.raises(Undecided):
            ledger.admission("ann", last, Check(table, Policy()))
        yield

    ledger.admission("ann", other, Check(table, Policy(), meanwhile))
    assert ledger.admission("ann", last, Check(table, Policy())).action == "answer"
