"""Headless Chromium, for tests that skip where it is not installed."""

import shutil
from contextlib import contextmanager

import pytest
from playwright.sync_api import sync_playwright

_OFFLINE = [
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


@contextmanager
def browser(width=1240):
    """A page. Leaving fails if the browser blocked anything under the page's content security policy."""
    if not (chromium := shutil.which("chromium") or shutil.which("chromium-browser")):
        pytest.skip("Chromium is not on the PATH")
    with sync_playwright() as playwright:
        launched = playwright.chromium.launch(executable_path=chromium, args=["--disable-gpu", *_OFFLINE])
        page = launched.new_page(viewport={"width": width, "height": 800})
        page.set_default_timeout(240_000)
        errors = []
        page.on("console", lambda message: message.type == "error" and errors.append(message.text))
        yield page
        assert not errors


def opened(page, html, tmp_path):
    (tmp_path / "page.html").write_text(html, encoding="utf-8")
    page.goto((tmp_path / "page.html").as_uri())
