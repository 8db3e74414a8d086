"""How values are worded."""

from fedeffect.console import wording


def test_long_codes_keep_labels_of_their_own():
    assert [*map(wording.level, (4329847.0, 4329848.0, 0.25, 1e30))] == [
        "4329847",
        "4329848",
        "0.25",
        "1e+30",
    ]
