"""A subgroup's effect in a study with proxies: python -m journal.paths.subgroup_bridges DRAWS."""

import sys
from multiprocessing import Pool

import numpy as np

from tests.worlds.hidden import Hidden, run

WORLDS = [
    ((5000,) * 2, 0.1, True),
    ((5000,) * 2, 0.1, False),
    ((2000,) * 2, 0.5, False),
    ((2000,) * 2, 0.1, False),
]


def draw(job):
    (sizes, share, is_unlike), seed = job
    world, rng = Hidden(sizes=sizes), np.random.default_rng([1, seed])
    sites = world.draw(seed)
    for columns in sites.values():
        columns["frail"] = rng.random(len(columns["a"])) < share
        unlike = columns["frail"] & is_unlike
        treated = (columns["a"] > 0) ^ unlike
        columns |= {"y": np.where(unlike, -1, 1) * (columns["y"] - columns["a"]) + treated, "a": treated}
    study = world.study(covariates=["x0", "x1", "x2", "sex", "frail"], subgroups={"weak": "frail = 1"})
    found = run(study, sites).estimate.subgroups["weak"]
    if found.estimate is None:
        return [np.nan] * 3
    return found.estimate - 1, found.high - found.low, found.low <= 1 <= found.high


if __name__ == "__main__":
    with Pool(5) as pool:
        for each in WORLDS:
            rows = np.array(pool.map(draw, [(each, seed) for seed in range(int(sys.argv[1]))], 1))
            given, spread = np.mean(rows[:, 0] == rows[:, 0]), np.nanstd(rows[:, 0])
            print(
                each, f"given {given:.0%} sd {spread:.2f} bias, width, coverage", np.nanmean(rows, 0).round(2)
            )
