# ruff: noqa: B905, E741, RUF059
"""A stand-in for the sparse stage and the dense learner. Bias is from the true risks."""

import sys
import numpy as np
from concurrent.futures import ProcessPoolExecutor
from scipy.special import expit

from small_omop_worlds import draw, laws, parsed

FIRST = True


def logistic(z, t, pen, lin=0, off=0):
    b = np.zeros(z.shape[1])
    for _ in range(12):
        e = expit(off + z @ b)
        s = np.linalg.solve((z.T * (e * (1 - e))) @ z + np.diag(pen), z.T @ (t - e) - pen * b + lin)
        b += s / max(1, abs(z @ s).max() / 3)
    return b


def lasso(x, s, t, lam, lin):
    z = np.hstack([x - x.mean(0), s])
    b = np.zeros(z.shape[1])
    a = b
    L = np.linalg.norm(z, 2) ** 2 / 4
    p = np.r_[np.full(x.shape[1], lam), np.zeros(s.shape[1])]
    lin = np.r_[lin, np.zeros(s.shape[1])]
    for k in range(150):
        m = a + (z.T @ (t - expit(z @ a)) + lin) / L
        n = m - m.clip(-p / L, p / L)
        a = n + k / (k + 3) * (n - b)
        b = n
    return b[: x.shape[1]]


def judged(f, s, t, risk):
    z = np.column_stack([s, f - f.mean()])
    e = expit(z @ logistic(z, t, np.full(z.shape[1], 1e-3))).clip(0.03, 0.97)
    w = 1 / np.where(t, e, 1 - e)
    v = np.zeros(len(t))
    z = np.column_stack([np.ones(len(t)), f])
    for a in (0, 1):
        k = t == a
        v[k] = (
            (2 * a - 1)
            * (w[k] + z[k] @ np.linalg.solve(z[k].T @ z[k] + 1e-6 * np.eye(2), z.sum(0) - w[k] @ z[k]))
            / len(t)
        )
    return v @ risk, np.linalg.norm(v) * np.sqrt(len(t)) / 2


def one(a):
    world, seed = a
    kind, sizes = parsed(world)
    rng = np.random.default_rng(seed)
    has, ch, t, *_ = map(np.concatenate, zip(*draw(kind, sizes, seed)))
    t = 1.0 * t
    n = len(t)
    sh, _, oy = laws(kind)
    risk = 1 - np.exp(-0.73 * np.exp((has - sh) @ oy))
    site = np.repeat(np.arange(len(sizes)), sizes)
    s = np.eye(len(sizes))[site]
    cnt = has.sum(0) + rng.normal(0, 10, has.shape[1])
    ok = cnt >= 51
    ok &= cnt >= np.sort(cnt)[::-1][min(n // 4 - 20, len(cnt) - 1)]
    x = 1.0 * has[:, ok]
    p = x.shape[1]
    noise = np.maximum(np.sqrt((p + 20) * x.mean(0)) / 2, 1)
    N = rng.normal(size=p) * noise
    z = np.hstack([x - x.mean(0), s])
    out = {}

    def ridge(lam, lin):
        return (
            z[:, :p]
            @ logistic(
                z, t, np.r_[np.full(p, lam), np.full(len(sizes), 1e-3)], np.r_[lin, np.zeros(len(sizes))]
            )[:p]
        )

    from scipy.stats import norm
    from scipy.optimize import brentq

    sd = np.sqrt(x.var(0) * n / 4 + noise**2 / 5)
    lam = max(brentq(lambda l: (2 * norm.cdf(-l / sd)).sum() - min(n / 16, p - 1), 0, 99), 4)
    out["lasso"] = x @ lasso(x, s, t, lam, N / 5**0.5)
    out["lasso/3 1step"] = x @ lasso(x, s, t, lam / 3, N)
    out["r4 exact"] = ridge(4, 0 * N)
    out["r4 1step"] = ridge(4, N)
    out["r16 1step"] = ridge(16, N)
    out["r1 1step"] = ridge(1.5, N)
    out["r4 half"] = ridge(4, N / 2**0.5)

    def local(f, cols, lam):
        f = f.copy()
        for k in range(len(sizes)):
            r = site == k
            c = cols & (has[r].sum(0) >= 3)
            zz = np.column_stack([has[r][:, c] - has[r][:, c].mean(0), np.ones(r.sum())])
            f[r] += zz[:, :-1] @ logistic(zz, t[r], np.r_[lam[c], 1e-3], off=f[r])[:-1]
        return f

    H = x.var(0) * n / 5 + 4
    lam = np.full(has.shape[1], 1e9)
    lam[ok] = H * H / noise**2
    out["r4+noisefix"] = local(out["r4 1step"], ok, lam)

    def relaxed(keep, pen):
        zz = np.hstack([z[:, :p][:, keep], s])
        k = keep.sum()
        return (
            zz[:, :k]
            @ logistic(
                zz,
                t,
                np.r_[np.full(k, pen), np.full(len(sizes), 1e-3)],
                np.r_[N[keep] / 5**0.5, np.zeros(len(sizes))],
            )[:k]
        )

    lam = max(brentq(lambda l: (2 * norm.cdf(-l / sd)).sum() - min(n / 16, p - 1), 0, 99), 4)
    if not FIRST:
        out = {"lasso": out["lasso"]}
    keep = lasso(x, s, t, lam, N / 5**0.5) != 0
    for pen in (1, 4, 16):
        out[f"relax{pen}"] = relaxed(keep, pen)
    y = 1.0 * (rng.random(n) < risk)
    out["or outcome"] = relaxed(keep | (lasso(x, s, y, 2 * lam, N[::-1]) != 0), 4)
    lam2 = max(brentq(lambda l: (2 * norm.cdf(-l / sd)).sum() - min(n / 10, p - 1), 0, 99), 2)
    out["n/10"] = relaxed(lasso(x, s, t, lam2, N / 5**0.5) != 0, 4)
    rest = ~ok
    rest[np.flatnonzero(ok)[~keep]] = True
    rest &= has.sum(0) >= 20
    out["local"] = local(out["relax4"], rest, np.full(has.shape[1], 30.0))
    res = {k: judged(f, s, t, risk) for k, f in out.items()}
    res["true"] = judged((has - sh) @ laws(kind)[1] + 1e-3 * rng.normal(size=n), s, t, risk)
    return res


with ProcessPoolExecutor(4) as pool:
    for w in sys.argv[1:]:
        r = list(pool.map(one, [(w, s) for s in range(32)]))
        n = sum(parsed(w)[1])
        print(
            f"{w:19}",
            " | ".join(
                f"{k} {np.mean([x[k][0] for x in r]):+.3f} {np.mean([x[k][1] for x in r]):.2f}" for k in r[0]
            ),
            flush=True,
        )
