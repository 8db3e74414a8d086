# Runs at commit a52c61a.
"""A burst on real processes: a few large sites on a core each, which beat as a thousand would.

python -m journal.paths.slow_fleet FOLDER SLOWDOWN STUDIES

One site is slower by SLOWDOWN throughout. The last two cores hold the coordinators and the analysts.
"""

import os
import sys
from dataclasses import replace

from benchmarks.fleet import Fleet
from benchmarks.speed.__main__ import main
from benchmarks.speed.machine import Cores
from benchmarks.speed.trouble import HORIZON_S, Schedule, Spell
from fedeffect.coordinator.cluster import presence

RANKS = (13, 26, 33, 58, 70, 117)
"""Of the sites that were slow on a thousand machines. The third is slowed here."""


def run(folder, slowdown, studies):
    cores, whole = sorted(os.sched_getaffinity(0)), Fleet.world.func
    Cores.divide = lambda: Cores(cores[-1:], cores[-1:], cores[-2:], cores[:-2])
    Fleet.world.func = lambda fleet: replace(
        world := whole(fleet), sites=tuple(world.sites[rank - 1] for rank in RANKS)
    )
    slow = [Spell("slow", 0, HORIZON_S, 1 / slowdown)] * (slowdown > 1)
    Schedule.spells = property(lambda self: {s: slow * (n == 2) for n, s in enumerate(sorted(self.rows))})
    presence.POLLS_A_SECOND *= len(RANKS) / 1000
    presence.SITES_A_BEAT_SECOND *= len(RANKS) / 1000
    main(f"burst {folder} --scenario thousand --site-cores 1 --wait-s 2 --studies {studies}".split())


if __name__ == "__main__":
    run(sys.argv[1], float(sys.argv[2]), int(sys.argv[3]))
