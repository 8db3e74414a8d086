"""A section of a series changes what it names: no more, and no less."""

import pytest

from fedeffect.console.form.values import to_document, to_texts
from fedeffect.study.model import StudyError
from fedeffect.study.series import parse_series

PLAIN = {"treatment": "drug", "outcome": "died", "outcome_type": "binary", "covariates": ["age"]}
FOLLOW_UP = {"time": "days", "horizon": 90}
TIMED = PLAIN | {"outcome_type": "survival"}


@pytest.mark.parametrize("section", ["outcomes", "variants"])
@pytest.mark.parametrize("kind", ["binary", "continuous"])
def test_a_landmark_is_given_up_only_in_so_many_words(section, kind):
    main = TIMED | {"follow_up": FOLLOW_UP | {"landmark": 14, "treatment_time": "dose_day"}}
    other = {"outcome": "other", "outcome_type": kind}
    with pytest.raises(StudyError, match=r"'other'.*cannot keep the landmark"):
        parse_series(main | {section: {"other": other}})
    assert not parse_series(main | {section: {"other": other | {"follow_up": ""}}})[1].study.follow_up


@pytest.mark.parametrize(
    ("main", "variant"),
    [
        (PLAIN | {"sites": {"exclude": ["b"]}}, {"sites": {}}),
        (
            TIMED | {"follow_up": FOLLOW_UP | {"on_treatment": {"stop": "stop_day"}}},
            {"follow_up": {"on_treatment": {}}},
        ),
    ],
)
def test_an_empty_section_is_not_run_as_a_copy_of_the_main_study(main, variant):
    with pytest.raises(StudyError, match="To take it away"):
        parse_series(main | {"variants": {"without": variant}})


def test_a_variants_bounds_are_not_put_on_another_outcome():
    outcomes = {
        "cost": {"outcome": "cost", "outcome_bounds": [0, 1e6]},
        "weight": {"outcome": "grams"},
        "death": {"outcome": "died", "outcome_type": "binary"},
    }
    main = PLAIN | {"outcome": "days", "outcome_type": "continuous", "outcomes": outcomes}
    members = parse_series(main | {"variants": {"capped": {"outcome_bounds": [0, 14]}}})
    assert [each.name for each in members] == ["main", "capped", *outcomes]


def test_a_hospital_that_a_variant_leaves_out_in_the_form_brings_no_other_back():
    texts = to_texts(PLAIN | {"sites": {"exclude": ["c"]}}, "flat")
    document, faults = to_document(texts | {"variants.0.name": "v", "variants.0.sites.exclude": "b"}, "flat")
    assert not faults
    assert {*parse_series(document)[1].study.sites.exclude} == {"b", "c"}


@pytest.mark.parametrize("excluded", [["b"], ["b", "c"], ["c", "b"], []])
def test_a_files_own_list_of_hospitals_passes_through_the_form_unchanged(excluded):
    document = PLAIN | {"sites": {"exclude": ["c"]}, "variants": {"v": {"sites": {"exclude": excluded}}}}
    assert to_document(to_texts(document, "flat"), "flat") == (document, {})
