from contextlib import nullcontext

import msgspec
import pytest

from fedeffect.study.check import Offer, check_columns, check_sites
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study, read_study

STUDY = {"treatment": "drug", "outcome": "died", "outcome_type": "binary", "covariates": ["Age", "payer"]}
CATALOG = {
    "drug": [Offer("number")],
    "died": [Offer("number")],
    "age": [Offer("number"), Offer("blank")],
    "payer": [Offer("text", ("medicare", "private"))],
}


def test_a_file_saved_by_notepad_is_read(tmp_path):
    path = tmp_path / "study.toml"
    text = 'treatment = "drug"\noutcome = "died"\noutcome_type = "binary"\ncovariates = ["Age", "payer"]\n'
    path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert read_study(path) == parse_study(STUDY)


def test_a_parsed_study_parses_to_itself():
    study = parse_study(STUDY | {"coverage": {"wait_s": 5}, "subgroups": {"old": "age > 80"}})
    assert parse_study(msgspec.to_builtins(study)) == study
    assert (
        study.question() == parse_study(STUDY | {"title": "x", "subgroups": {"old": "age > 80"}}).question()
    )


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"modifers": ["age"]}, "'modifers'. Did you mean 'modifiers'"),
        ({"coverage": {"min_sites_share": 0.5}}, "Did you mean 'min_site_share'"),
        ({"outcome_type": "binray"}, "Did you mean 'binary'"),
        ({"covariates": "age"}, "Expected `array`, got `str` - at `covariates`"),
        ({"covariates": ["age", "AGE"]}, "'age' twice"),
        ({"covariates": ["age", "drug"]}, "defines the treatment"),
        ({"covariates": ["patient_id"]}, "identifies patients"),
        ({"modifiers": ["agee"]}, "Did you mean 'age'"),
        ({"features": 5000}, "4,096"),
        ({"outcome_type": "survival"}, "follow_up"),
        ({"outcome_type": "survival", "follow_up": {"time": "age", "horizon": 1e300}}, "up to 1e"),
        ({"coverage": {"min_site_share": 80}}, "from 0 to 1"),
        ({"subgroups": {f"s{i}": "age > 1" for i in range(33)}}, "0 to 32"),
        ({"proxies": {"treatment": ["age"], "outcome": ["w"]}}, "both a proxy and a covariate"),
        ({"cohort": "agee > 1"}, "column 'agee'. Did you mean 'age'"),
        ({"cohort": "payer = 'Medicar'"}, "Did you mean 'medicare'"),
        ({"cohort": "payer = 'N/A'"}, "read as a blank"),
        ({"cohort": "payer = 1"}, "holds text"),
        ({"outcome": "payer", "outcome_type": "continuous", "covariates": []}, "needs numbers"),
    ],
)
def test_a_bad_study_is_refused_with_its_cause(change, cause):
    with pytest.raises(StudyError, match=cause):
        check_columns(parse_study(STUDY | change), CATALOG)


def test_letter_case_and_outer_spaces_never_change_the_question():
    conditions = {
        "treatment": "drug",
        "outcome": '"died in icu" = TRUE',
        "cohort": "age NOT BETWEEN 1 AND 1e1 OR payer IN ('self', 'it''s') AND order_in IS NOT NULL",
    }

    def study(spell):
        spelt = {key: spell(text) for key, text in conditions.items()}
        spelt |= {"subgroups": {"Old": spell("age > 80")}, "negative_controls": [spell("nail")]}
        follow_up = {"time": spell("days"), "horizon": 9, "competing": spell("moved")}
        return parse_study(STUDY | spelt | {"outcome_type": "survival", "follow_up": follow_up})

    assert study(str) == study(str.upper) == study(str.title) == study(lambda text: f" {text.lower()}\n")
    assert {key: getattr(study(str), key) for key in conditions} == conditions


def test_a_misspelt_required_site_is_named():
    with pytest.raises(StudyError, match="Did you mean 'st_marys'"):
        check_sites(parse_study(STUDY | {"coverage": {"required": ["st_mary"]}}), ["county", "st_marys"])


@pytest.mark.parametrize(
    ("listed", "is_asked"),
    [
        ("'north', 'esat'", True),
        ("'north', '18 - 39'", True),
        ("'north', 'stage iv'", False),
        ("'i21.4', 'i21.0', '410'", False),
        ("'east', 'north', 'i21.4', '18-39', 'west'", False),
    ],
)
def test_a_word_in_a_list_is_asked_about_if_it_is_like_a_level_that_the_list_lacks(listed, is_asked):
    catalog = CATALOG | {"payer": [Offer("text", ("18-39", "east", "i21.4", "north"), complete=True)]}
    study = parse_study(STUDY | {"cohort": f"payer IN ({listed})"})
    with pytest.raises(StudyError, match="Unknown 'payer' value") if is_asked else nullcontext():
        check_columns(study.question(), catalog)


def test_a_member_of_a_list_that_is_like_no_known_value_is_refused():
    catalog = CATALOG | {"payer": [Offer("text", ("medicare", "private", "self-pay"), complete=True)]}
    with pytest.raises(StudyError):
        check_columns(parse_study(STUDY | {"cohort": "payer IN ('private', 'mdcr')"}).question(), catalog)
