"""No study's text makes a parser or a pattern work for long, take much memory, or fail without a reason."""

import ast
import re
import subprocess
import sys
import time
from importlib import import_module
from itertools import product
from pathlib import Path

import pytest

import fedeffect

PACKAGE = Path(fedeffect.__file__).parent
READERS = ("study", "console", "client")  # of analysts' text
RUNS = ["0", "1", "a", " ", ".", "'", ",", "_", "1.", "a ", " 'a", "1,", "1 ", "`a", "[a"]
OPENINGS = ["", "0.", "1.", "[", "'", "a", "between "]
SHORT, LONG = 2000, 32_000


@pytest.mark.parametrize("seeds", [(), ("0", "1500")], ids=["built", "drawn"])
def test_each_study_is_accepted_or_refused_within_the_caps(seeds):
    command = [sys.executable, "-m", "tests.study.hostile", *seeds]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, timeout=600)
    assert done.returncode == 0 and "fault" not in done.stdout, done.stdout + done.stderr
    assert int(done.stdout.split()[-2]) >= (100 if seeds else 3)


def uses_of_patterns(folders=READERS):
    """Each pattern that is a module's constant or is written in place, with the method that applies it."""
    for path in sorted(path for folder in folders for path in (PACKAGE / folder).rglob("*.py")):
        for node in ast.walk(ast.parse(path.read_text())):
            match node:
                case ast.Call(ast.Attribute(ast.Name("re"), method), [ast.Constant(str(text)), *_]):
                    if method != "compile":
                        yield path.name, re.compile(text), method
                case ast.Attribute(ast.Name(name), method) if name.isupper():
                    module = ".".join(path.relative_to(PACKAGE.parent).with_suffix("").parts)
                    if isinstance(pattern := getattr(import_module(module), name, None), re.Pattern):
                        yield path.name, pattern, method


def seconds(pattern, method, text):
    apply = getattr(pattern, method if method in ("match", "fullmatch") else "findall")
    began = time.thread_time()
    apply(text)
    return time.thread_time() - began


def is_slow(pattern, method, opening, run):
    """On the long text, a linear pattern takes about a millisecond, and a quadratic one a second or more."""
    short, long = (opening + run * (length // len(run)) + "\n!" for length in (SHORT, LONG))
    return seconds(pattern, method, short) > 0.0005 and seconds(pattern, method, long) > 0.15


def test_every_pattern_takes_linear_time():
    uses = {*uses_of_patterns()}
    slow = [
        (file, pattern.pattern)
        for file, pattern, method in uses
        if any(is_slow(pattern, method, *each) for each in product(OPENINGS, RUNS))
    ]
    assert len(uses) > 50 and not slow
