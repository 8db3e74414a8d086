# ruff: noqa: E501, E731
"""The benchmark's OMOP worlds, with six outcomes, beside pooled double selection."""

import argparse
import os
import time
import pickle
import warnings
import numpy as np
from functools import partial
from pathlib import Path
from dataclasses import asdict
from concurrent.futures import ProcessPoolExecutor
from benchmarks.accuracy.omop import worlds as W, reference as R
from fedeffect.synth import omop
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.learner.planning.sparse import pipeline as P

P.LEAK = []


def _spy(model, request, fits, true=P._with_fits):
    """What the coefficients show of the gradient, in units of one step's whole gradient."""
    d = fits[0].descent
    P.LEAK.append(np.mean((d.at != 0) * request.noise**2 / fits[0].rows ** 2 / d.gradient.variances))
    return true(model, request, fits)


P._with_fits = _spy


def syn(sizes, seed, on, folder):
    q = omop.Question(secondary_outcomes=omop.OUTCOMES[1:6])
    n = omop.make_network(sizes, seed, treatments=W.PAIR)
    t = omop.write(n, folder, questions={"study": q})["study"]
    return q.document(), {k: asdict(t.effect(k)) for k in q.outcomes}


W.WORLDS |= {
    "s1500": partial(syn, [415] * 4),
    "s4000": partial(syn, [1105] * 4),
    "s10000": partial(syn, [2760] * 4),
    "s32000": partial(syn, W.SIZES["8"]),
    "o5000": partial(W._outside, 13000),
}
CACHE = Path("scratch/bcache")


def ds(d, world, seed):
    path = CACHE / f"ref-{world}-{seed}"
    if path.exists():
        return pickle.loads(path.read_bytes())
    import pandas as pd
    from sklearn.linear_model import LassoCV
    from fedeffect.study.omop import columns as C

    warnings.simplefilter("ignore")
    rows, flags = R._rows_of(d)
    o = d.question.outcome
    k = rows[o].notna().to_numpy()
    rows = rows[k]
    flags = flags[k]
    if len(rows) > 6000:
        return 0, 1
    x = flags[:, flags.sum(0) >= 10].toarray()
    t = rows.treated.to_numpy(float)
    days = rows[C.days_to(o)].to_numpy().astype(int)
    y = rows[o].to_numpy(float)
    lost = (y == 0) & (rows[C.DIED].to_numpy() == 0) & (days < 365)
    w = np.zeros(len(t))
    for a in (t == 0, t == 1):
        risk = np.bincount(days[a], minlength=367)[::-1].cumsum()[::-1]
        G = np.cumprod(1 - np.bincount(days[a & lost], minlength=367) / np.maximum(risk, 1))
        w[a] = ~lost[a] / G[days[a] - 1]
    num = rows[[*C.DEMOGRAPHICS, *filter(C.measured, rows)]]
    num = ((num - num.mean()) / num.std()).fillna(0).clip(-4, 4)
    z = np.column_stack([num, pd.get_dummies(rows.site), np.log1p(x.sum(1))]).astype(float)
    ps = y * 0
    for a in (t == 0, t == 1):
        m = np.average(y[a], weights=w[a])
        ps[a] = m + w[a] * (y[a] - m)
    res = lambda z, v: v - z @ np.linalg.lstsq(z, v)[0]
    xr = np.asfortranarray(res(z, x), np.float32)
    kept = np.zeros(x.shape[1], bool)
    for v in (t, ps):
        kept |= (
            LassoCV(cv=3, alphas=8, eps=0.08, tol=1e-2, precompute=False)
            .fit(xr, res(z, v).astype(np.float32))
            .coef_
            != 0
        )
    z = np.column_stack([z, x[:, kept]])
    rt, ry = res(z, t), res(z, ps)
    b = rt @ ry / (rt @ rt)
    out = b, np.linalg.norm(rt * (ry - b * rt)) / (rt @ rt) * np.sqrt(len(t) / (len(t) - z.shape[1]))
    path.write_bytes(pickle.dumps(out))
    return out


def one(world, seed):
    d = W.drawn(world, seed, False, CACHE)
    run = run_study(d.question, d.cohorts, limits=Limits(secret=str(seed)))
    e = run.estimate
    m = SparseModel.of(run.request)
    t = d.truth[d.question.outcome]["difference"]
    sec = [(x.effect, d.truth[k]["difference"]) for k, x in e.secondary_outcomes.items() if x.effect]
    rb, rse = ds(d, world, seed)
    f = e.effect
    return (
        f.estimate - t,
        e.standard_error,
        f.high - f.low,
        f.low < t < f.high,
        np.mean([(x.estimate - t) for x, t in sec]),
        np.mean([x.high - x.low for x, t in sec]),
        np.mean([x.low < t < x.high for x, t in sec]),
        rb - t,
        rse,
        np.count_nonzero(m.coefficients[0]),
        P.LEAK[-1] if getattr(P, "LEAK", 0) else 0,
        e.rows,
        m.optimism,
        e.bias_allowance,
    )


if __name__ == "__main__":
    p = argparse.ArgumentParser()
    p.add_argument("worlds", nargs="+")
    p.add_argument("--draws", type=int, default=32)
    p.add_argument("--first", type=int, default=0)
    a = p.parse_args()
    exec(os.environ.get("PATCH", ""))
    with ProcessPoolExecutor(4) as pool:
        for w in a.worlds:
            t0 = time.time()
            b, se, wd, c, sb, sw, sc, rb, rse, k, leak, n, op, al = np.array(
                list(pool.map(partial(one, w), range(a.first, a.first + a.draws)))
            ).T
            print(
                f"{w:14} n {n.mean():.0f} bias {b.mean():+.4f} sd {b.std():.4f} se {se.mean():.4f} width {wd.mean():.4f} cover {c.mean():.2f} | 2nd {sb.mean():+.4f} {sw.mean():.4f} {sc.mean():.2f} | pooled {rb.mean():+.4f} sd {rb.std():.4f} w {3.92 * rse.mean():.4f} {np.mean(abs(rb) < 1.96 * rse):.2f} | k {k.mean():.0f} leak {leak.mean():.1f} opt {op.mean():.2f} allow {al.mean():.4f} {time.time() - t0:.0f}s",
                flush=True,
            )
