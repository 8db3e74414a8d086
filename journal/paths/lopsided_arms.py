"""Coverage where a hospital, or a flag, all but decides the treatment: lopsided_arms.py DRAWS [WORLD...]"""

import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from scipy.special import expit

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

# What decides, by how much in log odds, the further effect among those patients, and the estimand.
WORLDS = [
    ("site", 3.5, 0.0, "att"),
    ("site", 3.5, 0.0, "ate"),
    ("site", 3.5, 0.8, "ate"),
    ("site", 2.5, 0.0, "ate"),
    ("site", 2.5, 0.8, "att"),
    ("flag", 3.5, 0.0, "ate"),
    ("flag", 3.5, 0.8, "ate"),
    ("flag", 3.5, 0.8, "att"),
    ("site", 1.5, 0.8, "ate"),
    ("site", 4.5, 0.8, "ate"),
]


def draw(world, seed):
    by, sway, further, estimand = world
    random, tables, gains = np.random.default_rng(seed), {}, []
    for at, rows in enumerate((4000, 2500, 1200, 600)):
        age, sick, flag = random.normal(size=rows), random.random(rows) < 0.3, random.random(rows) < 0.45
        apart = flag if by == "flag" else (1, -1, 0, 0)[at]
        risk = 0.5 * age + 0.6 * sick
        treated = random.random(rows) < expit(0.7 * risk + sway * apart - (by == "flag") * ~flag)
        means = expit(risk - 1.5), expit(risk - 1.9 - further * (apart == 1))
        y = random.random(rows) < np.where(treated, means[1], means[0])
        columns = {"age": np.rint(62 + 11 * age), "sick": sick, "flag": flag, "treated": treated, "y": y}
        tables[f"site_{at}"] = MemoryTable.of({name: 1.0 * each for name, each in columns.items()})
        gains += list((means[1] - means[0])[treated | (estimand == "ate")])
    study = {"treatment": "treated", "outcome": "y", "outcome_type": "binary", "estimand": estimand}
    effect = run_study(parse_study(study | {"covariates": ["age", "sick", "flag"]}), tables).estimate.effect
    truth = np.mean(gains)
    return effect.estimate - truth, (effect.high - effect.low) / 3.92, effect.low <= truth <= effect.high


if __name__ == "__main__":
    draws = int(sys.argv[1])
    for world in [WORLDS[int(at)] for at in sys.argv[2:]] or WORLDS:
        with ProcessPoolExecutor(3) as pool:
            errors, stated, covers = np.array(
                list(pool.map(draw, [world] * draws, range(100, 100 + draws)))
            ).T
        print(
            *world,
            f"bias {errors.mean():.3f} sd {errors.std():.3f}",
            f"stated {stated.mean():.3f} covers {covers.mean():.0%}",
        )
