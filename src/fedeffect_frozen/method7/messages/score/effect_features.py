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

from ...exact import linalg
from ...exact.maths import Floats, cos, exp, floats, log, normal_cdf, total
from ...exact.random import Stream
from ...exact.rows import Shorts, unpack
from ...exact.table_products import FACTORS, TableProducts
from ...messages.score.effect_traits import SCORES, Bins, LevelTrait, NumberTrait, Shape, Trait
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
_HIGHEST_AT_SITE, _MOST_WITH_BENDS = 6, 24  # an order, and a count of features
_LEAST_PRODUCTS = 12
_HIGHEST_IN_PAIR, _HIGHEST_IN_TRIPLE = 14, 3  # orders
_IN_TRIPLES = 6  # leading traits
_TRIPLE_COST, _SUBGROUP_COST = 4.0, 2.0

_PROBES = 24
_PROBED = 4  # leading numbers
_ROWS_IN_CELL = 150
_LEAST_CELLS, _MOST_CELLS = 20, 8191 / 8
_NORMAL_BREADTH = 2 * math.sqrt(math.pi)
"""Two normal scores share a narrow cell as often as if they were even over this range."""
_IN_WAVES = 0.5
"""Of a ripple's variance, about so much lies in the waves that the probes sum."""
_SLOW_IN_PAIR = 2  # an order
_STEPS_IN_WAVE = 3
_MOST_STEPS = {3: 30, 4: 12}  # by the count of numbers, so that a pattern fits 16 bits
_WIDENED = 1.15
"""A number's steps are even in its rank under a normal law that is so much wider than its own."""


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
        """How many of the leading plain features have further sums, for variances."""

        room = min(12 + math.isqrt(int(rows)) // 2 + math.comb(len(traits), 2), _MOST - len(plain))
        numbers = [trait for trait in traits if isinstance(trait, NumberTrait)]
        each = min(max(room * 2 // 5 // max(len(numbers), 1), _LEAST_BENDS), _MOST_BENDS)
        bends = [Feature("bend", (trait,), (shape,)) for trait in numbers for shape in trait.bends(each)]
        bends.sort(key=lambda bend: bend.order)
        own = len(plain) + sum(bend.order <= _HIGHEST_AT_SITE for bend in bends)
        self.own = min(own, max(self.plain, _MOST_WITH_BENDS))
        """How many of the leading features have sums for single sites."""
        products = _products(traits, max(room - len(bends), _LEAST_PRODUCTS))
        if is_lean:
            products = (each for each in products if all(trait.column for trait in each.traits))
        self.features = (*plain, *bends, *products)
        cells = min(rows / _ROWS_IN_CELL, _MOST_CELLS)
        probes = WaveProbes if len(numbers) > 2 and cells >= _LEAST_CELLS else CellProbes
        self.probes: WaveProbes | CellProbes = probes(numbers[:_PROBED], cells, seed)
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
        """Its tables are a constant, each trait's shapes, and the probes."""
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
            [np.ones((1, 1), np.float32), *tables, self.probes.table()], padded, UNIT * self.scales
        )


class CellProbes:
    """Random signs on a grid of two numbers. Each catches 1 / `dilution` of any pattern that it shows."""

    _PATTERNS = 8191  # a prime, so that cells which share one lie far apart

    def __init__(self, numbers: Sequence[NumberTrait], cells: float, seed: int) -> None:
        """One number needs none, since its bends are finer than its cells would be."""
        self.traits = tuple(numbers)
        self.dilution = cells
        self.count = _PROBES if len(numbers) > 1 and cells >= _LEAST_CELLS else 0
        self._seed = seed

    def patterns(self, bins: Mapping[Trait, Bins]) -> Bins:
        across = int(self._cell_of_bin[-1]) + 1
        cells = sum(
            (self._cell_of_bin * across**at % self._PATTERNS).astype(np.int16).take(bins[trait])
            for at, trait in enumerate(self.traits)
        )
        return np.asarray(cells - cells // self._PATTERNS * self._PATTERNS)

    def table(self) -> NDArray[np.float32]:
        """(patterns, probes)."""
        bits = unpack(Stream(self._seed, "probes").bits((self._PATTERNS, 1)), 0, self.count)
        return 2 * bits.astype(np.float32) - 1

    @cached_property
    def _cell_of_bin(self) -> Bins:
        width = _NORMAL_BREADTH / exp(log(self.dilution) / len(self.traits))
        return np.append(0, 1 + np.floor((SCORES - SCORES[0]) / width)).astype(np.intp)


class WaveProbes:
    """Sums, with random signs, of about `most` products of three or four numbers' cosines.

    As many cells would keep only a fifth of a ripple. journal/probes-of-waves.md has the trials.
    """

    count = _PROBES

    def __init__(self, numbers: Sequence[NumberTrait], most: float, seed: int) -> None:
        self.traits = tuple(numbers)
        self._most = most
        self._seed = seed

    @property
    def dilution(self) -> float:
        """A pattern's variance, over what each probe catches of it."""
        return float(total(self._powers)) / _IN_WAVES

    def patterns(self, bins: Mapping[Trait, Bins]) -> Bins:
        """Each row's place in `table`."""
        cells = np.zeros(len(bins[self.traits[0]]), np.int16)
        for trait in self.traits:
            cells = cells * (self._steps + 1) + self._step_of_bin.take(bins[trait])
        return cells

    def table(self) -> NDArray[np.float32]:
        """(patterns, probes). A row is as long as one of signs, unless blanks leave it no product."""
        bits = unpack(Stream(self._seed, "probes").bits((len(self._powers), 1)), 0, self.count)
        values = (2 * floats(bits) - 1) * np.sqrt(self._powers)[:, None]
        waves = self._waves()
        for _ in self.traits:  # each turns the first axis from orders into steps, and puts it last
            values = linalg.matmul(values.reshape(len(waves), -1).T, waves)
        values = values.reshape(self.count, -1)
        sizes = np.sqrt(total(values * values, 0) / self.count)
        return (values / np.where(sizes, sizes, 1.0)).T.astype(np.float32, "C")

    @cached_property
    def _of_orders(self) -> Floats:
        """How far each order of a number counts, from the constant on. The last counts in part."""
        orders = float(exp(log(self._most) / len(self.traits)))
        return np.minimum(orders - np.arange(math.ceil(orders)), 1.0)

    @cached_property
    def _powers(self) -> Floats:
        """How far each product counts. None is spent on single numbers or slow pairs, which are fitted."""
        orders = np.indices([len(self._of_orders)] * len(self.traits)).reshape(len(self.traits), -1)
        numbers = np.count_nonzero(orders, axis=0)
        is_fitted = (numbers < 2) | ((numbers == 2) & (orders.max(axis=0) <= _SLOW_IN_PAIR))
        return floats(math.prod(self._of_orders[orders]) * ~is_fitted)

    def _waves(self) -> Floats:
        """(orders, a blank and the steps): a constant, and cosines that are standardised over patients."""
        masses = np.bincount(self._step_of_bin[1:] - 1, exp(-SCORES * SCORES / 2), self._steps)
        shares = masses / total(masses)
        ranks = (np.arange(self._steps) + 0.5) / self._steps
        waves = cos(math.pi * np.arange(1, len(self._of_orders))[:, None] * ranks)
        waves -= linalg.matvec(waves, shares)[:, None]
        waves /= np.sqrt(linalg.matvec(waves * waves, shares))[:, None]
        return np.vstack([np.ones(1 + self._steps), np.pad(waves, ((0, 0), (1, 0)))])

    @cached_property
    def _steps(self) -> int:
        return min(_STEPS_IN_WAVE * len(self._of_orders), _MOST_STEPS[len(self.traits)])

    @cached_property
    def _step_of_bin(self) -> Shorts:
        return np.append(0, 1 + np.floor(normal_cdf(SCORES / _WIDENED) * self._steps)).astype(np.int16)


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
