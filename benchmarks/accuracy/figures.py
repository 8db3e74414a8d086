"""Figures measured over draws, each with its Monte Carlo error and, if it has one, its target."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec import Struct

from benchmarks.accuracy.records import Draw

Statistic = Callable[[Sequence[Draw]], float]
RESAMPLES = 200


class Figure(Struct, frozen=True):
    """``noise`` is the standard error due to the number of draws."""

    case: str
    world: str
    name: str
    measured: float
    at_least: float | None = None
    at_most: float | None = None
    noise: float = 0.0
    draws: int = 1

    @property
    def verdict(self) -> str:
        """A miss by less than two standard errors is "near": it is still a miss, and needs more draws."""
        if self.at_least is None and self.at_most is None:
            return ""
        low = -math.inf if self.at_least is None else self.at_least
        high = math.inf if self.at_most is None else self.at_most
        if low <= self.measured <= high:
            return "met"
        return "near" if low - 2 * self.noise <= self.measured <= high + 2 * self.noise else "missed"


@dataclass(frozen=True)
class Measure:
    name: str
    statistic: Statistic
    at_least: float | None = None
    at_most: float | None = None

    def figure(self, case: str, world: str, draws: Sequence[Draw]) -> Figure:
        """Whole draws are resampled, since the estimates within one share their errors."""
        picks = np.random.default_rng(0).integers(len(draws), size=(RESAMPLES, len(draws)))
        noise = round(float(np.std([self.statistic([draws[i] for i in pick]) for pick in picks])), 9)
        measured = self.statistic(draws)
        return Figure(case, world, self.name, measured, self.at_least, self.at_most, noise, len(draws))
