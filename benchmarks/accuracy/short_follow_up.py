"""Coverage and width of a year's risks, where some hospitals follow their patients for much less.

Run `python -m benchmarks.accuracy.short_follow_up [DRAWS [WORLD]...]`.
"""

import sys
import tomllib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial

import numpy as np
from scipy.special import expit

from fedeffect.combining.estimate.types import Estimate
from fedeffect.dictionary.parse import parse_dictionary
from fedeffect.exact.maths import Floats
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

HORIZON = 365
STUDY = {"treatment": "treated", "outcome": "event", "outcome_type": "survival", "covariates": ["severity"]}


@dataclass(frozen=True)
class Site:
    rows: int
    days: int = 10 * HORIZON  # the longest follow-up
    hazard: float = 0.3


@dataclass(frozen=True)
class World:
    """The drug halves the hazard, whose course is Weibull's, until it ends at `last_day`."""

    sites: tuple[Site, ...]
    shape: float = 1.0
    last_day: int = HORIZON
    mean_stay: float = 3000.0


_LONG = Site(2000), Site(2000)
_UNLIKE = Site(8000, 55, 0.64), Site(8000, 220, 0.06), Site(8000, hazard=0.16)
_RARE = Site(4000, 55, 0.064), Site(4000, 220, 0.006), Site(4000, hazard=0.016)
WORLDS = {
    "no short site": World(_LONG),
    "2 days": World((Site(5000, 2), *_LONG)),
    "7 days": World((Site(5000, 7), *_LONG)),
    "14 days": World((Site(5000, 14), *_LONG)),
    "45 days": World((Site(5000, 45), *_LONG)),
    "7 days, risky": World((Site(5000, 7, 0.75), Site(2000), Site(2000, hazard=0.18))),
    "7 days, falling": World((Site(5000, 7), *_LONG), 0.6),
    "7 days, rising": World((Site(5000, 7), *_LONG), 1.4),
    "15 small sites of 30": World((Site(300, 10),) * 15 + (Site(300),) * 15),
    "events end early": World((Site(10_000, 150, 0.6),) * 3 + (Site(300, hazard=0.6),), last_day=165),
    "unlike": World(_UNLIKE),
    "unlike, rising": World(_UNLIKE, 1.6),
    "unlike, falling": World(_UNLIKE, 0.5),
    "unlike, rare": World(_RARE),
    "nine in ten lost": World((Site(6000, hazard=0.05),) * 2, mean_stay=150),
}


def draw(world: World, seed: int) -> tuple[Estimate, Floats]:
    """The estimate, and the true risks under control and under treatment."""
    random, tables, risks = np.random.default_rng([3, seed]), {}, []
    for at, site in enumerate(world.sites):
        severity = random.normal(size=site.rows)
        treated = random.random(site.rows) < expit(severity)
        hazards = np.outer([1.0, 0.5], site.hazard * np.exp(0.6 * severity))
        waits = random.exponential(1 / np.where(treated, hazards[1], hazards[0]))
        day = np.ceil(HORIZON * waits ** (1 / world.shape))
        day[day > world.last_day] = np.inf
        end = np.ceil(random.exponential(world.mean_stay, site.rows)).clip(max=site.days)
        columns = {
            "severity": severity,
            "treated": treated,
            "event": day <= end,
            "days": np.minimum(day, end),
        }
        tables[f"site_{at}"] = MemoryTable.of({name: 1.0 * each for name, each in columns.items()})
        risks.append(1 - np.exp(-hazards * (world.last_day / HORIZON) ** world.shape))
    study = STUDY | {"follow_up": {"time": "days", "horizon": HORIZON}, "seed": seed}
    checked = (f'columns.{column}.at.{site} = "checked"' for site in tables for column in ("days", "event"))
    dictionary = parse_dictionary(tomllib.loads("\n".join(checked)))
    run = run_study(parse_study(study), tables, dictionary=dictionary, limits=Limits(secret=str(seed)))
    return run.estimate, np.hstack(risks).mean(axis=1)


def trial(world: World, seed: int) -> list[tuple[float, float, bool]]:
    """For the effect and each arm's risk: the error, the interval's width, and whether it covers."""
    estimate, (control, treated) = draw(world, seed)
    intervals = estimate.effect, estimate.arms.control.outcome, estimate.arms.treated.outcome
    return [
        (each.estimate - truth, each.high - each.low, each.low < truth < each.high)
        for each, truth in zip(intervals, (treated - control, control, treated), strict=True)
        if each
    ]


def main(draws: int, names: list[str]) -> None:
    print("world | effect: error, mean width, covered | the same of the control risk | of the treated risk")
    with ProcessPoolExecutor(4) as pool:
        for name in names or WORLDS:
            errors, widths, covered = np.transpose([*pool.map(partial(trial, WORLDS[name]), range(draws))])
            figures = zip(np.sqrt(np.square(errors).mean(1)), widths.mean(1), covered.mean(1), strict=True)
            print(name, *("{:.4f}, {:.3f}, {:.0%}".format(*each) for each in figures), sep=" | ", flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 100, sys.argv[2:])
