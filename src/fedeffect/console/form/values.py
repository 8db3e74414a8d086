"""Turns a study file's keys into the form's texts, and back.

A value goes into its field only if reading that field gives it back. Any other stays as TOML in a box of
other keys, so nothing is lost. An entry, such as a variant, has its own box, which goes where it does.
"""

import copy
import datetime
import re
import tomllib
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

import msgspec
import tomli_w
from msgspec import inspect

from fedeffect.console.form.fields import Field, Texts, entries, in_force
from fedeffect.console.form.layout import fields_of
from fedeffect.study.grammar import parse_formula
from fedeffect.study.screens import is_screen

OTHER_KEYS = "other_keys"

Document = dict[str, Any]
Faults = dict[str, str]
"""What is wrong, by the name of the control. A fault of the whole study has the empty name."""

_READERS: dict[type, tuple[Callable[[str], Any], str]] = {
    inspect.IntType: (int, "a whole number"),
    inspect.FloatType: (float, "a number. Write it in digits, with no unit or commas"),
    inspect.DateType: (datetime.date.fromisoformat, "a date, such as 2023-12-31"),
}


def design_in(document: Document) -> str:
    if "new_users" in document:
        return "drugs" if is_screen(document) else "new_users"
    if "entry" in document:
        return "entry"
    if is_screen(document):
        return "conditions" if isinstance(document["arms"], dict) else "levels"
    return "flat"


def to_texts(document: Document, design: str) -> Texts:
    rest = copy.deepcopy(document)
    texts: Texts = {}
    _fill(fields_of(design), rest, texts, "")
    return texts | {OTHER_KEYS: tomli_w.dumps(rest)}


def to_document(texts: Texts, design: str, *, is_whole: bool = True) -> tuple[Document, Faults]:
    """Unless the study `is_whole`, a required field may still be blank."""
    try:
        document = _other_keys(texts, "")
    except ValueError as error:
        return {}, {OTHER_KEYS: str(error)}
    reader = _Reader(texts, is_whole)
    reader.read(fields_of(design), document, "")
    return document, reader.faults


def lines(text: str) -> list[str]:
    return [line.strip() for line in text.split("\n") if line.strip()]


def as_text(value: Any, kind: inspect.Type) -> str:
    match kind, value:
        case inspect.VarTupleType(item_type=item), list() | tuple():
            separator = "\n" if isinstance(item, inspect.StrType | inspect.UnionType) else ", "
            return separator.join(as_text(each, item) for each in value)
        case inspect.TupleType(item_types=items), list() | tuple():
            return " to ".join(as_text(each, items[0]) for each in value)
        case inspect.UnionType(types=[inspect.StrType(), inspect.IntType()]), str():
            return value if _level(value) == value else f"'{value}'"
        case _, bool():
            return str(value).lower()
        case _, float():
            return str(value).removesuffix(".0")
    return "" if value is None else str(value)


def _other_keys(texts: Texts, prefix: str) -> Document:
    try:
        return tomllib.loads(texts.get(prefix + OTHER_KEYS, ""))
    except (ValueError, RecursionError) as error:
        raise ValueError(f"This is not valid TOML: {error}.") from None


def _as_value(text: str, kind: inspect.Type) -> Any:
    match kind:
        case inspect.StrType():
            return text
        case inspect.VarTupleType(item_type=inspect.StrType()):
            return lines(text)
        case inspect.VarTupleType(item_type=inspect.UnionType()):
            return list(map(_level, lines(text)))
        case inspect.VarTupleType(item_type=item):
            parts = re.split(r"[,\s]" if isinstance(item, inspect.IntType) else ",", text)
            return [_as_value(part, item) for part in parts if part.strip()]
        case inspect.TupleType(item_types=items):
            as_in_a_file = re.fullmatch(r"\[(.*),([^,\n]*)\]", text.strip())  # which a study's errors advise
            ends = as_in_a_file.groups() if as_in_a_file else text.split(" to ")
            if len(ends) != len(items):
                raise ValueError("Write the two ends with the word “to” between them.")
            return list(map(_as_value, ends, items))
    read, expected = _READERS[type(kind)]
    try:
        return read(text.strip())
    except ValueError:
        raise ValueError(f"“{text.strip()[:100]}” is not {expected}.") from None


def _level(line: str) -> str | int:
    """A value of a column. It is text unless it is a plain whole number, so 007 keeps its zeros."""
    if quoted := re.fullmatch("'(.*)'", line):
        return quoted[1]
    return int(line) if re.fullmatch("0|-?[1-9][0-9]{0,14}", line) else line


def _value(field: Field, text: str, texts: Texts) -> Any:
    if field.adds_to_main:
        return lines(text) + [name for name in lines(texts.get(field.key, "")) if name not in lines(text)]
    if field.kind == "choice":
        return field.choices.get(text, text)
    return _as_value(text, field.type)


