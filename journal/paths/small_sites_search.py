"""W12: small sites with and without a search of their own, on the same draws.

Run from the project's root: python -m journal.paths.small_sites_search DRAWS
"""

import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from unittest.mock import patch

import numpy as np

from fedeffect.learner.site import site_fit
from tests.worlds.bedside import linear, network, studied, two_signs


def peculiar(strength, c):
    return linear(c) + strength * (len(c["age"]) == 200) * np.sign((c["oxygen"] - 94) * (c["pulse"] - 88))


MIXED = (4000,) * 4 + (200,) * 12
WORLDS = {
    "W12": (partial(peculiar, 1), MIXED),
    "W12 at half strength": (partial(peculiar, 0.5), MIXED),
    "W12 with one large site": (partial(peculiar, 1), (4000,) + (200,) * 6),
    "sound, mixed": (linear, MIXED),
    "sound, 30 of 150": (linear, (150,) * 30),
    "sound, 10 of 450": (linear, (450,) * 10),
    "W14": (two_signs, (150,) * 30),
}


def draw(world, seed):
    found = []
    for least in (1000, 0):
        with patch.object(site_fit, "_ROWS_TO_SEARCH", least):
            start = time.process_time()
            ours = studied(network(seed, *WORLDS[world])).estimate
        found.append(
            (
                ours.effect.estimate,
                ours.standard_error,
                ours.effect.low,
                ours.effect.high,
                time.process_time() - start,
            )
        )
    return found


if __name__ == "__main__":
    draws = int(sys.argv[1])
    with ProcessPoolExecutor(6) as pool:
        for world in WORLDS:
            results = np.array(list(pool.map(draw, [world] * draws, range(draws))))
            for name, (mean, error, low, high, seconds) in zip(
                ("large", "every"), results.transpose(1, 2, 0), strict=False
            ):
                print(
                    f"{world}, {name}: bias {mean.mean():.4f}, {np.mean(mean / error):.2f} standard errors, "
                    f"width {np.mean(high - low):.4f}, covered {np.sum(low * high < 0)} of {draws}, "
                    f"{seconds.mean():.1f} s",
                    flush=True,
                )
