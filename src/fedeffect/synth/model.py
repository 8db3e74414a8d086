"""A synthetic network as a structural causal model: named variables, each a formula of the others.

Worlds are composed by replacing formulas, and truths come from intervening on the model, so no scenario
derives its own. By convention ``t.propensity`` is treatment ``t``'s probability, and ``y.mean`` is the
expectation of outcome ``y`` given its causes.
"""

from __future__ import annotations

import zlib
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.synth.study import Study

Array = NDArray[Any]
Formula = Callable[["PatientChunk"], Array]
Twist = Callable[["World"], "World"]
Variables = Mapping[str, Formula]

# Random streams restart at each chunk, so changing this changes every table.
CHUNK_ROWS = 1 << 16


@dataclass(frozen=True)
class Site:
    """A hospital. Rank 0 is the largest."""

    name: str
    rank: int
    rows: int


@dataclass(frozen=True)
class World:
    """Hospitals, the laws that make their patients, and the study that comes with them.

    ``columns`` are the variables that reach a table. ``recorded`` replaces a column as it is written, which
    spoils the record and leaves the truth alone. A column in ``levels`` is text, held here as codes with -1
    for blank. ``marks`` name the sites that a scenario singles out, such as the corrupt ones.
    """

    sites: tuple[Site, ...]
    seed: int
    variables: Variables
    columns: tuple[str, ...]
    levels: Mapping[str, tuple[str, ...]]
    study: Study
    other_studies: tuple[Study, ...] = ()
    recorded: Variables = field(default_factory=dict)
    marks: Mapping[str, tuple[str, ...]] = field(default_factory=dict)

    def having(self, variables: Variables) -> World:
        """This world with some laws added or replaced."""
        return replace(self, variables={**self.variables, **variables})

    def site(self, name: str) -> Site:
        for site in self.sites:
            if site.name == name:
                return site
        raise ValueError(
            f"No site is named {name!r}: they are {self.sites[0].name} to {self.sites[-1].name}."
        )

    def chunks(self, site: Site) -> Iterator[PatientChunk]:
        for start in range(0, site.rows, CHUNK_ROWS):
            yield PatientChunk(self, site, start, min(CHUNK_ROWS, site.rows - start))


class PatientChunk:
    """One chunk of one site's patients. A variable is computed when it is first read.

    Each random draw is keyed by a name, so a column's values do not depend on which others were read, and
    an intervention meets the same noise as the factual patient did.
    """

    def __init__(self, world: World, site: Site, start: int, size: int) -> None:
        self.world, self.site, self.start, self.size = world, site, start, size
        self._values: dict[str, Array] = {}
        self._ancestors: dict[str, set[str]] = {}
        self._reading: list[set[str]] = [set()]

    def __getitem__(self, name: str) -> Array:
        if name not in self._values:
            self._reading.append({name})
            self._values[name] = self.world.variables[name](self)
            self._ancestors[name] = self._reading.pop()
        self._reading[-1] |= self._ancestors[name]
        return self._values[name]

    def given(self, values: Mapping[str, Any]) -> PatientChunk:
        """The same patients, had these variables been set to these values."""
        other = PatientChunk(self.world, self.site, self.start, self.size)
        for name, ancestors in self._ancestors.items():
            if ancestors.isdisjoint(values):
                other._values[name], other._ancestors[name] = self._values[name], ancestors
        for name, value in values.items():
            other._values[name], other._ancestors[name] = self.constant(value), {name}
        return other

    def recorded(self, name: str) -> Array:
        """A column as the hospital's table holds it."""
        return self.world.recorded[name](self) if name in self.world.recorded else self[name]

    def constant(self, value: Any) -> Array:
        return np.full(self.size, value, np.float32)

    def random(self, name: str) -> np.random.Generator:
        """A stream for these patients alone."""
        return self._stream(name, 2, self.site.rank, self.start)

    def normal(self, name: str) -> Array:
        return self.random(name).standard_normal(self.size, np.float32)

    def uniform(self, name: str) -> Array:
        return self.random(name).random(self.size, np.float32)

    def chance(self, name: str, probability: Array | float) -> Array:
        return (self.uniform(name) < probability).astype(np.int8)

    def trait(self, name: str) -> float:
        """A standard normal that is the same for all of this site's patients."""
        return float(self._stream(name, 1, self.site.rank).standard_normal())

    def shared(self, name: str) -> np.random.Generator:
        """A stream that is the same at every site, for the coefficients of random laws."""
        return self._stream(name, 0)

    def _stream(self, name: str, *scope: int) -> np.random.Generator:
        return np.random.default_rng([zlib.crc32(name.encode()), self.world.seed, *scope])


def expit(x: Array) -> Array:
    return 0.5 + 0.5 * np.tanh(0.5 * x)


def logit(p: float) -> float:
    return float(np.log(p / (1 - p)))


def combination(rows: PatientChunk, weights: Mapping[str, float]) -> Array:
    """A weighted sum of variables."""
    total = rows.constant(0)
    for name, weight in weights.items():
        total += np.float32(weight) * rows[name]
    return total
