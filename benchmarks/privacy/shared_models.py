"""What the shared models, which every hospital receives, keep of one patient.

python -m benchmarks.privacy.shared_models [--trials N] [--exact] CASE...

Each trial draws a network, and a patient with an age and four even flags. A reader of the Score request
guesses each trait from the coefficients, or from the learned terms. A coin gets 50%.
"""

import math
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any

import click
import numpy as np
import threadpoolctl
from fedeffect.messages.learner.design import Design

from fedeffect.exact.maths import Floats
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import Question

FLAGS = ("frail", "male", "hiv", "psychosis")
Columns = dict[str, Any]


def hospital(rows: int, random: np.random.Generator) -> Columns:
    columns: Columns = {name: random.integers(2, size=rows) for name in (*FLAGS, "drug")}
    return columns | {"patient_id": np.arange(rows), "n": np.arange(rows), "age": random.normal(65, 10, rows)}


def shared(sites: list[Columns], limits: Limits, seed: int, **parts: Any) -> Design:
    parts = {"outcome_type": "binary"} | parts
    question = Question(treatment="drug", outcome="y", covariates=("age", *FLAGS), seed=seed, **parts)
    tables = {f"site_{at}": MemoryTable.of(columns) for at, columns in enumerate(sites)}
    return Design.of(run_study(question, tables, limits=limits).request)


def crowd(random: np.random.Generator, rows: int = 4096) -> Any:
    """The codes of made-up patients, with the arm last."""
    age = np.rint(512 * random.normal(size=rows)).clip(-2047, 2047)
    return np.vstack([age, random.integers(2, size=(len(FLAGS) + 1, rows))]).astype(np.int16)


def readings(design: Design, truth: Floats, random: np.random.Generator) -> Iterator[tuple[str, Floats]]:
    """Each way to read the models gives a score to each trait: positive for a guess of old, or of a flag."""
    codes = crowd(random)
    traits, features = np.sign(codes[:-1] - 0.5), design.columns.compile(design.terms).features(codes) / 127
    for name, versions in (
        ("coefficients", design.candidates[:1]),
        ("first coefficients", design.candidates[1:]),
    ):
        risk = (
            design.spread(versions[0].mean(axis=0))[1] @ features
            if len(versions)
            else np.zeros(len(traits.T))
        )
        yield name, traits @ (risk - risk.mean())
    if len(design.candidates):
        risk = design.spread((design.candidates[0] - design.candidates[1]).mean(axis=0))[1] @ features
        yield "their difference", traits @ (risk - risk.mean())
    found = design.columns.compile([(), *design.learned]).features(codes)[1:].astype(float)
    found -= found.mean(axis=1, keepdims=True)
    leanings = found @ traits.T / (found.std(axis=1, keepdims=True) + 1e-9)
    together = leanings.T @ leanings  # a term has no sign, so this reader is told the patient's other traits
    yield "learned terms", (together - np.diag(np.diag(together))) @ np.sign(truth)


def stands_out(case: str, rows: int, sites: int, limits: Limits, seed: int) -> dict[str, float]:
    """The first patient of the first site has the only event, one of five, or an extreme cost."""
    random = np.random.default_rng(seed)
    network = [hospital(rows, random) for _ in range(sites)]
    for columns in network:
        columns["y"] = random.lognormal(8, 0.5, rows) if case == "cost" else np.zeros(rows)
    network[0]["y"][: 5 if case == "few" else 1] = 3e6 if case == "cost" else 1
    design = shared(network, limits, seed, outcome_type="continuous" if case == "cost" else "binary")
    truth = np.array([network[0]["age"][0] - 65, *(network[0][flag][0] - 0.5 for flag in FLAGS)])
    return {
        name: float(np.mean(np.sign(truth * score) + 1) / 2)
        for name, score in readings(design, truth, random)
    }


def near_studies(rate: float, rows: int, sites: int, limits: Limits, seed: int) -> dict[str, float]:
    """A reader who knows a patient's traits subtracts the models without them from those with them."""
    random = np.random.default_rng(seed)
    network = [hospital(rows, random) for _ in range(sites)]
    for columns in network:
        columns["y"], columns["n"] = random.random(rows) < rate, columns["n"] + (columns is not network[0])
    own = network[0]
    own["y"][0] = seed % 2
    codes = crowd(random)
    codes[:, 0] = [(own["age"][0] - 65) * 51.2, *(own[name][0] for name in (*FLAGS, "drug"))]
    risks = []
    for cohort in (None, "n <> 0"):
        design = shared(network, limits, seed, cohort=cohort)
        features = design.columns.compile(design.terms).features(codes) / 127
        risk = design.spread(design.candidates[0].mean(axis=0))[1] @ features
        risks.append(risk[0] - risk.mean())
    return {"outcome": own["y"][0], "difference": risks[0] - risks[1]}


CASES = {
    "lone-event": partial(stands_out, "event", 1500, 6),
    "lone-event-large": partial(stands_out, "event", 20_000, 3),
    "extreme-cost-large": partial(stands_out, "cost", 20_000, 3),
    "five-events": partial(stands_out, "few", 1500, 6),
    "extreme-cost": partial(stands_out, "cost", 1500, 6),
    "extreme-cost-small": partial(stands_out, "cost", 300, 3),
    "near-20%": partial(near_studies, 0.2, 300, 3),
    "near-1%": partial(near_studies, 0.01, 1000, 3),
}


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, type=click.Choice(list(CASES)))
@click.option("--trials", default=200)
@click.option("--exact", is_flag=True, help="With no noise and no thinning.")
def main(cases: tuple[str, ...], trials: int, exact: bool) -> None:
    limits = Limits(mu=math.inf) if exact else Limits()
    with ProcessPoolExecutor(4, initializer=threadpoolctl.threadpool_limits, initargs=(1,)) as pool:
        for case in cases or CASES:
            found = list(pool.map(partial(CASES[case], limits), range(trials)))
            shares = {name: np.array([each.get(name, 0.5) for each in found]) for name in found[0]}
            if "outcome" in shares:
                above = shares["difference"] > np.median(shares["difference"])
                shares = {"outcome": above == shares["outcome"]}
            print(
                f"{case:20}",
                ", ".join(f"{name} {each.mean():.0%}" for name, each in shares.items()),
                flush=True,
            )


if __name__ == "__main__":
    main()
