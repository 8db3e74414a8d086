"""What is within the limits on a condition is accepted, and what is beyond them is refused."""

import fnmatch

import numpy as np
import pytest

from fedeffect.local.inprocess import run_study
from fedeffect.study.grammar import and_terms, parse_condition
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.study.table import Labels

STUDY = {"treatment": "a", "outcome": "y", "outcome_type": "binary", "covariates": ["x"]}


def nested(inner, depth, joint="OR"):
    for level in range(depth):
        inner = f"({inner} {joint} x = {level})"
    return inner


def chain(length):
    return {"s0": "x > 0"} | {f"s{n}": f"s{n - 1} + x > 0.5" for n in range(1, length)}


SOUND = {
    "a long control": {"negative_controls": [" OR ".join(f"z > 1.{n:03}" for n in range(40))]},
    "32 levels of OR": {"cohort": nested("x > -1", 32)},
    "64 levels written out": {"cohort": nested("deep", 32), "derived": {"deep": nested("x > -1", 32)}},
    "8 tests of sums": {"cohort": "s7", "derived": chain(8)},
    "200 brackets": {"cohort": "(" * 200 + "x > -1 AND z > -3" + ")" * 200},
}


@pytest.mark.parametrize("changes", SOUND.values(), ids=SOUND)
def test_a_study_at_a_limit_runs(changes):
    random = np.random.default_rng(0)
    flags = {name: random.integers(0, 2, 4000) for name in "ay"}
    table = MemoryTable.of(flags | {name: random.normal(size=4000) for name in "xz"})
    assert run_study(parse_study(STUDY | changes), {"site": table})


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"cohort": nested("x > 0", 33)}, "nest at most 32"),
        ({"cohort": "s8", "derived": chain(9)}, "8 deep"),
        ({"cohort": "(" * 9000 + "x > 0 AND z > 0" + ")" * 9000}, "brackets may nest"),
        (
            {"cohort": " AND ".join(["frail"] * 470), "derived": {"frail": " OR ".join(["x > 1"] * 480)}},
            "written out.*225,600",
        ),
        (
            {"cohort": nested("b", 30), "derived": {"b": nested("c", 30), "c": nested("x > 0", 30)}},
            "written out.*90 deep",
        ),
    ],
    ids=["depth", "chain", "brackets", "written size", "written depth"],
)
def test_a_study_beyond_a_limit_is_refused(changes, cause):
    with pytest.raises(StudyError, match=cause):
        parse_study(STUDY | changes)


@pytest.mark.parametrize(
    ("text", "terms"),
    [
        ("(( (a OR b) AND (c) ))", ("(a OR b)", "(c)")),
        ("(a AND b) AND (c AND d)", ("(a AND b)", "(c AND d)")),
        ("((a AND b) AND c IN (1, 2))", ("(a AND b)", "c IN (1, 2)")),
        ("((x BETWEEN 1 AND 2))", ("x BETWEEN 1 AND 2",)),
    ],
)
def test_only_the_brackets_around_everything_are_stripped(text, terms):
    assert and_terms(text) == terms


@pytest.mark.parametrize("pattern", ["i5%", "%0", "i_0%", "[%", "z%", "é%", "%"])
def test_like_finds_every_matching_level(pattern):
    levels = tuple(sorted(["[a", "i4", "i5", "i50", "i501", "i60", "j50", "é1"]))
    condition = parse_condition(f"dx LIKE '{pattern}'")
    holds = condition.evaluate({"dx": Labels(np.r_[: len(levels), -1].astype(np.int32), levels)}).holds
    assert [*holds] == [*(fnmatch.fnmatchcase(level, condition.constants[0]) for level in levels), False]


def test_a_stored_condition_is_read_however_many_brackets_it_has():
    assert and_terms("(" * 9000 + "x > 0 AND z > 0" + ")" * 9000) == ("x > 0", "z > 0")
