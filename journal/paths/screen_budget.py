"""The budget's checks alone, over a screen's 231 pairs at one site: screen_budget.py FOLDER [PATIENTS]"""

import sys
import tempfile
import time
from pathlib import Path

from benchmarks.speed.omop import brands, world
from fedeffect.data.omop import compiler, loader
from fedeffect.data.omop.manifest import Access, Allowance
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import Source
from fedeffect.disclosure.cost import expected_cost
from fedeffect.site.access.budget import Budget, Check
from fedeffect.site.access.policy import open_policy
from fedeffect.site.database import Database
from fedeffect.site.omop.cohorts import Cohorts
from fedeffect.site.omop.past import PastCohorts
from fedeffect.site.tasks.memory import private_bytes
from fedeffect.study.omop.design import design_of
from fedeffect.study.series import parse_series


def main(folder, patients=160_000):
    folder, network, policy = Path(folder).absolute(), world.network(int(patients) / 8e6, 1, 0), open_policy()
    world.write(network, network.sites, folder / "tables", is_branded=True)
    source, allowance = Source(path=str(folder / "tables" / network.sites[0].name)), Allowance(threads=1)
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        loaded, sets, kept = (Path(tempfile.mkdtemp(dir=scratch)) for _ in range(3))
        store, _ = loader.load(source, loaded, allowance)
        budget, cohorts = Budget(Database(Path(scratch, "record")), sets), Cohorts(kept, None, None)
        for at, member in enumerate(parse_series(brands.document(22), 231)):
            question, own, key = member.study.question(), folder / str(at), str(at)
            if not own.exists():
                own.mkdir()
                compiler.compile_cohort(source, design_of(question), Access(), allowance, own, store)
            (kept / (version := StoredCohort(own).version)).symlink_to(own)
            checks = [Check(PastCohorts(cohorts.open(version), cohorts.finder(policy)), policy) for _ in "ab"]
            began = time.process_time()
            verdict = budget.admission("analyst", question, checks[0], 231)
            if verdict.action == "answer":
                noise = budget.admit(key, "analyst", question, version, policy, verdict.noise)
                with budget.reserving(key, "analyst", question, policy, False, noise):
                    verdict = budget.verdict(key, "analyst", question, checks[1], noise=noise)
                budget.charge(key, "analyst", question, expected_cost(question), policy, noise)
            print(
                at,
                verdict,
                f"{time.process_time() - began:.2f} core-s, {private_bytes() >> 20} MiB",
                flush=True,
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
