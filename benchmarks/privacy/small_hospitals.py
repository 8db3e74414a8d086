"""What a hospital's privacy budget does with ordinary work, and what its checks cost.

    python -m benchmarks.privacy.small_hospitals week | screen | flat | large | accuracy

Each study is put to the site's own budget, and charged what a real summary of its kind costs.
"""

import datetime
import random
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import combinations
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np
from msgspec.structs import replace

from benchmarks.privacy import switchers
from benchmarks.speed.traffic import zipf
from fedeffect.data.omop.compiler import compile_cohort
from fedeffect.data.omop.manifest import Access, Allowance
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import Source
from fedeffect.disclosure.cost import DRY_RUN, Cost, expected_cost, noise_and_cost
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.site.access.budget import Budget, Check
from fedeffect.site.access.policy import Policy
from fedeffect.site.access.verdict import Cohorts
from fedeffect.site.database import Database
from fedeffect.site.omop.past import PastCohorts
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import Question
from fedeffect.study.omop.design import Design, design_of
from fedeffect.study.parse import parse_study
from fedeffect.study.table import Table
from fedeffect.synth import omop
from fedeffect.synth.omop.truth import true_effects

PAIRS = sorted(combinations(omop.DIABETES_DRUGS, 2), key=lambda pair: pair[::-1])
SETTINGS: dict[str, list[Any]] = {
    "horizon": [365, 365, 180, 90],
    "estimand": ["ate", "ate", "att", "overlap"],
    "cohort": [None, None, "age >= 18", "age >= 40", "age < 90", "age >= 65"],
    "period": [None, None, None, (2017, 2030), (2010, 2021)],
    "subgroups": [{}, {}, omop.SUBGROUPS, {"old": "age >= 75"}],
    "others": [0, 0, 3],
}
CHOICES: dict[str, list[Any]] = {
    "cohort": [None, "age >= 18", "age >= 40", "age < 90", "age >= 65 AND hiv = 0"],
    "treatment": ["drug", "other_drug", "drug OR other_drug"],
    "outcome": ["died", "fell", "died OR fell"],
    "subgroups": [{}, {"old": "age >= 80"}, {"old": "age >= 75", "hiv": "hiv"}],
}

main = click.Group(help=__doc__)
_work = click.option("--work", type=Path, help="A folder that keeps the tables and cohorts for another run.")


class Arrival(NamedTuple):
    analyst: int
    question: Question
    table: Table | Cohorts
    cost: Cost
    series_size: int = 1


def replayed(arrivals: Iterable[Arrival]) -> str:
    """A study that is held or sat out is not charged. The last check is repeated after a restart."""
    found, seconds, noises = Counter[str](), [], []
    with tempfile.TemporaryDirectory() as folder:
        ledger = Budget(database := Database(Path(":memory:")), Path(folder))
        for key, (analyst, question, table, cost, series_size) in enumerate(arrivals):
            began, check = time.process_time(), Check(table, Policy())
            if cost == DRY_RUN:
                verdict = ledger.verdict(str(key), str(analyst), question, check, dry_run=True)
            else:
                verdict = ledger.admission(str(analyst), question, check, series_size)
            seconds.append(time.process_time() - began)
            found[verdict.action] += 1
            if verdict.action == "answer":
                noises.append(verdict.noise)
                ledger.charge(str(key), str(analyst), question, cost, Policy(), verdict.noise)
        began = time.process_time()
        Budget(database, Path(folder)).admission(str(analyst), question, check, series_size)
    on_outcomes, on_the_rest = (dict(sorted(Counter(each).items())) for each in zip(*noises, strict=True))
    return (
        f"of {len(seconds)}, {found['ask']} held and {found['sit out']} sat out. "
        f"Multiples of the noise on outcomes: {on_outcomes}, and on the rest: {on_the_rest}. "
        f"A check of the last quarter takes {np.mean(seconds[-len(seconds) // 4 :]):.2f} core-s, and "
        f"{time.process_time() - began:.2f} after a restart"
    )


