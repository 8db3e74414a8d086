"""python -m benchmarks.accuracy.hospitals [WORLD]...: hospitals that differ, are miscoded, or lack a lab.

Errors and widths are over an oracle's, which has the true models and every site's sound rows.
"""

from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from typing import Literal

import click
import numpy as np

from fedeffect.combining.estimate.types import Interval
from fedeffect.exact.maths import Floats, expit
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

Columns = dict[str, Floats]

_STUDY = {
    "treatment": "treated",
    "outcome": "died",
    "outcome_type": "binary",
    "covariates": ["age", "frail", "lab", "proxy"],
    "modifiers": ["age"],
}
_OLD = 1.0  # the age of the profile that each site is asked for, in standard deviations
_FIGURES = (
    *("covers", "bias", "error", "width", "own", "effect", "borrowed", "small sites' error"),
    *("profile", "profile's error", "odd left out", "sound left out"),
)


@dataclass(frozen=True)
class World:
    sizes: tuple[int, ...] = tuple(np.geomspace(6000, 400, 12).astype(int).tolist())
    odd: tuple[int, ...] = ()
    """The places of the sites to which the next five apply."""
    riskier: float = 0.0  # in log odds, for like patients
    shift: float = 0.0  # of the log odds ratio
    slope: float = -0.3  # of the log odds ratio on age
    knows_lab: bool = True
    fault: Callable[[Columns], Columns] = dict
    spread: float = 0.0  # of every site's log odds ratio
    treating: float = -0.3  # the usual log odds of treatment
    confounding: float = 0.6  # by the lab
    baseline: float = -0.8  # the usual log odds of the outcome
    baseline_spread: float = 0.0
    scale: Literal["odds", "risk", "difference", "cost"] = "odds"
    """On which the effect is shared. With "cost" the outcome is an amount, which changes by one share."""


def _reversing(column: str) -> Callable[[Columns], Columns]:
    return lambda site: site | {column: 1 - site[column]}


def _without(*columns: str) -> Callable[[Columns], Columns]:
    return lambda site: {name: values for name, values in site.items() if name not in columns}


def _losing_events(site: Columns) -> Columns:
    return site | {"died": site["died"] * (1 - site["treated"] * (np.arange(len(site["died"])) % 2))}


def _halving_events(site: Columns) -> Columns:
    return site | {"died": site["died"] * (np.arange(len(site["died"])) % 2)}


def _in_other_units(site: Columns) -> Columns:
    return site | {"died": 7 * site["died"]}


def _shuffling_arms(site: Columns) -> Columns:
    return site | {"treated": site["treated"][::-1]}


