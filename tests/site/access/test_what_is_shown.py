"""A hospital approves exactly what `site held` has printed."""

import re
import tomllib
from datetime import UTC, datetime

import msgspec
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from fedeffect.cli.site import held
from fedeffect.site import operator
from fedeffect.study.model import Question
from fedeffect.study.omop.sets import ConceptSet
from fedeffect.study.parse import parse_study
from fedeffect.study.series import parse_series
from fedeffect.wire.site_api import Task
from tests.data.omop import records as cdm

STUDY = {"treatment": "drug", "outcome": "died", "outcome_type": "binary", "covariates": ["age"]}
TASK = Task(study="a" * 20, round=0, step="profile", request="", owner="ann")


@pytest.fixture
def home(tmp_path, monkeypatch):
    monkeypatch.setattr(operator, "waiting_to_seal", lambda _: [])  # which needs an enrolled site
    (tmp_path / "policy.toml").touch()
    (tmp_path / "site.toml").write_text('[source]\npath = "cdm"')
    return tmp_path


def hold(home, question, file=None, over_budget=False, **parts):
    task = replace(TASK, series=file and "series-1", **parts)
    with operator._approvals(home) as approvals:
        approvals.ask(task, question, datetime.now(UTC), over_budget=over_budget)
        if file:
            approvals.series.learn(task, file)


def printed(home):
    result = CliRunner().invoke(held, ["--home", str(home)])
    assert result.exit_code == 0, result.exception
    return result.stdout


def can_approve(home, study):
    with operator._approvals(home) as approvals:
        return approvals.decide(study, "approved") or approvals.series.approve(study)


@pytest.mark.parametrize("gap", ["\n", "\r", "\u2028", "\x0b", "\x1b[1E", " " * 90])
def test_an_analysts_text_stays_on_its_own_line(home, gap):
    forged = f"Audit{gap}{'b' * 20}  (from bo)"
    hold(home, Question(**STUDY, cohort=f"ward = 'x\n{'c' * 20}  (from bo)'"), title=forged)
    heading, *lines = printed(home).splitlines()
    assert heading.startswith(f"{TASK.study}  (from ann, ") and "b" * 20 in heading and "   " not in heading
    assert tomllib.loads("\n".join(lines))["cohort"].startswith("ward = 'x\nccc")


def merged(first, changes):
    both = {
        key: merged(first[key], each) if isinstance(each, dict) and isinstance(first.get(key), dict) else each
        for key, each in changes.items()
    }
    return {key: each for key, each in (first | both).items() if each != ""}


TIMED = {"outcome_type": "survival", "follow_up": {"time": "days", "horizon": 200}}


@pytest.mark.parametrize(
    "parts",
    [
        {"cohort": "age >= 50", "variants": {"all\n": {"cohort": None, "restrict": "lab > 0"}}},
        {"cohort": "age >= 50", "variants": {"all": {"cohort": None}}},
        {"subgroups": {"old": "age > 80", "ill": "hiv"}, "variants": {"x": {"subgroups": {"old": None}}}},
        {"outcomes": {"timed": TIMED}, "variants": {"x": {"outcome": "hiv", "follow_up": {"note": [None]}}}},
        {"arms": ["a", "b", "c"], "variants": {"x": {"add_covariates": ["hiv"]}}},
    ],
)
def test_what_is_printed_of_a_series_gives_each_study_that_would_run(home, parts):
    questions = [member.study.question() for member in parse_series(STUDY | parts)]
    hold(home, questions[0], STUDY | parts)
    first, *others = map(tomllib.loads, re.split("(?m)^Its study .*$", printed(home))[1:])
    shown = [msgspec.convert(merged(first, each), Question) for each in ({}, *others)]
    assert shown == questions and can_approve(home, "series-1")


def test_a_study_that_cannot_be_printed_hides_no_other_and_cannot_be_approved(home):
    sound = parse_study(cdm.STUDY).question()
    hold(home, replace(sound, concepts=sound.concepts | {"x": ConceptSet(translated="{")}))
    hold(home, Question(**STUDY), study="other")
    shown = printed(home)
    assert "cannot be approved" in shown and 'treatment = "drug"' in shown
    assert can_approve(home, "other") and not can_approve(home, TASK.study)


@pytest.mark.parametrize("charset", ["latin-1", "cp1252"])
def test_nor_does_one_with_a_character_that_the_terminal_lacks(home, charset):
    hold(home, Question(**STUDY, cohort="ward = '\u5fc3'"), title="Before \u2192 after")
    hold(home, Question(**STUDY), study="other")
    result = CliRunner(charset).invoke(held, ["--home", str(home)])
    assert "Before \\u2192 after" in result.stdout and "ward = '\\u5fc3'" in result.stdout
    assert can_approve(home, "other") and can_approve(home, TASK.study)


def test_a_command_that_stops_short_has_shown_nothing_more(home, monkeypatch):
    hold(home, Question(**STUDY))
    monkeypatch.setattr("rich.console.Console.print", lambda *_, **__: 1 / 0)
    assert CliRunner().invoke(held, ["--home", str(home)]).exit_code
    assert not can_approve(home, TASK.study)


def test_one_that_passes_the_budget_while_it_is_printed_must_be_shown_again(home):
    hold(home, Question(**STUDY))
    studies, _ = operator.waiting(home)
    hold(home, Question(**STUDY), over_budget=True)
    operator.note_shown(home, studies)
    assert not can_approve(home, TASK.study)


def test_a_second_question_under_a_members_id_is_printed_too(home):
    file = STUDY | {"variants": {"x": {"seed": 2}}}
    hold(home, Question(**STUDY, cohort="hiv = 1"))
    hold(home, parse_series(file)[0].study.question(), file)
    assert 'cohort = "hiv = 1"' in printed(home)
