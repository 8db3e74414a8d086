# ruff: noqa
"""leaving.py FIRST DRAWS: the move in confounding if three of eight sites leave, in about standard errors."""

import sys, tempfile
from concurrent.futures import ProcessPoolExecutor

sys.path.insert(0, __file__.rpartition("/")[0] + "/../finishing-the-score")
from stage import *


def one(job):
    name, seed = job
    w, risks = world(name, seed)
    found = []
    with tempfile.TemporaryDirectory() as folder:
        sources = network.sources_of(w, Path(folder))
        for last in 99, 2, 3, 4:
            model, _ = fit(sources, seed, lambda site, number: site < 3 and number > last, Limits())
            scored = [
                O.with_own_steps(Scored.of(model, x), model, x, network.PROBLEM, s)
                for s, x in sources.items()
            ]
            S = np.hstack([each.scores for each in scored]) / 512
            found.append(judge(w, risks, S[0], S[-1], *S[1:-1]))
    return found


first, draws = map(int, sys.argv[1:3])
with ProcessPoolExecutor(3) as pool:
    for name in "harsh_1600_8 few_1600_8 instr_1600_8 mix_1600_8 faint_1000_8 out_4000_8".split():
        f = np.array(list(pool.map(one, [(name, seed) for seed in range(first, first + draws)])))
        bias, error = f[:, 0].mean(0)
        cells = (
            f"| move {(b.mean() - bias) / error:+.2f} ±{(b - f[:, 0, 0]).std() / error / draws**0.5:.2f} width {e.mean() / error:.2f}"
            for b, e in f[:, 1:].transpose(1, 2, 0)
        )
        print(f"{name:14} bias {bias / error:+.2f}", *cells, flush=True)
