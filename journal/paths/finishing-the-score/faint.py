# ruff: noqa
import sys, tempfile, numpy as np
from stage import *
from tests.learner.sparse.test_stage import make


def left(job):
    seed, c = job
    patches = [(globals()[k.split(".")[0]], k.split(".")[1], v) for k, v in c.items() if "." in k]
    old = [(m, k, getattr(m, k)) for m, k, _ in patches]
    for p in patches:
        setattr(*p)
    world, truth = make(seed, sizes=(600, 400), strength=c.get("s", 0.3), ageing=0.0)
    crude = np.column_stack([world.treated, np.eye(2)[world.site]])
    if c.get("peer"):
        from sklearn.linear_model import LassoCV
        import warnings

        warnings.simplefilter("ignore")
        x = sparse.csc_matrix(world.flags)
        x.indices = x.indices.astype("i4")
        x.indptr = x.indptr.astype("i4")
        y = 1.0 * (np.random.default_rng(seed).random(1000) < expit(truth - truth.mean()))
        kept = (
            sum(
                LassoCV(cv=5, alphas=15, eps=0.05, tol=1e-3).fit(x, v).coef_ != 0
                for v in (1.0 * world.treated, y)
            )
            > 0
        )
        scores = world.flags[:, np.flatnonzero(kept)].toarray().T
    else:
        with tempfile.TemporaryDirectory() as folder:
            sources = network.sources_of(world, Path(folder))
            model = network.fit(sources, Limits(), seed)
            scores = np.hstack(
                [
                    O.with_own_steps(Scored.of(model, x), model, x, network.PROBLEM, s).scores
                    for s, x in sources.items()
                ]
            )
    for p in old:
        setattr(*p)
    Z = np.column_stack([crude, scores.T])
    r = lambda Z: np.std(Z[:, 0] - Z[:, 1:] @ np.linalg.lstsq(Z[:, 1:], Z[:, 0])[0])
    return np.linalg.lstsq(crude, truth)[0][0], np.linalg.lstsq(Z, truth)[0][0], r(crude) / r(Z)


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as p:
        for c in eval(sys.argv[1]):
            f = np.array(list(p.map(left, [(s, c) for s in range(100, 196)]))).mean(0)
            g = np.array(list(p.map(left, [(s, c | {"s": 0}) for s in range(100, 124)]))).mean(0)
            print(c, "left %.3f width %.3f null width %.3f" % (f[1] / f[0], f[2], g[2]), flush=True)
