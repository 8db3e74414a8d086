"""A paper's tables, as a terminal prints them."""

import re

import pytest
from rich.console import Console

from fedeffect.cli import results, terminal
from fedeffect.console.exhibits import Line, TextTable
from fedeffect.console.wording import Figure
from fedeffect.wire.shown import Shown
from tests.console.results import described, estimate, shown


def printed(of, width, monkeypatch, capsys, full=True):
    monkeypatch.setattr(terminal, "console", lambda: Console(width=width, markup=False))
    results.finish(Shown(shown(of)), as_json=False, full=full)
    return capsys.readouterr().out


@pytest.mark.parametrize("width", [80, 120])
def test_no_number_is_cut_or_folded(width, monkeypatch, capsys):
    words = printed(described(estimate()), width, monkeypatch, capsys).split()
    assert {"71.3", "(12.3)", "12,345,678", "(42.0%)", "<0.8%", "2,000,216", "360,000", "12,030"} <= {*words}


def test_the_tables_follow_the_answer_on_request_and_an_older_estimate_has_fewer(monkeypatch, capsys):
    titles = re.compile("the adjusted risk|Attrition|Baseline|Incidence rates|Subgroups by arm")
    new, old = (printed(each, 120, monkeypatch, capsys) for each in (described(estimate()), estimate()))
    assert titles.findall(new) == titles.pattern.split("|")
    assert titles.findall(old) == ["the adjusted risk", "Attrition"]
    brief = printed(described(estimate()), 120, monkeypatch, capsys, full=False)
    assert titles.findall(brief) == ["the adjusted risk"]


def test_a_heading_keeps_the_sign_that_it_starts_with(capsys):
    headings = ["<first", "<65", ">=65", "<80"]
    terminal.show(terminal.laid_out(TextTable("Arms", headings, [Line("age", ["a", "b", Figure("1")])])))
    assert {*headings} <= {*capsys.readouterr().out.split()}
