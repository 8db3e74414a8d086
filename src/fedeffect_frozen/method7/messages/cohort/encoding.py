"""The network's one way of turning covariates into integer codes.

journal/encoding.md gives the design. The limits on other units are judgements, which trade missed conversions
against mistaking an unusual hospital for one.
"""

import math
from bisect import bisect_left
from typing import Literal

import numpy as np
from msgspec import UNSET, Struct, UnsetType, field
from numpy.typing import ArrayLike, NDArray

from ...exact import lines
from ...exact.maths import Floats, floats
from ...exact.rows import look_up
from ...messages.learner.problem import CODE_LIMIT, CODE_UNIT, TAIL_UNIT, Covariate
from ...study.codes import among, as_number, may_be_another_code
from ...study.table import Labels, Values

_ADULT_YEARS, _LEAST_SPREAD_YEARS = (18, 90), 3  # of hospitals' median ages, and of any one's ages
LARGE_FACTOR = 5.0  # weeks are 7 days, and one site's stays may well be 4 times as long as another's

_TAIL_START = 4  # standard deviations, where a scale of CODE_UNIT to each ends

Codes = NDArray[np.int16]
BoundsSource = Literal["study", "dictionary", "profile"]


class Typical(Struct, frozen=True):
    """The median over sites of a column's median and of its spread, and the scatter of the sites' medians."""

    centre: float = 0.0
    spread: float = 0.0
    between: float = 0.0
    low: float = 0.0
    high: float = 0.0
    """The usual site has next to no patient below or above these."""

    def in_other_units(self, centre: float, spread: float) -> bool:
        """Whether a site's median and spread are further out than a different mix of patients can explain.

        Other units multiply both alike, which a children's hospital's ages do not. A rich district's
        incomes may, but the usual site has such patients too. A maternity hospital's ages are just as
        kilograms are among pounds, so only their size tells.
        """
        (near, near_spread), (far, far_spread) = sorted(
            [(abs(centre), spread), (abs(self.centre), self.spread)]
        )
        narrow, wide = sorted((spread, self.spread))
        if narrow == 0:
            return False
        if self.low < 0 < self.high and near < near_spread / 2 and far < far_spread / 2:
            return wide > 12 * narrow  # a change from baseline has no level to go by
        distance = abs(centre - self.centre)
        if distance > 20 * wide:  # as Fahrenheit is from Celsius
            return True
        if near == 0 or far / near <= 1 + 6 * self.between / abs(self.centre):
            return False
        factor = far / near
        is_multiple = max(factor / 1.7, math.sqrt(factor)) < far_spread / near_spread < 1.7 * factor
        is_apart = distance > 3 * narrow and (distance > 2 * wide or not self.low <= centre <= self.high)
        may_be_ages = _ADULT_YEARS[0] < near < far < _ADULT_YEARS[1] and narrow > _LEAST_SPREAD_YEARS
        return is_multiple and (factor >= LARGE_FACTOR or (is_apart and not may_be_ages))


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
        """(value - mean) / scale for every code, from -CODE_LIMIT up.

        A knot's code stands for the knot itself, which may be nearly everyone's value.
        """
        values = self.decode(np.arange(-CODE_LIMIT, CODE_LIMIT + 1))
        codes = self.encode(knots := floats(self.knots))
        is_inside = np.abs(codes) < CODE_LIMIT
        values[codes[is_inside] + CODE_LIMIT] = knots[is_inside]
        return (values - self.mean) / self.scale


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
    bounds: tuple[float, float] = (0.0, 1.0)
    """In the outcome's units. A value beyond them counts as the nearer one, so they limit what a patient adds
    to any sum."""
    bounds_from: BoundsSource = "study"
    leaves_out_a_site: bool | UnsetType = UNSET
    """Whether the bounds ignore a site in far larger units. Its values must not widen them later."""

    @property
    def standard_bounds(self) -> tuple[float, float]:
        low, high = self.bounds
        return (low - self.centre) / self.scale, (high - self.centre) / self.scale

    @property
    def reach(self) -> float:
        """The furthest that a standardised value can lie from zero."""
        low, high = self.standard_bounds
        return max(high, -low)


class Encoding(Struct, frozen=True, omit_defaults=True):
    columns: tuple[Number | Category, ...]
    outcome: Outcome
    for_design: tuple[Number | Category, ...] = field(default=(), name="proxies")
    """The columns that the design reads for itself."""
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
    seasons: int = 0
    """How many of `plain`, just before the tails, repeat a date for its place in the year and the week."""
    others: tuple[Outcome, ...] = ()
    """The scaling of each continuous secondary outcome."""
    design_effects: tuple[tuple[int, int], ...] = ()
    """Each covariate that describes a cluster, and its `Covariate.design_effect`."""

    @property
    def described(self) -> tuple[Number | Category, ...]:
        return self.columns + self.for_design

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
