"""A study or a series, as a program gives it."""

from collections.abc import Mapping
from typing import Any

import msgspec

from fedeffect.study.model import StudyError


def as_document(value: Any, path: str = "") -> Any:
    """In Python's own types, though it may hold NumPy's or pandas'."""

    def plain(other: Any) -> Any:
        # NumPy gives some times as bare numbers, without their unit.
        if hasattr(other, "tolist") and hasattr(other, "dtype") and other.dtype.kind != "m":
            return other.tolist()
        raise StudyError(f"`{path or 'study'}` cannot hold a value of type {type(other).__name__}.")

    if isinstance(value, Mapping):
        return {
            as_document(key, path): as_document(each, f"{path}.{key}" if path else str(key))
            for key, each in value.items()
        }
    return msgspec.to_builtins(value, enc_hook=plain)
