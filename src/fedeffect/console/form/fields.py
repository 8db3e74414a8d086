"""A field of the form. Its kind of control, its choices and its default come from the study's types."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Literal

import msgspec
from msgspec import Struct, inspect, structs

Texts = dict[str, str]
"""What the form holds, by control. The ticked boxes of one list are lines of one text."""

Among = Literal["columns", "sets", "history", "baseline", "adjusted", "sites"]


class Field(Struct, frozen=True):
    key: str
    """Its dotted path in the study file, or in an entry of a table such as [subgroups]."""
    label: str
    hint: str = ""
    is_required: bool = False
    unless: str = ""
    """A key whose value or entries take this field's place, so that it is then not required."""
    adds_to_main: bool = False
    """In a variant, its names come on top of those in the main study's field of the same key."""
    is_formula: bool = False
    has_search: bool = False
    among: Among | None = None
    """The names that it offers."""
    labels: Mapping[str, str] = {}
    """The wording of its choices."""
    within: tuple["Field", ...] = ()
    """The fields of each entry of a table, or those that count only while this one holds `opened_by`."""
    opened_by: str = "on"
    default: Any = None
    type: inspect.Type = msgspec.field(default_factory=inspect.StrType)

    @property
    def choices(self) -> dict[str, Any]:
        return _choices(self.type)

    @property
    def takes_bare_values(self) -> bool:
        """Whether an entry of this table may be one value, as a subgroup is and a concept set can be."""
        assert isinstance(self.type, inspect.DictType)
        return not all(isinstance(each, inspect.StructType) for each in _options(self.type.value_type))

    @property
    def kind(self) -> Literal["table", "switch", "names", "choice", "text"]:
        match self.type:
            case inspect.DictType():
                return "table"
            case inspect.StructType():
                return "switch"
            case inspect.VarTupleType(item_type=inspect.StrType()):
                return "names"
        return "choice" if self.choices else "text"


def typed(field: Field, scope: Sequence[inspect.Type]) -> Field:
    """The field, with the type and the default that its key has in any of these structs."""
    options, default = scope, None
    for name in field.key.split("."):
        declared = [
            each for option in options for each in getattr(option, "fields", ()) if each.encode_name == name
        ]
        if not declared:
            raise KeyError(field.key)
        options, default = _options(declared[0].type), declared[0].default
    return with_type(field, options, scope, default)


def with_type(
    field: Field, options: Sequence[inspect.Type], scope: Sequence[inspect.Type] = (), default: Any = None
) -> Field:
    kind = options[0] if len(options) == 1 else inspect.UnionType(tuple(options))
    if isinstance(kind, inspect.DictType):
        scope = _options(kind.value_type)
    if any(isinstance(each, inspect.StructType) for each in scope):
        field = structs.replace(field, within=tuple(typed(each, scope) for each in field.within))
    has_default = isinstance(default, str | int | float | tuple)
    return structs.replace(field, type=kind, default=default if has_default else field.default)


def entries(table: str, texts: Texts) -> list[str]:
    """The prefixes of a table's entries, such as "subgroups.0.", without those that were left blank."""
    filled = (name for name, text in texts.items() if name.startswith(f"{table}.") and text.strip())
    places = dict.fromkeys(name.removeprefix(f"{table}.").partition(".")[0] for name in filled)
    return [f"{table}.{place}." for place in places]


def new_entry(table: str, texts: Texts) -> str:
    taken = set(entries(table, texts))
    return min({f"{table}.{place}." for place in range(len(taken) + 1)} - taken)


def without_entry(prefix: str, texts: Texts) -> Texts:
    return {name: text for name, text in texts.items() if not name.startswith(prefix)}


def in_force(fields: Sequence[Field], texts: Texts, prefix: str = "") -> Iterator[Field]:
    """These fields, and those that they have opened."""
    for field in fields:
        yield field
        if field.kind != "table" and texts.get(prefix + field.key) == field.opened_by:
            yield from in_force(field.within, texts, prefix)


def _options(kind: inspect.Type) -> list[inspect.Type]:
    options = kind.types if isinstance(kind, inspect.UnionType) else [kind]
    return [each for each in options if not isinstance(each, inspect.NoneType)]


def _choices(kind: inspect.Type) -> dict[str, Any]:
    found: dict[str, Any] = {}
    for option in _options(kind):
        if isinstance(option, inspect.BoolType):
            found |= {"false": False, "true": True}
        elif isinstance(option, inspect.LiteralType):
            found |= {str(value): value for value in option.values}
    return found
