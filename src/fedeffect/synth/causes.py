"""Worlds in which treatment depends on one function of the covariates, and outcomes on another.

A pair of laws gives both: the indication, which drives treatment, and the severity, which drives outcomes.
Only what the two have in common confounds. The rest is an instrument, or a pure predictor of outcome.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cache, partial

import numpy as np

from fedeffect.synth.care import READMITTED, TREATMENT, event
from fedeffect.synth.model import Array, PatientChunk, Site, World, expit
from fedeffect.synth.patients import ALL_COVARIATES, CORE_COVARIATES

Pair = Callable[[PatientChunk], Sequence[Array] | Array]

ASSAYS = tuple(f"assay_{i + 1:02}" for i in range(len(ALL_COVARIATES) - len(CORE_COVARIATES)))
REFERENCE = tuple(Site("reference", rank, 1_000) for rank in range(12))


def confounded_by(pair: Pair, world: World, *, weight: float = 0.85) -> World:
    """Indication and severity are each w times their law plus sqrt(1 - w^2) times the severity so far.

    Laws are standardised on a small reference population, so that a random one is about as strong at every
    seed, and the same at every scale.
    """
    plain = world.variables["severity"]

    @cache
    def moments() -> tuple[Array, Array]:
        values = np.hstack([np.asarray(pair(next(world.chunks(site)))) for site in REFERENCE])
        mean, spread = np.round([values.mean(axis=1), values.std(axis=1)], 3).astype(np.float32)
        return mean[:, None], spread[:, None]

    def causes(rows: PatientChunk) -> Array:
        mean, spread = moments()
        standard = (np.asarray(pair(rows), np.float32) - mean) / spread
        return weight * standard + (1 - weight**2) ** 0.5 * plain(rows)

    parts = {"indication": lambda rows: rows["causes"][0], "severity": lambda rows: rows["causes"][1]}
    return world.having({"causes": causes, **parts})


def whole_chart(world: World) -> World:
    """Meridian's 50 covariates, without its other treatments and outcomes."""
    return _adjusting(world, ALL_COVARIATES)


def assays(world: World) -> World:
    """Unrounded normal columns bring the covariates to 50. Each depends on the last, and shifts by site."""

    def assay(name: str, last: str, rows: PatientChunk) -> Array:
        return 0.35 * rows[last] + 0.88 * rows.normal(name) + 0.3 * rows.trait(name)

    chain = zip(ASSAYS, ("acuity", *ASSAYS), strict=False)
    world = world.having({name: partial(assay, name, last) for name, last in chain})
    return _adjusting(world, (*CORE_COVARIATES, *ASSAYS))


def _adjusting(world: World, covariates: tuple[str, ...]) -> World:
    columns = tuple(dict.fromkeys((*world.columns, *covariates)))
    return replace(world, columns=columns, study=replace(world.study, covariates=covariates))


def odds_ratio(world: World) -> World:
    """The effect multiplies the odds. As a risk difference it depends on all causes, so has no profiles."""
    law = event(
        READMITTED, lambda rows: expit(rows["prognosis"] - 1.7 + 8 * rows[TREATMENT] * rows["effect"])
    )
    return replace(world.having(law), study=replace(world.study, profiles=()))


def numbers(rows: PatientChunk) -> list[Array]:
    """Each numeric covariate of the study on a standard scale, with flags at -0.5 and 1.5."""

    def standard(name: str) -> Array:
        if f"z.{name}" in rows.world.variables:
            return rows[f"z.{name}"]
        return rows[name] if name in ASSAYS else 2 * rows[name].astype(np.float32) - 0.5

    return [standard(name) for name in rows.world.study.covariates if name not in rows.world.levels]


def correlated(random: np.random.Generator, correlation: float, count: int) -> Array:
    """Standard normal coefficients for the indication and the severity, as two rows."""
    first, other = random.standard_normal((2, count), np.float32)
    return np.stack([first, correlation * first + (1 - correlation**2) ** 0.5 * other])


def leaf(random: np.random.Generator, columns: Sequence[Array], depth: int) -> Array:
    """The leaf in which each row falls, from 0 to 2^depth - 1, in a tree of random splits."""
    above = columns[int(random.integers(len(columns)))] > float(np.clip(random.normal(0, 0.6), -1.4, 1.4))
    if depth == 1:
        return above.astype(np.uint8)
    left, right = leaf(random, columns, depth - 1), leaf(random, columns, depth - 1)
    return ~above * left + above * (right + np.uint8(1 << (depth - 1)))
