# ruff: noqa
"""What all the rounds tell of patients, in worlds with more codes, more rows or unequal arms."""

import sys, tempfile
from stage import *
from dataclasses import replace


def told(name, treated=None):
    w, _ = world(name, 0)
    r = np.random.default_rng(0)
    if treated:
        w = replace(w, treated=w.treated & (r.random(len(w.age)) < 2 * treated))
    with tempfile.TemporaryDirectory(dir="scratch") as f:
        sources = network.sources_of(w, Path(f))
        *states, _ = network.states(sources, Limits())
        span = w.spans[0]

        def dev(row):
            keep = np.delete(np.arange(span.stop), row) if row >= 0 else np.arange(span.stop)
            (s,) = network.sources_of(
                World(w.flags[keep], w.site[keep], w.age[keep], w.treated[keep]), Path(f, str(row))
            ).values()
            return np.concatenate([answer(x.request, s, "") / x.request.layout.noise_steps for x in states])

        whole = dev(-1)
        for arm in (0, 1):
            t = [np.square(whole - dev(i)).sum() for i in np.flatnonzero(w.treated[span] == arm)[:15]]
            print(
                name,
                "treated share %.2f" % w.treated.mean(),
                "arm",
                arm,
                "rounds",
                len(states),
                np.percentile(t, [50, 90]).round(1),
                flush=True,
            )


for a in [("harsh_1600_4",), ("out_4000_8",), ("hard2_5000_8",), ("harsh_1600_4", 0.1)]:
    told(*a)
