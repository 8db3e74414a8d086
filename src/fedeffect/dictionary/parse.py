"""Reads `dictionary.toml` into a checked dictionary, with names and levels folded as tables fold them."""

import math
from pathlib import Path

from msgspec.structs import replace

from fedeffect.dictionary.model import Dictionary, DictionaryError, Entry
from fedeffect.study.strict import convert, read_toml
from fedeffect.study.table import fold

FILE_NAME = "dictionary.toml"

_TYPES_WITH = {
    "unit": ("number",),
    "range": ("number",),
    "levels": ("category",),
    "systems": ("code",),
}


def read_dictionary(path: Path) -> Dictionary:
    document = read_toml(path, DictionaryError)
    try:
        return parse_dictionary(document)
    except DictionaryError as cause:
        raise DictionaryError(f"{path}: {cause}") from None


def parse_dictionary(document: object) -> Dictionary:
    written = convert(document, Dictionary, DictionaryError)
    columns: dict[str, Entry] = {}
    for name, entry in written.columns.items():
        if fold(name) in columns:
            raise DictionaryError(f"Column {name!r} is declared twice. Letter case does not count.")
        columns[fold(name)] = _checked(name, entry)
    identifier = written.identifier and fold(written.identifier)
    return replace(written, identifier=identifier, columns=dict(sorted(columns.items())))


def _checked(name: str, entry: Entry) -> Entry:
    for key, types in _TYPES_WITH.items():
        if entry.type not in (None, *types) and getattr(entry, key) is not None:
            raise DictionaryError(f"Column {name!r} is a {entry.type}, and only a {types[0]} has `{key}`.")
    if not all(map(math.isfinite, (*(entry.range or ()), *(entry.missing or ())))):
        raise DictionaryError(f"Column {name!r} needs finite numbers in `range` and `missing`.")
    if entry.range and entry.range[0] >= entry.range[1]:
        raise DictionaryError(f"The `range` of column {name!r} must run from low to high.")
    both = set(entry.never_measured_at) & set(entry.left_out_at)
    if both:
        raise DictionaryError(f"Column {name!r} is both never measured and left out at {min(both)!r}.")
    if entry.levels is None:
        return entry
    return replace(entry, levels=tuple(sorted(set(map(fold, entry.levels)))))