_LACKING = World(odd=(1, 3, 7), fault=_without("lab", "proxy"))
_RISKS = World(sizes=tuple(np.geomspace(30_000, 4000, 15).astype(int).tolist()), baseline=-3.0)
_RISKS = replace(_RISKS, baseline_spread=0.4)
_RISKIER = replace(_RISKS, odd=(1, 5), riskier=1.2)
_COSTS = replace(_RISKS, sizes=_RISKS.sizes[::2], scale="cost", baseline_spread=0.1, confounding=0.3)
_MOSTLY = World(sizes=(15_000,) * 10, odd=tuple(range(1, 10)), fault=_without("lab", "proxy"))
_EIGHT = World(sizes=(12_000, 9000, *(5000,) * 6), odd=(0,), riskier=1.0, baseline=-2.5, baseline_spread=0.1)
_TWO_LARGE = (20_000, 20_000, *(3000,) * 10)
WORLDS = {
    "sound": World(),
    "varied": World(spread=0.25),
    "family": World(odd=(6, 7, 8, 9, 10, 11), shift=0.8),
    "shapes": World(odd=(2, 4, 6, 8, 10), slope=0.4),
    "lost-events": World(odd=(0,), fault=_losing_events),
    "swapped": World(odd=(0, 5), fault=_reversing("treated")),
    "reversed": World(odd=(0, 5), fault=_reversing("died")),
    "sound-3": World(sizes=(1200, 900, 600)),
    "swapped-3": World(sizes=(1200, 900, 600), odd=(0,), fault=_reversing("treated")),
    "swapped-2": World(sizes=(1500, 1500), odd=(0,), fault=_reversing("treated")),
    "sound-tiny": World(sizes=(40,) * 50),
    "swapped-rare": World(sizes=(500,) * 8, treating=-4.3, odd=(0,), fault=_reversing("treated")),
    "swapped-tiny": World(sizes=(40,) * 50, odd=(0, 1, 2, 3), fault=_reversing("treated")),
    "left-out": _LACKING,
    "left-out-weak": replace(_LACKING, confounding=0.3),
    "left-out-proxy": replace(_LACKING, fault=_without("lab")),
    "left-out-mostly": World(odd=(0, 1, 3, 4, 6, 7, 8, 10, 11), fault=_without("lab")),
    "never-ordered": replace(_LACKING, knows_lab=False),
    "never-ordered-weak": replace(_LACKING, knows_lab=False, confounding=0.3),
    "risks": _RISKS,
    "riskier": _RISKIER,
    "riskier-3": replace(_RISKIER, sizes=(30_000, 20_000, 10_000), odd=(1,)),
    "riskier-common": replace(_RISKIER, baseline=-0.5),
    "riskier-ratio": replace(_RISKIER, baseline=-1.5, scale="risk"),
    "riskier-difference": replace(_RISKIER, scale="difference"),
    "riskier-never-ordered": replace(_RISKIER, fault=_without("lab", "proxy"), knows_lab=False),
    "safer": replace(_RISKIER, baseline=-2.0, riskier=-1.2),
    "risks-lost-events": replace(_RISKS, odd=(1,), fault=_losing_events),
    "risks-swapped": replace(_RISKS, odd=(1, 9), fault=_reversing("treated")),
    "risks-no-effect": replace(_RISKS, odd=(1,), fault=_shuffling_arms),
    "risks-half-recorded": replace(_RISKS, odd=(1,), fault=_halving_events),
    "riskier-swapped": replace(_RISKIER, fault=_reversing("treated")),
    "safer-swapped": replace(_RISKIER, baseline=-2.0, riskier=-1.2, fault=_reversing("treated")),
    "riskier-reversed": replace(_RISKIER, fault=_reversing("died")),
    "riskier-lost-events": replace(_RISKIER, fault=_losing_events),
    "riskier-left-out": replace(_RISKIER, fault=_without("lab", "proxy")),
    "left-out-but-one": _MOSTLY,
    "left-out-but-one-small": replace(_MOSTLY, sizes=(1500, *_MOSTLY.sizes[1:])),
    "left-out-but-one-proxy": replace(_MOSTLY, fault=_without("lab")),
    "never-ordered-but-one": replace(_MOSTLY, knows_lab=False),
    "costs": _COSTS,
    "dearer": replace(_COSTS, odd=(1,), riskier=0.8),
    "dearer-swapped": replace(_COSTS, odd=(1,), riskier=0.8, fault=_reversing("treated")),
    "costs-in-other-units": replace(_COSTS, odd=(3,), fault=_in_other_units),
    "varied-3": World(sizes=(6000, 4000, 2000), spread=0.25, baseline_spread=0.3),
    "varied-4": World(sizes=(8000, 6000, 4000, 2000), spread=0.25, baseline_spread=0.3),
    "varied-120": World(sizes=(300,) * 120, spread=0.25, baseline_spread=0.3),
    "varied-never-ordered": replace(_LACKING, knows_lab=False, spread=0.25, baseline_spread=0.3),
    "varied-left-out": replace(_LACKING, spread=0.25, baseline_spread=0.3),
    "varied-swapped": World(odd=(1, 4), fault=_reversing("treated"), spread=0.15, baseline_spread=0.3),
    "ratio-swapped": replace(_EIGHT, baseline=-2.0, scale="risk", fault=_reversing("treated")),
    "difference-swapped": replace(_EIGHT, scale="difference", fault=_reversing("treated")),
    "riskier-no-effect": replace(_EIGHT, fault=_shuffling_arms),
    "safer-left-out": replace(_EIGHT, baseline=-1.0, riskier=-1.5, fault=_without("lab", "proxy")),
    "two-largest": World(sizes=_TWO_LARGE),
    "two-largest-varied": World(sizes=_TWO_LARGE, spread=0.25),
    "two-largest-lost-events": World(sizes=_TWO_LARGE, odd=(0, 1), fault=_losing_events),
    "two-largest-no-effect": World(sizes=_TWO_LARGE, odd=(0, 1), fault=_shuffling_arms),
    "two-largest-swapped": World(sizes=_TWO_LARGE, odd=(0, 1), fault=_reversing("treated")),
    "prices": replace(_EIGHT, scale="cost", confounding=0.3, riskier=0.0, baseline_spread=0.4),
    "dearer-left-out": replace(_EIGHT, scale="cost", confounding=0.3, riskier=0.6, fault=_without("lab")),
}


