# Runs at commit a52c61a.
"""Error and coverage when rows repeat patients, for journal/misread-sources.md.

To run it on an older release, use this file as of commit b7d131e.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
from scipy.special import expit

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

PATIENTS, EFFECT = 1500, -0.1
ROWS = {"one": 1, "six": 6, "thirty": 30, "zipf": 1, "stays": 4}
STUDY = {"treatment": "t", "outcome": "y", "outcome_type": "binary", "covariates": ["age", "cr", "sex"]}


def site(kind, random):
    age, lab = random.normal(65, 12, PATIENTS).round(), random.lognormal(0, 0.35, PATIENTS).round(2)
    skewed = np.minimum(random.zipf(2, PATIENTS), 60)
    who = np.repeat(np.arange(PATIENTS), skewed if kind == "zipf" else ROWS[kind])
    severity, first = ((age - 65) / 15 + np.log(lab) / 0.45)[who], np.searchsorted(who, who)
    treated = random.random(len(who))[first] < expit(0.7 * severity)
    luck = random.random(len(who))[slice(None) if kind == "stays" else first]
    died = luck < 0.12 + 0.5 * expit(severity - 0.5) + EFFECT * treated
    columns = {"patient_id": who, "age": age[who], "cr": lab[who], "t": treated * 1.0, "y": died * 1.0}
    return MemoryTable.of(columns | {"sex": random.integers(0, 2, PATIENTS)[who]})


def trial(kind, seed):
    random = np.random.default_rng(seed)
    found = run_study(parse_study(STUDY), {f"s{at}": site(kind, random) for at in range(4)}).estimate
    return found.effect.estimate - EFFECT, found.standard_error, found.effect.low < EFFECT < found.effect.high


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as pool:
        for kind in ROWS:
            error, stated, covered = np.array(list(pool.map(partial(trial, kind), range(24)))).T
            print(f"{kind}: {np.sqrt(np.mean(error**2)):.4f} {stated.mean():.4f} {covered.sum():.0f}")
