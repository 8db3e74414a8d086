"""What a study's parts are called, and where an unknown key is sent."""

import re

import pytest

from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.study.series import parse_series
from fedeffect.study.terms import terms_of

STUDY = {
    "treatment": "apixaban",
    "outcome": "bled",
    "outcome_type": "survival",
    "covariates": ["age"],
    "follow_up": {"time": "days_to_event", "horizon": 90},
}
LABELLED = STUDY | {"labels": {"control": "warfarin", "outcome": "bleeding"}}


def names(study):
    terms = terms_of(study)
    return terms.treated, terms.control, terms.outcome


def test_labels_replace_the_columns_names_and_leave_the_question_alone():
    assert names(parse_study(STUDY)) == ("apixaban", "no apixaban", "bled")
    assert names(parse_study(LABELLED)) == ("apixaban", "warfarin", "bleeding")
    assert parse_study(LABELLED).question() == parse_study(STUDY).question()


@pytest.mark.parametrize(
    ("column", "unit"),
    [("days_to_event", "days"), ("fu_months", "months"), ("holidays", None), ("time_by_5_years", None)],
)
def test_a_time_has_a_unit_only_if_its_column_plainly_names_one(column, unit):
    study = parse_study(STUDY | {"follow_up": {"time": column, "horizon": 90}})
    assert terms_of(study).time_unit == (unit or f"units of {column}")


def test_a_label_does_not_outlive_what_it_names():
    changes = {
        "outcomes": {"stroke": {"outcome": "stroke", "follow_up": {"time": "days_to_event"}}},
        "variants": {"other": {"treatment": "edoxaban"}},
    }
    assert [names(member.study) for member in parse_series(LABELLED | changes)] == [
        ("apixaban", "warfarin", "bleeding"),
        ("edoxaban", "no edoxaban", "bleeding"),
        ("apixaban", "warfarin", "stroke"),
        ("edoxaban", "no edoxaban", "stroke"),
    ]


def test_a_screen_names_each_pairs_arms():
    members = parse_series(LABELLED | {"treatment": "drug", "arms": ["a", "b", "c"]})
    assert [names(member.study)[:2] for member in members] == [("a", "b"), ("a", "c"), ("b", "c")]


@pytest.mark.parametrize(
    ("extra", "advice"),
    [
        ({"comparator": "warfarin"}, "`comparator` go under [new_users]. For a flat table, `cohort`"),
        ({"measure": "hazard_ratio"}, "Every result has the difference and each ratio"),
        ({"horizon": 90}, "It belongs under [follow_up]."),
        ({"coverage": {"estimand": "att"}}, "It belongs above the file's first section."),
        ({"covariate": []}, "Did you mean 'covariates'?"),
    ],
)
def test_an_unknown_key_that_names_a_known_idea_points_to_the_right_one(extra, advice):
    with pytest.raises(StudyError, match=f"^Unknown .*{re.escape(advice)}"):
        parse_study(STUDY | extra)
