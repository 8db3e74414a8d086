import unicodedata

import pytest

from fedeffect.console.spellings import Spellings

NAMES = [
    "guys_and_st_thomas",
    "Hôpital Saint-Éloi",
    "riverside_general",
    "Zürich Nord",
    "uk",
    "site_1",
    "北京医院",
]


@pytest.mark.parametrize(
    ("before", "written", "after", "name"),
    [
        ("At ", "Guy's & St Thomas", "' only", 0),
        ("", "Guy\u2019s and Saint Thomas", "", 0),
        ("é ", "Hopital St. Eloi", ".", 1),
        ("", unicodedata.normalize("NFD", "Hôpital Saint-Éloi"), " é", 1),
        ("from", "RiversideGeneral", "Ward", 2),
        ("from", "riversidegeneral", "2020", 2),
        ("Æ ", "Zuerich-Nord", "", 3),
        ("in", "UK", "Only", 4),
        ("at_", "Site 1", "_old", 5),
        ("在", "北京医院", "的", 6),
    ],
)
def test_a_name_is_found_however_it_is_spelled(before, written, after, name):
    text = before + written + after
    assert [(text[a:b], found) for a, b, found in Spellings(NAMES).find(text)] == [(written, NAMES[name])]


@pytest.mark.parametrize("text", ["leukaemia", "LEUKAEMIA", "site_10", "Ukraine", ""])
def test_a_short_name_is_not_found_inside_another_word(text):
    assert not list(Spellings(NAMES).find(text))
