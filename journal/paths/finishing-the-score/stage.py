# ruff: noqa
"""The real sparse stage and own steps: c.py DRAWS CONFIGS WORLD..."""

import sys, tempfile, time, os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from worlds import *
from fedeffect.learner.site.sparse.scores import Scored
from fedeffect.learner.site.sparse import own_steps as O
from fedeffect.learner.site.sparse.answers import answer
from fedeffect.learner.site.sparse import answers as A
from fedeffect.learner.planning.sparse import pipeline as P, penalty as PEN, descent as D, fitting as F
from fedeffect.messages.learner.sparse import request as R
from fedeffect.messages.protocol import Limits
from fedeffect.disclosure.sums import protected
from tests.disclosure.totals import total_of
from tests.learner.sparse import network

G = R.graded_noise
from fedeffect.messages.learner.sparse import model as M


def fit(sources, seed, away, limits):
    state = P.begin(network.PROBLEM, 2, {site: source.cohort.rows for site, source in sources.items()})
    rounds = 0
    while isinstance(state, P.State):
        request = state.request
        rounds += 1
        present = [s for k, s in enumerate(sources) if not away(k, request.number)]
        *named, _ = state.batches(
            lambda _: (
                tuple((s,) for s in sources)
                if len(sources) <= 8
                else tuple(tuple(list(sources)[k::8]) for k in range(8))
            )
        )
        totals = []
        for batch in (*named, set(sources).difference(*named)):
            if sites := tuple(s for s in present if s in batch):
                exact = sum(answer(request, sources[s], s) for s in sites)
                totals.append(
                    total_of(
                        request.layout,
                        protected(request.layout, exact, limits, f"{seed} {request.number} {sites}".encode()),
                        sites,
                        limits,
                    )
                )
        state = state.advanced(totals, {})
    return state, rounds


def one(job):
    name, seed, configs = job
    w, risks = world(name, seed)
    out = []
    with tempfile.TemporaryDirectory(dir="scratch") as folder:
        for at, c in enumerate(configs):
            sources = network.sources_of(w, Path(folder, str(at)))
            patches = [(globals()[k.split(".")[0]], k.split(".")[1], v) for k, v in c.items() if "." in k]
            if "g" in c:
                g = c["g"]
                patches.append(
                    (R, "graded_noise", lambda s, d: np.maximum(np.sqrt(s**g * (s ** (1 - g)).sum()) / d, 1))
                )
            old = [(m, k, getattr(m, k)) for m, k, _ in patches]
            for p in patches:
                setattr(*p)
            away = eval("lambda k, r: " + c.get("away", "False"))
            model, rounds = fit(
                sources, seed, away, Limits(mu=c.get("mu", 1), further_noise=c.get("more", 1))
            )
            if seed < 18 and c.get("show"):
                print(
                    c["away"],
                    list(model.heard.values())[:4],
                    "nu %.2f" % np.median((model.errors[1] / model.errors[0]) ** 2),
                    "k",
                    model.errors.shape[1],
                    "opt %.2f" % model.optimism,
                    flush=True,
                )
            nu = (
                float(np.mean((model.errors[1] / np.maximum(model.errors[0], 1)) ** 2))
                if model.errors.size
                else 0
            )
            if c.get("cap"):
                model = replace(
                    model,
                    errors=np.rint(model.errors * [[1], [min(1, c["cap"] / (nu + 1e-9)) ** 0.5]]).astype(
                        np.int16
                    ),
                )
            if c.get("nomiss"):
                model = replace(model, heard=dict.fromkeys(sources, 1.0))
            if c.get("nonoise"):
                model = replace(model, errors=model.errors * np.array([[1], [0]], np.int16))
            scored = [
                O.with_own_steps(Scored.of(model, x), model, x, network.PROBLEM, s)
                for s, x in sources.items()
            ]
            S = np.hstack([x.scores for x in scored]) / 512
            out.append((*judge(w, risks, S[0], S[-1], *S[1:-1]), 10 * nu))
            for p in old:
                setattr(*p)
    return out


if __name__ == "__main__":
    configs = eval(sys.argv[2])
    first = int(os.environ.get("FIRST", 0))
    for c in configs:
        print(c)
    with ProcessPoolExecutor(4) as pool:
        for name in (
            sys.argv[3:]
            or "faint_1000_2 harsh_700_2 harsh_1500_2 harsh_1500_10 idle_1500_2 few_1500_2 prog_1500_2 out_4000_6 hard2_2000_8 hard2_5000_8 hard2_20000_8".split()
        ):
            t = time.time()
            n = int(sys.argv[1]) // (4 if "0000" in name else 2 if "hard" in name else 1)
            f = np.array(list(pool.map(one, [(name, s, configs) for s in range(first, first + n)])))
            print(
                f"{name:14}",
                " | ".join(f"{b:+.2f} {e:.2f} {r:.0f}" for b, e, r in f.mean(0)),
                f"±{(f[:, -1, 0] - f[:, 0, 0]).std() / n**0.5:.2f} {time.time() - t:.0f}s",
                flush=True,
            )
