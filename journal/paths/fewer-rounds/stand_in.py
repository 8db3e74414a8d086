# ruff: noqa: C408, E401, F401, F821, F841, UP031
"""The sparse stage's descent on a stand-in for the sites, with true risks."""

import pickle, sys
from pathlib import Path
from dataclasses import replace
import numpy as np
from scipy import sparse
from scipy.special import expit
import hardworld


def load(rows, strength, seed, drivers=400):
    f = Path(f"cache/hard-{rows}-{strength}-{seed}-{drivers}.pkl")
    if f.exists():
        return pickle.loads(f.read_bytes())
    w = hardworld.make([rows // 8] * 8, seed, drivers=drivers, strength=strength, outcomes=30)
    n = w.flags.sum(0)
    keep = np.argsort(-n * (1 - n / rows))[: min(rows // 4, (n > 51).sum())]
    X = w.flags[:, np.sort(keep)].astype(np.float32).tocsr()
    use = np.log1p(np.diff(w.flags.indptr))
    d = dict(
        X=X,
        Z=np.column_stack([np.eye(8)[w.site], w.age, use - use.mean()]),
        t=w.treated * 1.0,
        risks=w.risks,
        e=w.propensity,
    )
    f.write_bytes(pickle.dumps(d))
    return d


def lines(Z, t, offset, b=None):
    b = np.zeros(Z.shape[1])
    offset = offset - offset.mean()
    for _ in range(30):
        p = expit(offset + Z @ b)
        H = (Z.T * (p * (1 - p))) @ Z + 0.01 * np.eye(len(b))
        move = np.linalg.solve(H, Z.T @ (t - p) - 0.01 * b)
        size = np.abs(move).max()
        b += move / max(1, size)
        if size < 1e-3:
            break
    return expit(offset + Z @ b), H


def judge(d, beta):
    """Mean and rms bias over outcomes in standard errors, and the width, with the score's slope refitted."""
    s = d["X"] @ beta.astype(np.float32)
    t = d["t"]
    p, _ = lines(np.column_stack([d["Z"], (s - s.mean()) / (s.std() + 1e-9)]), t, np.zeros(len(t)))
    p = p.clip(0.02, 0.98)
    r = d["risks"]

    def of(p):
        w1, w0 = t / p, (1 - t) / (1 - p)
        w = w1 / w1.sum() - w0 / w0.sum()
        return w @ r, np.sqrt((w * w) @ (r * (1 - r)))

    (b, se), (b0, se0) = of(p), of(d["e"])
    return (b / se0).mean(), np.sqrt(((b / se0) ** 2).mean()), (se / se0).mean()


class Sites:
    def __init__(s, d, seed):
        s.d, s.rng = d, np.random.default_rng(seed)
        s.n, s.k = d["X"].shape
        s.share = np.asarray(d["X"].sum(0), float) / s.n
        s.spread = s.share * (1 - s.share)
        s.noise = np.maximum(np.sqrt(s.k * s.share) / 2, 1) / s.n

    def p(s, beta):
        return lines(s.d["Z"], s.d["t"], s.d["X"] @ beta.astype(np.float32))

    def sums(s, r, size, groups=1):
        v = (s.noise * size) ** 2 * groups
        return (r.astype(np.float32) @ s.d["X"]) / s.n + np.sqrt(v) * s.rng.normal(size=s.k), v

    def step(s, before, after, stride, groups=1):
        (p0, _), (p1, H) = s.p(before), s.p(after)
        w = p1 * (1 - p1)
        Z = s.d["Z"]
        sc = s.d["X"] @ after.astype(np.float32)
        rest = sc - Z @ np.linalg.solve(H, Z.T @ (w * sc))
        return (
            s.sums(p1 - s.d["t"], 1, groups),
            s.sums((p1 - p0).clip(-stride, stride), stride, groups),
            w.mean(),
            (w * rest * rest).mean(),
        )

    def loss(s, beta, pen):
        p, _ = s.p(beta)
        t = s.d["t"]
        return -2 * (np.log(np.where(t > 0, p, 1 - p)).sum()) + 2 * s.n * pen * np.abs(beta).sum()


def run(d, seed, steps, descent, penalty, stride_of=5.0, trace=None):
    D, M = descent.Descent, descent.Measured
    s = Sites(d, seed)
    trial = np.full(s.k, 0.25 / s.share.sum())
    at = 0 * trial
    stride = 1
    des = None
    out = []
    for k in range(steps):
        g, c, info, signal = s.step(at, trial, stride, 8 if k == 0 else 1)
        diag = info * s.spread
        des = (
            D.probed(trial, M(*g), M(*c), diag)
            if des is None
            else replace(des, diagonal=diag).given(trial, M(*g), M(*c), pens)
        )
        pen = penalty.chosen_penalty(des, s.n, 1.0, signal if k else None)
        pens = np.full(s.k, pen)
        frac = np.abs(des.at - at).sum() / np.abs(trial - at).sum()
        at = des.at
        trial, curv = des.proposal(pens)
        stride = min(max(stride_of * np.sqrt(max(curv, 0) * info), 0.125), 1)
        out.append(dict(at=at, trial=trial, pen=pen, curv=curv * s.n, signal=signal * s.n, frac=frac))
    return s, out


if __name__ == "__main__":
    from fedeffect.learner.planning.sparse import descent, penalty

    for spec in [(80000, 2, 0), (80000, 1, 1), (20000, 1.5, 2), (5000, 1.5, 3)]:
        d = load(*spec)
        s, out = run(d, 0, 14, descent, penalty)
        pen = out[-1]["pen"]
        best = s.loss(out[-1]["at"], pen)
        print(spec, d["X"].shape)
        for k, o in enumerate(out):
            print(
                k + 1,
                "pen %.1f next %.0f signal %.0f frac %.2f nnz %d"
                % (o["pen"] * s.n, o["curv"], o["signal"], o["frac"], (o["at"] != 0).sum()),
                "gap %.0f %.0f" % (s.loss(o["at"], pen) - best, s.loss(o["trial"], pen) - best),
                "bias %.2f %.2f w %.3f" % judge(d, o["at"]),
            )
