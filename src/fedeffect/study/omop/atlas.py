"""Reads concept sets that ATLAS has exported, where the analyst's own files are."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from fedeffect.study.changes import REMOVED, whole_set
from fedeffect.study.meanings import table_in
from fedeffect.study.model import StudyError
from fedeffect.study.omop.sections import ConceptSet


class _Concept(Struct, rename="upper"):
    concept_id: int


class _Item(Struct, rename="camel"):
    """`includeMapped` adds source concepts. Those never appear where a cohort looks, so it is not read."""

    concept: _Concept
    is_excluded: bool = False
    include_descendants: bool = False


class _Expression(Struct):
    items: list[_Item]


def with_exported_sets(document: dict[str, Any], folder: Path) -> dict[str, Any]:
    """The document, with each concept set that is a file's name replaced by that file's concepts."""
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
        name: written(msgspec.to_builtins(_read(folder / each)))
        for name, each in table_in(keys, "concepts").items()
        if isinstance(each, str) and each != REMOVED
    }
    return keys | {"concepts": keys["concepts"] | read} if read else keys


def _read(path: Path) -> ConceptSet:
    try:
        items = msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=_Expression).items
    except OSError as error:
        raise StudyError(f"Cannot read the concept set {path}: {error.strerror}.") from None
    except ValueError as error:
        raise StudyError(f"{path} is not a concept set's JSON as ATLAS exports it: {error}.") from None

    def ids(*, excluded: bool, descendants: bool) -> tuple[int, ...]:
        alike = (
            each for each in items if (each.is_excluded, each.include_descendants) == (excluded, descendants)
        )
        return tuple(sorted({each.concept.concept_id for each in alike}))

    return ConceptSet(
        include=ids(excluded=False, descendants=True),
        include_only=ids(excluded=False, descendants=False),
        exclude=ids(excluded=True, descendants=True),
        exclude_only=ids(excluded=True, descendants=False),
    )
