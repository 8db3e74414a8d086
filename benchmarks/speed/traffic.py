"""Who submits which study and when. Analysts and cohorts are Zipf-skewed."""

import random
from collections.abc import Sequence
from dataclasses import dataclass

from fedeffect import synth


@dataclass(frozen=True)
class Arrival:
    at_s: float
    analyst: int
    study: int
    """Its place in `catalogue`."""


def catalogue(world: synth.World) -> Sequence[synth.Study]:
    return world.other_studies or [world.study]


def zipf(draws: random.Random, count: int) -> int:
    return draws.choices(range(count), [1 / (rank + 1) for rank in range(count)])[0]


def arrivals(world: synth.World, count: int, over_s: float, analysts: int, seed: int) -> list[Arrival]:
    """Distinct studies at random times, so that none can reuse another's answers."""
    draws = random.Random(seed)
    by_cohort: dict[object, list[int]] = {}
    for index, study in enumerate(catalogue(world)):
        by_cohort.setdefault(study.cohort, []).append(index)
    found = []
    for at_s in sorted(draws.uniform(0, over_s) for _ in range(count)):
        left = [studies for studies in by_cohort.values() if studies]
        studies = left[zipf(draws, len(left))]
        found.append(Arrival(at_s, zipf(draws, analysts), studies.pop(draws.randrange(len(studies)))))
    return found


def peak_s(plan: Sequence[Arrival]) -> float:
    """Three seconds after the last arrival of the busiest minute."""
    times = [arrival.at_s for arrival in plan]
    return 3 + max(times, key=lambda end: sum(end - 60 < at <= end for at in times))
