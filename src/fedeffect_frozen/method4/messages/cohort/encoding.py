"""The network's one way of turning covariates into integer codes.

journal/encoding.md gives the design. The limits on other units are judgements, which trade missed conversions
against mistaking an unusual hospital for one.
"""

from bisect import bisect_left
from typing import Literal

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike, NDArray

from ...exact import lines
from ...exact.maths import Floats, floats
from ...exact.rows import look_up
from ...messages.nuisance.problem import CODE_LIMIT, CODE_UNIT, TAIL_UNIT, Covariate
from ...study.codes import among, as_number, may_be_another_code
from ...study.table import Labels, Values

_TAIL_START = 4  # standard deviations, where a scale of CODE_UNIT to each ends

Codes = NDArray[np.int16]


class Typical(Struct, frozen=True):
    """The median over sites of a column's median and of its spread, and the scatter of the sites' medians."""

    centre: float = 0.0
    spread: float = 0.0
    between: float = 0.0


class Number(Struct, frozen=True, tag=True):
    """A numeric column's encoding: an increasing piecewise linear map, which takes `knots` to `codes`.

    `typical` is None if no site described the column, and each site then uses its own scale.
    """

    name: str
    knots: tuple[float, ...]
    codes: tuple[float, ...]
    mean: float
    scale: float
    bounds: tuple[float, float]  # the outermost quantiles
    blanks: bool
    continuous: bool
    typical: Typical | None

    def covariate(self) -> Covariate:
        return Covariate(blanks=self.blanks)

    def encode(self, values: Floats) -> Codes:
        return lines.encode(values, self.knots, self.codes)

    def decode(self, codes: ArrayLike) -> Floats:
        return lines.through(floats(codes), self.codes, self.knots)

    def standard_values(self) -> Floats:
        """(value - mean) / scale for every code, from -CODE_LIMIT up."""
        return (self.decode(np.arange(-CODE_LIMIT, CODE_LIMIT + 1)) - self.mean) / self.scale


class Category(Struct, frozen=True, tag=True):
    """A categorical column's encoding: the named levels, then a code for all others, then one for a blank.

    If the profiles showed no need for one of the last two, such a value takes the first level's code. A
    site that has more than a few of them does not contribute.
    """

    name: str
    levels: tuple[str, ...]
    other: bool
    blanks: bool
    expected: int
    """How many of the leading levels are in general use. A site with many patients beyond them is flagged."""

    @property
    def size(self) -> int:
        return max(len(self.levels) + self.other + self.blanks, 2)

    @property
    def labels(self) -> tuple[str, ...]:
        return (*self.levels, *["(other)"] * self.other, *["(blank)"] * self.blanks)

    def covariate(self) -> Covariate:
        return Covariate(levels=self.size)

    def positions(self, values: Values) -> NDArray[np.int16]:
        """Each value's index in `levels`: len(levels) for an unnamed value, and one more for a blank."""
        other = len(self.levels)
        if isinstance(values, Labels):
            table = np.full(1 << len(values.levels).bit_length(), other, np.int16)
            table[-1] += 1
            spelt = enumerate(among(self.levels, values.levels))
            for position, level in sorted(spelt, key=lambda each: each[1] == self.levels[each[0]]):
                is_there = values.levels[(at := bisect_left(values.levels, level)) : at + 1] == (level,)
                if is_there and not may_be_another_code(self.levels[position], level, self.levels):
                    table[at] = position
            return (
                look_up(table, values.codes.astype(np.int16))
                if len(table) <= 1 << 16
                else table[values.codes]
            )
        positions = np.isnan(values) + np.int16(other)
        for position, level in enumerate(self.levels):
            positions[values == as_number(level)] = position
        return positions

    def encode(self, values: Values) -> Codes:
        if self.levels == ("0", "1") and self.size == 2 and not isinstance(values, Labels):
            return (values == 1).astype(np.int16)
        other = len(self.levels)
        table = np.zeros(1 << (other + 1).bit_length(), np.int16)
        table[: other + 2] = *range(other), other * self.other, (other + self.other) * self.blanks
        return look_up(table, self.positions(values))


class SourceColumn(Struct, frozen=True, omit_defaults=True):
    """What the whole tables hold in a column from which a modifier or a subgroup is worked out."""

    values: Number | Category
    is_open: bool = False
    """Whether many patients have a word that `values` does not name, as among diagnoses."""
    temporal: Literal["date", "time"] | None = None


class Outcome(Struct, frozen=True):
    """A continuous outcome is modelled and summed as (value - centre) / scale."""

    centre: float = 0.0
    scale: float = 1.0
    unknown: bool = False
    """Whether some site lacks enough outcomes that being observed needs a model, and not just a rate."""


class Encoding(Struct, frozen=True, omit_defaults=True):
    columns: tuple[Number | Category, ...]
    outcome: Outcome
    proxies: tuple[Number | Category, ...] = ()
    plain: tuple[int, ...] = ()
    """Skewed covariates that the models also see on their own scale, on which their effect may be linear."""
    crowded: tuple[int, ...] = ()
    """Categories with too many levels to name. The models also see each level's rate of treatment."""
    far: bool = False
    """Whether the `plain` scales reach 16 standard deviations, and not 8 or the end of the codes."""
    tails: int = 0
    """How many of `plain`, at its end, repeat a covariate for its tail: what lies beyond its own scale.

    A continuous outcome can follow a covariate however far it goes, and 8 bits cannot hold both ranges.
    """

    @property
    def described(self) -> tuple[Number | Category, ...]:
        return self.columns + self.proxies

    def has_tail(self, index: int) -> bool:
        return index in self.plain[len(self.plain) - self.tails :]

    def plain_line(self, place: int) -> tuple[Floats, Floats]:
        """The knots and codes of the covariate at this place in `plain`."""
        column = self.columns[index := self.plain[place]]
        assert isinstance(column, Number)
        if place >= len(self.plain) - self.tails:
            knots = [-_TAIL_START - 1, -_TAIL_START, _TAIL_START, _TAIL_START + 1]
            codes = [-TAIL_UNIT, 0, 0, TAIL_UNIT]
        else:
            knots, codes = [0, 1], [0, CODE_UNIT // (1 if self.has_tail(index) else 4 if self.far else 2)]
        return column.mean + column.scale * floats(knots), floats(codes)
