"""W12 with a flag for the small sites among the covariates.

Run from the project's root: python -m journal.paths.site_size_as_covariate
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from journal.paths.small_sites_search import MIXED, peculiar
from tests.worlds.bedside import network, studied

WORLDS = {"W12": (1, MIXED), "half of the small sites": (1, MIXED + (201,) * 12), "sound": (0, MIXED)}


def draw(world, is_flagged, seed):
    strength, sizes = WORLDS[world]
    sites = network(seed, partial(peculiar, strength), sizes)
    for own in sites.values() if is_flagged else ():
        own["small"] = 0 * own["age"] + (len(own["age"]) < 1000)
    ours = studied(sites).estimate
    mean, low, high = ours.effect.estimate, ours.effect.low, ours.effect.high
    included = sum(site.status == "included" for site in ours.sites)
    return mean, mean / ours.standard_error, high - low, low < 0 < high, included


if __name__ == "__main__":
    print("bias, in standard errors, width, coverage, sites")
    with ProcessPoolExecutor(6) as pool:
        for world in WORLDS:
            for is_flagged in (False, True):
                found = list(pool.map(partial(draw, world, is_flagged), range(18)))
                print(world, is_flagged, np.mean(found, 0).round(4).tolist(), flush=True)
