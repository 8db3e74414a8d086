"""Reads TOML that people write into typed values, naming any key or choice that is not known."""

import tomllib
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from fedeffect.study.spelling import unknown

T = TypeVar("T")

_type_info: Callable[[type], inspect.Type] = cache(inspect.type_info)  # a site reads its policy for each task


def read_toml(path: Path, error: type[Exception]) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as cause:
        raise error(f"Cannot read {path}: {cause.strerror}.") from None
    except UnicodeDecodeError:
        raise error(f"{path} is not UTF-8 text. Save it as UTF-8.") from None
    except tomllib.TOMLDecodeError as cause:
        raise error(f"{path} is not valid TOML: {cause}.") from None
    except (RecursionError, ValueError):
        raise error(f"{path} is nested too deeply, or has a number that is too long.") from None


def convert(document: object, model: type[T], error: type[Exception]) -> T:
    if problem := _misspelling(document, _type_info(model), ""):
        raise error(problem)
    try:
        return msgspec.convert(document, model)
    except msgspec.ValidationError as cause:
        raise error(f"{cause}.".replace("`$.", "`").replace("Object missing", "Missing")) from None


def read_settings(path: Path, model: type[T], error: type[Exception]) -> T:
    """Reads and converts a file. Every error names it, since a folder may hold several."""
    document = read_toml(path, error)
    try:
        return convert(document, model, ValueError)
    except ValueError as cause:
        raise error(f"{path}: {cause}") from None


def _misspelling(value: object, expected: inspect.Type, path: str) -> str | None:
    inner: list[tuple[object, inspect.Type, str]] = []
    if isinstance(expected, inspect.UnionType):
        inner = [(value, option, path) for option in expected.types]
    elif isinstance(expected, inspect.LiteralType) and isinstance(value, str):
        return None if value in expected.values else unknown(path, value, map(str, expected.values))
    elif isinstance(expected, inspect.DictType) and isinstance(value, dict):
        inner = [(item, expected.value_type, f"{path}.{key}") for key, item in value.items()]
    elif isinstance(expected, inspect.StructType) and isinstance(value, dict):
        fields = {field.encode_name: field.type for field in expected.fields}
        for key, item in value.items():
            if key not in fields:
                return unknown(f"[{path}] key" if path else "key", str(key), fields)
            inner.append((item, fields[key], f"{path}.{key}".lstrip(".")))
    return next(filter(None, (_misspelling(*each) for each in inner)), None)
