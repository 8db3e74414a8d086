"""A study or a series, as a program gives it."""

from collections.abc import Mapping
from os import PathLike
from pathlib import Path
from typing import Any

import msgspec

from fedeffect.study.model import StudyError


def document_of(given: object) -> Any:
    """From a file's path or a dictionary, with the concept sets that it keeps in files."""
    from fedeffect.study.omop.exports import with_exported_sets
    from fedeffect.study.parse import read_document

    if isinstance(given, str | PathLike):
        return read_document(Path(given).expanduser())
    document = _as_document(given)
    return with_exported_sets(document, Path()) if isinstance(document, dict) else document


def _as_document(value: Any, path: str = "") -> Any:
    """In Python's own types, though it may hold NumPy's or pandas'."""

    def plain(other: Any) -> Any:
        if isinstance(other, Path):
            return str(other)
        # NumPy gives some times as bare numbers, without their unit.
        if hasattr(other, "tolist") and hasattr(other, "dtype") and other.dtype.kind != "m":
            return other.tolist()
        raise StudyError(f"`{path or 'study'}` cannot hold a value of type {type(other).__name__}.")

    if isinstance(value, Mapping):
        return {
            _as_document(key, path): _as_document(each, f"{path}.{key}" if path else str(key))
            for key, each in value.items()
        }
    return msgspec.to_builtins(value, enc_hook=plain)
