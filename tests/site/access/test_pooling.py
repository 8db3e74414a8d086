"""In the limit for all analysts, other hospitals hide a patient who is alone by chance, and no other."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedeffect.disclosure.cost import expected_cost, noise_and_cost
from fedeffect.disclosure.crowd import Crowd
from fedeffect.messages.protocol import Limits
from fedeffect.site.access.budget import Budget
from fedeffect.site.access.policy import Policy
from fedeffect.site.database import Database
from tests.estimation.pipeline import wards
from tests.omop import records as cdm
from tests.omop import test_budget as omop
from tests.site.access.test_budget import CAMPAIGNS, hospital, in_turn, with_columns
from tests.site.harness import question


def sent(sites, **limits):
    run = wards.run(wards.wards(*[300] * sites), {"limits": Limits(**limits)}, **wards.BINARY)
    return run.request, run.summaries["site_0"]


@pytest.fixture(scope="module")
def crowd():
    return Crowd.of(*sent(5))


def answered(studies, table, analysts, crowd):
    ledger = Budget(Database(":memory:"))
    for count, changes in enumerate(studies):
        asked = str(count), str(count % analysts), replace(question(), **changes)
        if ledger.would_overspend(*asked, table, Policy(), lambda: None):
            return count
        ledger.charge(*asked, expected_cost(asked[-1]), Policy(), crowd)
    return len(studies)


def test_a_summary_tells_how_large_the_crowd_is_and_what_it_cannot_hide():
    request, summary = sent(5)
    crowd, (_, cost) = Crowd.of(request, summary), noise_and_cost(request, summary, seals=True)
    assert crowd.size == pytest.approx(4, abs=0.5)
    assert 0.2 < crowd.open.outcome / cost.outcome < 0.4 and crowd.open.covariate == 0


def test_a_site_that_is_alone_or_does_not_seal_has_no_crowd():
    assert Crowd.of(*sent(1)) is None and Crowd.of(*sent(5, seals=False)) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K29: a site is not told who shares its total")
def test_a_site_whose_minimum_keeps_its_total_apart_has_no_crowd():
    request, _ = sent(5)
    _, stricter = sent(5, min_cell=40)
    assert Crowd.of(request, stricter) is None


def few_treated():
    """One of the 25 is under 21, and one is 90."""
    return with_columns(
        drug=lambda own: own["n"] < 25, age=lambda own: np.where(own["n"] < 25, 18 + 3 * own["n"], own["age"])
    )


BY_AGE = in_turn(*({"cohort": cohort} for cohort in (None, "age >= 21", "age < 90", "age < 85")))[:100]


def test_a_week_of_ordinary_cohorts_is_not_held_where_few_are_treated(crowd):
    assert answered(BY_AGE, few_treated(), 19, None) < answered(BY_AGE, few_treated(), 19, crowd) == 100


def test_one_analyst_gains_nothing_from_the_crowd(crowd):
    assert answered(BY_AGE, few_treated(), 1, crowd) == answered(BY_AGE, few_treated(), 1, None) < 100


@pytest.mark.parametrize("name", CAMPAIGNS)
def test_analysts_who_share_a_campaign_are_held_as_soon_as_with_no_crowd(name, crowd):
    studies = CAMPAIGNS[name][0][:100]
    assert answered(studies, hospital(), 5, crowd) == answered(studies, hospital(), 5, None)


WASHOUTS = [cdm.study(concepts=omop.OUTCOMES, outcome=each) for each in ("ulcer", "nail")] * 9


def test_a_week_of_single_outcomes_is_not_held_for_the_one_who_has_had_a_common_one(tmp_path, crowd):
    database = omop.hospital(150, omop.DRUGS[:2])
    assert omop.answered(database, WASHOUTS, tmp_path, analysts=17, crowd=crowd) == len(WASHOUTS)


def test_it_is_held_if_nobody_else_has_ever_had_that_outcome(tmp_path, crowd):
    database = omop.hospital(150, omop.DRUGS[:2])
    conditions = database.rows["condition_occurrence"]
    conditions[:] = [row for row in conditions if row[1] != cdm.NAIL or row[0] == 150]
    assert omop.answered(database, WASHOUTS, tmp_path, analysts=17, crowd=crowd) <= 9
