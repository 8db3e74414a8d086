"""What the Columns page says of each column, from what the sites declare."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from fedeffect.study.table import fold
from fedeffect.wire.site_api import Column

Declarations = Iterable[tuple[Sequence[Column], Sequence[str]]]
"""Lists of columns, each with the sites that declare it."""


@dataclass
class Offered:
    """`kinds` and `roles` give the sites that declare each, and `levels` how many name each text value."""

    kinds: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    roles: dict[tuple[str, ...] | None, list[str]] = field(default_factory=lambda: defaultdict(list))
    levels: Counter[str] = field(default_factory=Counter)
    has_unnamed_levels: bool = False
    empty_at: list[str] = field(default_factory=list)
    missing_at: list[str] = field(default_factory=list)


def offered(declarations: Declarations) -> dict[str, Offered]:
    columns: dict[str, Offered] = defaultdict(Offered)
    everyone: set[str] = set()
    for declared, sites in declarations:
        everyone.update(sites)
        for column in declared:
            entry = columns[fold(column.name)]
            (entry.empty_at if column.kind == "blank" else entry.kinds[column.kind]).extend(sites)
            entry.roles[None if column.roles is None else tuple(sorted(column.roles))].extend(sites)
            entry.levels.update(dict.fromkeys(column.levels, len(sites)))
            entry.has_unnamed_levels |= column.kind == "text" and not column.complete
    for entry in columns.values():
        entry.missing_at = [*everyone.difference(*entry.roles.values())]
    return dict(sorted(columns.items()))
