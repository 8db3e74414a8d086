"""One outcome as the main one and as a secondary one, on the same rows.

python either_role.py DRAWS [WORLD]...

It prints the bias, spread, mean width and coverage of the effect and of the control arm's level. Nothing has
an effect. The pooled analysis is AIPW with the true propensity, outcome mean and chances of being seen.
"""

import sys
from multiprocessing import Pool

import numpy as np
from scipy.special import expit

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

WORLDS = {
    "binary": {},
    "rare, steep": {"level": -5.0, "steep": 1.5, "rows": 20_000},
    "continuous": {"kind": "continuous"},
    "curved": {"kind": "continuous", "curved": 1.0},
    "rule": {"rule": 1.0, "rows": 4000, "sites": 1},
    "blank, tiny sites": {"blank": 1.0, "sites": 100},
    "timed": {"kind": "survival", "loss": 0.3},
    "timed, rare": {"kind": "survival", "loss": 0.3, "level": -4.5, "steep": 1.2, "rows": 20_000},
    "lost, tiny sites": {"kind": "survival", "loss": 2.2, "level": 0.0, "sites": 100, "rows": 4000},
    "own loss, tiny sites": {"kind": "survival", "loss": 0.1, "own_loss": 1.5, "sites": 80},
    "prior, small sites": {"kind": "survival", "prior": 2.0, "sites": 80, "rows": 12_000},
}


def world(rng, kind="binary", rows=8000, sites=4, level=-1.3, steep=0.7, loss=0.0, **odd):
    x = rng.normal(size=(6, rows))
    flag = rng.random(rows) < 0.1
    shape = odd.get("curved", 0) * (x[1] * x[2] + x[3] ** 2 - 1) + odd.get("rule", 0) * 2 * (x[1:4] > 0).all(
        0
    )
    before = (rng.random(rows) < expit(1.5 * x[0] - 1.3)) & bool(odd.get("prior"))
    odds = steep * x[0] + flag + 0.1 * shape - 0.3
    treated = rng.random(rows) < expit(odds + odd.get("prior", 0) * before)
    index = level + 0.8 * x[0] + 0.5 * x[1] + flag + shape
    columns = {f"x{at}": each for at, each in enumerate(x)} | {"flag": flag, "treated": treated}
    study = {"treatment": "treated", "outcome_type": kind, "covariates": list(columns)[:-1]}
    seen = expit(1.5 - 1.2 * x[0] * treated - 0.5 * treated) if odd.get("blank") else np.ones(rows)
    if kind == "survival":
        lost = rng.exponential(np.exp(-x[0]) / (loss + 1e-9))
        own = np.minimum(lost, rng.exponential(np.exp(x[0] - 2 * x[0] * treated) / odd.get("own_loss", 1e-9)))
        onset = rng.exponential(np.exp(-index))
        for name, time, end in (("y", onset, own), ("other", rng.exponential(5 * np.exp(-x[4])), lost)):
            columns |= {
                name: time <= end.clip(max=1.1),
                f"to_{name}": 1 + np.minimum(time, end.clip(max=1.1)),
            }
        columns["y"], columns["to_y"] = columns["y"] | before, np.where(before, 0.5, columns["to_y"])
        columns["start"] = np.where(treated, 0.2, np.nan)
        mean, y = 1 - np.exp(-np.exp(index)), onset < 1
        seen = None
    else:
        mean = index if kind == "continuous" else expit(index)
        y = mean + rng.normal(size=rows) if kind == "continuous" else rng.random(rows) < mean
        other = x[4] + rng.normal(size=rows)
        columns["y"] = np.where(rng.random(rows) < seen, y, np.nan)
        columns["other"] = other if kind == "continuous" else other > 1
    tables = {
        f"site_{at}": MemoryTable.of({name: 1.0 * each[at::sites] for name, each in columns.items()})
        for at in range(sites)
    }
    pooled = np.nan, np.nan
    if seen is not None:
        scores = (treated / expit(odds) - ~treated / expit(-odds)) * np.nan_to_num(columns["y"] - mean) / seen
        pooled = scores.mean(), 3.92 * scores.std() / np.sqrt(rows)
    return tables, study, mean[~before].mean(), pooled


def draw(job):
    name, seed = job
    tables, study, level, (error, width) = world(np.random.default_rng(seed), **WORLDS[name])
    rows = []
    for main, others in (("y", []), ("other", ["y"])):
        asked = study | {"outcome": main, "secondary_outcomes": others}
        if study["outcome_type"] == "survival":
            asked["follow_up"] = {
                "time": f"to_{main}",
                "horizon": 2,
                "landmark": 1,
                "treatment_time": "start",
            }
            asked["follow_up"] |= {"times": {"y": "to_y"}} if others else {}
        found = run_study(parse_study(asked).question(), tables).estimate
        figure = found.secondary_outcomes["y"] if others else found
        ratio = (figure if others else found.estimands).hazard_ratio
        pairs = ((figure.effect, 0), (figure.arms.control.outcome, level))
        rows += [(e.estimate - t, e.high - e.low, e.low <= t <= e.high) for e, t in pairs]
        rows.append(
            (np.log(ratio.estimate), np.log(ratio.high / ratio.low), ratio.low <= 1 <= ratio.high)
            if ratio
            else [np.nan] * 3
        )
    return [*rows, (error, width, abs(error) < width / 2)]


if __name__ == "__main__":
    figures = [f"{role} {each}" for role in ("main", "second") for each in ("effect", "level", "log HR")]
    with Pool(5) as pool:
        for name in sys.argv[2:] or WORLDS:
            rows = np.array(pool.map(draw, [(name, seed) for seed in range(int(sys.argv[1]))], 1))
            print(name, flush=True)
            for figure, its in zip([*figures, "pooled effect"], rows.swapaxes(0, 1), strict=True):
                if not np.isnan(its[:, 0]).all():
                    (bias, width, cover), spread = np.nanmean(its, 0), np.nanstd(its[:, 0])
                    print(f"  {figure:14} {bias:+.4f} sd {spread:.4f} width {width:.4f} {cover:4.0%}")
