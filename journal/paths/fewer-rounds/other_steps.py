# ruff: noqa: C408, E401, F403, F405, F841, UP031
"""Other steps for the sparse descent: block updates, further directions and a damping that adapts."""

import sys, numpy as np
from stand_in import *
from fedeffect.learner.planning.sparse import descent as DS, penalty
from fedeffect.learner.planning.sparse.descent import Descent, Measured as M


def block_model(S, Y, V):
    """Identity, corrected on the span of S. Rows are pairs."""
    A = S @ Y.T
    A = (A + A.T) / 2
    G = S @ S.T
    e, U = np.linalg.eigh(G)
    k = e > 1e-6 * e.max()
    T = (U[:, k] / np.sqrt(e[k])).T
    Q, Yq, Aq = T @ S, T @ Y, T @ A @ T.T
    e, U = np.linalg.eigh(Aq)
    noise = ((U.T @ T) ** 2) @ V  # each one's noise, summed over columns
    Q, Yq = U.T @ Q, U.T @ Yq
    ok = e > 0.05
    return DS._Bfgs(
        np.vstack([Yq[ok] / np.sqrt(e[ok])[:, None], Q[ok]]), np.r_[np.ones(ok.sum()), -np.ones(ok.sum())]
    )


RAY = []


def run2(
    d,
    seed,
    steps,
    damp=(3,),
    pieces=1,
    block=False,
    probes=0,
    inner=60,
    by="share",
    near=0.7,
    lead=0,
    bb=None,
    light=1,
):
    s = Sites(d, seed)
    X, Z, t = d["X"], d["Z"], d["t"]
    DS._INNER_STEPS = inner
    trial = np.full(s.k, 0.25 / s.share.sum())
    at = 0 * trial
    S, Y, V = [], [], []
    out = []
    curv = None
    rng = np.random.default_rng(1)
    if lead:
        p0, _ = s.p(at)
        info = (p0 * (1 - p0)).mean()
        g0 = M(*s.sums(p0 - t, 2.5))
        none = np.zeros((0, s.k))
        des = Descent(at, g0, info * s.spread, none, none)
        pen = penalty.chosen_penalty(des, s.n, 1.0, None)
        trial = -(g0.values - g0.values.clip(-pen, pen)) / (lead * des.diagonal)
        out.append(dict(at=at, trial=trial))
    for k in range(steps - bool(lead) + 1):
        G = 8 if k == 0 else 1
        (p0, _), (p1, H) = s.p(at), s.p(trial)
        w = p1 * (1 - p1)
        info = w.mean()
        diag = info * s.spread
        sc = X @ trial.astype(np.float32)
        rest = sc - Z @ np.linalg.solve(H, Z.T @ (w * sc))
        signal = (w * rest * rest).mean()
        step = trial - at
        stride = 1 if k == 0 else min(max(5 * np.sqrt(max(curv, 0) * info), 0.125), 1)
        g = M(*s.sums(p1 - t, 1, G))
        c = M(*s.sums((p1 - p0).clip(-stride, stride), stride, G))
        extra = []
        if k and pieces > 1:
            order = np.argsort(-s.share) if by == "share" else rng.permutation(s.k)
            cum = np.cumsum((step**2 * diag)[order])
            cut = np.empty(s.k, int)
            cut[order] = np.minimum(cum / cum[-1] * pieces, pieces - 1)
            extra = [step * (cut == j) for j in range(pieces - 1)]
            if by == "power":
                extra = [y / diag * (trial != 0) for y in Y[-1:]] + [
                    -des.gradient.values / diag * (trial != 0)
                ][: pieces - 2]
        for v in extra:
            wm = (w + p0 * (1 - p0)) / 2
            u = X @ v.astype(np.float32)
            u = u - Z @ np.linalg.solve((Z.T * wm) @ Z, Z.T @ (wm * u))
            r = wm * u
            size = 5 * r.std()
            y, var = s.sums(r.clip(-size, size), size)
            S.append(v)
            Y.append(y)
            V.append(var)
        if k == 0:
            des = Descent.probed(trial, g, c, diag)
            if lead:
                des = replace(
                    des,
                    steps=none,
                    changes=none,
                    gradient=M(des.gradient.values, des.gradient.variances * 1e6),
                ).given(trial, g, c, np.full(s.k, pen))
        else:
            des = replace(des, diagonal=diag).given(trial, g, c, pens)
        if step @ c.values > 3 * np.sqrt(step**2 @ c.variances):
            S.append(step)
            Y.append(c.values)
            V.append(c.variances)
        pen = penalty.chosen_penalty(des, s.n, 1.0, signal if k or lead else None) * light
        pens = np.full(s.k, pen)
        at = des.at
        free = np.flatnonzero((at != 0) | (np.abs(des.gradient.values) > near * pens))
        dm = damp[min(k, len(damp) - 1)]
        if bb and (k or lead):
            ray = (S[-1] @ Y[-1]) / (S[-1] ** 2 @ diag)
            dm = np.clip(bb[0] * ray ** bb[1], bb[2], 8)
            RAY.append(round(ray, 1))
        scales = 1 / np.sqrt(dm * diag)
        Ss, Ys = np.array(S).reshape(-1, s.k) / scales, np.array(Y).reshape(-1, s.k) * scales
        model = block_model(Ss, Ys, np.array(V) @ scales**2) if block and S else DS._Bfgs.of(Ss, Ys)
        model = replace(model, vectors=model.vectors[:, free])
        sf = scales[free]
        start = at[free] / sf
        goal = DS._minimum(model, start, des.gradient.values[free] * sf, pens[free] * sf)
        trial = 0 * at
        trial[free] = goal * sf
        curv = (goal - start) @ model.times(goal - start)
        out.append(dict(at=at, trial=trial, pen=pen, curv=curv * s.n))
    return s, out[bool(lead) :][: steps - bool(lead)] if not lead else out[1:]


def compare(specs, variants, steps=7):
    for spec in specs:
        d = load(*spec)
        s, ref = run2(d, 0, 10)
        pen = ref[-1]["pen"]
        best = s.loss(ref[-1]["at"], pen)
        print(spec, "ten steps: bias %.2f %.2f w %.3f" % judge(d, ref[-1]["at"]))
        for v in variants:
            s, out = run2(d, 0, steps, **v)
            print(
                "  ",
                " | ".join(
                    "%5.0f %.2f %.2f" % (s.loss(o["trial"], pen) - best, *judge(d, o["trial"])[1:])
                    for o in out[3:]
                ),
                v,
                *RAY,
                flush=True,
            )
            RAY.clear()


if __name__ == "__main__":
    compare(eval(sys.argv[1]), eval(sys.argv[2]))
