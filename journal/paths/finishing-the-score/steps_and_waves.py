# ruff: noqa
"""Higher odds of a step for intervals (W15), and a wave that confounds a secondary outcome alone (W40)."""

import numpy as np
from scipy.special import expit
from fedeffect.combining.totals import effect_steps as S
from tests.combining.profiles.test_effect_steps import *
from tests.scoring import test_one_estimator as T

line = lambda c: 0.2 * c["age"]
flat = lambda c: 0 * c["age"] + 0.3
for effect in step, line, flat:
    runs = [studied(1500, effect, s) for s in range(100, 120)]
    out = []
    for S._WORTH_FITTING, S._CAUTION in [(2.0, 2.0), (-99.0, 2.0), (-99.0, 5.0), (-99.0, 50.0)]:
        out.append(np.mean([judged(r, BESIDE, effect) for r in runs], 0).round(2).tolist())
    S._WORTH_FITTING, S._CAUTION = 2.0, 2.0
    print(out, flush=True)


def wave(seed, quick, main):
    columns, rng = T.patients("continuous", 4000, seed), np.random.default_rng([seed, 1])
    w = np.sin(quick * (0.8 * columns["grip"] + 0.6 * columns["gait"]))
    columns["treated"] = 1.0 * (rng.random(4000) < expit(0.8 * columns["frailty"] + 0.12 * w))
    columns["y"] = 2 * w + rng.normal(size=4000)
    e = T.run(columns, "continuous", *(("y", "other") if main else ("other", "y"))).estimate
    e = e.effect if main else e.secondary_outcomes["y"].effect
    return e.estimate / T.width(e) * 3.92, T.width(e), e.low < 0 < e.high


from fedeffect.messages.learner import fourier as F


def mixed(relevance, count, stream, true=F.frequencies):
    return true(relevance, count, stream) * np.resize([1, 1, 2.5], count)[:, None]


for name, f in ("usual", F.frequencies), ("a third quicker", mixed):
    F.frequencies = f
    print(
        name,
        [
            np.mean([wave(s, q, m) for s in range(10)], 0).round(2).tolist()
            for q, m in [(5, 0), (5, 1), (2.5, 0)]
        ],
        flush=True,
    )
