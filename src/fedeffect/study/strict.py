"""Reads TOML that people write into typed values, naming any key or choice that is not known."""

import re
import tomllib
from collections.abc import Callable, Hashable, Iterable, Iterator
from functools import cache, lru_cache
from pathlib import Path
from typing import Any, TypeVar, cast

import msgspec
from msgspec import inspect

from fedeffect.study.ideas import ADVICE
from fedeffect.study.model import Study
from fedeffect.study.spelling import unknown

T = TypeVar("T")

_type_info: Callable[[type], inspect.Type] = cache(inspect.type_info)
_SETTINGS_KEPT = 8


def read_toml(path: Path, error: type[Exception]) -> dict[str, Any]:
    return _parsed(_text_of(path, error), path, error)


def _text_of(path: Path, error: type[Exception]) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as cause:
        raise error(f"Cannot read {path}: {cause.strerror}.") from None
    except UnicodeDecodeError:
        raise error(f"{path} is not UTF-8 text. Save it as UTF-8.") from None


def _parsed(text: str, path: Path, error: type[Exception]) -> dict[str, Any]:
    try:
        return tomllib.loads(text)
    except tomllib.TOMLDecodeError as cause:
        raise error(f"{path} is not valid TOML: {cause}.") from None
    except (RecursionError, ValueError):
        raise error(f"{path} is nested too deeply, or has a number that is too long.") from None


def convert(document: object, model: type[T], error: type[Exception]) -> T:
    if problem := _misspelling(document, _type_info(model), "", model):
        raise error(problem)
    try:
        return msgspec.convert(document, model)
    except msgspec.ValidationError as cause:
        raise error(
            f"{_with_entry(str(cause), document, model)}.".replace("`$.", "`").replace(
                "Object missing", "Missing"
            )
        ) from None
    except RecursionError:
        raise error("It is nested too deeply.") from None


def _with_entry(fault: str, document: Any, model: type) -> str:
    """msgspec does not say which entry of a table is at fault."""
    found = re.search(r"`\$\.(\w+)\[\.\.\.\]", fault)
    table = document.get(found[1]) if found and isinstance(document, dict) else None
    for name, entry in table.items() if found and isinstance(table, dict) else ():
        try:
            msgspec.convert({found[1]: {name: entry}}, model)  # type: ignore[index]
        except msgspec.ValidationError as alone:
            if str(alone) == fault:
                return fault.replace("[...]", f".{str(name)[:100]}", 1)
    return fault


def read_settings(path: Path, model: type[T], error: type[Exception]) -> T:
    """Reads and converts a file. Every error names it, since a folder may hold several."""
    settings: T = _settings(_text_of(path, error), path, cast(Hashable, model), cast(Hashable, error))
    return settings


@lru_cache(maxsize=_SETTINGS_KEPT)
def _settings(text: str, path: Path, model: type, error: type[Exception]) -> Any:
    """Kept by its text, since a site reads its policy several times for each task. No caller changes it."""
    document = _parsed(text, path, error)
    try:
        return convert(document, model, ValueError)
    except ValueError as cause:
        raise error(f"{path}: {cause}") from None


def _misspelling(value: object, expected: inspect.Type, path: str, model: type) -> str | None:
    inner: list[tuple[object, inspect.Type, str]] = []
    if isinstance(expected, inspect.UnionType):
        inner = [(value, option, path) for option in expected.types]
    elif isinstance(expected, inspect.LiteralType) and isinstance(value, str):
        return None if value in expected.values else unknown(path, value, map(str, expected.values))
    elif isinstance(expected, inspect.DictType) and isinstance(value, dict):
        inner = [(item, expected.value_type, f"{path}.{key}") for key, item in value.items()]
    elif isinstance(expected, inspect.VarTupleType) and isinstance(expected.item_type, inspect.StructType):
        inner = [(item, expected.item_type, path) for item in value] if isinstance(value, list) else []
    elif isinstance(expected, inspect.StructType) and isinstance(value, dict):
        fields = {field.encode_name: field.type for field in expected.fields}
        for key, item in value.items():
            if key not in fields:
                return _unknown_key(str(key), path, fields, model)
            inner.append((item, fields[key], f"{path}.{key}".lstrip(".")))
    return next(filter(None, (_misspelling(*each, model) for each in inner)), None)


def _unknown_key(key: str, path: str, known: Iterable[str], model: type) -> str:
    """A known idea, or a key of another section, is likelier than a slip in spelling."""
    what = f"[{path}] key" if path else "key"
    if model is Study and key.lower() in ADVICE:
        return f"{unknown(what, key, ())} {ADVICE[key.lower()]}"
    if places := list(_places(key, _type_info(model), "")):
        return f"{unknown(what, key, ())} It belongs {' or '.join(places)}."
    return unknown(what, key, known)


def _places(key: str, expected: inspect.Type, path: str) -> Iterator[str]:
    if isinstance(expected, inspect.UnionType):
        for option in expected.types:
            yield from _places(key, option, path)
    elif isinstance(expected, inspect.StructType):
        for field in expected.fields:
            if field.encode_name == key:
                yield f"under [{path}]" if path else "above the file's first section"
            yield from _places(key, field.type, f"{path}.{field.encode_name}".lstrip("."))
