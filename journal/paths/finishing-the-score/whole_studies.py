# ruff: noqa
"""Whole studies: whole.py LABEL DRAWS WORLD..."""

import os, sys, pickle, time, numpy as np
from pathlib import Path
from concurrent.futures import ProcessPoolExecutor
from benchmarks.accuracy.omop.worlds import drawn
from fedeffect.local import inprocess as I
from fedeffect.messages.learner.sparse import model as M, request as R
from fedeffect.learner.planning.sparse import penalty as PEN

exec(os.environ.get("PATCH", ""))


def one(job):
    w, seed = job
    d = drawn(w, seed, False, Path("scratch/cache"))
    t = time.process_time()
    e = I.run_study(d.question, d.cohorts).estimate
    t = time.process_time() - t
    fs = {d.question.outcome: e.effect, **{k: v.effect for k, v in e.secondary_outcomes.items()}}
    c = np.add(e.overlap.treated, e.overlap.control)
    mid = np.convolve(e.overlap.edges, [0.5, 0.5], "valid")
    return [
        (
            f.estimate - d.truth[k]["difference"],
            f.high - f.low,
            f.low <= d.truth[k]["difference"] <= f.high,
            t,
            c[abs(mid - 0.5) > 0.4].sum(),
        )
        if f and f.estimate is not None
        else [np.nan] * 5
        for k, f in list(fs.items())[:12]
    ]


if __name__ == "__main__":
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as p:
        for w in sys.argv[3:]:
            f = np.array(
                list(p.map(one, [(w, s) for s in range(min(int(sys.argv[2]), 4 if w == "8" else 99))])), float
            )
            path = Path(f"scratch/whole-{w}-{sys.argv[1]}.pkl")
            path.write_bytes(pickle.dumps(f))
            b = pickle.loads(Path(f"scratch/whole-{w}-before.pkl").read_bytes())[: len(f)]
            u = np.nanmean(b[..., 1], 0) / 3.92
            print(
                f"{sys.argv[1]} {w}: bias {np.nanmean(f[..., 0] / u):+.2f} rmse {np.nanmean((f[..., 0] / u) ** 2) ** 0.5:.2f} width {np.nanmedian(f[..., 1] / b[..., 1]):.3f} covers {np.nanmean(f[..., 2]):.3f} core-s {f[:, 0, 3].mean():.1f} tails {f[:, 0, 4].mean():.0f}",
                flush=True,
            )
