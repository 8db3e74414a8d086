"""A study is checked against the dictionary and the sites' offers before any site does work."""

from contextlib import nullcontext

import pytest

from fedeffect.dictionary.studies import check_study
from fedeffect.study.check import Offer
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from tests.worlds.declaring import declaring, lines_in

STUDY = {"treatment": "drug", "outcome": "died", "outcome_type": "binary", "covariates": ["age"]}
SURVIVAL = {"outcome_type": "survival", "follow_up": {"time": "days", "horizon": 90}}
CATALOG = {name: [Offer("number")] for name in ("drug", "died", "age", "days", "drg")}
CATALOG["payer"] = [Offer("text", ("medicare", "private", "self-pay"), complete=True)]


def check(*lines, **study):
    check_study(parse_study(STUDY | study).question(), CATALOG, declaring(*lines)["dictionary"])


@pytest.mark.parametrize("cohort", ["payer IN ('private', 'medicaid')", "payer = 'medicaid'"])
def test_a_value_that_no_site_has_registered_is_asked_about_and_its_line_settles_it(cohort):
    """It may be a slip, or have come with a reload of a database."""
    with pytest.raises(StudyError, match="'medicaid'") as refusal:
        check(cohort=cohort)
    check(*lines_in(str(refusal.value)), cohort=cohort)


def test_declared_levels_are_all_that_a_study_may_name():
    check(cohort="payer IN ('private', 'veterans')")
    with pytest.raises(StudyError, match="'veterans'"):
        check('columns.payer.levels = ["medicare", "private"]', cohort="payer IN ('private', 'veterans')")
    with pytest.raises(StudyError, match="'7'"):
        check("columns.drg.levels = [1, 2]", cohort="drg IN (1, 7)")
    with pytest.raises(StudyError, match=r"'self-pay'.* change its line"):
        check('columns.payer.levels = ["medicare", "private"]', cohort="payer = 'self-pay'")


def test_any_code_may_be_named_in_a_column_of_codes():
    check('columns.payer.type = "code"', cohort="payer = 'veterans'")


@pytest.mark.parametrize(
    ("line", "study", "cause"),
    [
        ('columns.age.recorded = "after"', {}, "'age' is recorded after"),
        ('columns.days.recorded = "after"', {"cohort": "days > 2"}, "'days' is recorded after"),
        ('columns.died.blank = "zero"', {"outcome": "died IS NOT NULL"}, "never NULL"),
        ('columns.drg.type = "code"', {"outcome": "drg", "outcome_type": "continuous"}, "needs numbers"),
    ],
)
def test_a_study_that_contradicts_the_dictionary_is_refused(line, study, cause):
    check(**study)
    with pytest.raises(StudyError, match=cause):
        check(line, **study)


def test_the_time_to_the_outcome_is_no_covariate():
    with pytest.raises(StudyError, match="'days' is the time to the outcome"):
        check(**SURVIVAL, covariates=["age", "days"])


@pytest.mark.parametrize(
    ("study", "is_refused"),
    [
        ({"cohort": "days >= 60"}, True),
        ({"cohort": "age > 18 AND NOT days < 400"}, True),
        ({"cohort": "days <= 90"}, True),
        ({"cohort": "stayed", "derived": {"stayed": "days > 30"}}, True),
        ({"subgroups": {"long": "days > 30"}}, True),
        ({"cohort": "died = 0"}, True),
        ({"cohort": "NOT drg", "follow_up": SURVIVAL["follow_up"] | {"competing": "drg"}}, True),
        ({"cohort": "died IS NOT NULL AND died <> 9"}, False),
        ({"cohort": "days >= 1"}, False),
        ({"cohort": "days IS NOT NULL AND days < 9999"}, False),
        ({"cohort": "age >= 60"}, False),
    ],
)
def test_patients_may_not_be_chosen_by_their_follow_up(study, is_refused):
    """The outside case cohort_reads_follow_up."""
    with pytest.raises(StudyError, match="what happened to them later") if is_refused else nullcontext():
        check(**SURVIVAL | study)


@pytest.mark.parametrize("kind", [{}, SURVIVAL, {"outcome_type": "continuous"}])
@pytest.mark.parametrize(
    ("subgroup", "is_refused"), [("drg = 1", True), ("age > 60 AND NOT drg", True), ("drg IS NULL", False)]
)
def test_a_subgroup_may_not_be_chosen_by_a_secondary_outcome(kind, subgroup, is_refused):
    with pytest.raises(StudyError, match="secondary outcome 'drg'") if is_refused else nullcontext():
        check(**kind, secondary_outcomes=["drg"], subgroups={"some": subgroup})
