# Runs at commit 14a3f678c and at later ones.
"""One site of many pages, with the same draws on either commit. Arguments: world, rows, a page's rows, draws.

Each line has the error and the standard error of the main effect, and then of any other figure.
"""

import sys

import numpy as np

from fedeffect import synth
from fedeffect.learner.site import pages
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from tests.worlds.wards import run, ward

name, (rows, pages.PAGE_ROWS, draws) = sys.argv[1], map(int, sys.argv[2:])
for seed in range(draws):
    site, random = ward(rows, seed), np.random.default_rng([seed, 1])
    if name.startswith("secondary"):
        site["cost"] = 3 * site["risk"] + random.normal(0, 1, rows)
        limits = Limits(mu=np.inf) if name == "secondary-without-noise" else Limits()
        effect = (
            run({"a": site}, {"limits": limits}, secondary_outcomes=["cost"])
            .estimate.secondary_outcomes["cost"]
            .effect
        )
        found = [(effect.estimate, effect.high - effect.low)]
    elif name == "hazard":
        event, lost = random.exponential(700 * np.exp(-site["risk"]), (2, rows))
        site |= {"time": np.minimum(event, lost), "event": 1.0 * (event <= lost)}
        follow_up = {"time": "time", "horizon": 365}
        estimate = run({"a": site}, outcome="event", outcome_type="survival", follow_up=follow_up).estimate
        effect, ratio = estimate.effect, estimate.estimands.hazard_ratio
        found = [
            (effect.estimate, effect.high - effect.low),
            (np.log(ratio.estimate), np.log(ratio.high / ratio.low)),
        ]
    else:
        world = synth.make_world(name, rows / synth.make_world(name).site("hospital_01").rows, seed)
        drawn = synth.sample(world, "hospital_01")
        table = MemoryTable.of({column: drawn.table[column].to_numpy() for column in world.columns})
        effect = run_study(parse_study(world.study.document()), {"a": table}).estimate.effect
        found = [(effect.estimate - drawn.truth.effect, effect.high - effect.low)]
    print(name, seed, *(f"{error:.6g} {width / 3.92:.6g}" for error, width in found), flush=True)
