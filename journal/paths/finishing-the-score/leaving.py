# ruff: noqa
"""leave.py DRAWS WORLD: moves from the whole plan, with little noise."""

import os, sys, numpy as np
from pathlib import Path
from concurrent.futures import ProcessPoolExecutor
from benchmarks.accuracy.omop.worlds import drawn
from fedeffect.local import inprocess as I
from fedeffect.exact.message import Message
from fedeffect.messages.learner.sparse.request import Request
from fedeffect.learner.site.sparse import own_steps as O
from tests.worlds.wards import EXACT

exec(os.environ.get("PATCH", ""))


def run(d, who, when):
    def mapper(ask, sites, tables, spaces):
        r = Request.of(Message.decode(ask.args[0]))
        return [
            None if r and s in who and when(r.number) else ask(s, t, w)
            for s, t, w in zip(sites, tables, spaces)
        ]

    e = I.run_study(
        d.question, d.cohorts, mapper=mapper, **(EXACT if os.environ.get("EXACT") else {})
    ).estimate
    return np.array(
        [(f.estimate, f.high - f.low) for f in [e.effect, *(v.effect for v in e.secondary_outcomes.values())]]
    )


CASES = {
    "leaves after step 1": lambda n: n > 2,
    "after step 2": lambda n: n > 3,
    "misses the count": lambda n: n == 0,
    "misses all": lambda n: True,
}


def one(seed):
    d = drawn(sys.argv[2], seed, False, Path("scratch/cache"))
    w = run(d, (), None)
    return [
        ((f := run(d, sys.argv[3].split(), c))[:, 0] - w[:, 0], f[:, 1]) / w[:, 1] for c in CASES.values()
    ]


if __name__ == "__main__":
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as p:
        f = np.array(list(p.map(one, range(int(sys.argv[1]))))).mean(3)
    for k, c in enumerate(CASES):
        print(
            f"{c}: move {3.92 * f[:, k, 0].mean():+.2f} ±{3.92 * f[:, k, 0].std() / len(f) ** 0.5:.2f} width {f[:, k, 1].mean():.3f}"
        )
