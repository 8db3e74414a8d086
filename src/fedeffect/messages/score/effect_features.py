"""The shared features of the modifiers, on which the effect is regressed.

After an intercept come the *plain* terms: each number's standardised value, and flags for levels and blanks.
Then come Fourier features of each number, and random ones of two or three modifiers at once. They are scaled
so that a usual patient's vector has length 1, which is what lets one noise serve them all.
journal/pooled-profiles.md has the reasons for the constants.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import combinations, islice, product
from typing import Literal

import numpy as np

from fedeffect.exact.maths import Floats, cos, floats, normal_cdf, sin
from fedeffect.exact.random import Stream
from fedeffect.messages.cohort.encoding import Category, Codes, Encoding, Number
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT
from fedeffect.messages.score.basis_plan import BasisTerm
from fedeffect.support.caching import cached_property

UNIT = 2048
"""Values are whole multiples of 1 / UNIT, so that their sums of products are exact."""

Kind = Literal["plain", "slow", "fast", "slow together", "fast together"]
_LENGTH: dict[Kind, float] = {
    "plain": 0.5,
    "slow": 0.2,
    "fast": 0.1,
    "slow together": 0.15,
    "fast together": 0.1,
}
"""Each kind's share of the vector's squared length. A larger share has less noise."""
_FURTHEST = 4.0  # standard deviations, for a number's plain term
_SPAN = 3.0  # normal scores each way, beyond which a Fourier feature is constant
_SLOW = 5  # of each number's features
_WIDENED = 1.3
"""A number's own waves are even in its rank under a normal law that is so much wider than its own."""
_MOST_ALONE = 32
_MOST = 160
_STEP = 0.7  # radians for each normal score: the slowest frequency of a joint feature
_GOLDEN_ANGLE = 0.618034 * math.pi
_TURN = 4096  # steps of phase
_COSINE = cos(2 * math.pi * np.arange(_TURN) / _TURN)


@dataclass(frozen=True)
class Feature:
    """It has the value cos(phase + frequencies . positions), unless it is a plain `term`."""

    kind: Kind
    sources: tuple[int, ...]
    """The covariates that it reads."""
    term: BasisTerm | None = None
    frequencies: tuple[float, ...] = ()
    phase: float = 0.0
    weight: float = 1.0
    """Its coefficient's prior variance, relative to those of its kind."""
    beyond: float = 0.0
    """In the same units, the variance of features that it stands for but that did not fit in."""


