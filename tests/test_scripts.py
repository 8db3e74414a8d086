"""Benchmarks and the journal's alternatives run rarely, so a moved name would break them unnoticed.

An alternative whose first line names a commit is checked against that commit's code.
"""

import ast
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]


def imports_by_commit(folder):
    found = {}
    for script in sorted((ROOT / folder).rglob("*.py")):
        text = script.read_text()
        pinned = re.match(r"# Runs at commit (\w+)\.", text)
        for node in ast.walk(ast.parse(text)):
            if isinstance(node, ast.ImportFrom) and node.module.partition(".")[0] in ("fedeffect", "tests"):
                found.setdefault(pinned and pinned[1], []).append(ast.unparse(node))
    return found


def checkout(commit, folder):
    archive = subprocess.run(["git", "archive", commit], cwd=ROOT, capture_output=True, check=True)
    folder.mkdir()
    subprocess.run(["tar", "-x"], cwd=folder, input=archive.stdout, check=True)
    return folder


@pytest.mark.parametrize("folder", ["benchmarks", "journal/paths"])
def test_all_that_scripts_import_from_the_product_and_the_tests_exists(folder, tmp_path):
    imports = imports_by_commit(folder)
    assert imports
    for commit, lines in imports.items():
        root = checkout(commit, tmp_path / commit) if commit else ROOT
        environment = os.environ | {"PYTHONPATH": str(root / "src")}
        subprocess.run([sys.executable, "-c", "\n".join(lines)], cwd=root, env=environment, check=True)
