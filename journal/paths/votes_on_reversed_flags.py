# Runs at commit d57a1847.
"""What is lost if the votes on reversed flags go, once a site that lies apart is spanned.

For each fault: the draws in which the headline, and the treated arm's risk, hold what the right values
give; and the headline's median width over theirs.
"""

from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from unittest.mock import patch

import numpy as np
from scipy.special import expit

from tests.estimation.pipeline.wards import BINARY, covers, run, wards

DRAWS = 20
REFUSALS = {
    "fedeffect.scoring.direction.check": lambda *_: None,
    "fedeffect.planning.planner.opposed_sites": lambda *_: {},
}
MIRRORS = {"fedeffect.combining.estimate.assemble.allowing_for_mirrors": lambda network: network}
DESIGNS = {"all": {}, "no refusals": REFUSALS, "no mirrors": MIRRORS, "neither": REFUSALS | MIRRORS}
FAULTS = [
    ("treated", 4, 10_000, -0.8),
    ("died", 4, 10_000, -0.8),
    ("died", 4, 3000, 0.0),
    ("treated", 3, 400, -0.8),
    ("treated", 5, 600, -0.8),
    ("treated", 2, 3000, -0.8),
    ("died", 2, 3000, -0.8),
]


def draw(fault, seed):
    column, count, rows, effect = fault
    sites, random = wards(*[rows] * count, seed=seed), np.random.default_rng(seed)
    for own in sites.values():
        own["died"] = 1.0 * (random.random(rows) < expit(own["risk"] - 0.5 + effect * own["treated"]))
    right = run(sites, **BINARY).estimate
    sites["site_1"][column] = 1 - sites["site_1"][column]
    found = []
    for design in DESIGNS.values():
        with ExitStack() as stack:
            for name, stand_in in design.items():
                stack.enter_context(patch(name, stand_in))
            wrong = run(sites, **BINARY).estimate
        width = (wrong.effect.high - wrong.effect.low) / (right.effect.high - right.effect.low)
        arm = covers(wrong.arms.treated.outcome, right.arms.treated.outcome.estimate)
        found.append((covers(wrong.effect, right.effect.estimate), arm, width))
    return found


if __name__ == "__main__":
    print("| Column, sites, rows, log odds ratio |", " | ".join(DESIGNS), "|")
    with ProcessPoolExecutor(5) as pool:
        for fault in FAULTS:
            found = np.array([*pool.map(draw, [fault] * DRAWS, range(DRAWS))]).transpose(1, 2, 0)
            cells = (f"{sum(held):.0f}, {sum(arm):.0f}, {np.median(wide):.1f}" for held, arm, wide in found)
            print("|", ", ".join(map(str, fault)), "|", " | ".join(cells), "|", flush=True)
