"""What a hospital declares of its own table. A study keeps it beside the network's dictionary."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from fedeffect.dictionary.model import Blank

OwnRow = Literal["patient", "episode"]


class Declaration(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """What one column means at one hospital."""

    unit: Annotated[str, Meta(min_length=1, max_length=40)] | None = None
    """After any `scale`."""
    blank: Blank | None = None
    values: Literal["checked", "never measured", "left out"] | None = None
    """As the dictionary's `SiteNote`."""

    @property
    def is_lacking(self) -> bool:
        return self.values in ("never measured", "left out")


class Declarations(Struct, frozen=True, kw_only=True, omit_defaults=True):
    row: OwnRow | None = None
    columns: dict[str, Declaration] = {}

    def of(self, column: str) -> Declaration:
        return self.columns.get(column, _UNDECLARED)


_UNDECLARED = Declaration()
