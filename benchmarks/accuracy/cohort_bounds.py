"""How far above the truth a site's standing profile bounds a cohort, with its counts of pairs and without.

python -m benchmarks.accuracy.cohort_bounds [--rows 200000]
"""

import argparse
import tempfile
import time
from itertools import combinations
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from fedeffect import synth
from fedeffect.cohort.flat.membership import CohortMembership
from fedeffect.cohort.profile.pair_counts import count_pairs
from fedeffect.cohort.profile.tallying import standing_profile
from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.workspace import Workspace
from fedeffect.data.sources.source import Source
from fedeffect.messages.protocol import Limits
from fedeffect.planning.cohort.bound import most_rows
from fedeffect.site.tables.snapshots import Snapshots
from fedeffect.study.parse import parse_study

SITE = "hospital_01"
NAMED = (
    "age >= 18 AND hospice = 0",
    "age >= 65 AND hospice = 0",
    "age >= 18 AND hospice = 0 AND admission = 'emergency'",
    "age >= 18 AND hospice = 0 AND payer = 'medicare'",
    "creatinine >= 2 AND diabetes = 1",
    "service = 'oncology' AND age < 50",
    "intensive_care = 1 AND prior_bleed = 1",
)
PARTS = (
    *(
        "age >= 75",
        "age BETWEEN 40 AND 64",
        "creatinine > 1.5",
        "haemoglobin < 10",
        "bmi >= 35",
        "lactate > 2",
    ),
    *("systolic_bp < 100", "sex = 'female'", "service = 'oncology'", "admission <> 'elective'", "cancer = 0"),
    *("diabetes = 1", "heart_failure = 1", "dementia = 1", "prior_admissions >= 2"),
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=200_000)
    scale = parser.parse_args().rows / synth.make_world("meridian").site(SITE).rows
    world = synth.make_world("meridian", scale)
    with tempfile.TemporaryDirectory() as folder:
        synth.write(world, Path(folder), sites=[SITE])
        table = Snapshots(Path(folder, "kept"), Source(path=f"{folder}/{SITE}.parquet")).current()
        workspace = Workspace(Path(folder), store=WorkStore(Path(folder, "common")))
        profile, began = standing_profile(table, table.kinds, Limits(), workspace), time.process_time()
        pairs = count_pairs(table, profile, Limits(), workspace)
        sizes = [len(msgspec.json.encode(part)) for part in (profile, pairs)]
        print(f"{len(pairs.indicators)} indicators in {time.process_time() - began:.2f} s; {sizes} bytes")

        def ratios(cohort: str) -> list[float]:
            question = replace(parse_study(world.study.document()).question(), cohort=cohort)
            truth = max(sum(CohortMembership(question, table).census().rows), 1)
            return [
                most_rows(question, profile, table.rows, given) / truth
                for given in (lambda: None, lambda: pairs)
            ]

        for cohort in NAMED:
            print("{:6.2f} {:6.2f}  {}".format(*ratios(cohort), cohort))
        for count, every in ((2, 1), (3, 5)):
            found = [ratios(" AND ".join(parts)) for parts in list(combinations(PARTS, count))[::every]]
            for name, (before, after) in zip(
                ("median", "90%"), np.quantile(found, [0.5, 0.9], axis=0), strict=True
            ):
                print(f"{before:6.2f} {after:6.2f}  {name} of {len(found)} cohorts of {count} conditions")


if __name__ == "__main__":
    main()
