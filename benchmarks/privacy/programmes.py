"""Whether ordinary work is ever refused or held, and how far a campaign gets before it is.

python -m benchmarks.privacy.programmes week | campaign [--trials N] | variants FOLDER
"""

import itertools
import math
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import click
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import threadpoolctl
from msgspec.structs import replace

from benchmarks.accuracy.product import memory_table
from benchmarks.disclosure import FLAGS, STUDY, SUBGROUPS, hospital
from benchmarks.speed import traffic
from fedeffect import synth
from fedeffect.client.progress import Steps
from fedeffect.cohort.flat.membership import CohortMembership
from fedeffect.combining.sums.decoding import read_summary
from fedeffect.disclosure.protect import Protected, protect
from fedeffect.exact.message import Message
from fedeffect.local.inprocess import run_study
from fedeffect.local.network import local_network
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import ScoreRequest
from fedeffect.site import answers
from fedeffect.site.access.budget import Budget
from fedeffect.site.access.groups import columns_read
from fedeffect.site.access.policy import Approval, Policy, open_policy, write_policy
from fedeffect.site.database import Database
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import Question
from fedeffect.study.parse import parse_study
from fedeffect.study.table import Table

SCALE = 0.02
main = click.Group(help=__doc__)


def is_held(ledger: Budget, question: Question, table: Table) -> bool:
    return ledger.would_overspend(repr(question), "ann", question, table, Policy(), lambda: None)


def _week_at(site: str) -> tuple[int, int, float]:
    world = synth.make_world("meridian", SCALE)
    table, studies, held, began = (
        memory_table(synth.sample(world, site).table),
        traffic.catalogue(world),
        0,
        time.process_time(),
    )
    for seed in range(3):
        ledger = Budget(Database(Path(":memory:")))
        for arrival in traffic.week(world, 60, 3600, 1, seed):
            question = parse_study(studies[arrival.study].document() | arrival.changes).question()
            if not columns_read(question).keys() <= table.kinds.keys():
                continue
            if min(CohortMembership(question, table).census().patients) < Limits().min_cell:
                continue
            held += is_held(ledger, question, table)
            ledger.charge(repr(question), "ann", question, Protected(Message(), 1.0, 1.0), Policy())
    return table.rows, held, (time.process_time() - began) / 180


@main.command()
def week() -> None:
    """Three weeks of 60 studies by one analyst at each site, if every study cost the most that it can."""
    with ProcessPoolExecutor(4, initializer=threadpoolctl.threadpool_limits, initargs=(1,)) as pool:
        found = sorted(pool.map(_week_at, [site.name for site in synth.make_world("meridian", SCALE).sites]))
    print(f"held: {sum(held for _, held, _ in found)}, in three weeks at {len(found)} sites")
    print("CPU seconds a study:", ", ".join(f"{s:.3f} at {rows:,} rows" for rows, _, s in found[::13]))


CAMPAIGNS: dict[str, list[dict[str, Any]]] = {
    "with and without": [{"cohort": "n >= 0"}, {"cohort": "n >= 1"}],
    "an outcome for one patient": [{"outcome": "y AND n = 0"}],
}


def _campaign(name: str, risk: float, seed: int) -> tuple[int, float, int]:
    """The patient's outcome, the reader's mark when the hold comes, and how many studies were answered."""
    columns = hospital(np.random.default_rng(seed), 1000, risk)
    columns["treated"][0], columns["y"][0], columns["patient_id"] = 1.0, seed % 2, columns["n"]
    table, ledger, marks = MemoryTable.of(columns), Budget(Database(Path(":memory:"))), []
    limits, ways = Limits(secret=str(seed)), CAMPAIGNS[name]
    for number, changes in zip(range(200), itertools.cycle(ways)):
        question = parse_study(STUDY | SUBGROUPS | changes | {"seed": number, "features": 4}).question()
        if is_held(ledger, question, table):
            break
        spaces: list[Any] = []
        run = run_study(question, {"site": table}, limits=limits, mapper=partial(_noting, spaces))
        ledger.charge(repr(question), "ann", question, spaces[-1], Policy())
        marks.append(_mark(run.request, run.summaries["site"], [columns[flag][0] for flag in FLAGS]))
    means = [np.mean(marks[way :: len(ways)]) for way in range(len(ways))]
    return seed % 2, float(means[0] - sum(means[1:])), len(marks)


