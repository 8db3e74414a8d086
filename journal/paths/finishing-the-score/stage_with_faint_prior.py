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
last = {}


def spy(model, request, m, fit, true=P._with_fit):
    if not fit.is_relaxed or "fit" not in last or not last["fit"].is_relaxed:
        last.update(request=request, fit=fit)
    return true(model, request, m, fit)


P._with_fit = spy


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
            last.clear()
            model, rounds = fit(sources, seed, away, Limits(mu=c.get("mu", 1)))
            if c.get("old"):
                stayed = tuple(s for k, s in enumerate(sources) if not any(away(k, r) for r in range(rounds)))
                model = (
                    replace(model, errors=0 * model.errors, counted=stayed, heard=dict.fromkeys(stayed, 1.0))
                    if hasattr(model, "errors")
                    else model
                )
            if 0:
                print(c, list(model.heard.values()), flush=True)
            if "pow" in c:
                model = replace(model, heard={s: 1 - (1 - h) ** c["pow"] for s, h in model.heard.items()})
            f = last["fit"]
            d = f.descent
            dev2 = d.diagonal / f.rows + d.gradient.variances
            z2 = (d.at * d.diagonal - d.gradient.values) ** 2 / dev2
            cap = c.get("cap", 6.25)
            null = np.minimum(np.random.default_rng(0).normal(size=100000) ** 2, cap).mean()
            tau = (np.minimum(z2, cap) - null).sum() / (d.diagonal**2 / dev2).sum()
            O.TAU = c.get("tau", 0) * max(tau, 0)
            if c.get("show") and seed < 3:
                print(
                    name,
                    "p",
                    len(z2),
                    "k",
                    np.count_nonzero(d.at),
                    "nu %.2f" % np.median(f.noise * f.rows / d.diagonal),
                    "tau %.4f" % tau,
                    "z2 %.2f" % z2.mean(),
                    "pen %.1f" % (f.penalty * f.rows),
                    flush=True,
                )
            scored = [
                O.with_own_steps(Scored.of(model, x), model, x, network.PROBLEM, s)
                for s, x in sources.items()
            ]
            S = np.hstack([x.scores for x in scored]) / 512
            for cut in c.get("cuts", [None]):
                more = []
                if cut:
                    share = np.zeros(model.histories.width)
                    share[model.checked] = model.shares * R.SHARE_UNIT
                    z = (
                        np.abs(model.coefficients[0])
                        * 2.0**-12
                        * np.sqrt(model.information * share * (1 - share))
                    )
                    b = model.coefficients[0] / 4096
                    I = model.information * share * (1 - share) + 1
                    lam = model.penalty
                    common = I > np.median(I[b != 0]) if b.any() else I > 0
                    for k in cut.split(";"):
                        m = replace(model, coefficients=np.rint(eval(k) * 4096).astype(np.int16)[None])
                        more.append(
                            np.hstack(
                                [
                                    f
                                    for x in sources.values()
                                    for f in x.flags(m.histories).each(
                                        lambda f, _: f.row_sums(m.coefficients[0].astype(np.int64)) / 4096
                                    )
                                ]
                            )
                        )
                out.append((*judge(w, risks, *S, *more), rounds))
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
