"""A screen's table of every estimate."""

import pytest
from msgspec.structs import replace

from fedeffect.console import estimates, pages
from fedeffect.console.estimates import View, every_estimate
from fedeffect.study.pair import Pair
from fedeffect.wire.study_api import Check, Figures, OutcomeFigures, Span
from tests.console.test_hidden_names import member, series

GOOD, BAD = Check(value=0.05, passes=True), Check(value=0.31, passes=False)


def pair(target, comparator, balance, **ratios):
    def span(ratio):
        return ratio and Span(estimate=ratio, low=ratio / 1.2, high=ratio * 1.2)

    outcomes = tuple(
        OutcomeFigures(
            outcome=name, role="outcome", hazard_ratio=span(each), calibrated_hazard_ratio=span(each and 7.7)
        )
        for name, each in ratios.items()
    )
    figures = Figures(rows=9, contributed=1, sites=1, outcome_type="survival", outcomes=outcomes)
    figures = replace(figures, balance=balance, equipoise=GOOD)
    return member(f"{target} vs {comparator}", pair=Pair(target, comparator), figures=figures)


SCREEN = series(pair("a", "b", GOOD, clot=2.0, bleed=1.1), pair("b", "c", BAD, clot=0.5, bleed=None))


@pytest.mark.parametrize(
    ("view", "expected"),
    [
        (View(sort="unknown", show="unknown", arm="unknown"), "a clot, a bleed, b clot, b bleed"),
        (View(sort="highest"), "a clot, a bleed, b clot, b bleed"),
        (View(sort="lowest"), "b clot, a bleed, a clot, b bleed"),
        (View(sort="outcome"), "a bleed, b bleed, a clot, b clot"),
        (View(show="marked"), "a clot, b clot"),
        (View(show="sound"), "a clot, a bleed"),
        (View(show="both"), "a clot"),
        (View(arm="c", outcome="clot"), "b clot"),
        (View(show="controls"), ""),
    ],
)
def test_estimates_are_sorted_and_filtered(view, expected):
    assert (
        ", ".join(f"{line.remark[0]} {line.name}" for line in every_estimate(SCREEN, view).lines) == expected
    )


def test_each_estimate_has_its_calibrated_ratio_and_its_pairs_checks():
    line = every_estimate(SCREEN, View(sort="lowest")).lines[0]
    assert line.cells[-3].startswith("7.7") and line.cells[-2:] == ["0.31 fails", "5%"] and line.is_flagged


def test_a_page_says_when_it_is_cut_short_and_a_report_never_is(monkeypatch):
    monkeypatch.setattr(estimates, "MOST_LINES", 3)
    assert "the first 3 of 4" in pages.series_page(SCREEN)
    assert [line.link for line in every_estimate(SCREEN).lines] == [""] * 4


def test_a_choice_in_the_address_stays_text():
    assert "<img" not in pages.series_page(SCREEN, View(*['"><img src=x>'] * 4))


def test_a_screen_of_few_arms_has_a_link_to_each_arms_estimates():
    page = pages.series_page(SCREEN, View(sort="lowest"))
    assert all(f"arm={arm}&amp;sort=lowest#choose" in page for arm in "abc")
