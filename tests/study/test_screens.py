"""What the studies of a screen are."""

import numpy as np
import pytest

from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.study.series import parse_series

FLAT = {"outcome": "died", "outcome_type": "binary", "covariates": ["age"], "secondary_outcomes": ["bled"]}
LEVELS = FLAT | {"treatment": "drug", "arms": ["a", "b", "c"]}
DRUGS = {"a": [1], "b": [2], "c": [3]}
OMOP = {
    "outcome": "bleed",
    "negative_controls": ["nail"],
    "concepts": DRUGS | {"bleed": [4], "nail": [5]},
    "new_users": {"arms": [*DRUGS], "prior_observation_days": 30},
    "follow_up": {"horizon": 90},
}


def test_each_pair_of_drugs_is_the_study_that_one_would_write_out():
    for member, (target, comparator) in zip(parse_series(OMOP), ("ab", "ac", "bc"), strict=True):
        design = {"target": target, "comparator": comparator, "prior_observation_days": 30}
        concepts = {name: OMOP["concepts"][name] for name in (target, comparator, "bleed", "nail")}
        written = {"new_users": design, "concepts": concepts, "title": f"{target} vs {comparator}"}
        written["labels"] = {"treated": target, "control": comparator}
        assert member.study == parse_study(OMOP | written)


@pytest.mark.parametrize(
    ("arms", "treatment", "cohort"),
    [
        (["St John's", "b) OR (c", "d"], "drug = 'st john''s'", "drug IN ('st john''s', 'b) or (c')"),
        ([-1, 20, 3], "drug = -1", "drug IN (-1, 20)"),
    ],
)
def test_a_level_is_only_ever_a_value(arms, treatment, cohort):
    first = parse_series(LEVELS | {"arms": arms})[0].study
    assert (first.treatment, first.cohort) == (treatment, cohort)


def test_a_pair_of_conditions_has_the_patients_who_meet_just_one():
    study = parse_series(FLAT | {"arms": {"old": "a OR b", "new": "c", "other": "d"}})[0].study
    rows = dict(zip("abc", np.array([[1, 0, 0, 1, 0], [0, 1, 0, 0, 0], [0, 0, 1, 1, 0]], float), strict=True))
    assert parse_condition(study.cohort).evaluate(rows).holds.tolist() == [True, True, True, False, False]
    assert parse_condition(study.treatment).evaluate(rows).holds[:3].tolist() == [True, True, False]


def test_a_variant_that_replaces_the_cohort_keeps_to_its_pair():
    variants = {"everyone": {"cohort": ""}, "older": {"restrict": "age > 65"}}
    members = parse_series(LEVELS | {"cohort": "icu OR age > 18", "variants": variants})
    assert {member.name: member.study.cohort for member in members[6:]} == {
        "b vs c": "drug IN ('b', 'c') AND (icu OR age > 18)",
        "b vs c, everyone": "drug IN ('b', 'c')",
        "b vs c, older": "drug IN ('b', 'c') AND (icu OR age > 18) AND age > 65",
    }
    assert members[-1].changes == ("restricted to age > 65",)


@pytest.mark.parametrize(
    ("document", "cause"),
    [
        (LEVELS | {"arms": ["a"]}, "2 to 32"),
        (LEVELS | {"arms": list(range(10**5))}, "2 to 32"),
        (LEVELS | {"arms": ["a", "b", "A"]}, "'a' twice"),
        (LEVELS | {"arms": "drug"}, "`arms`"),
        (LEVELS | {"treatment": "drug = 'a'"}, "column's name alone"),
        (FLAT | {"arms": ["a", "b"]}, "column's name alone"),
        (LEVELS | {"arms": {"a": "x", "b": "y"}}, "takes the place of `treatment`"),
        (FLAT | {"arms": {"a": "x", "b": "X"}}, "same condition"),
        (FLAT | {"arms": {"a": "x", "b": "y) OR (z"}}, "In the arm 'b'"),
        (FLAT | {"arms": {"a": "x", "b": "y", "cohort": "age > 18"}}, r"`cohort` is under \[arms\]"),
        (FLAT | {"arms": {"a": "x", "b": "y", "c": "age"}}, "defines the treatment"),
        (LEVELS | {"variants": {"v": {"treatment": "x"}}}, "cannot change the arms"),
        (LEVELS | {"arms": list(range(23)), "variants": {"v": {"seed": 1}}}, "506 studies"),
        (LEVELS | {"arms": list(range(21)), "negative_controls": [f"n{k}" for k in range(500)]}, "100,000"),
        (OMOP | {"arms": [*DRUGS]}, r"a key of \[new_users\]"),
        (OMOP | {"new_users": {"arms": [*DRUGS], "target": "a"}}, "takes the place of `target`"),
        (OMOP | {"new_users": {"arms": ["a", "b", "d"]}}, "Unknown concept set 'd'"),
        (OMOP | {"variants": {"v": {"new_users": {"comparator": "c"}}}}, "cannot change the arms"),
    ],
)
def test_a_mistake_is_named(document, cause):
    with pytest.raises(StudyError, match=cause):
        parse_series(document)


@pytest.mark.parametrize("document", [LEVELS, OMOP])
def test_a_screen_is_not_taken_for_one_study(document):
    with pytest.raises(StudyError, match="make a series"):
        parse_study(document)


@pytest.mark.parametrize("arms", [LEVELS, FLAT | {"arms": {"a": "drug = 'a'", "b": "drug = 'b'"}}])
def test_with_a_landmark_both_arms_have_started_by_then(arms):
    """`screen_landmark_swaps_arms`. A late starter of the target would pass for the comparator."""
    follow_up = {"time": "days", "horizon": 365, "treatment_time": "First dose", "landmark": 30}
    sooner = {"variants": {"sooner": {"follow_up": {"landmark": 7.5}}}}
    members = parse_series(arms | {"outcome_type": "survival", "follow_up": follow_up} | sooner)
    assert members[0].study.cohort.endswith(' AND "first dose" <= 30')
    assert members[1].study.cohort.endswith(' AND "first dose" <= 7.5')
