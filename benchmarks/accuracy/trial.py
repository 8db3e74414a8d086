"""One draw of a world, by name, so that any process can make it afresh."""

import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import Any

import pyarrow as pa

from benchmarks.accuracy import clinical_worlds
from fedeffect.synth import SCENARIOS, World, sample
from fedeffect.synth.scenarios import MERIDIAN, Sizes

# The built-in map, or a process pool's.
Spread = Callable[..., Iterable[Any]]

_RESIZED = {"small": Sizes(30, 150, 150, 4500), "60m": MERIDIAN}
WORLDS = SCENARIOS | {
    f"{name}-{size}": replace(recipe, sizes=sizes)
    for name, recipe in SCENARIOS.items()
    for size, sizes in _RESIZED.items()
}
"""The synthetic scenarios, at their own sizes and two others."""

_ROWS_AND_SITES = {"small": (4500, 30), "60k": (60_000, 12), "1m": (1_000_000, 40)}
ORDINARY = {
    f"{name}-{size}": (name, rows, sites)
    for name in clinical_worlds.NAMES
    for size, (rows, sites) in _ROWS_AND_SITES.items()
}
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
        return self.name in WORLDS and WORLDS[self.name].sizes.total * self.scale > MOST_ROWS_IN_MEMORY

    @property
    def ordinary(self) -> clinical_worlds.Draw | None:
        """The draw of an ordinary world, which has no `world`."""
        return _ordinary(self) if self.name in ORDINARY else None

    @property
    def study(self) -> dict[str, Any]:
        return self.ordinary.study if self.ordinary else self.world.study.document()

    def cohort(self, site: str) -> pa.Table:
        """The rows that a peer uses at one site of a synthetic world: those with an outcome."""
        patients = sample(self.world, site)
        has_outcome = patients.table[self.world.study.outcome].is_valid().to_numpy()
        return patients.table.filter(patients.rows.in_cohort & has_outcome)

    def cohorts(self) -> list[pa.Table]:
        if self.ordinary:
            return [pa.Table.from_pandas(table) for table in self.ordinary.tables]
        return [self.cohort(site.name) for site in self.world.sites]


@lru_cache(maxsize=1)
def _ordinary(trial: Trial) -> clinical_worlds.Draw:
    name, rows, sites = ORDINARY[trial.name]
    return clinical_worlds.draw(name, round(rows * trial.scale), sites, trial.seed)


@lru_cache(maxsize=2)
def _world(trial: Trial) -> World:
    """The small worlds are judged together, and with one seed they would all share their noise."""
    offset = zlib.crc32(trial.name.encode()) if trial.name.endswith("-small") else 0
    return WORLDS[trial.name].world(trial.scale, trial.seed + offset)
