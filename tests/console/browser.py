"""Headless Chromium, for tests that skip where it is not installed."""

import shutil
import subprocess
from contextlib import contextmanager

import pytest
from playwright.sync_api import sync_playwright

from tests.end_to_end.network import COMMAND

_OFFLINE = [
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


@contextmanager
def browser(width=1240, statuses=()):
    """A page. Leaving fails if the browser blocked anything under the page's content security policy,
    or got an error whose status is not among these."""
    if not (chromium := shutil.which("chromium") or shutil.which("chromium-browser")):
        pytest.skip("Chromium is not on the PATH")
    with sync_playwright() as playwright:
        launched = playwright.chromium.launch(executable_path=chromium, args=["--disable-gpu", *_OFFLINE])
        page = launched.new_context(viewport={"width": width, "height": 800}).new_page()
        page.context.set_default_timeout(240_000)
        errors = []
        page.context.on("console", lambda message: message.type == "error" and errors.append(message.text))
        yield page
        assert not [text for text in errors if not any(f"status of {each}" in text for each in statuses)], (
            errors
        )


@contextmanager
def console(home):
    """The address that `fedeffect console` prints."""
    arguments = [*COMMAND, "console", "--home", home, "--no-browser"]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.terminate()
    assert process.returncode == 0


def at_rest(page):
    """Waits for a page that does not reload itself, since such a reload can cut short a way out of it."""
    page.locator("html:not(:has(meta[http-equiv=refresh])) main").wait_for()


def another_tab(page, address):
    """The way to go on while `page` still reloads itself."""
    tab = page.context.new_page()
    tab.goto(address)
    return tab


def opened(page, html, tmp_path):
    (tmp_path / "page.html").write_text(html, encoding="utf-8")
    page.goto((tmp_path / "page.html").as_uri())
