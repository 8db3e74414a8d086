import tomllib

import pytest

from fedeffect.dictionary.lines import lines_of
from fedeffect.dictionary.model import NOTHING_DECLARED, DictionaryError, Entry
from fedeffect.dictionary.parse import parse_dictionary


def parsed(text):
    return parse_dictionary(tomllib.loads(text))


def test_names_and_levels_are_folded_as_tables_fold_them():
    dictionary = parsed('identifier = "CHI"\ncolumns.Ward.levels = ["ICU ", "Medical"]')
    assert dictionary.identifier == "chi"
    assert dictionary.entry("ward") == Entry(levels=("icu", "medical"))


def test_a_study_keeps_only_the_entries_of_its_own_columns():
    dictionary = parsed("columns.age.range = [0, 110]\ncolumns.cost.range = [0, 1e6]")
    assert dictionary.about(["age", "sex"]).columns == {"age": Entry(range=(0, 110))}
    assert dictionary.about(["sex"]) is NOTHING_DECLARED


def test_a_dictionary_is_written_as_lines_that_read_back_in_any_order():
    dictionary = parsed(
        """
        row = "episode"
        [columns."größe (cm)"]
        range = [0.5, 250]
        missing = [999, -1]
        at = {"St Mary's \\"east\\"" = "checked", north = "left out"}
        [columns.stage]
        levels = [1, 2, "2B"]
        checked = true
        """
    )
    assert parsed("\n".join(reversed([*lines_of(dictionary)]))) == dictionary


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("columns.age.rang = [0, 1]", "Did you mean 'range'"),
        ('columns.age.type = "numbr"', "Did you mean 'number'"),
        ("columns.age.range = [9, 1]", "from low to high"),
        ("columns.age.range = [0, inf]", "finite"),
        ('columns.sex = {type = "flag", range = [0, 1]}', "only a number has `range`"),
        ('columns.age.unit = "y"\ncolumns.AGE.unit = "y"', "declared twice"),
        ('columns.bnp.at.north = "never mesured"', "Did you mean 'never measured'"),
    ],
)
def test_a_mistake_is_named(text, message):
    with pytest.raises(DictionaryError, match=message):
        parsed(text)