def _fill(fields: Sequence[Field], rest: Document, texts: Texts, prefix: str) -> None:
    """Moves what it can from `rest` into `texts`."""
    for field in in_force(fields, texts, prefix):
        value = _at(rest, field.key)
        if field.kind == "switch" and isinstance(value, dict):
            texts[prefix + field.key] = field.opened_by
            if not value:
                _remove(rest, field.key)
        elif field.kind == "table" and isinstance(value, dict) and value:
            _fill_table(field, value, texts)
            if not value:
                _remove(rest, field.key)
        elif field.kind not in ("switch", "table") and _survives(value, field, texts):
            texts[prefix + field.key] = as_text(value, field.type)
            _remove(rest, field.key)


def _fill_table(field: Field, table: Document, texts: Texts) -> None:
    """An entry that is one value, and not a table of its own, goes into the first of its fields."""
    first = field.within[0]
    for place, (name, entry) in enumerate(list(table.items())):
        prefix = f"{field.key}.{place}."
        has_fields = isinstance(entry, dict) or _survives(entry, first, texts)
        if not (has_fields and name.strip() and name.isprintable()):
            continue
        texts[f"{prefix}name"] = name
        if isinstance(entry, dict):
            texts[f"{prefix}is_table"] = "on"
        else:
            entry = {first.key: entry}
        _fill(field.within, entry, texts, prefix)
        if entry:
            texts[prefix + OTHER_KEYS] = tomli_w.dumps(entry)
        del table[name]


def _survives(value: Any, field: Field, texts: Texts) -> bool:
    text = as_text(value, field.type)
    if text.strip() and not re.search("[\0\r]", text):  # a browser would alter those two
        with suppress(ValueError):
            return _plain(_value(field, text, texts)) == _plain(value)
    return False


def _plain(value: Any) -> Any:
    return msgspec.json.decode(msgspec.json.encode(value))


class _Reader:
    def __init__(self, texts: Texts, is_whole: bool) -> None:
        self._texts = texts
        self._is_whole = is_whole
        self.faults: Faults = {}

    def read(self, fields: Sequence[Field], document: Document, prefix: str) -> None:
        for field in in_force(fields, self._texts, prefix):
            try:
                self._read_field(field, document, self._texts.get(prefix + field.key, ""))
            except ValueError as error:
                self.faults[prefix + field.key] = str(error)

    def _read_field(self, field: Field, document: Document, text: str) -> None:
        *parents, last = field.key.split(".")
        if field.kind == "table":
            self._read_table(field, document)
            if field.is_required and self._is_whole and not _at(document, field.key):
                raise ValueError("Add two or more.")
        elif not text.strip():
            other = field.unless
            is_replaced = other and (
                entries(other, self._texts) or self._texts.get(other, "").strip() or _at(document, other)
            )
            if field.is_required and not is_replaced and self._is_whole and _at(document, field.key) is None:
                raise ValueError("Search for it, and choose one." if field.has_search else "This is needed.")
        elif field.kind == "switch":
            _table_at(document, [*parents, last])
        elif _at(document, field.key):
            raise ValueError("This is also set under Other keys. Remove one of the two.")
        else:
            if field.is_formula:
                parse_formula(text)
            _table_at(document, parents)[last] = _value(field, text, self._texts)

    def _read_table(self, field: Field, document: Document) -> None:
        first, names = field.within[0].key, set()
        for prefix in entries(field.key, self._texts):
            name = self._texts.get(f"{prefix}name", "")
            if name in names or not name.strip():
                self.faults[f"{prefix}name"] = "Give it a name of its own."
                continue
            names.add(name)
            table = _table_at(document, field.key.split("."))
            entry = _table_at(table, [name])
            try:
                entry |= _other_keys(self._texts, prefix)
            except ValueError as error:
                self.faults[prefix + OTHER_KEYS] = str(error)
            self.read(field.within, entry, prefix)
            if field.takes_bare_values and entry.keys() == {first} and f"{prefix}is_table" not in self._texts:
                table[name] = entry[first]


def _at(document: Any, key: str) -> Any:
    for name in key.split("."):
        document = document.get(name) if isinstance(document, dict) else None
    return document


def _table_at(document: Document, path: Sequence[str]) -> Document:
    for name in path:
        document = document.setdefault(name, {})
        if not isinstance(document, dict):
            raise ValueError(f"`{name}` is also set under Other keys. Remove one of the two.")
    return document


def _remove(document: Document, key: str) -> None:
    """Also removes each table that this leaves empty."""
    name, _, inner = key.partition(".")
    if inner:
        _remove(document[name], inner)
    if not inner or not document[name]:
        del document[name]
