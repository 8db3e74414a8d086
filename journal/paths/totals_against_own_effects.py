# Runs at commit 5d98c307.
"""Could an audit find a falsified total, by comparing the estimate with the sites' own open effects?"""

import numpy as np

from tests.estimation.pipeline.wards import BINARY, run, wards

for sizes in ((500,) * 2, (5000,) * 3, (150,) * 20, (500,) + (25,) * 20):
    gaps = []
    for seed in range(20):
        estimate = run(wards(*sizes, seed=seed), **BINARY).estimate
        own = [(site.own.estimate, sizes[int(site.site[5:])]) for site in estimate.sites if site.own]
        effects, rows = np.array(own).T
        error = (estimate.effect.high - estimate.effect.low) / 3.92
        gaps.append((estimate.effect.estimate - np.average(effects, weights=rows)) / error)
    gap = np.sqrt(np.mean(np.square(gaps)))
    print(f"{len(sizes)} sites, {sum(sizes)} rows: sound gaps of {gap:.2f} standard errors")
