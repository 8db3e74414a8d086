# Runs at commit a52c61a.
"""The standing encoding for every cohort, against each cohort's own: python -m journal.paths.standing_for_all

The cohort is a tail of the very column that confounds and modifies the effect, which is the worst case.
"""

from concurrent.futures import ProcessPoolExecutor
from itertools import product

import numpy as np
from scipy.special import expit, ndtri

from fedeffect.estimation.planning.cohort import registered
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

DRAWS, SITES, COHORT_ROWS = 16, 3, 6000


def effect_at(rank):
    return 1 + np.sin(5 * rank)


def hospital(share, seed):
    random, rows = np.random.default_rng(seed), int(COHORT_ROWS / share)
    below, age = random.random(rows), random.normal(65, 12, rows).round()
    rank = (below - 1 + share) / share  # from 0 to 1 within the cohort
    risk = np.sin(7 * rank) + (age - 65) / 20
    treated = random.random(rows) < expit(risk)
    days = 2 * risk + effect_at(rank) * treated + random.normal(0, 1, rows)
    return MemoryTable.of({"lab": np.exp(ndtri(below) / 2), "age": age, "treated": treated, "days": days})


def errors(share, least_share, draw):
    registered.LEAST_SHARE = registered.LEAST_SHARE_OF_A_RANGE = least_share
    ranks = np.arange(0.05, 1, 0.1)
    study = {"treatment": "treated", "outcome": "days", "outcome_type": "continuous", "modifiers": ["lab"]}
    study |= {"covariates": ["lab", "age"], "cohort": f"lab > {np.exp(ndtri(1 - share) / 2):.6f}"}
    run = run_study(parse_study(study), {f"site_{at}": hospital(share, [draw, at]) for at in range(SITES)})
    profiles = MemoryTable.of({"lab": np.exp(ndtri(1 - share + share * ranks) / 2), "rank": ranks})
    curve, order = run.predict(profiles), profiles.read("rank", 0, len(ranks))
    missed = [
        (each.estimate if each else np.nan) - effect_at(rank) for each, rank in zip(curve, order, strict=True)
    ]
    return run.estimate.effect.estimate - 1 - (1 - np.cos(5)) / 5, np.sqrt(np.mean(np.square(missed)))


if __name__ == "__main__":
    with ProcessPoolExecutor(3) as pool:
        for share, (name, least) in product((0.82, 0.55, 0.2, 0.02), (("own", 2.0), ("standing", 0.0))):
            found = np.array(list(pool.map(errors, [share] * DRAWS, [least] * DRAWS, range(DRAWS))))
            headline, curve = np.sqrt(np.mean(found * found, axis=0))
            print(f"{share:.0%} {name}: headline's error {headline:.4f}, curve's {curve:.3f}", flush=True)
