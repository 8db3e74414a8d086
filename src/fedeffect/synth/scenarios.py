"""The named scenarios: each is a set of hospitals, a shape of confounding, and any twists."""

from __future__ import annotations

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fedeffect.synth import severity
from fedeffect.synth.care import network
from fedeffect.synth.meridian import full_tables
from fedeffect.synth.model import Formula, World

# However small the scale, a hospital keeps this many rows.
MIN_SITE_ROWS = 100


@dataclass(frozen=True)
class Sizes:
    """Hospitals' rows at scale 1: log sizes fall along the power curve that gives this total."""

    sites: int
    smallest: int
    largest: int
    total: int

    def rows(self, scale: float) -> list[int]:
        position = np.linspace(1, 0, self.sites)
        low, high = 0.01, 100.0
        for _ in range(60):
            power = math.sqrt(low * high)
            sizes = self.smallest * (self.largest / self.smallest) ** position**power
            low, high = (power, high) if sizes.sum() > self.total else (low, power)
        rows = np.rint(sizes).astype(int)
        rows[1] += self.total - rows.sum()
        return [max(MIN_SITE_ROWS, round(size * scale)) for size in rows.tolist()]


@dataclass(frozen=True)
class Scenario:
    """A recipe for worlds. One that is ``held_out`` may judge an estimator, and must never tune it."""

    description: str
    sizes: Sizes
    severity: Formula
    twists: tuple[Callable[[World], World], ...] = ()
    confounding: float = 1.0
    variety: float = 1.0
    held_out: bool = False


MERIDIAN = Sizes(40, 20_000, 8_000_000, 60_000_000)

SCENARIOS = {
    "demo": Scenario("Eight unlike hospitals, in seconds", Sizes(8, 1_500, 30_000, 80_000), severity.bedside),
    "meridian": Scenario(
        "The full-size network, with 50 covariates", MERIDIAN, severity.full_chart, (full_tables,)
    ),
    "thousand": Scenario(
        "Meridian's tables at 1,000 hospitals",
        Sizes(1_000, 10_000, 1_500_000, 200_000_000),
        severity.full_chart,
        (full_tables,),
    ),
}


def make_world(scenario: str, scale: float = 1.0, seed: int = 0) -> World:
    """``scale`` multiplies rows. ``seed`` redraws the hospitals and random laws, as well as the patients."""
    if scenario not in SCENARIOS:
        raise ValueError(f"No scenario is named {scenario!r}. Choose from: {', '.join(SCENARIOS)}.")
    if not 0 < scale < math.inf:
        raise ValueError(f"The scale must be a positive number, not {scale}.")
    if seed < 0:
        raise ValueError(f"The seed must be zero or more, not {seed}.")
    recipe = SCENARIOS[scenario]
    world = network(recipe.sizes.rows(scale), seed, recipe.severity, recipe.confounding, recipe.variety)
    for twist in recipe.twists:
        world = twist(world)
    return world
