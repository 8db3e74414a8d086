"""The shared features of the traits, on which the effect is regressed.

After an intercept come the *plain* features: each number's value, and flags for levels and blanks. Then come
each number's *bends*, and the *products* of two or three traits' shapes, smoothest first. Last are the
*probes*, which are not fitted, and show whether the others missed anything. All are scaled so that a usual
patient's vector has length 1, which is what lets one noise serve them.
journal/pooled-profiles.md has the reasons for the constants.
"""

import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import combinations, product
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from ...exact.maths import Floats, exp, floats, log
from ...exact.random import Stream
from ...exact.rows import Shorts, unpack
from ...exact.table_products import FACTORS, TableProducts
from ...messages.score.effect_traits import (
    SCORES,
    Bins,
    LevelTrait,
    NumberTrait,
    Shape,
    Trait,
)
from ...support.caching import cached_property

UNIT = 2048
"""Values are whole multiples of 1 / UNIT, so that their sums of products are exact."""

_UNSHORTENED = 32000

Kind = Literal["plain", "bend", "product", "finer product"]
_LENGTH: dict[Kind, float] = {"plain": 0.4, "bend": 0.22, "product": 0.15, "finer product": 0.18}
_PROBES_LENGTH = 0.05
"""Each kind's share of the vector's squared length. A larger share has less noise."""
_MOST, _MOST_LEADING = 160, 48
_LEAST_BENDS, _MOST_BENDS = 3, 32
_LEAST_PRODUCTS = 12
_HIGHEST_IN_PAIR, _HIGHEST_IN_TRIPLE = 14, 3  # orders
_IN_TRIPLES = 6  # leading traits
_TRIPLE_COST, _SUBGROUP_COST = 4.0, 2.0

_PROBES = 24
_PROBED = 4  # leading numbers
_ROWS_IN_CELL = 150
_LEAST_CELLS = 20
_NORMAL_BREADTH = 2 * math.sqrt(math.pi)
"""Two normal scores share a narrow cell as often as if they were even over this range."""


@dataclass(frozen=True)
class Feature:
    """The product of one shape of each of its traits."""

    kind: Kind
    traits: tuple[Trait, ...] = ()
    shapes: tuple[Shape, ...] = ()

    @property
    def order(self) -> int:
        return max((shape.order for shape in self.shapes), default=1)

    @property
    def roughness(self) -> int:
        return 1 if self.kind == "plain" else math.prod(shape.order for shape in self.shapes)


