"""What a neural network's weights keep of one patient, where a single site of a million rows trains it.

python -m benchmarks.privacy.network [--trials N] [--exact]
"""

import math
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import click
import numpy as np
import threadpoolctl
from fedeffect.messages.learner.design import Design

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.features import Shape
from fedeffect.exact.maths import Floats, expit
from fedeffect.learner.planning import neural_averaging
from fedeffect.learner.planning.sizing import make_plan
from fedeffect.learner.site import map_and_fit
from fedeffect.messages.learner.neural_features import Reader
from fedeffect.messages.learner.neural_network import NeuralNetwork
from fedeffect.messages.learner.problem import CODE_UNIT, Covariate, Model, NuisanceProblem
from fedeffect.messages.learner.terms import Atom
from fedeffect.messages.protocol import Limits

ROWS, NUMBERS, FLAGS, CANARIES = 1_000_000, 6, 4, 2000
MODELS = Model("treatment", "logistic", guides=True), Model("outcome", "logistic", by_arm=True, guides=True)


@dataclass(frozen=True)
class Site:
    whole: ModelRows
    rows: int = ROWS
    workspace = Workspace(Path())

    def read(self, start: int, stop: int) -> ModelRows:
        return ModelRows(*(field[..., start:stop] for field in vars(self.whole).values()))


def site(random: np.random.Generator, rate: float) -> ModelRows:
    x = random.normal(size=(NUMBERS, ROWS)).clip(-3.9, 3.9)
    codes = np.vstack([np.rint(CODE_UNIT * x), random.integers(2, size=(FLAGS, ROWS))]).astype(np.int16)
    severity = np.tanh(np.abs(random.normal(0, 0.45, (6, NUMBERS)) @ x) - 0.8).sum(axis=0) / 2
    labels = (random.random((2, ROWS)) < expit(severity) * [[1], [2 * rate]]) * 1.0
    return ModelRows(
        codes, labels[0] > 0, labels, np.ones((2, ROWS), bool), np.zeros(ROWS, np.uint8), np.ones(ROWS, bool)
    )


def risks(rows: ModelRows, limits: Limits, seed: int, patients: slice) -> Floats:
    """The trained network's predictor of these patients' outcomes."""
    problem = NuisanceProblem((Covariate(),) * NUMBERS + (Covariate(2),) * FLAGS, MODELS, None, seed)
    faint = [((Atom(((0, 180), (1, 180)), Shape.SIGMOID, at, 200),), 5) for at in range(2)]
    deep, plan = neural_averaging.start(problem, {"a": ROWS}, [faint]), make_plan(problem, {"a": ROWS})
    assert deep
    while deep.schedule.done < deep.schedule.turns:
        design = Design("train", plan, deep=deep)
        answer = map_and_fit.answer(design.message(), "a", Site(rows), limits)
        deep = neural_averaging.averaged(deep, [answer.summary.arrays["weights"]])
    inputs = Reader.of(Design("train", plan).columns, deep.schedule.inputs)(rows.codes[:, patients])
    heads = NeuralNetwork.unpack(deep.schedule.layout, deep.weights)(inputs)
    return np.asarray(heads[1] + heads[2] * (2.0 * rows.treated[patients] - 1), float)


def lone_event(limits: Limits, seed: int) -> float:
    """The reader guesses that the patient has the traits to which the network gives the higher risk."""
    random = np.random.default_rng(seed)
    rows, patient = site(random, 0.0), random.integers(ROWS)
    rows.labels[1, patient] = 1
    risk, traits = risks(rows, limits, seed, slice(20_000)), np.sign(rows.codes - 0.5)
    return float(np.mean(traits[:, :20_000] @ (risk - risk.mean()) * traits[:, patient] > 0))


def near_studies(rate: float, limits: Limits, seed: int) -> float:
    """Many patients at once, each with an even chance of the event, are in one study and not in the other."""
    random = np.random.default_rng(seed)
    rows = site(random, rate)
    chosen = slice(0, ROWS, ROWS // CANARIES)
    rows.labels[1, chosen] = random.integers(2, size=CANARIES)
    known = rows.known.copy()
    known[:, chosen] = False
    change = risks(rows, limits, seed, chosen) - risks(
        replace(rows, known=known), limits, seed + 1000, chosen
    )
    return float(np.mean((change > np.median(change)) == rows.labels[1, chosen]))


@click.command(help=__doc__)
@click.option("--trials", default=24)
@click.option("--exact", is_flag=True, help="With no thinning and no decoys.")
def main(trials: int, exact: bool) -> None:
    limits = Limits(mu=math.inf) if exact else Limits()
    cases = [("A lone event's traits", lone_event, trials)]
    cases += [
        (f"An outcome from two studies, at {rate:.1%}", partial(near_studies, rate), 2)
        for rate in (0.2, 0.005)
    ]
    with ProcessPoolExecutor(4, initializer=threadpoolctl.threadpool_limits, initargs=(1,)) as pool:
        for name, case, count in cases:
            print(f"{name}: {np.mean(list(pool.map(partial(case, limits), range(count)))):.1%}", flush=True)


if __name__ == "__main__":
    main()
