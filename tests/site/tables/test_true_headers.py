"""True headers whose names are also values of their columns."""

import pytest

from fedeffect.sources.source import TableError
from tests.site.tables.test_patients_values import saved, snapshot_of


def test_two_names_above_other_words_outweigh_three_that_are_answers(tmp_path):
    flags, groups = ("treated,died,smoker", "untreated,survived,non-smoker"), ("a,x", "b,y", "c,z")
    rest = "".join(f"{40 + n},{groups[n % 3]},{flags[n % 2]}\n" for n in range(40))
    assert snapshot_of(saved(tmp_path, f"age,race,payer,{flags[0]}\n{rest}")).rows == 40


@pytest.mark.xfail(strict=True, raises=TableError, reason="journal/bugs/header-of-words-alone-refused.md")
def test_a_name_above_two_other_words_outweighs_two_that_are_answers(tmp_path):
    rest = "".join(f"{('treated,died', 'control,lived')[n % 2]},{'MF'[n % 3 > 0]}\n" for n in range(40))
    assert snapshot_of(saved(tmp_path, f"treated,died,sex\n{rest}")).rows == 40
