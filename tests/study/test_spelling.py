"""What counts as a slip for a known value, in a list whose other members are known."""

import pytest

from fedeffect.study.check import Offer, UnknownValue, check_columns
from fedeffect.study.parse import parse_study
from tests.study.test_parse import CATALOG, STUDY


def is_asked(word, *known):
    catalog = CATALOG | {"payer": [Offer("text", (*known, "north"), complete=True)]}
    study = parse_study(STUDY | {"cohort": f"payer IN ('north', '{word}')"})
    try:
        check_columns(study.question(), catalog)
    except UnknownValue:
        return True
    return False


@pytest.mark.parametrize(
    ("word", "known"),
    [
        ("stage iii", "stage_iii"),
        ("xray", "x-ray"),
        ("diabetes type 2", "type 2 diabetes"),
        ("hepatitus b", "hepatitis b"),
        ("18 - 39", "18-39"),
        ("died at hospital", "died in hospital"),
        ("transfer ot snf", "transfer to snf"),
        ("to snf, transfer", "transfer to snf"),
        ("acute transfer to snf", "transfer (acute) to snf"),
        ("cat scan", "ct scan"),
        ("i214", "i21.4"),
        ("stageiii", "stage iii"),
        ("stage 3", "stage iii"),
        ("stage iv", "stage iva"),
        ("stage l", "stage i"),
        ("0 negative", "o negative"),
        ("18-40", "18-39"),
        ("1-5", "1-4"),
        ("<5 cm", "<6 cm"),
        (">=65", ">65"),
        ("gleason 3-4", "gleason 3+4"),
    ],
)
def test_punctuation_order_and_a_wrong_letter_make_a_slip(word, known):
    assert is_asked(word, known) and is_asked(known, word)


def test_a_neighbouring_code_is_another_value():
    assert not is_asked("i21.4", "i21.0")


@pytest.mark.parametrize(
    ("word", "known"),
    [
        ("ward to icu", "icu to ward"),
        ("transfer from ward to icu", "transfer from icu to ward"),
        ("surgery_before_chemo", "chemo_before_surgery"),
        ("stage_ii", "stage_iii"),
        ("er-/pr+", "er-/pr-"),
        ("ab negative", "a negative"),
        ("hepatitis c", "hepatitis b"),
        ("gleason 3+4", "gleason 4+3"),
        ("<10", ">10"),
        ("stage iv", "stage i"),
    ],
)
def test_a_sign_a_direction_or_a_lone_letter_makes_another_value(word, known):
    assert not is_asked(word, known) and not is_asked(known, word)


@pytest.mark.parametrize(("last", "expected"), [("stage iii", False), ("stage 4", True), ("stage_iv", True)])
def test_a_sibling_of_some_levels_may_be_a_slip_for_another(last, expected):
    assert is_asked("stage iv", "stage i", "stage ii", last) == expected