class EffectFeatures:
    def __init__(self, traits: Sequence[Trait], rows: float, seed: int, is_lean: bool) -> None:
        """The number of features grows with the study's `rows`. A lean set has no products of subgroups."""
        self.traits = tuple(traits)
        plain = [Feature("plain")]
        for trait in traits:
            plain += [Feature("plain", (trait,), (shape,)) for shape in (*trait.plain, trait.blank)]
        self.plain = min(len(plain), _MOST_LEADING)
        """How many of the leading plain features have further sums, for variances and for single sites."""

        room = min(12 + math.isqrt(int(rows)) // 2 + math.comb(len(traits), 2), _MOST - len(plain))
        numbers = [trait for trait in traits if isinstance(trait, NumberTrait)]
        each = min(max(room * 2 // 5 // max(len(numbers), 1), _LEAST_BENDS), _MOST_BENDS)
        bends = [Feature("bend", (trait,), (shape,)) for trait in numbers for shape in trait.bends(each)]
        products = _products(traits, max(room - len(bends), _LEAST_PRODUCTS))
        if is_lean:
            products = (each for each in products if all(trait.column for trait in each.traits))
        self.features = (*plain, *bends, *products)
        self.probes = Probes(numbers[:_PROBED], rows / _ROWS_IN_CELL, seed)
        self.size = len(self.features) + self.probes.count

    @cached_property
    def counted(self) -> list[tuple[Trait, int]]:
        """The bins whose patients are counted: every blank, and each level of a category."""
        found = []
        for trait in self.traits:
            bins = trait.size if isinstance(trait, LevelTrait) and trait.column else 1
            found += [(trait, each) for each in range(bins)]
        return found

    def reading_only(self, traits: Collection[Trait]) -> list[int]:
        """The places of the features that need no other trait."""
        return [at for at, feature in enumerate(self.features) if {*feature.traits} <= {*traits}]

    @cached_property
    def scales(self) -> Floats:
        """What each feature is multiplied by. A smooth one is likelier to matter, so it gets more length."""
        powers = dict.fromkeys((feature.kind for feature in self.features), 0.0)
        for feature in self.features:
            powers[feature.kind] += math.prod(shape.power for shape in feature.shapes) / math.sqrt(
                feature.order
            )
        squares = [
            _LENGTH[each.kind] / max(powers[each.kind], 1.0) / math.sqrt(each.order) for each in self.features
        ]
        squares += [_PROBES_LENGTH / _PROBES] * self.probes.count
        length = math.fsum(_LENGTH[kind] for kind in powers) + _PROBES_LENGTH * bool(self.probes.count)
        return np.sqrt(floats(squares) / length)

    def units(self, bins: Mapping[Trait, Bins]) -> Floats:
        """UNIT times the scaled features, as (features, rows), in whole numbers. A missing trait is blank."""
        return floats(self.products.at(self.places(bins), _UNSHORTENED)[0])

    def places(self, bins: Mapping[Trait, Bins]) -> Shorts:
        """Each row's bin in each of the tables of `products`."""
        blank = np.zeros(len(next(iter(bins.values()))), np.int16)
        bins = {trait: bins.get(trait, blank) for trait in self.traits}
        return np.array(
            [blank, *bins.values(), self.probes.patterns(bins) if self.probes.count else blank], np.int16
        )

    @cached_property
    def products(self) -> TableProducts:
        """Its tables are a constant, each trait's shapes, and the probes' signs."""
        shapes: dict[Trait, dict[Shape, None]] = {trait: {} for trait in self.traits}
        for feature in self.features:
            for trait, shape in zip(feature.traits, feature.shapes, strict=True):
                shapes[trait][shape] = None
        tables = [np.array([shape.values for shape in its], np.float32).T for its in shapes.values()]
        pairs = [(trait, shape) for trait, its in shapes.items() for shape in its]
        columns = {pair: at for at, pair in enumerate(pairs, 1)}
        factors = [
            [columns[pair] for pair in zip(each.traits, each.shapes, strict=True)] for each in self.features
        ]
        factors += [[1 + len(pairs) + probe] for probe in range(self.probes.count)]
        padded = [each + [0] * (FACTORS - len(each)) for each in factors]
        return TableProducts(
            [np.ones((1, 1), np.float32), *tables, self.probes.signs()], padded, UNIT * self.scales
        )


class Probes:
    """Random signs on a grid of the numbers. Each catches 1 / `cells` of any pattern that the grid shows."""

    _PATTERNS = 8191  # a prime, so that cells which share one lie far apart

    def __init__(self, numbers: Sequence[NumberTrait], cells: float, seed: int) -> None:
        """One number needs none, since its bends are finer than its cells would be."""
        self.traits = tuple(numbers)
        self.cells = min(cells, self._PATTERNS / 8)
        self.count = _PROBES if len(numbers) > 1 and cells >= _LEAST_CELLS else 0
        self._seed = seed

    def patterns(self, bins: Mapping[Trait, Bins]) -> Bins:
        across = int(self._cell_of_bin[-1]) + 1
        cells = sum(
            (self._cell_of_bin * across**at % self._PATTERNS).astype(np.int16).take(bins[trait])
            for at, trait in enumerate(self.traits)
        )
        return np.asarray(cells - cells // self._PATTERNS * self._PATTERNS)

    def signs(self) -> NDArray[np.float32]:
        """(patterns, probes)."""
        bits = unpack(Stream(self._seed, "probes").bits((self._PATTERNS, 1)), 0, self.count)
        return 2 * bits.astype(np.float32) - 1

    @cached_property
    def _cell_of_bin(self) -> Bins:
        width = _NORMAL_BREADTH / exp(log(self.cells) / len(self.traits))
        return np.append(0, 1 + np.floor((SCORES - SCORES[0]) / width)).astype(np.intp)


def _products(traits: Sequence[Trait], room: int) -> Iterator[Feature]:
    """The cheapest blocks that fit. Among equals, those of the traits that were listed first win."""
    highest = min(2 + room // max(math.comb(len(traits), 2), 1), _HIGHEST_IN_PAIR)
    blocks = [block for pair in combinations(traits, 2) for block in _blocks(pair, highest)]
    for triple in combinations(traits[:_IN_TRIPLES], 3):
        blocks += _blocks(triple, _HIGHEST_IN_TRIPLE)
    for block in sorted(blocks, key=_cost):
        if len(block) <= room:
            room -= len(block)
            yield from block


def _blocks(traits: tuple[Trait, ...], highest: int) -> Iterator[list[Feature]]:
    """For each choice of an order for each trait, all the products of their shapes."""
    factors = []
    for trait in traits:
        factors.append([shapes for order in range(1, highest + 1) if (shapes := trait.factors(order))])
    for chosen in product(*factors):
        is_simplest = [shapes[0].order for shapes in chosen] == [1, 1]
        kind: Kind = "product" if is_simplest else "finer product"
        yield [Feature(kind, traits, shapes) for shapes in product(*chosen)]


def _cost(block: list[Feature]) -> float:
    """The square of its frequency, and more for a block that is large or less likely to matter."""
    first = block[0]
    cost = sum(shape.order * shape.order for shape in first.shapes) * math.sqrt(len(block))
    cost *= math.prod(1.0 if trait.column else _SUBGROUP_COST for trait in first.traits)
    return cost * (_TRIPLE_COST if len(first.traits) == 3 else 1.0)
