"""Widths on sound data. Run it under two releases: paired_widths.py OUT DRAWS [WORLD...]"""

import json
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from scipy.special import expit

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

SIZES = (4000, 2500, 1200, 600)
TIMED = {"outcome_type": "survival", "follow_up": {"time": "days", "horizon": 365}}
WORLDS = {
    "binary": {},
    "rare": {},
    "lognormal": {"outcome_type": "continuous"},
    "mostly-zero": {"outcome_type": "continuous"},
    "lopsided-att": {"estimand": "att"},
    "lopsided-ate": {},
    "rare-drug-att": {"estimand": "att"},
    "tiny-repeated": {},
    "survival": TIMED,
    "censored": TIMED,
}


def hospital(world, random, at, rows):
    age, sick, female = random.normal(size=rows), random.random(rows) < 0.3, random.random(rows) < 0.5
    patient = np.arange(rows)
    if world == "tiny-repeated":
        patient = np.sort(random.integers(0, rows // 2, rows))
        age, sick, female = age[patient], sick[patient], female[patient]
    risk = 0.5 * age + 0.6 * sick
    habit = (3.5, -3.5, 0, 0)[at] if "lopsided" in world else -3.2 if world == "rare-drug-att" else -0.3
    treated = random.random(rows) < expit(0.7 * risk + habit)
    columns = {"age": np.rint(62 + 11 * age), "sick": sick, "female": female, "treated": treated}
    if world in ("lognormal", "mostly-zero"):
        means = np.exp(8 + 0.5 * risk + np.array([[0], [-0.2]]))
        paid = (random.random(rows) < 0.2) * 5 if world == "mostly-zero" else 1
        y = np.where(treated, means[1], means[0]) * random.lognormal(-0.72, 1.2, rows) * paid
    elif "follow_up" in WORLDS[world]:
        rates = np.exp(-7.5 + risk + np.array([[0], [-0.3]]))
        means = 1 - np.exp(-365 * rates)
        event = random.exponential(1 / np.where(treated, rates[1], rates[0]))
        lost = random.exponential(250 if world == "censored" else 1500, rows)
        y, columns["days"] = event <= lost, np.ceil(np.minimum(event, lost))
    else:
        means = expit(risk - (5 if world == "rare" else 1.5) + np.array([[0], [-0.4]]))
        y = random.random(rows) < np.where(treated, means[1], means[0])
    gains = (means[1] - means[0])[treated if "att" in world else slice(None)]
    return {name: 1.0 * each for name, each in (columns | {"y": y, "patient_id": patient}).items()}, gains


def draw(world, seed):
    random = np.random.default_rng(seed)
    sizes = (150,) * 12 if world == "tiny-repeated" else SIZES
    tables, gains = zip(*(hospital(world, random, *each) for each in enumerate(sizes)), strict=True)
    study = {"treatment": "treated", "outcome": "y", "outcome_type": "binary", "seed": seed}
    study |= {"covariates": ["age", "sick", "female"], "subgroups": {"women": "female = 1"}} | WORLDS[world]
    run = run_study(
        parse_study(study), {f"site_{at}": MemoryTable.of(each) for at, each in enumerate(tables)}
    )
    effect, women, truth = run.estimate.effect, run.estimate.subgroups["women"], np.concatenate(gains).mean()
    return {
        "world": world,
        "seed": seed,
        "width": effect.high - effect.low,
        "subgroup": women.high - women.low,
        "error": effect.estimate - truth,
        "covers": bool(effect.low <= truth <= effect.high),
        "left_out": len(run.non_contributors),
    }


if __name__ == "__main__":
    jobs = [(world, seed) for world in sys.argv[3:] or WORLDS for seed in range(int(sys.argv[2]))]
    with ProcessPoolExecutor(3) as pool, Path(sys.argv[1]).open("w") as out:
        json.dump(list(pool.map(draw, *zip(*jobs, strict=True))), out)
