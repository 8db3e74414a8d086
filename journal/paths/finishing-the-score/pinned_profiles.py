# ruff: noqa
"""A profile in a subgroup, from the study's own models with its level pinned to the subgroup's effect (W72)."""

import sys, numpy as np
from dataclasses import replace
from concurrent.futures import ProcessPoolExecutor
from scipy.special import expit
from fedeffect.combining.totals.profile_fit import ProfileSums, UNIT
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

NOW = ProfileSums.for_traits


def pinned(self, traits):
    read = [(t, self.reading.totals.plan.subgroups()[t.source]) for t in traits if t.column is None]
    read = [(t, m) for t, m in read if m.population_plan.has_indicator]
    if len(read) != 1:
        return NOW(self, traits)
    ((trait, measure),) = read
    places = self.places([trait])
    values = self.features.units({trait: trait.bins(np.array([0, 1], np.int16))})[places].T / UNIT
    inside, whole = self.reading.contrast(measure), self.reading.whole_of(measure).headline
    share = inside.arms.denominators[0] / whole.arms.denominators[0]
    wanted = np.array([(whole.estimate - share * inside.estimate) / (1 - share), inside.estimate])
    own = self.scores.of(places)
    change = np.zeros(len(self.scores.pull))
    change[places] = own.solved(own.pull) - np.linalg.lstsq(values, wanted)[0]
    return replace(self, scores=self.scores.without(change))


def one(job):
    sway, seed = job
    r = np.random.default_rng(seed)
    n = 6000
    age, (diabetes, female, other) = r.normal(size=n), r.random((3, n)) < 0.25
    treated = r.random(n) < expit(age / 2 - 3.5 * other + sway * diabetes * (1 if sway > 0 else 2 * female))
    site = {
        "age": age,
        "diabetes": diabetes,
        "female": female,
        "other": other,
        "treated": treated,
        "stay": age + diabetes + r.normal(size=n) - treated,
    }
    study = {
        "treatment": "treated",
        "outcome": "stay",
        "outcome_type": "continuous",
        "covariates": ["age", "female"],
        "modifiers": ["female"],
        "features": 16,
        "subgroups": {"diabetic": "diabetes = 1", "others": "other = 1"},
    }
    run = run_study(parse_study(study), {"only": MemoryTable.of({k: 1.0 * v for k, v in site.items()})})
    out = []
    for way in NOW, pinned:
        ProfileSums.for_traits = way
        out.append(
            [
                (f.low < -1 < f.high, f.high - f.low, f.estimate + 1)
                for f in run.predict(MemoryTable.of({"female": [0.0, 1.0], "diabetes": [1.0, 1.0]}))
            ]
        )
    ProfileSums.for_traits = NOW
    return out


if __name__ == "__main__":
    with ProcessPoolExecutor(2) as p:
        for sway in 0, 1, -1:
            print(
                sway,
                np.mean(list(p.map(one, [(sway, s) for s in range(int(sys.argv[1]))])), 0).round(2).tolist(),
                flush=True,
            )
