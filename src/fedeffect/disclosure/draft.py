"""A summary that has not left its site, with the counts that show whether it may."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from numpy.typing import ArrayLike

from fedeffect.exact.message import Message
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sums import Vector


@dataclass(frozen=True)
class PartSize:
    """The entries in one vector or matrix of a summary, and the amount of data behind them."""

    name: str
    entries: int
    behind: int
    """Rows for a vector; rows times columns for a matrix."""


@dataclass(frozen=True)
class Draft:
    """A summary that has not left the site, with the evidence that the release gate checks."""

    summary: Message
    cells: Mapping[str, ArrayLike] = field(default_factory=dict)
    """Patients in each group whose sums the summary gives, directly or by subtraction."""
    parts: tuple[PartSize, ...] = ()
    """Every part that is not withheld."""
    sums: Vector | None = None
    """The exact vector, in a round that has a sealed layout. `summary` is then the open part."""
    further_noise: float = 1.0
    """The multiple of the layout's noise that the site finds its sums to need."""
    sections: Mapping[int, "Draft"] = field(default_factory=dict)
    """If the round has several: the draft of each that the site is asked, by its place."""

    @classmethod
    def of_sections(cls, sections: Mapping[int, "Draft"]) -> "Draft":
        cells = {
            f"{place}/{name}": its for place, each in sections.items() for name, its in each.cells.items()
        }
        parts = tuple(part for each in sections.values() for part in each.parts)
        return cls(Message(), cells, parts, sections=sections)


def fits(parts: Iterable[PartSize], limits: Limits) -> bool:
    """Whether every part has the data behind each entry that the policy asks for."""
    return all(part.entries * limits.rows_per_entry <= part.behind for part in parts)
