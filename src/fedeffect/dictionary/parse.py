"""Reads `dictionary.toml` into a checked dictionary, with names and levels folded as tables fold them."""

import math
from pathlib import Path

from msgspec.structs import replace

from fedeffect.dictionary.lines import FILE_NAME
from fedeffect.dictionary.model import Dictionary, DictionaryError, Entry
from fedeffect.study.codes import as_text
from fedeffect.study.strict import convert, read_toml
from fedeffect.study.table import fold

MOST_MISSING = 16  # codes for a blank in one column

_TYPES_WITH = {
    "unit": ("number",),
    "range": ("number",),
    "levels": ("category", "code"),
    "systems": ("code", "category"),
}


def dictionary_beside(tables: Path) -> Dictionary | None:
    """The one in a folder of sites' tables, if there is one."""
    path = tables / FILE_NAME
    return read_dictionary(path) if path.exists() else None


def read_dictionary(path: Path) -> Dictionary:
    document = read_toml(path, DictionaryError)
    try:
        return parse_dictionary(document)
    except DictionaryError as cause:
        raise DictionaryError(f"{path}: {cause}") from None


def parse_dictionary(document: object) -> Dictionary:
    written = convert(document, Dictionary, DictionaryError)
    if written.row_at or any(entry.blank_at for entry in written.columns.values()):
        raise DictionaryError("Remove `row_at` and `blank_at`. Each hospital declares those itself.")
    columns: dict[str, Entry] = {}
    for name, entry in written.columns.items():
        if fold(name) in columns:
            raise DictionaryError(f"Column {name!r} is declared twice. Letter case does not count.")
        _check(name, entry)
        columns[fold(name)] = _folded(entry)
    identifier = fold(written.identifier or "") or None
    return replace(written, identifier=identifier, columns=dict(sorted(columns.items())))


def _check(name: str, entry: Entry) -> None:
    for key, types in _TYPES_WITH.items():
        if entry.type not in (None, *types) and getattr(entry, key) is not None:
            raise DictionaryError(f"Column {name!r} is a {entry.type}, and only a {types[0]} has `{key}`.")
    if entry.type in ("date", "time") and (entry.missing or entry.blank == "zero"):
        raise DictionaryError(f"Column {name!r} is a {entry.type}, so no number can stand for its blanks.")
    numbers = [*(entry.range or ()), *(entry.missing or ()), *(entry.levels or ())]
    if not all(isinstance(each, str) or math.isfinite(each) for each in numbers):
        raise DictionaryError(f"Column {name!r} needs finite numbers.")
    if entry.range and entry.range[0] >= entry.range[1]:
        raise DictionaryError(f"The `range` of column {name!r} must run from low to high.")
    if len(entry.missing or ()) > MOST_MISSING:
        raise DictionaryError(f"Column {name!r} has more than {MOST_MISSING} codes under `missing`.")
    if () in (entry.levels, entry.systems):
        raise DictionaryError(f"Column {name!r} has an empty list of `levels` or `systems`.")


def _folded(entry: Entry) -> Entry:
    """In one order and spelling, so that equal meanings give equal requests."""
    entry = replace(entry, at=dict(sorted(entry.at.items())))
    if entry.levels:
        levels = {fold(each) if isinstance(each, str) else as_text(each) for each in entry.levels}
        entry = replace(entry, levels=tuple(sorted(levels)))
    if entry.missing:
        entry = replace(entry, missing=tuple(sorted(set(entry.missing))))
    if entry.systems:
        entry = replace(entry, systems=tuple(sorted(set(entry.systems))))
    return entry
