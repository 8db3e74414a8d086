"""The bias that the models leave under Gaussian-process confounding, with and without Fourier features.

python -m benchmarks.fourier_models [--rows N] [--seed N] [--covariates 8|50] FEATURES...

Eight sites fit the models. The bias is measured against the true models, and so without noise, in the
standard errors of a study of 60M rows. A FEATURES of 0 is the default.
"""

import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np
import threadpoolctl
from fedeffect.learner.planning.rounds import NuisanceRound, SharedModels
from fedeffect.messages.learner.design import Design
from scipy.special import expit

from fedeffect.cohort.model_rows import LOTS, ModelRows
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.maths import Floats
from fedeffect.learner.planning import rounds
from fedeffect.learner.site import correction, map_and_fit
from fedeffect.messages.learner.problem import CODE_UNIT, Covariate, Model, NuisanceProblem
from fedeffect.messages.protocol import Limits

SITES, FLAGS, JUDGED_ROWS = 8, 6, 200_000
MODELS = Model("treatment", "logistic", guides=True), Model("outcome", "logistic", by_arm=True, guides=True)


@dataclass(frozen=True)
class Site:
    whole: ModelRows
    truth: Floats  # the propensity, and the risk in each arm
    workspace = Workspace(Path())

    @property
    def rows(self) -> int:
        return len(self.whole.lots)

    def read(self, start: int, stop: int) -> ModelRows:
        return ModelRows(*(field[..., start:stop] for field in vars(self.whole).values()))


def hospital(rows: int, numbers: int, seed: int, place: int) -> Site:
    """A Matern 7/2 process in 8 numbers, or in 5 oblique sums of 20, drives both treatment and outcome."""
    world, random = np.random.default_rng(seed), np.random.default_rng([seed, place])
    read, rank, speed = (numbers, numbers, 0.42) if numbers <= 8 else (20, 5, 0.65)
    fourier = world.standard_normal((1500, rank)) / np.sqrt(world.chisquare(7, (1500, 1)) / 7)
    fourier *= speed * world.permutation(np.geomspace(0.6, 1.5, rank))
    fourier = fourier @ (
        np.linalg.qr(world.standard_normal((read, rank)))[0].T if rank < read else np.eye(read)
    )
    phases, (first, second) = world.uniform(0, 2 * np.pi, (1500, 1)), world.standard_normal((2, 1500))
    sizes = (np.array([first, 0.8 * first + 0.6 * second]) * np.sqrt(2 / 1500)).astype(np.float32)
    x = 0.9 * random.standard_normal((numbers, rows), np.float32) + 0.4 * random.standard_normal(
        rows, np.float32
    )
    x = (x + 0.15 * random.standard_normal((numbers, 1), np.float32)).clip(-3.9, 3.9)
    flags = random.random((FLAGS, rows)) < expit(0.5 * x[:FLAGS] - 1)
    fourier, phases = fourier.astype(np.float32), phases.astype(np.float32)
    drive = np.hstack(
        [sizes @ np.cos(fourier @ x[:read, at : at + 256] + phases) for at in range(0, rows, 256)]
    )
    drive = 0.7 * drive + 0.3 * flags[0] - 0.3 * flags[1]
    truth = expit([drive[0] - 0.3, drive[1] - 1.5, drive[1] - 1.7])
    treated = random.random(rows) < truth[0]
    labels = np.array([treated, random.random(rows) < np.where(treated, truth[2], truth[1])], float)
    codes, lots = (
        np.vstack([np.rint(CODE_UNIT * x), flags]).astype(np.int16),
        random.integers(LOTS, size=rows),
    )
    return Site(
        ModelRows(
            codes, treated, labels, np.ones((2, rows), bool), lots.astype(np.uint8), np.ones(rows, bool)
        ),
        truth,
    )


def shared(
    problem: NuisanceProblem, sites: dict[str, Site], pool: ThreadPoolExecutor
) -> tuple[SharedModels, str]:
    """With each task's rounds, and their core-seconds at all sites and at the coordinator."""
    step, spent = (
        rounds.begin(problem, {name: site.rows for name, site in sites.items()}),
        defaultdict(list),
    )
    while isinstance(step, NuisanceRound):
        request, began = step.request, time.process_time()
        drafts = pool.map(
            lambda name, request=request: map_and_fit.answer(request, name, sites[name], Limits()), step.asked
        )
        summaries, answered = (
            {name: each.summary for name, each in zip(step.asked, drafts, strict=True)},
            time.process_time(),
        )
        step = rounds.advance(request, step.memo, summaries)
        spent[Design.of(request).task].append((answered - began, time.process_time() - answered))
    return step, ", ".join(
        f"{len(each)} {task} {np.sum(each, axis=0).round(1)}" for task, each in spent.items()
    )


def bias(models: SharedModels, site: Site) -> float:
    means = correction.correct(models.message, site).predict(site.read(0, JUDGED_ROWS)).means
    (chance, *risks), fitted = site.truth[:, :JUDGED_ROWS], means["treatment"]
    errors = risks - means["outcome"]
    error = np.sqrt(
        np.mean(risks[1] * (1 - risks[1]) / chance + risks[0] * (1 - risks[0]) / (1 - chance)) / 60e6
    )
    return float(np.mean((chance - fitted) * (errors[1] / fitted + errors[0] / (1 - fitted))) / error)


@click.command(help=__doc__)
@click.argument("features", nargs=-1, type=int)
@click.option("--rows", default=400_000, help="At each site.")
@click.option("--seed", default=0)
@click.option("--covariates", type=click.Choice([8, 50]), default=8)
def main(features: tuple[int, ...], rows: int, seed: int, covariates: int) -> None:
    threadpoolctl.threadpool_limits(1)
    with ThreadPoolExecutor(4) as pool:
        made = pool.map(lambda place: hospital(rows, covariates, seed, place), range(SITES))
        sites = {f"site_{place}": site for place, site in enumerate(made)}
        for count in features:
            problem = NuisanceProblem(
                (Covariate(),) * covariates + (Covariate(2),) * FLAGS, MODELS, count or None, seed
            )
            models, spent = shared(problem, sites, pool)
            left = list(pool.map(lambda site, models=models: bias(models, site), list(sites.values())[:4]))
            print(f"{models.features} features: bias {np.mean(left):.1f}; {spent}", flush=True)


if __name__ == "__main__":
    main()
