# ruff: noqa
import sys, tempfile, time
from concurrent.futures import ProcessPoolExecutor
from worlds import *
from scipy.sparse.linalg import cg, LinearOperator
from fedeffect.learner.site.sparse.scores import Scored
from fedeffect.learner.planning.sparse import pipeline as P
from fedeffect.messages.learner.sparse import request as R
from fedeffect.messages.protocol import Limits
from tests.learner.sparse import network

last = {}


def spy(model, request, m, fit, true=P._with_fit):
    last.update(request=request, fit=fit)
    return true(model, request, m, fit)


P._with_fit = spy
G = R.graded_noise


def shared(w, seed, each=4, noise=1.0):
    P._ROWS_EACH = each
    R.graded_noise = lambda s, d: G(s, d / noise if d == 2 else d)
    last.clear()
    with tempfile.TemporaryDirectory() as folder:
        sources = network.sources_of(w, Path(folder))
        model = network.fit(sources, Limits(), seed)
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


def own(w, X, score, breadth, D):
    out = score.copy()
    keep = np.flatnonzero(D > 0)
    X = X[:, keep]
    s = np.sqrt(D[keep])
    if not len(keep):
        return out
    for span in w.spans:
        Z = np.column_stack([np.ones(len(w.age[span])), w.age[span], breadth[span] - breadth[span].mean()])
        t = w.treated[span]
        p = lines(Z, t, score[span] - score[span].mean())
        W = p * (1 - p)
        x = X[span]
        A = np.linalg.solve((Z.T * W) @ Z + 0.01 * np.eye(3), Z.T * W)

        def mv(b):
            m = x @ (s * b)
            return m - Z @ (A @ m)

        b = cg(
            LinearOperator((len(s),) * 2, lambda b: b + s * ((W * mv(b)) @ x)), s * ((t - p) @ x), maxiter=12
        )[0]
        out[span] += mv(b)
    return out


def one(job):
    name, seed = job
    w, risks = world(name, seed)
    out = []
    for each, noise in [(4, 1), (4, 0.02), (1, 0.02), (1, 1), (4, 2.2)]:
        model, X, score, breadth = shared(w, seed, each, noise)
        out.append(judge(w, risks, score, breadth))
        if noise >= 1 and last:
            r, f = last["request"], last["fit"]
            h = r.history_columns
            d = f.descent
            D = np.zeros(X.shape[1])
            D[r.fitted[:h]] = ((d.at != 0) * d.gradient.variances / d.diagonal**2)[:h]
            out.append(judge(w, risks, own(w, X, score, breadth, D), breadth))
    return out


if __name__ == "__main__":
    print("now | no noise | all cols no noise | ...", "order: (4,1),+own,(4,0),(1,0),(1,1),+own,(4,2.2),+own")
    with ProcessPoolExecutor(4) as pool:
        for name in sys.argv[2:]:
            t = time.time()
            n = int(sys.argv[1]) // (4 if "hard" in name else 1)
            f = np.array(list(pool.map(one, [(name, s) for s in range(n)])))
            print(
                f"{name:14}",
                " | ".join(f"{b:+.2f} {e:.2f}" for b, e in f.mean(0)),
                f"±{f[:, 0, 0].std() / n**0.5:.2f} {time.time() - t:.0f}s",
                flush=True,
            )
