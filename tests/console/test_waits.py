"""The wait, as the terminal, a log and the console give it."""

import io
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from fedeffect.client import progress as bars
from fedeffect.console import pages, waits
from fedeffect.wire.network_api import Health, History, SiteHealth, Sites
from fedeffect.wire.shown import Shown
from fedeffect.wire.study_api import Progress, Status
from tests.console.browser import browser, opened

GOING = Progress(step="score", round=9, answered=3, asked=5, done=0.829, waited_s=95, left_s=41)
HELD = replace(
    GOING,
    left_s=None,
    hold="absent_sites",
    delays={"a": "held", "b": "offline"},
    held_by={"a": "held"},
    held_for={"a": "budget"},
)
REASON = "It cannot publish without a (its privacy budget asks a person to approve this study)."


def pending(progress):
    return Status(study="id", state="pending", waiting_for=("a", "b"), progress=progress)


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({}, ", with about 45 s left"),
        ({"left_s": 0.2}, ", with a few seconds left"),
        ({"left_s": 61}, ", with about 2 minutes left"),
        ({"left_s": 3, "hold": "wait_s"}, ", with up to 5 s left"),
        ({"left_s": 6000, "hold": "wait_s"}, ", with up to 1 hour 40 minutes left"),
        ({"left_s": None}, ""),
    ],
)
def test_what_is_left_is_never_rounded_down(changes, words):
    assert waits.overall(replace(GOING, **changes)) == "82% done after 1 minute" + words


def test_a_log_has_a_line_for_a_hold_and_then_one_a_minute(monkeypatch, capsys):
    clock = SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr(bars, "time", clock)
    with bars.Steps() as steps:
        for second in range(100):
            clock.monotonic = lambda second=second: second
            steps.follow(pending(GOING if second < 20 else HELD))
    lines = capsys.readouterr().err.splitlines()
    assert lines == ["Scoring every patient...", *[f"82% done after 1 minute. {REASON}"] * 2]


def test_a_terminal_has_a_bar_for_the_whole_study_and_the_hold_beneath(monkeypatch):
    monkeypatch.setattr("sys.stderr", screen := io.StringIO())
    for name, value in {"TTY_COMPATIBLE": "1", "TTY_INTERACTIVE": "1", "FORCE_COLOR": "1"}.items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("TERM", "xterm")
    monkeypatch.setenv("COLUMNS", "140")
    with bars.Steps() as steps:
        steps.follow(pending(GOING))
        assert "The whole study" in screen.getvalue() and "about 45 s left" in screen.getvalue()
        steps.follow(pending(HELD))
        assert REASON in screen.getvalue()


def test_the_pages_show_the_wait_and_link_a_slow_site_to_the_study_that_it_delays(tmp_path):
    history = History(pace=(1.0, None, 6.0), backlog=(0, 4, 9), offline=(False, True, False))
    well = SiteHealth(site="a", state="online", rows=9, extract_date=None, silent_s=0)
    slow = replace(well, site="b", pace=6.0, backlog=9, delaying=1, delays=("id",), history=history)
    health = Health(
        coordinator="c", release="1", replicas=1, reachable=("c",), sites_online=2, pending_studies=1
    )
    with browser() as page:
        opened(page, pages.notebook_page(Shown(msgspec.json.encode(pending(HELD)))), tmp_path)
        assert page.locator("progress").get_attribute("value") == "0.829"
        assert page.locator(".figures dd").all_inner_texts() == ["82%", "1 minute", "Not known"]
        assert page.get_by_role("status").inner_text() == REASON

        opened(page, pages.sites_page(Sites(sites=(well, slow)), health), tmp_path)
        first = page.locator("tbody tr").first
        assert first.locator(".name").inner_text() == "b" and "6.0" in first.inner_text()
        assert first.get_by_role("link").get_attribute("href") == "study?id=id"
        shaded, drawn = (each.bounding_box() for each in first.locator("svg").last.locator("path").all())
        assert drawn["x"] < shaded["x"] < drawn["x"] + drawn["width"] and drawn["height"] < shaded["height"]
