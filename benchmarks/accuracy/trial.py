"""One draw of a world, by name, so that any process can make it afresh."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import Any

from fedeffect.synth import SCENARIOS, World
from fedeffect.synth.scenarios import MERIDIAN

# The built-in map, or a process pool's.
Spread = Callable[..., Iterable[Any]]

WORLDS = SCENARIOS | {f"{name}-60m": replace(recipe, sizes=MERIDIAN) for name, recipe in SCENARIOS.items()}
MOST_ROWS_IN_MEMORY = 2_000_000


@dataclass(frozen=True)
class Trial:
    name: str
    scale: float
    seed: int

    @property
    def world(self) -> World:
        return _world(self)

    @property
    def large(self) -> bool:
        return WORLDS[self.name].sizes.total * self.scale > MOST_ROWS_IN_MEMORY


@lru_cache(maxsize=2)
def _world(trial: Trial) -> World:
    return WORLDS[trial.name].world(trial.scale, trial.seed)
