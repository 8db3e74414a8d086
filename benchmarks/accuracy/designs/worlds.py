"""Each world's study, hospitals and reference."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pandas as pd

from benchmarks.accuracy.designs import grace, matching, measures
from benchmarks.accuracy.omop.worlds import compiled
from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study


class World(NamedTuple):
    study: dict
    sizes: tuple[int, ...]
    hospital: Callable  # gives a flat table or a `tables.Hospital`, and the rows that the reference reads
    reference: Callable


WORLDS = {
    "values": World(measures.VALUES, measures.SIZES, measures.hospital, measures.values),
    "admitted": World(measures.ADMITTED, measures.SIZES, measures.hospital, measures.admissions),
    "proxies": World(
        measures.PROXIES, measures.SIZES, partial(measures.hospital, hidden_sway=1.0), measures.proximal
    ),
}
for name, section in {"pairs": {"ratio": 1}, "sets": {"ratio": 4}, "strata": {"strata": 5}}.items():
    for outcome, analysis in {"stay": matching.stays, "death": matching.deaths}.items():
        WORLDS[f"{name}-{outcome}"] = World(
            matching.study(outcome, **section),
            matching.SIZES,
            matching.hospital,
            partial(analysis, **section),
        )
for name in ("pairs", "strata"):
    WORLDS[f"{name}-small"] = WORLDS[f"{name}-death"]._replace(sizes=(150,) * 12 + (40,) * 10)
WORLDS["pairs-omop"] = WORLDS["values"]._replace(
    study=measures.VALUES | {"matching": {"ratio": 1}},
    reference=partial(
        matching.values, covariates=[*measures.ADJUSTED, "earlier"], truth=measures.ON_VALUE, ratio=1
    ),
)
WORLDS |= {name: grace.world(WORLDS["values"], care) for name, care in grace.CARE.items()}


def drawn(world: World, seed: int, folder: Path):
    """The sites' tables, and the pooled rows. OMOP tables are left in the folder's `sites`."""
    draw, study = np.random.default_rng(seed), parse_study(world.study)
    made = {f"site_{at}": world.hospital(draw, size) for at, size in enumerate(world.sizes)}
    rows = pd.concat([rows.assign(site=site) for site, (_, rows) in made.items()], ignore_index=True)
    if not study.is_omop:
        return {site: table for site, (table, _) in made.items()}, rows
    for site, (hospital, _) in made.items():
        hospital.write(folder / "sites" / site)
    return compiled(world.study, folder / "sites", folder / "cohorts"), rows


def estimated(world: World, seed: int, folder: Path):
    """The product's estimate, and the pooled rows."""
    sites, rows = drawn(world, seed, folder)
    return run_study(parse_study(world.study), sites).estimate, rows
