"""Whether the budget ever holds ordinary work: three weeks of 60 studies by one analyst, at each of 40 sites.

    python -m benchmarks.privacy.programmes

Every study is charged as a small one, which is the dearest.
"""

import time
from pathlib import Path

from benchmarks.accuracy.product import memory_table
from benchmarks.privacy.wards import pool
from benchmarks.speed import traffic
from fedeffect import synth
from fedeffect.cohort.flat.membership import CohortMembership
from fedeffect.disclosure.cost import expected_cost
from fedeffect.site.access.budget import Budget, Check
from fedeffect.site.access.policy import Policy
from fedeffect.site.database import Database
from fedeffect.study.parse import parse_study
from fedeffect.study.roles import uses

SCALE = 0.02


def _weeks_at(site: str) -> tuple[int, int, float]:
    world = synth.make_world("meridian", SCALE)
    table = memory_table(synth.sample(world, site).table)
    studies = traffic.catalogue(world)
    held = 0
    began = time.process_time()
    for seed in range(3):
        ledger = Budget(Database(Path(":memory:")))
        for arrival in traffic.week(world, 60, 3600, 1, seed):
            question = parse_study(studies[arrival.study].document() | arrival.changes).question()
            if not {column for _, column in uses(question)} <= table.kinds.keys():
                continue
            if CohortMembership(question, table).census().eligible_patients < Policy().release.min_cell:
                continue
            held += ledger.would_overspend(repr(question), "ann", question, Check(table, Policy()))
            ledger.charge(repr(question), "ann", question, expected_cost(question), Policy())
    return table.rows, held, (time.process_time() - began) / 180


if __name__ == "__main__":
    with pool() as workers:
        found = sorted(
            workers.map(_weeks_at, [site.name for site in synth.make_world("meridian", SCALE).sites])
        )
    print(f"held: {sum(held for _, held, _ in found)}, in three weeks at {len(found)} sites")
    print("CPU seconds a study:", ", ".join(f"{s:.3f} at {rows:,} rows" for rows, _, s in found[::13]))
