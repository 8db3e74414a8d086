# ruff: noqa: C408, E401, F401
"""The real sparse stage in worlds whose confounding is spread over hundreds of codes: hard.py LABEL."""

import json, sys, tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
import numpy as np
import hardworld, stand_in
from fedeffect.learner.site.sparse.scores import Scored
from fedeffect.messages.protocol import Limits
from tests.learner.sparse import network


def one(job):
    rows, strength, seed = job
    w = hardworld.make([rows // 8] * 8, seed, strength=strength, outcomes=30)
    with tempfile.TemporaryDirectory() as folder:
        sources = network.sources_of(network.World(w.flags, w.site, w.age, w.treated), Path(folder))
        *states, model = network.states(sources, Limits(), seed)
        score, breadth = np.hstack([Scored.of(model, each).scores for each in sources.values()]) / 512
    d = dict(
        X=score[:, None],
        Z=np.column_stack([np.eye(8)[w.site], w.age, breadth]),
        t=w.treated * 1.0,
        risks=w.risks,
        e=w.propensity,
    )
    return [rows, strength, len(states) - 2, *stand_in.judge(d, np.ones(1))]


jobs = [
    (rows, strength, seed)
    for rows, draws in ((80000, 2), (20000, 4), (5000, 8), (2000, 8))
    for strength in (1, 2)
    for seed in range(20, 20 + draws)
]
with ProcessPoolExecutor(2) as pool:
    found = np.array(list(pool.map(one, jobs)))
for key in sorted({tuple(each[:2]) for each in found}):
    print(
        sys.argv[1],
        key,
        "steps, mean bias, rms bias, width",
        found[(found[:, :2] == key).all(1), 2:].mean(0).round(3),
    )
