"""Coverage and width where a few controls stand for many: python heavy_weights.py DRAWS."""

import sys
from multiprocessing import Pool

import numpy as np

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

STUDY = {"treatment": "on_drug", "outcome": "ill", "outcome_type": "binary", "covariates": ["age", "frail"]}
STUDY |= {"estimand": "att", "secondary_outcomes": ["admitted", "rare"]}


def draw(job):
    seed, frail_share = job
    rng, tables, shares = np.random.default_rng(seed), {}, []
    for at, rows in enumerate((4000, 2500, 1500)):
        frail = rng.random(rows) < frail_share
        on_drug = rng.random(rows) < np.where(frail, 0.97, 0.3)
        risk = 0.25 + frail * (0.15 - 0.12 * on_drug)
        columns = {"age": rng.normal(size=rows), "frail": frail, "on_drug": on_drug}
        columns |= {name: rng.random(rows) < risk for name in ("ill", "admitted")}
        columns["rare"] = rng.random(rows) < 0.01 + 0.04 * frail
        tables[f"site_{at}"] = MemoryTable.of({name: 1.0 * each for name, each in columns.items()})
        shares.append(frail[on_drug].mean())
    found = run_study(parse_study(STUDY).question(), tables).estimate
    others = [each.effect for each in found.secondary_outcomes.values()]
    truths = -0.12 * np.array([*[np.average(shares, weights=(8, 5, 3))] * 2, 0, *shares])
    effects = [found.effect, *others, *(site.own for site in found.sites)]
    return [
        (e.estimate - t, e.high - e.low, e.low <= t <= e.high) for e, t in zip(effects, truths, strict=True)
    ]


if __name__ == "__main__":
    with Pool(5) as pool:
        for share in (0.1, 0.5):
            rows = np.array(pool.map(draw, [(seed, share) for seed in range(int(sys.argv[1]))]))
            for name, its in zip(
                ("main", "second", "rare", "own 0", "own 1", "own 2"), rows.swapaxes(0, 1), strict=True
            ):
                bias, width, cover = its.mean(0)
                spread = its[:, 0].std()
                print(
                    f"{share} {name:7} bias {bias:+.3f} sd {spread:.3f} width {width:.3f} covers {cover:.0%}"
                )
