# Runs at commit d7382cfe.
"""What would a lower default mu hide from a reader of two bundles, and what would it cost in width?"""

from functools import partial
from multiprocessing import Pool

import numpy as np

from benchmarks.privacy import reader
from benchmarks.privacy.wards import DETAILED, SURVIVAL, network, run
from fedeffect.messages.protocol import Limits

STUDY, SIZES, SEED = SURVIVAL | DETAILED, [500, 500], 41


def widths(limits, seed):
    estimate = run(STUDY, network(SIZES, seed), limits).estimate
    subgroup = next(each for each in estimate.subgroups.values() if each.estimate is not None)
    return [each.high - each.low for each in (estimate.effect, subgroup, estimate.sites[0].own)]


columns = network(SIZES, SEED)[reader.SITE]
for mu in (1.0, 0.7):
    limits = Limits(mu=mu)
    request = run(STUDY | {"cohort": "n > -1"}, network(SIZES, SEED), limits).request
    usual = reader._exact(request, columns)
    with Pool(4) as workers:
        bundles = workers.map(partial(reader._bundle, STUDY, SIZES, limits, SEED), range(120))
        print(mu, "widths", np.mean(workers.map(partial(widths, limits), range(20)), axis=0))
    for fact in ("outcome", "membership"):
        changed = (reader._exact(request, reader._changed(columns, fact, at)) for at in range(21))
        chances = [reader._chance({k: each[k] - usual[k] for k in usual}, bundles) for each in changed]
        print(mu, fact, f"{np.median(chances):.1%} ({max(chances):.1%})", flush=True)