def omop_question(pair: tuple[str, str], outcome: str, **settings: Any) -> Question:
    further = tuple(each for each in omop.OUTCOMES if each != outcome)[: settings.get("others", 0)]
    rules = {key: settings[key] for key in ("horizon", "estimand") if key in settings}
    document = omop.Question(*pair, outcome, further, **rules).document()
    del document["modifiers"], document["subgroups"]
    if period := settings.get("period"):
        document["new_users"]["study_period"] = [datetime.date(year, 1, 1) for year in period]
    chosen = {key: settings[key] for key in ("cohort", "subgroups") if settings.get(key)}
    return parse_study(document | chosen).question()


def omop_week(seed: int) -> Iterator[tuple[int, Question, bool]]:
    """200 studies, and whether each is a dry run. Four in ten change one setting of an analyst's last."""
    draws, seen = random.Random(seed), set[bytes]()
    last: dict[int, dict[str, Any]] = {}
    while len(seen) < 200:
        if last and draws.random() < 0.4:
            analyst, name = draws.choice(list(last)[-10:]), draws.choice(list(SETTINGS))
            settings = last[analyst] | {name: draws.choice(SETTINGS[name])}
        else:
            analyst = zipf(draws, 300)
            settings = {name: draws.choice(among) for name, among in SETTINGS.items()}
            settings |= {"pair": PAIRS[zipf(draws, 15)], "outcome": omop.OUTCOMES[zipf(draws, 80)]}
        if (key := canonical_json(question := omop_question(**settings))) not in seen:
            seen.add(key)
            last.pop(analyst, None)
            last[analyst] = settings
            if draws.random() < 0.25:
                yield analyst, question, True
            yield analyst, question, False


def finder(tables: Path, folder: Path) -> Callable[[Design], StoredCohort]:
    """Compiles each design once."""
    opened: dict[bytes, StoredCohort] = {}

    def find(design: Design) -> StoredCohort:
        if (key := canonical_json(design)) not in opened:
            if not (kept := folder / sha256(key)).exists():
                scratch = Path(tempfile.mkdtemp(dir=folder))
                compile_cohort(Source(path=str(tables)), design, Access(), Allowance(threads=1), scratch)
                scratch.rename(kept)
            opened[key] = StoredCohort(kept)
        return opened[key]

    return find


def measured(question: Question, table: Table) -> Cost:
    """From a real summary, in a network of three such hospitals."""
    run = run_study(question, dict.fromkeys("abc", table))
    return noise_and_cost(run.request, run.summaries["a"], seals=True)[1]


def arrivals_of_week(people: int, seed: int, folder: Path) -> Iterator[Arrival]:
    if not folder.exists():
        omop.write(omop.make_network([people], 4, share=0.9, events=30), folder / "cdm")
    find, costs = finder(folder / "cdm" / "hospital_01", folder), {}
    for analyst, question, is_dry in omop_week(seed):
        kind = len(question.subgroups), len(question.secondary_outcomes or ())
        if kind not in costs:
            usual = omop_question(PAIRS[0], "heart_failure", subgroups=question.subgroups, others=kind[1])
            costs[kind] = measured(usual, find(design_of(usual)))
        table = PastCohorts(find(design_of(question)), find)
        yield Arrival(analyst, question, table, DRY_RUN if is_dry else costs[kind])


@main.command()
@click.option("--people", multiple=True, default=(400, 4000), help="These give about 30 and 300 an arm.")
@click.option("--seed", default=1)
@_work
def week(people: tuple[int, ...], seed: int, work: Path | None) -> None:
    """200 OMOP studies and their dry runs, by up to 300 analysts."""
    with tempfile.TemporaryDirectory() as scratch:
        for each in people:
            arrivals = arrivals_of_week(each, seed, (work or Path(scratch)) / f"week-{each}")
            print(f"{each} people:", replayed(arrivals), flush=True)


