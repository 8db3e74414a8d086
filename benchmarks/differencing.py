"""What the differencing check costs: in time at a large site with a long past, and in ordinary studies lost.

python -m benchmarks.differencing [--rows N] [--studies N] [--ist FILE] [--week SCALE]
"""

import argparse
import resource
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow.compute as pc
from pyarrow import csv

from benchmarks.accuracy.product import memory_table
from fedeffect.estimation.cohort.selection import STEPS
from fedeffect.estimation.disclosure import MASKED, is_small, rounded
from fedeffect.estimation.protocol import Limits
from fedeffect.site.database import Database
from fedeffect.site.differencing import TooClose, clear
from fedeffect.site.history import Clearance, History, Released
from fedeffect.site.policy import Release
from fedeffect.site.row_sets import RowSets, row_sets
from fedeffect.site.sketch import BUCKETS, Sketch
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import Question
from fedeffect.study.parse import parse_study
from fedeffect.synth import SCENARIOS, sample

HEPARIN, ASPIRIN = "RXHEP <> 'N'", "RXASP = 'Y'"
RECURRENCE, KNOWN = "ISC14 = 1 OR NK14 = 1", "OCCODE BETWEEN 1 AND 4"
SUBGROUPS = {"af": "RATRIAL = 'Y'", "no_af": "RATRIAL = 'N'", "old": "AGE >= 75", "young": "AGE < 75"}
IST_COLUMNS = ["RXHEP", "RXASP", "ISC14", "NK14", "ID14", "H14", "TRAN14", "OCCODE", "RATRIAL", "AGE"]
SETS_A_STUDY = 36
"""A cohort, five subgroups and an outcome, none of them ever asked for again."""


def question(treatment: str, outcome: str, **parts: object) -> Question:
    return Question(treatment=treatment, outcome=outcome, outcome_type="binary", covariates=(), **parts)


IST_STUDIES = {
    "heparin, recurrence": question(HEPARIN, RECURRENCE, subgroups=SUBGROUPS),
    "heparin, haemorrhage": question(HEPARIN, "H14", subgroups=SUBGROUPS),
    "heparin, death": question(HEPARIN, "ID14"),
    "heparin, other bleed": question(HEPARIN, "TRAN14"),
    "aspirin, recurrence": question(ASPIRIN, RECURRENCE),
    "heparin, dependent": question(HEPARIN, "OCCODE IN (1, 2)", cohort=KNOWN),
    "aspirin, dependent": question(ASPIRIN, "OCCODE IN (1, 2)", cohort=KNOWN),
}


def ist_sites(path: Path) -> Iterator[list[RowSets]]:
    """For each country, the sets of each of `IST_STUDIES`."""
    trial = csv.read_csv(path, convert_options=csv.ConvertOptions(include_columns=[*IST_COLUMNS, "COUNTRY"]))
    for country in pc.unique(trial["COUNTRY"]):
        rows = trial.filter(pc.equal(trial["COUNTRY"], country))
        columns = {name: rows[name].to_numpy() for name in IST_COLUMNS}
        table = MemoryTable.of(columns | {"patient_id": np.arange(len(rows))})
        yield [row_sets(study, table) for study in IST_STUDIES.values()]


def large_enough(sets: RowSets) -> bool:
    return min(sets.cohort.control.rows, sets.cohort.treated.rows) >= Release().min_cell


def repeat_tally(sets: RowSets, clearance: Clearance) -> Counter[str]:
    """Whether a study lost rows, and whether it shows another count than a site with no past would."""
    limits, changed = Limits(), False
    for name, count in clearance.repeats.items():
        lost = sets.losses[name][0]
        if name in STEPS:
            changed |= count != (MASKED if is_small(lost.patients, limits) else lost.rows)
        else:
            changed |= bool(rounded(count, limits) != rounded(lost.rows, limits))
    lost_any = any(lost.rows for lost, _ in sets.losses.values())
    return Counter({"lost rows": int(lost_any), "counts changed": int(changed)})


def ist_in_turn(path: Path) -> None:
    tally: dict[str, Counter[str]] = {name: Counter() for name in IST_STUDIES}
    for studies in ist_sites(path):
        history = History(Database(Path(":memory:")))
        for name, sets in zip(IST_STUDIES, studies, strict=True):
            if not large_enough(sets):
                continue
            tally[name]["sites large enough"] += 1
            try:
                clearance = clear(name, sets, history, Release())
            except TooClose:
                tally[name].update({"declined": 1, "patients lost": sets.cohort.both.rows})
                continue
            history.record(clearance)
            tally[name] += repeat_tally(sets, clearance)
            small = clear(name, sets, history, Release(min_difference=1)).withheld
            tally[name].update({f"withheld {subgroup}": 1 for subgroup in clearance.withheld - small})
    for name, counts in tally.items():
        print(f"{name:22} {dict(counts)}")


def week_in_turn(scale: float) -> None:
    """Meridian's 200 studies at its three smallest sites, where groups are likeliest to be close."""
    world = SCENARIOS["meridian"].world(scale, 0)
    studies = [parse_study(study.document()).question() for study in world.other_studies]
    for site in sorted(world.sites, key=lambda site: site.rows)[:3]:
        table, history = memory_table(sample(world, site.name).table), History(Database(Path(":memory:")))
        tally: Counter[str] = Counter()
        for number, study in enumerate(studies):
            sets = row_sets(study, table, other_outcomes=history.outcome_columns())
            try:
                clearance = clear(str(number), sets, history, Release())
            except TooClose:
                tally["declined"] += 1
                continue
            history.record(clearance)
            tally.update({"answered": 1, "subgroups withheld": len(clearance.withheld)})
            tally += repeat_tally(sets, clearance)
        print(f"{table.rows:,} rows: {dict(tally)}")


def long_past(rows: int, studies: int, folder: Path) -> None:
    random = np.random.default_rng(0)
    flags = {name: random.integers(2, size=rows, dtype=np.int8) for name in ("drug", "died", *"abcde")}
    keys = np.sort(random.integers(2**63, size=rows, dtype=np.uint64))
    study = question("drug", "died", subgroups={name: name for name in "abcde"})
    history = History(Database(folder / "site.sqlite"))
    for batch in range(0, studies, 500):
        weights = random.integers(-(2**30), 2**30, (500 * SETS_A_STUDY, BUCKETS))
        past = tuple(Released(Sketch(each, random.uniform(0, rows / 2), 0)) for each in weights)
        history.record(Clearance(str(batch), frozenset(), past, past[:200]))
    began = time.perf_counter()
    sets = row_sets(study, MemoryTable(keys, flags))
    sketched = time.perf_counter()
    history.record(clear("new", sets, history, Release()))
    print(
        f"{rows:,} rows, {studies:,} past studies: sketching {sketched - began:.2f} s, "
        f"comparing and recording {time.perf_counter() - sketched:.2f} s, "
        f"history {(folder / 'site.sqlite').stat().st_size / 1e6:.0f} MB, "
        f"peak memory with the table {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e3:.0f} MB"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=8_000_000)
    parser.add_argument("--studies", type=int, default=50_000)
    parser.add_argument("--ist", type=Path)
    parser.add_argument("--week", type=float, metavar="SCALE")
    options = parser.parse_args()
    if options.ist:
        ist_in_turn(options.ist)
    elif options.week:
        week_in_turn(options.week)
    else:
        with tempfile.TemporaryDirectory() as scratch:
            long_past(options.rows, options.studies, Path(scratch))