def _hospital(world: World, at: int, seed: int) -> tuple[Columns, list[float]]:
    """Its table; and its true effect, the variance of the oracle's scores, and the profile's true effect."""
    random = np.random.default_rng([seed, at])
    law = world if at in world.odd else World()
    rows = world.sizes[at]
    age, lab, rest = random.normal(size=(3, rows))
    age += random.normal(0, 0.4)
    frail = 1.0 * (random.random(rows) < 0.3)
    chance = expit(
        0.4 * age + 0.6 * frail + world.confounding * law.knows_lab * lab + random.normal(world.treating, 0.3)
    )
    treated = 1.0 * (random.random(rows) < chance)
    baseline = np.random.default_rng([seed, at, 1]).normal(world.baseline, world.baseline_spread)
    base = 0.6 * frail + world.confounding * lab + baseline + law.riskier
    level = law.shift + random.normal(-0.5, world.spread)

    def risks(ages: Floats | float) -> Floats:
        effects = np.array([[0.0], [1.0]]) * (level + law.slope * ages)
        if world.scale == "odds":
            return expit(base + 0.4 * ages + effects)
        if world.scale == "cost":
            return 10_000 * np.exp(base + 0.4 * ages + effects / 2)
        untreated = expit(base + 0.4 * ages)
        found = untreated * np.exp(effects) if world.scale == "risk" else untreated - effects / 15
        return np.clip(found, 0.0, 1.0)

    control, exposed = risks(age)
    died = 1.0 * (random.random(rows) < np.where(treated, exposed, control))
    variance = np.mean(exposed * (1 - exposed) / chance + control * (1 - control) / (1 - chance))
    if world.scale == "cost":
        died = np.where(treated, exposed, control) * random.gamma(3, 1 / 3, rows)
        variance = np.mean(exposed * exposed / chance + control * control / (1 - chance)) / 3
    table = {"age": 65 + 12 * age, "frail": frail, "lab": 140 + 4 * lab, "proxy": 30 + 4 * lab + 3 * rest}
    truths = [np.mean(exposed - control), variance, np.diff(risks(_OLD), axis=0).mean()]
    return law.fault(table | {"treated": treated, "died": died}), list(map(float, truths))


def _holds(interval: Interval | None, truth: float) -> float:
    return np.nan if interval is None else float(interval.low <= truth <= interval.high)


def _square(interval: Interval | None, truth: float, variance: float) -> float:
    return np.nan if interval is None else (interval.estimate - truth) ** 2 / variance


def _mean(values: object) -> float:
    known = np.ma.masked_invalid(np.array(values, float)).compressed()
    return float(known.mean()) if len(known) else np.nan


def _draw(name: str, seed: int) -> list[float]:
    world = WORLDS[name]
    tables, figures = zip(*(_hospital(world, at, seed) for at in range(len(world.sizes))), strict=True)
    truths, variances, profiles = np.array(figures).T
    digits = max(len(str(len(tables))), 2)  # so that the names sort in the sites' order
    study = parse_study(_STUDY | ({"outcome_type": "continuous"} if world.scale == "cost" else {}))
    run = run_study(study, {f"s{at:0{digits}}": MemoryTable.of(each) for at, each in enumerate(tables)})
    sites = run.estimate.sites
    effect = run.estimate.effect
    rows = np.array(world.sizes)
    truth = float(np.average(truths, weights=rows * [site.rows is not None for site in sites]))
    error = np.sqrt(rows @ variances) / rows.sum()
    faulty = [at for at in world.odd if world.fault is not dict and world.knows_lab]
    sound = [at for at in range(len(sites)) if at not in faulty]
    present = [at for at in sound if sites[at].rows]
    old = MemoryTable.of({"age": np.array([65 + 12 * _OLD])})
    predicted = {at: run.predict(old, sites[at].site)[0] for at in present[seed % 3 : 12 : 3]}
    variances /= rows
    return [
        _holds(effect, truth),
        (effect.estimate - truth) / error,
        _square(effect, truth, error * error),
        (effect.high - effect.low) / (3.92 * error),
        *(_mean([_holds(getattr(sites[at], kind), truths[at]) for at in present]) for kind in _FIGURES[4:7]),
        _mean([_square(sites[at].borrowed, truths[at], variances[at]) for at in present[-len(sites) // 3 :]]),
        _mean([_holds(found, profiles[at]) for at, found in predicted.items()]),
        _mean([_square(found, profiles[at], variances[at]) for at, found in predicted.items()]),
        *(_mean([sites[at].status != "included" for at in group]) for group in (faulty, sound)),
    ]


@click.command(context_settings={"show_default": True})
@click.argument("worlds", nargs=-1, type=click.Choice(list(WORLDS)))
@click.option("--draws", type=click.IntRange(1), default=50)
@click.option("--first-seed", type=click.IntRange(0), default=0)
@click.option("--workers", type=click.IntRange(1), default=3)
def main(worlds: tuple[str, ...], draws: int, first_seed: int, workers: int) -> None:
    """Print a table. A site is left out if it is discordant or not estimable."""
    print("| World |", " | ".join(_FIGURES), "|\n|" + "---|" * (len(_FIGURES) + 1))
    with ProcessPoolExecutor(workers) as pool:
        for name in worlds or WORLDS:
            found = np.array([*pool.map(partial(_draw, name), range(first_seed, first_seed + draws))])
            means = np.array([_mean(column) for column in found.T])
            means[["error" in figure for figure in _FIGURES]] **= 0.5
            print(f"| {name} |", " | ".join(f"{mean:.3f}" for mean in means), "|", flush=True)


if __name__ == "__main__":
    main()
