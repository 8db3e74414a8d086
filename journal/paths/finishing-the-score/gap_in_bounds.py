# ruff: noqa
import sys, math, numpy as np
from concurrent.futures import ProcessPoolExecutor
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from fedeffect.planning import wider_bounds as W
from fedeffect.disclosure.counts import least_sure

NOW = W._bins_to_hold


def before(counts, variance, likely=2.0):
    least = least_sure(3 * variance, 4.0)
    sure = np.maximum(4.5 * np.sqrt(variance * np.arange(1, 4)), 1.0)
    for last in np.flatnonzero(counts > likely * math.sqrt(variance))[::-1].tolist():
        together = np.add.accumulate(counts[last::-1][:3])
        far = together[: max(last - 1, 0)]
        if together[-1] >= least or (far >= sure[: len(far)]).any():
            return int(last) + 1
    return 0


RULES = {"now": NOW, "before": before}


def trial(job):
    tail, rule, seed = job
    W._bins_to_hold = RULES[rule]
    r = np.random.default_rng(seed)
    n = 4000
    x = r.normal(size=n)
    t = r.random(n) < 1 / (1 + np.exp(-0.5 * x))
    kind = r.choice(len(tail) + 1, n, p=[*np.array(tail) / 2000, 1 - sum(tail) / 2000])
    sizes = np.append(4.3 * 1.45 * 2.0 ** np.arange(len(tail)), 0)
    y = 0.5 * x + 0.87 * r.normal(size=n) + t * (sizes[kind] - 0.3)
    tables = {f"s{k}": MemoryTable.of({"x": x[k::20], "t": 1.0 * t[k::20], "y": y[k::20]}) for k in range(20)}
    e = run_study(
        parse_study(
            {
                "treatment": "t",
                "outcome": "y",
                "outcome_type": "continuous",
                "covariates": ["x"],
                "features": 4,
            }
        ),
        tables,
    ).estimate
    truth = np.array(tail) @ sizes[:-1] / 2000 - 0.3
    return (
        e.effect.low < truth < e.effect.high,
        e.effect.high - e.effect.low,
        e.effect.estimate - truth,
        e.outcome_bounds.high,
    )


if __name__ == "__main__":
    with ProcessPoolExecutor(int(sys.argv[1])) as p:
        for tail in [(20, 3, 8), (20, 0, 0, 6), (14, 8, 4), (10,), (0, 0, 8), (0,)]:
            for rule in RULES:
                f = np.array(list(p.map(trial, [(tail, rule, s) for s in range(int(sys.argv[2]))])), float)
                print(
                    tail,
                    rule,
                    f"covers {f[:, 0].mean():.2f} width {f[:, 1].mean():.3f} max {f[:, 1].max():.2f} bias {f[:, 2].mean():.3f} bound",
                    np.percentile(f[:, 3], [10, 50, 90]).round(),
                    flush=True,
                )
