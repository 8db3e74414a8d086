"""The statistics know neither where their rows come from, nor any one design."""

import ast
import re
from pathlib import Path

import pytest

import fedeffect

SOURCE = Path(fedeffect.__file__).parent
STATISTICS = ("cohort", "combining", "disclosure", "learner", "messages", "planning", "scoring")
_FOREIGN = re.compile(r"is_omop|grace(_days)?|matching|proxies|\w*bridge\w*")


@pytest.mark.parametrize("package", STATISTICS)
def test_the_statistics_ask_for_no_source_and_no_design_by_name(package):
    paths = sorted((SOURCE / package).rglob("*.py"))
    nodes = ((path.name, node) for path in paths for node in ast.walk(ast.parse(path.read_text())))
    asked = {(name, node.attr) for name, node in nodes if isinstance(node, ast.Attribute)}
    assert asked and not {each for each in asked if _FOREIGN.fullmatch(each[1])}
