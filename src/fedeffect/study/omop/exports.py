"""Reads the concept sets and cohort definitions that ATLAS has exported, on the analyst's own machine."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from fedeffect.study.changes import REMOVED, whole_set
from fedeffect.study.errors import StudyError
from fedeffect.study.meanings import table_in
from fedeffect.study.omop.atlas import parse_export
from fedeffect.study.omop.sets import ConceptSet


def with_exported_sets(document: dict[str, Any], folder: Path) -> dict[str, Any]:
    """The document, with each concept set that is a file's name replaced by what that file defines."""
    document = _with_sets(document, folder, dict)
    for section in ("outcomes", "variants"):
        if entries := table_in(document, section):
            document = document | {
                section: {
                    name: _with_sets(each, folder, whole_set) if isinstance(each, dict) else each
                    for name, each in entries.items()
                }
            }
    return document


def _with_sets(
    keys: dict[str, Any], folder: Path, written: Callable[[dict[str, Any]], dict[str, Any]]
) -> dict[str, Any]:
    read = {
        name: written(msgspec.to_builtins(read_export(folder / each)))
        for name, each in table_in(keys, "concepts").items()
        if isinstance(each, str) and each != REMOVED
    }
    return keys | {"concepts": keys["concepts"] | read} if read else keys


def read_export(path: Path) -> ConceptSet:
    try:
        content = path.read_bytes()
    except OSError as error:
        raise StudyError(f"Cannot read the concept set {path}: {error.strerror}.") from None
    text = content.decode(json.detect_encoding(content), "replace")  # only names suffer
    return parse_export(text, f"in {path}")
