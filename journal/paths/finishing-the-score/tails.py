# ruff: noqa
import sys, tempfile, numpy as np
from pathlib import Path
from concurrent.futures import ProcessPoolExecutor
from tests.learner.sparse.test_studies import *
from fedeffect.messages.learner.sparse import model as M


def one(job):
    sizes, conf, seed = job
    out = []
    with tempfile.TemporaryDirectory(dir="scratch") as f:
        tables, ps = {}, []
        for at, size in enumerate(sizes, start=seed * 2):
            (Path(f) / str(at)).mkdir()
            db, p = hospital(at, size, conf)
            ps.append(p)
            tables[f"s{at}"] = cdm.compiled(db, Path(f) / str(at), STUDY)
        for v in eval(sys.argv[1]):
            if v:
                M._OVERFIT = M._OVERFIT_IF_SMALL = v
            e = run_study(parse_study(STUDY).question(), tables).estimate
            c = np.add(e.overlap.treated, e.overlap.control)
            mid = np.convolve(e.overlap.edges, [0.5, 0.5], "valid")
            out.append([c[abs(mid - 0.5) > 0.4].sum(), 100 * np.sqrt(np.cov(mid, fweights=c))])
    p = np.concatenate(ps)
    return [[np.sum(abs(p - 0.5) > 0.4), 100 * p.std()], *out]


with ProcessPoolExecutor(4) as pool:
    for sizes, conf in [
        ((500, 500), 1.4),
        ((700,), 1),
        ((1500,), 1),
        ((2000, 2000), 1),
        ((2500, 2500), 0.4),
        ((700,), 0),
    ]:
        print(
            sizes,
            conf,
            np.mean(list(pool.map(one, [(sizes, conf, s) for s in range(100, 108)])), 0).round().tolist(),
            flush=True,
        )
