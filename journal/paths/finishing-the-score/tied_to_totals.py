# ruff: noqa
"""Small hospitals' error after borrowing, with their noise tied to sealed totals (62.6)."""

import sys, math, numpy as np
from dataclasses import replace
from concurrent.futures import ProcessPoolExecutor
from benchmarks.accuracy import hospitals as H
from fedeffect.combining.totals.judging import agreement as A
from fedeffect.combining.combine import combine
from fedeffect.messages.protocol import Limits

EVIDENCE = A._evidence


def one(job):
    name, scale, seed = job
    w = H.WORLDS[name]
    w = replace(w, sizes=tuple(round(scale * n) for n in w.sizes))
    tables, figures = zip(*(H._hospital(w, at, seed) for at in range(len(w.sizes))))
    truths, variances, _ = np.array(figures).T
    tables = {f"s{at:02}": H.MemoryTable.of(t) for at, t in enumerate(tables)}
    variances /= w.sizes
    study = H.parse_study(H._STUDY)
    seen = {}

    def judged(e):
        return np.mean(
            [(e.sites[at].borrowed.estimate - truths[at]) ** 2 / variances[at] for at in range(8, 12)]
        )

    def spy(levels, readings, intercept):
        seen["r"] = readings
        return EVIDENCE(levels, readings, intercept)

    A._evidence = spy
    run = H.run_study(study, tables)
    e = run.estimate
    noisy = seen["r"]
    exact = H.run_study(study, tables, limits=Limits(mu=math.inf))
    out = [judged(e)]
    x = exact.estimate
    clean = seen["r"]
    if len(noisy) != 12 or len(clean) != 12:
        return [np.nan] * 5
    n = np.array(w.sizes, float)
    own, true = (np.array([r.headline.estimate for r in each]) for each in (noisy, clean))
    v = np.array([r.headline.arms.noise.sum() for r in noisy])
    of_total = (0.2 * e.standard_error) ** 2
    if seed == 0:
        print(
            w.sizes,
            (own - true).round(3),
            np.sqrt(v).round(3),
            own.round(2),
            e.standard_error,
            [round(r.headline.standard_error, 3) for r in noisy],
        )

    def tied(groups):
        def evidence(levels, readings, intercept):
            s = EVIDENCE(levels, readings, intercept)
            if len(readings) == 12:
                for g, total, noise in groups:
                    a = n[g] / n[g].sum()
                    s.own[g] += (total - a @ own[g]) * a * v[g] / (a * a @ v[g] + noise)
            return s

        A._evidence = evidence
        return judged(combine(run.request, run.summaries, run.non_contributors, run.opening))

    out.append(tied([(slice(12), e.effect.estimate, of_total)]))
    small = slice(6, 12)
    noise = max(0.04 * (variances * n * n)[small].sum(), 32) / n[small].sum() ** 2
    out.append(
        tied(
            [
                (
                    small,
                    np.average(true[small], weights=n[small])
                    + np.random.default_rng(seed).normal(0, noise**0.5),
                    noise,
                )
            ]
        )
    )
    return [*out, judged(x), (n * n * v)[small].sum() / ((n * n * v).sum() + of_total * n.sum() ** 2)]


if __name__ == "__main__":
    print(
        "now | tied to the network's total | to a total of the smaller half | no noise | share of the gap's variance"
    )
    with ProcessPoolExecutor(int(sys.argv[1])) as p:
        for name, scale in [("family", 0.3), ("family", 1), ("sound", 0.3), ("varied", 0.3)]:
            f = np.nanmean(list(p.map(one, [(name, scale, s) for s in range(int(sys.argv[2]))])), 0)
            print(name, scale, np.sqrt(f[:4]).round(2), f[4].round(2), flush=True)