@main.command()
@click.option("--people", default=20_000)
@click.option("--drugs", default=22)
@click.option("--outcomes", default=130)
@click.option("--noise", default=1)
@_work
def screen(people: int, drugs: int, outcomes: int, noise: int, work: Path | None) -> None:
    """One analyst's study of every pair, where patients switch, and some drugs and outcomes are rare."""
    documents = (switchers.study(pair, outcomes) | {"noise": noise} for pair in combinations(range(drugs), 2))
    questions = [parse_study(each).question() for each in documents]
    with tempfile.TemporaryDirectory() as scratch:
        if not (folder := (work or Path(scratch)) / f"screen-{people}-{drugs}-{outcomes}").exists():
            switchers.write(folder / "cdm", people, 1, drugs, outcomes, risk=0.03)
        find = finder(folder / "cdm", folder)
        cost = measured(questions[0], find(design_of(questions[0])))
        print(
            replayed(
                Arrival(0, each, PastCohorts(find(design_of(each)), find), cost, len(questions))
                for each in questions
            )
        )


def _flat_week(rows: int, treated: float, seed: int) -> list[Arrival]:
    draws = np.random.default_rng(seed)
    columns: dict[str, Any] = {"patient_id": np.arange(rows), "age": draws.integers(18, 95, rows)}
    columns |= {"lab": draws.normal(size=rows), "drug": draws.random(rows) < treated}
    columns |= {name: draws.random(rows) < 0.3 for name in ("other_drug", "died", "fell", "hiv")}
    plain = Question(treatment="drug", outcome="died", outcome_type="binary", covariates=("age", "lab"))
    table, found = MemoryTable.of(columns), []
    vars(table)["version"] = "flat"  # as a snapshot has, which names its sets on disk
    for number in range(200):
        chosen = {key: among[draws.integers(len(among))] for key, among in CHOICES.items()}
        question = replace(plain, seed=number, **chosen)
        found.append(Arrival(int(draws.integers(20)), question, table, expected_cost(question)))
    return found


@main.command()
@click.option("--seed", default=0)
def flat(seed: int) -> None:
    """200 studies of a flat table by 20 analysts, each charged as a small one."""
    for rows, treated in (60, 0.3), (150, 0.3), (2000, 0.02):
        print(f"{rows} rows, {treated:.0%} treated:", replayed(_flat_week(rows, treated, seed)), flush=True)


@main.command()
@click.option("--rows", default=8_000_000)
def large(rows: int) -> None:
    """The same week at a large hospital."""
    print(replayed(_flat_week(rows, 0.3, 0)))


@main.command()
@click.option("--worlds", default=12)
@click.option("--outcome", default="heart_failure")
def accuracy(worlds: int, outcome: str) -> None:
    """What more noise costs a study of 12,000 patients at three hospitals, in points of risk."""
    question, choices = omop_question(PAIRS[0], outcome), ((1, 1), (1, 16), (16, 16))
    errors, widths = np.zeros((2, worlds, len(choices)))
    for seed in range(worlds):
        network = omop.make_network([5000] * 3, seed + 1, share=0.9, events=30, treatments=PAIRS[0])
        truth = true_effects(network, omop.Question(*PAIRS[0], outcome)).effect().difference
        with tempfile.TemporaryDirectory() as scratch:
            omop.write(network, cdm := Path(scratch, "cdm"))
            folders = {site.name: Path(tempfile.mkdtemp(dir=scratch)) for site in network.sites}
            tables = {site: finder(cdm / site, each)(design_of(question)) for site, each in folders.items()}
            for at, noise in enumerate(choices):
                found = run_study(question, tables, limits=Limits(more_noise=noise)).estimate.effect
                errors[seed, at], widths[seed, at] = (
                    100 * (found.estimate - truth),
                    100 * (found.high - found.low),
                )
    for noise, error, width in zip(choices, errors.T, widths.T, strict=True):
        print(
            f"{noise}: bias {error.mean():.3f}, error {np.sqrt(np.mean(error**2)):.3f}, "
            f"width {width.mean():.3f}, {np.count_nonzero(np.abs(error) < width / 2)} of {worlds} cover"
        )


if __name__ == "__main__":
    main()
