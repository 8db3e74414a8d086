"""How many of a week's 200 ordinary studies, by many analysts, a small hospital's budget holds.

    python -m benchmarks.privacy.small_hospitals flat | omop [--seed N]

Every held study is then approved, and charged.
"""

import dataclasses
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import click
import numpy as np
from msgspec.structs import replace

from benchmarks.speed.omop import traffic, world
from fedeffect.data.omop.compiler import compile_cohort
from fedeffect.data.omop.manifest import Access, Allowance
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import Source
from fedeffect.disclosure.cost import DRY_RUN, Cost, expected_cost, noise_and_cost
from fedeffect.exact.message import canonical_json
from fedeffect.local.inprocess import run_study
from fedeffect.site.access.budget import Budget, Check
from fedeffect.site.access.policy import Policy
from fedeffect.site.database import Database
from fedeffect.site.omop.past import WithPastCohorts
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import Question
from fedeffect.study.omop.design import Design, design_of
from fedeffect.study.parse import parse_study
from fedeffect.study.table import Table
from fedeffect.synth import omop

CHOICES: dict[str, list[Any]] = {
    "cohort": [None, "age >= 18", "age >= 40", "age < 90", "age >= 65 AND hiv = 0"],
    "treatment": ["drug", "other_drug", "drug OR other_drug"],
    "outcome": ["died", "fell", "died OR fell"],
    "subgroups": [{}, {"old": "age >= 80"}, {"old": "age >= 75", "hiv": "hiv"}],
}

main = click.Group(help=__doc__)


def _measured(question: Question, table: Table) -> Cost:
    """From a real summary."""
    run = run_study(question, dict.fromkeys("abc", table))
    return noise_and_cost(run.request, run.summaries["a"], seals=True)[1]


def _held(week: Iterable[tuple[int, Question, Table, Cost]]) -> str:
    ledger, held = Budget(Database(Path(":memory:"))), []
    for key, (analyst, question, table, cost) in enumerate(week):
        asked, is_dry = (str(key), str(analyst), question), cost == DRY_RUN
        held.append(ledger.would_overspend(*asked, Check(table, Policy()), is_dry))
        ledger.charge(*asked, cost, Policy())
    return f"{sum(held)} of {len(held)} held"


@main.command()
@click.option("--seed", default=0)
def flat(seed: int) -> None:
    plain = Question(treatment="drug", outcome="died", outcome_type="binary", covariates=("age", "lab"))
    for rows, treated in (60, 0.3), (150, 0.3), (2000, 0.02):
        random = np.random.default_rng(seed)
        columns: dict[str, Any] = {"patient_id": np.arange(rows), "age": random.integers(18, 95, rows)}
        columns |= {"lab": random.normal(size=rows), "drug": random.random(rows) < treated}
        columns |= {name: random.random(rows) < 0.3 for name in ("other_drug", "died", "fell", "hiv")}
        table, week = MemoryTable.of(columns), []
        for number in range(200):
            chosen = {key: among[random.integers(len(among))] for key, among in CHOICES.items()}
            question = replace(plain, seed=number, **chosen)
            week.append((int(random.integers(20)), question, table, expected_cost(question)))
        print(f"{rows} rows, {treated:.0%} treated:", _held(week), flush=True)


@main.command("omop")
@click.option("--seed", default=4)
@click.option("--people", default=20_000)
@click.option("--outcomes", default=1)
@click.option("--analysts", default=300)
def of_omop(seed: int, people: int, outcomes: int, analysts: int) -> None:
    network = omop.make_network([people], seed, share=world.SHARES)
    cohorts: dict[bytes, StoredCohort] = {}
    arrivals = traffic.week(200, 200, seed, analysts)
    questions = [
        parse_study(
            dataclasses.replace(asked, secondary_outcomes=asked.secondary_outcomes[: outcomes - 1]).document()
        ).question()
        for asked in (each.question for each in arrivals)
    ]
    with tempfile.TemporaryDirectory() as scratch:
        omop.write(network, Path(scratch, "cdm"))
        source = Source(path=str(Path(scratch, "cdm", network.sites[0].name)))

        def find(design: Design) -> StoredCohort:
            if (key := canonical_json(design)) not in cohorts:
                folder = Path(tempfile.mkdtemp(dir=scratch))
                compile_cohort(source, design, Access(), Allowance(threads=1), folder)
                cohorts[key] = StoredCohort(folder)
            return cohorts[key]

        usual = max(
            (each for each in questions if each.new_users), key=lambda each: find(design_of(each)).rows
        )
        cost = _measured(usual, find(design_of(usual)))
        week = (
            (
                each.analyst,
                asked,
                WithPastCohorts(find(design_of(asked)), find),
                DRY_RUN if each.kind == "dry run" else cost,
            )
            for each, asked in zip(arrivals, questions, strict=True)
        )
        print(_held(week))


if __name__ == "__main__":
    main()
