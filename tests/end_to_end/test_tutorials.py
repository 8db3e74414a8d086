"""The README's study and the tutorials run as they are written, and print what they show."""

import re
import shlex
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.end_to_end.network import Network, fedeffect

ROOT = Path(__file__).parents[2]
BLOCK = re.compile(r"(?:as `([\w.]+)`:\n\n)?^```(\w+)\n(.*?)^```", re.DOTALL | re.MULTILINE)


def unwrapped(text):
    """The words alone, without the terminal's boxes and line breaks."""
    return " ".join(text.replace("│", " ").split())


def follow(line, printed, networks):
    """Run one command, and return its output. `ID` stands for the study that was last printed."""
    arguments = shlex.split(line, comments=True)[1:]
    if "ID" in arguments:
        arguments[arguments.index("ID")] = re.findall(r"Study (\w+), version", " ".join(printed))[-1]
    match arguments:
        case ["up", "--sites", sites, "--home", home]:
            networks.enter_context(Network(sites, home))
            return "ready"
        case _:
            return unwrapped(fedeffect(*arguments).stdout)


@pytest.mark.parametrize(
    "page", ["README.md", *(f"docs/tutorial-{name}.md" for name in ("flat", "omop", "stays"))]
)
def test_a_reader_can_follow_the_page_to_a_report(page, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    printed = []
    with ExitStack() as networks:
        for file, language, text in BLOCK.findall((ROOT / page).read_text()):
            if file:
                Path(file).write_text(text)
            elif language == "text":
                shown = ".*?".join(re.escape(part) for part in unwrapped(text).split("…"))
                assert re.search(shown, printed[-1]), f"{text}\nis not in\n{printed[-1]}"
            else:
                for line in re.findall(r"^fedeffect .*", text, re.MULTILINE):
                    printed.append(follow(line, printed, networks))
    assert "95% CI" in Path("report.html").read_text()