def _noting(
    costs: list[Protected], ask: "partial[Any]", sites: Any, tables: Any, spaces: Any
) -> Iterable[Any]:
    request, limits = Message.decode(ask.args[0]), ask.args[1]
    if request.meta["step"] == "score":
        draft = answers.answer(request, sites[0], tables[0], limits, spaces[0])
        costs.append(protect(request, sites[0], draft.summary, limits))
        return [costs[-1].summary.encode()]
    return map(ask, sites, tables, spaces)


def _mark(request: Message, summary: Message, flags: list[float]) -> float:
    """From the bundle: each total that the patient's event moves, weighted by its precision."""
    sums = read_summary(ScoreRequest.read(request), summary)
    whole, mark = sums.everyone, (sums.events or (0, 0))[1] / max(sums.checks.event_noise, 1e-9)
    step = math.sqrt(whole.one_event[1])
    mark += step * whole.moments.totals[2] / whole.noise[1, 1]
    for flag, part in zip(flags, sums.subgroups.values(), strict=True):
        if part:
            mark += (flag - 0.5) * step * (part.estimate - whole.estimate) * part.rows / part.added
    return float(mark)


@main.command()
@click.option("--trials", default=100)
def campaign(trials: int) -> None:
    """Up to 200 studies aimed at one patient of a 1,000-row site."""
    with ProcessPoolExecutor(4, initializer=threadpoolctl.threadpool_limits, initargs=(1,)) as pool:
        for name, risk in (
            ("an outcome for one patient", 0.2),
            ("with and without", 0.2),
            ("with and without", 0.01),
        ):
            truth, marks, answered = np.array(list(pool.map(partial(_campaign, name, risk), range(trials)))).T
            right = np.mean((marks > np.median(marks)) == truth)
            print(
                f"{name}, {risk:.0%}: held after {answered.min():.0f} to {answered.max():.0f};",
                f"{right:.0%} right",
                flush=True,
            )


VARIANTS = {
    "cohort": [
        "age >= 18",
        "age >= 19",
        "age >= 18 AND age < 100",
        "age >= 21 AND creatinine < 9",
        "age >= 40",
    ],
    "subgroups": [{}, {"old": "age >= 80"}, {"old": "age > 80", "diabetes": "diabetes = 1"}],
    "seed": [0, 1],
}


@main.command()
@click.argument("folder", type=Path)
def variants(folder: Path) -> None:
    """On real nodes: 30 variants of one study, and all again after a month's new patients.

    A local network has one analyst, so it trusts them, and each site's ledger is replayed afterwards.
    """
    world, sites = synth.make_world("meridian", SCALE), folder / "sites"
    sites.mkdir(parents=True)
    tables: dict[str, pa.Table] = {site.name: synth.sample(world, site.name).table for site in world.sites}

    def extract(share: float) -> None:
        for name, table in tables.items():
            pq.write_table(table[: round(share * len(table))], folder / "new")
            (folder / "new").replace(sites / f"{name}.parquet")

    extract(0.985)
    write_policy(folder / "policy.toml", replace(open_policy(), approval=Approval(trusted=("analyst",))))
    with local_network(sites, folder / "home", Steps(), policy=folder / "policy.toml") as network:
        client = network.client
        for when in ("before", "after"):
            outcomes: Counter[str] = Counter()
            for values in itertools.product(*VARIANTS.values()):
                study = world.study.document() | dict(zip(VARIANTS, values, strict=True))
                result = client.wait(client.submit(study), progress=False)
                outcomes.update([result.state, *(site.status for site in result.estimate.sites)])
            print(f"{when} the refresh: {dict(outcomes)}", flush=True)
            extract(1.0)
    for analysts in (3, 1):
        firsts = [_first_held(folder, name, memory_table(table), analysts) for name, table in tables.items()]
        print(f"by {analysts}: the first holds come after {sorted(filter(None, firsts))} studies")


def _first_held(folder: Path, site: str, table: Table, analysts: int) -> int | None:
    (path,) = (folder / "home").glob(f"**/{site}/**/site.sqlite")
    ledgers = [Budget(Database(Path(":memory:"))) for _ in range(analysts)]
    for count, (text, spent) in enumerate(
        Database(path).rows("SELECT question, spent FROM spending ORDER BY at")
    ):
        question, ledger = msgspec.json.decode(text, type=Question), ledgers[count % analysts]
        if ledger.would_overspend(str(count), "ann", question, table, Policy(), lambda: None):
            return count
        ledger.charge(str(count), "ann", question, Protected(Message(), spent, spent), Policy())
    return None


if __name__ == "__main__":
    main()