class EffectFeatures:
    def __init__(self, terms: Sequence[BasisTerm], encoding: Encoding, rows: float, seed: int) -> None:
        """`terms` are the effect basis's for the modifiers. The number of features grows with the study's
        `rows`."""
        self._terms = list(terms)
        self._columns = encoding.columns
        self._seed = seed
        self.sources = list(dict.fromkeys(term.source for term in self._terms))
        self.plain = 1 + len(self._terms)

        room = min(16 + math.isqrt(int(rows)) // 4, _MOST) - self.plain
        numbers = [source for source in self.sources if isinstance(self._columns[source], Number)]
        for_numbers = room // 2 if len(self.sources) > 1 else room
        each = min(max(for_numbers // max(len(numbers), 1), 2), _MOST_ALONE)
        alone = [feature for source in numbers for feature in self._alone(source, each)]
        plain = [Feature("plain", (term.source,), term) for term in self._terms]
        self.features = (Feature("plain", ()), *plain, *alone, *self._together(max(room - len(alone), 12)))

    @cached_property
    def scales(self) -> Floats:
        """What each feature is multiplied by."""
        kinds = [feature.kind for feature in self.features]
        length = math.fsum(_LENGTH[kind] for kind in _LENGTH if kind in kinds)
        mean_squares = floats([1.0 if kind == "plain" else 0.5 for kind in kinds])
        return np.sqrt(floats([_LENGTH[kind] / kinds.count(kind) for kind in kinds]) / length / mean_squares)

    def units(self, codes: Mapping[int, Codes]) -> Floats:
        """UNIT times the scaled features, as (features, rows), in whole numbers."""
        bins = {source: self._bins_of(source, codes[source]) for source in self.sources}
        values = np.empty((len(self.features), len(bins[self.sources[0]])))
        for row, feature, (table, phases) in zip(values, self.features, self._tables, strict=True):
            if phases:
                steps = sum(each[bins[source]] for source, each in zip(feature.sources, phases, strict=True))
                row[:] = table[steps & (_TURN - 1)]
            else:
                row[:] = table[bins[feature.sources[0]]] if feature.sources else table[0]
        return values

    def _bins_of(self, source: int, codes: Codes) -> np.ndarray:
        """A number's first bin is for a blank."""
        if isinstance(self._columns[source], Category):
            return codes.astype(np.intp)
        return np.maximum(codes.astype(np.intp) + CODE_LIMIT + 1, 0)

    @cached_property
    def _tables(self) -> list[tuple[Floats, list[np.ndarray]]]:
        """Each feature's value by bin. That of a joint one is by step of phase, to which each bin adds."""
        positions = {source: self._positions(source) for source in self.sources}
        tables = []
        for feature, scale in zip(self.features, self.scales, strict=True):
            phases = []
            if feature.term is not None:
                values = self._plain_values(feature.term)
            elif not feature.sources:
                values = np.ones(1)
            elif len(feature.sources) == 1:
                values = _wave(feature, positions[feature.sources[0]])
                values[0] = 0.0
            else:
                values = _COSINE
                for source, frequency in zip(feature.sources, feature.frequencies, strict=True):
                    angles = feature.phase / len(feature.sources) + frequency * positions[source]
                    phases.append(np.rint(angles * (_TURN / (2 * math.pi))).astype(np.intp))
            tables.append((np.rint(values * (scale * UNIT)), phases))
        return tables

    def _positions(self, source: int) -> Floats:
        """By bin: a number's normal score, or the place of a level's flag among those of its category."""
        if isinstance(self._columns[source], Number):
            return np.append(0.0, np.clip(np.arange(-CODE_LIMIT, CODE_LIMIT + 1) / CODE_UNIT, -_SPAN, _SPAN))
        positions = np.zeros(self._bins(source))
        for place, term in enumerate(self._terms_of(source), 1):
            positions += place * self._plain_values(term)
        return positions

    def _bins(self, source: int) -> int:
        column = self._columns[source]
        return column.size if isinstance(column, Category) else 2 * CODE_LIMIT + 2

    def _terms_of(self, source: int) -> list[BasisTerm]:
        return [term for term in self._terms if term.source == source]

    def _plain_values(self, term: BasisTerm) -> Floats:
        column = self._columns[term.source]
        bins = np.arange(self._bins(term.source))
        if isinstance(column, Number):
            standard = np.append(0.0, np.clip(column.standard_values(), -_FURTHEST, _FURTHEST))
            return standard if term.kind == "number" else floats(bins == 0)
        if term.kind == "level":
            return floats(bins == term.level)
        named = [each.level for each in self._terms_of(term.source) if each.kind == "level"]
        return floats(~np.isin(bins, [0, *named]))

    def _alone(self, source: int, count: int) -> Iterator[Feature]:
        """A parabola and a cosine series, with the spectrum of a function that may jump."""
        column = self._columns[source]
        assert isinstance(column, Number)
        is_whole = not column.continuous and count >= len(column.knots) - 2
        count = len(column.knots) - 2 if is_whole else count
        for order in range(count):
            yield Feature(
                "slow" if order < _SLOW else "fast",
                (source,),
                frequencies=(order * math.pi,),
                weight=1 / max(order * order, 4),
                beyond=1 / (2 * count) if order == count - 1 and not is_whole else 0.0,
            )

    def _together(self, count: int) -> Iterator[Feature]:
        """Each pair has a turn in every lap, and each triple in every other. The first listed come first."""
        pairs = list(combinations(self.sources, 2))
        left_out = max(len(pairs) / (count // 2) - 1, 0.0)
        for sources, lap in islice(self._turns(pairs, count), count // 2):
            frequencies = self._frequencies(sources, lap)
            is_slow = lap < 2 and len(sources) == 2
            weight = 1 / (1 + lap)
            is_smooth = any(isinstance(self._columns[source], Number) for source in sources)
            beyond = weight / 2 * (left_out if is_slow else is_smooth)
            for phase in (0.0, math.pi / 2):
                kind: Kind = "slow together" if is_slow else "fast together"
                yield Feature(kind, sources, None, frequencies, phase, weight, beyond)

    def _turns(self, pairs: list[tuple[int, int]], laps: int) -> Iterator[tuple[tuple[int, ...], int]]:
        for lap in range(laps):
            turns: list[tuple[tuple[int, ...], int]] = [(pair, lap) for pair in pairs]
            if lap % 2:
                turns += [(triple, lap // 2) for triple in combinations(self.sources, 3)]
            for sources, its_lap in turns:
                has_number = any(isinstance(self._columns[source], Number) for source in sources)
                if has_number or its_lap < len(self._level_frequencies(sources)):
                    yield sources, its_lap

    def _level_frequencies(self, sources: Sequence[int]) -> list[tuple[float, ...]]:
        """For the categories among these, the waves that together tell all their levels apart."""
        waves = []
        for source in sources:
            if isinstance(self._columns[source], Category):
                levels = 1 + len(self._terms_of(source))
                waves.append([2 * math.pi * order / levels for order in range(1, levels)])
        return list(product(*waves))

    def _frequencies(self, sources: tuple[int, ...], lap: int) -> tuple[float, ...]:
        """The numbers' frequencies fill a ball evenly from its centre, in random directions."""
        of_levels = self._level_frequencies(sources)
        order, place = divmod(lap, len(of_levels))
        numbers = sum(isinstance(self._columns[source], Number) for source in sources)
        stream = Stream(self._seed, "effect features", sources)
        if numbers == 2:
            angle = math.pi * (1 + float(stream.uniform())) / 6 + order * _GOLDEN_ANGLE
            of_numbers = floats([cos(angle), sin(angle)]) * math.sqrt(2.0 * (order + 1))
        elif numbers == 3:
            of_numbers = stream.normal((order + 1, 3))[order] * math.sqrt(math.sqrt(order + 1.0))
        else:
            of_numbers = floats([order + 1.0])
        by_kind = {Number: iter((_STEP * of_numbers).tolist()), Category: iter(of_levels[place])}
        return tuple(next(by_kind[type(self._columns[source])]) for source in sources)


def _wave(feature: Feature, scores: Floats) -> Floats:
    """The parabola stands at frequency 0, and has the mean square of a cosine."""
    (frequency,) = feature.frequencies
    if frequency == 0:
        return (scores * scores - 1) / 2
    return cos(frequency * normal_cdf(scores / _WIDENED))
