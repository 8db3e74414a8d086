# ruff: noqa
import sys, tempfile, time, os
from concurrent.futures import ProcessPoolExecutor
from first_trials import *
from fedeffect.learner.planning.sparse import penalty as PEN, fitting as FIT
from fedeffect.support.caching import cached_property

C = {}


def noise(self):
    s = self.shares * R.SHARE_UNIT
    if self.stage == "tally":
        d = 1 / C.get("tally", 1)
    else:
        d = 2 / (C.get("first", 1) if self.asks_leanings else C.get("later", 1))
    g = C.get("g", 1)
    return np.maximum(np.sqrt(s**g * (s ** (1 - g)).sum()) / d, 1)


R.Request.noise = property(noise)
from fedeffect.learner.site.sparse import answers as A

D0 = A.discretion


def design_init(self, request, source, flags, sample, true=A._Design.__init__):
    k = (
        C.get("tally", 1)
        if request.stage == "tally"
        else C.get("first", 1)
        if request.asks_leanings
        else C.get("later", 1)
    )
    A.discretion = lambda f, n: D0(f, n / k)
    true(self, request, source, flags, sample)


A._Design.__init__ = design_init


def shared2(w, seed):
    P._ROWS_EACH = C.get("each", 4)
    last.clear()
    PEN._SMALL_MOST_EACH = C.get("most", 1 / 6)
    with tempfile.TemporaryDirectory() as folder:
        sources = network.sources_of(w, Path(folder))
        model = network.fit(sources, Limits(mu=C.get("mu", 1)), seed)
        F = [
            f
            for s in sources.values()
            for f in s.flags(model.histories).each(
                lambda f, _: sparse.csr_array(
                    (np.ones(len(f.columns)), f.columns.astype(int), f.starts.copy()),
                    (len(f.starts) - 1, f.width),
                )
            )
        ]
    X = sparse.vstack(F, format="csr")
    return model, X, X @ (model.coefficients[0] * 2.0**-12), np.log1p(np.diff(X.indptr))


def he(w, X, score, breadth):
    """Haseman-Elston within sites: the variance of a column's coefficient, and its standard error."""
    U = V = 0
    rng = np.random.default_rng(0)
    Z = np.column_stack(
        [np.eye(w.site[-1] + 1)[w.site], w.age, breadth - breadth.mean(), score - score.mean()]
    )
    p = lines(Z, w.treated)
    r = w.treated - p
    W = p * (1 - p)
    for span in w.spans:
        x = X[span]
        x2 = x.multiply(x)
        d = x2.sum(1)
        rr = r[span]
        U += rr @ (x @ (rr @ x) - d * rr)
        v = np.sqrt(W[span])[:, None] * rng.choice([-1, 1], (len(rr), 2))
        z = Z[span][:, -3:-1]
        z = np.column_stack([np.ones(len(rr)), z])
        pr = lambda v: v - W[span][:, None] * (z @ np.linalg.solve((z.T * W[span]) @ z, z.T @ v))
        v = pr(v)
        Kv = x @ (x.T @ v) - d[:, None] * v
        Kv = pr(W[span][:, None] * Kv) / W[span][:, None]
        V += (W[span] @ (Kv * Kv)).mean()
    return U / V, np.sqrt(2 / V)


def one(job):
    name, seed, configs = job
    w, risks = world(name, seed)
    out = []
    for c in configs:
        C.clear()
        C.update(c)
        model, X, score, breadth = shared2(w, seed)
        if c.get("own") and last:
            r, f = last["request"], last["fit"]
            h = r.history_columns
            d = f.descent
            D = np.zeros(X.shape[1])
            D[r.fitted[:h]] = c["own"] * ((d.at != 0) * d.gradient.variances / d.diagonal**2)[:h]
            if c.get("he"):
                n = np.asarray(w.flags.sum(0)).ravel()
                cut = np.sort(n)[::-1][h]
                rare = w.flags[:, np.flatnonzero((n <= cut) & (n > 0))].astype(float)
                tau, se = he(w, rare, score, breadth)
                tau = max(tau - c["he"] * se, 0)
                X = sparse.hstack([X, rare], format="csr")
                D = np.append(D, np.full(rare.shape[1], tau))
            score = own(w, X, score, breadth, D)
        out.append(judge(w, risks, score, breadth))
    return out


if __name__ == "__main__":
    configs = eval(sys.argv[2])
    for c in configs:
        print(c)
    with ProcessPoolExecutor(4) as pool:
        for name in (
            sys.argv[3:]
            or "faint_1000_2 harsh_700_2 harsh_1500_2 idle_1500_2 rare_1500_2 few_1500_2 prog_1500_2 out_4000_6 hard2_2000_8 hard2_5000_8 hard2_20000_8".split()
        ):
            t = time.time()
            n = int(sys.argv[1]) // (4 if "20000" in name else 2 if "hard" in name else 1)
            f = np.array(list(pool.map(one, [(name, s, configs) for s in range(n)])))
            print(
                f"{name:14}",
                " | ".join(f"{b:+.2f} {e:.2f}" for b, e in f.mean(0)),
                f"±{f[:, 0, 0].std() / n**0.5:.2f} {time.time() - t:.0f}s",
                flush=True,
            )
