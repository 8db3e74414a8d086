"""Benchmarks and the journal's alternatives run rarely, so a moved name would break them unnoticed."""

import ast
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]


@pytest.mark.parametrize("folder", ["benchmarks", "journal/paths"])
def test_all_that_scripts_import_from_the_product_and_the_tests_exists(folder):
    imports = [
        (script, node)
        for script in sorted((ROOT / folder).rglob("*.py"))
        for node in ast.walk(ast.parse(script.read_text()))
        if isinstance(node, ast.ImportFrom) and node.module.partition(".")[0] in ("fedeffect", "tests")
    ]
    assert imports
    for script, node in imports:
        exec(compile(ast.Module([node], []), script, "exec"), {})
