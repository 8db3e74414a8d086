"""Writes a dictionary one key to a line, with no sections, so that any line can be added to any such file."""

import json
import re
from collections.abc import Iterator

import msgspec

from fedeffect.dictionary.model import Dictionary

FILE_NAME = "dictionary.toml"

_BARE_KEY = re.compile(r"[A-Za-z0-9_-]+")


def dotted(*keys: str) -> str:
    return ".".join(key if _BARE_KEY.fullmatch(key) else _written(key) for key in keys)


def assignment(key: str, value: object) -> str:
    return f"{key} = {_written(value)}"


def line(column: str, key: str, value: object) -> str:
    return assignment(dotted("columns", column, key), value)


def site_line(column: str, site: str, note: str = "checked") -> str:
    return f"{dotted('columns', column)}.{site_key(site)} = {_written(note)}"


def site_key(site: str) -> str:
    """The name is in single quotes, as in any sentence, so that a report which hides names can find it."""
    is_literal = site.isprintable() and "'" not in site
    return f"at.'{site}'" if is_literal else dotted("at", site)


def add(*declarations: str) -> str:
    """The end of a sentence that asks for these lines."""
    return f"add {' and '.join(f'`{each}`' for each in declarations)} to {FILE_NAME}"


def lines_of(dictionary: Dictionary) -> Iterator[str]:
    written = msgspec.to_builtins(dictionary)
    columns = written.pop("columns", {})
    for key, value in written.items():
        yield assignment(key, value)
    for column, entry in columns.items():
        notes = entry.pop("at", {})
        for key, value in entry.items():
            yield line(column, key, value)
        for site, note in notes.items():
            yield site_line(column, site, note)


def _written(value: object) -> str:
    """JSON's strings, numbers and lists are TOML's too."""
    if isinstance(value, list | tuple):
        return f"[{', '.join(map(_written, value))}]"
    if isinstance(value, float) and value.is_integer() and abs(value) < 2**53:
        return str(int(value))
    return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")
