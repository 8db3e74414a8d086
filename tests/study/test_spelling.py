"""What counts as a slip for a known value, in a list whose other members are known."""

import pytest

from fedeffect.study.spelling import misspells


@pytest.mark.parametrize(
    ("word", "known", "is_slip"),
    [
        ("stage iii", "stage_iii", True),
        ("xray", "x-ray", True),
        ("diabetes type 2", "type 2 diabetes", True),
        ("hepatitus b", "hepatitis b", True),
        ("18 - 39", "18-39", True),
        ("-1", "1", False),
        ("died at hospital", "died in hospital", True),
        ("transfer ot snf", "transfer to snf", True),
        ("ward to icu", "icu to ward", False),
        ("transfer from ward to icu", "transfer from icu to ward", False),
        ("surgery_before_chemo", "chemo_before_surgery", False),
        ("to snf, transfer", "transfer to snf", True),
        ("acute transfer to snf", "transfer (acute) to snf", True),
        ("cat scan", "ct scan", True),
        ("stage_ii", "stage_iii", False),
        ("er-/pr+", "er-/pr-", False),
        ("ab negative", "a negative", False),
        ("hepatitis c", "hepatitis b", False),
        ("gleason 3+4", "gleason 4+3", False),
        ("i214", "i21.4", True),
        ("i21.4", "i21.0", False),
        ("<10", ">10", False),
    ],
)
def test_punctuation_and_order_make_a_slip_and_a_sign_or_lone_letter_another_value(word, known, is_slip):
    assert misspells(word, known) == misspells(known, word) == is_slip
