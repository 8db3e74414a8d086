"""Allows for a swap and for any shift, each by its probability. journal/likely-swaps.md has the results.

It reads a list of draws for each world. A draw has the truth, the headline (`eff`), face value, its
error, the deviation, and each site's level (`L`), expected effect, rows, standing and policy's odds.
"""

import itertools
import pickle
from pathlib import Path

import numpy as np
from scipy.special import logsumexp
from fedeffect.combining.estimate.intervals import with_bias

W = [
    "w2",
    "w2-sound",
    "w2-trial",
    "w37",
    "w37-sound",
    "varied-3",
    "varied-4",
    "sound-3",
    "varied",
    "sound",
    "riskier-no-effect",
    "varied-swapped",
]
D = {n: [d for d in pickle.loads(Path(f"{n}.pickle").read_bytes()) if d] for n in W}


def post(d, keep, ps, pa, tp, slip=3):
    y, s = d["L"][keep, 0], d["L"][keep, 1]
    x = d["exp"][keep]
    sh = d["rows"][keep] / d["rows"].sum()
    n = len(y)
    v = s * s
    eff = abs(np.median(y + x))
    t2 = np.square(np.array([0, 0.125, 0.25, 0.5, 1, 2]) * (eff + 0.02 * d["sd"]))[:, None]
    lp = np.log(np.array([tp, *(1 - tp) * np.array([0.3, 0.3, 0.25, 0.1, 0.05])]))[:, None]
    w = 1 / (v + t2)
    Wt = w.sum(1, keepdims=True)
    mu = (w * y).sum(1, keepdims=True) / Wt
    l0 = lp + 0.5 * (np.log(w).sum(1, keepdims=True) - np.log(Wt) - (w * (y - mu) ** 2).sum(1, keepdims=True))
    Wo = Wt - w
    mo = ((w * y).sum(1, keepdims=True) - w * y) / Wo
    V = 1 / w + 1 / Wo
    g = y - mo

    def N(g, V):
        return -0.5 * (g * g / V + np.log(V))

    lm = l0 - N(g, V) + N(y + mo + 2 * x, V) + np.log(ps / n) + np.clip(d["llr"][keep], -4, 4)
    S = np.square(slip * 0.05 * d["sd"]) + eff**2
    la = l0 - N(g, V) + N(g, V + S) + np.log(pa * sh / sh.sum())
    Z = logsumexp([*l0.ravel(), *lm.ravel(), *la.ravel()])
    return np.exp(lm - Z).sum(0), np.exp(la - Z).sum(0), -sh * g[0], sh, y + x, Wo[0], v


def run(ps, pa, tp, p0, p1, name=0):
    out = []
    for n in W:
        r = []
        for d in D[n]:
            st = np.array(d["st"])
            e = d["eff"].copy()
            ap = (st == "apart").any()
            keep = st == "agreeing"
            if name and ap and not (st == "discordant").any() and len(st) > 2:
                pm, pp, *_ = post(d, st != "", ps, pa, tp)
                if (pm + pp)[st == "apart"].max() < name:
                    e = d["face"].copy()
                    keep = st != ""
                    ap = False
            if keep.sum() > 2:
                pm, pp, m, sh, _ef, _Wo, _v = post(d, keep, ps, pa, tp)
                c = np.clip((pm + pp - p0) / (p1 - p0), 0, 1)
                fur = 1.96 * d["se"] * (1 / np.sqrt(1 - sh) - 1) * pp / (pm + pp)

                def ex(a, d=d):
                    return with_bias(1.96, d["se"], max(a.max(), 0)) - 1.96 * d["se"]

                e[1] -= ex(c * (fur - m))
                e[2] += ex(c * (fur + m))
            r.append(
                [e[1] < d["truth"] < e[2], e[2] - e[1], d["eff"][2] - d["eff"][1], (e != d["eff"]).any(), ap]
            )
        m = np.mean(r, 0)
        out.append(f"{m[0] * 100:3.0f} {m[1] / m[2]:.2f} {m[3] * 100:2.0f} {m[4] * 100:2.0f}")
    print(f"{ps, pa, tp, p0, p1, name}".ljust(36), "|".join(out))


print(" " * 36, "|".join(f"{n[:14]:14}" for n in W))
for ps, pa, (p0, p1), name in itertools.product(
    (0.2, 0.5), (0.1, 0.25), ((0.05, 0.35), (0.1, 0.25), (0.2, 0.35)), (0, 0.7)
):
    run(ps, pa, 0.5, p0, p1, name)
