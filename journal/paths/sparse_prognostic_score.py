# Runs at commit 9fb9daed.
"""A sparse prognostic score, cross-fitted on two folds, as one more covariate of the dense learner.

    PYTHONPATH=. python journal/paths/sparse_prognostic_score.py SEED STRENGTH

It runs the sparse stage with the outcome in the treatment's place. See journal/sparse-covariates.md.
"""

import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np
from msgspec import structs

from benchmarks.sparse import accuracy, network
from benchmarks.sparse import world as worlds
from fedeffect.learner.site.sparse.scores import Scored
from fedeffect.learner.site.stages.site_fit import fit_site
from fedeffect.local.learning import learn
from fedeffect.messages.learner.problem import Covariate
from fedeffect.messages.learner.sparse.model import with_scores
from fedeffect.messages.protocol import Limits


def prognostic(world, outcome, sources, folder):
    folds = np.arange(len(outcome)) % 2
    codes = np.zeros(len(outcome), np.int16)
    for fold in (0, 1):
        rows = folds != fold
        rest = worlds.World(world.flags[rows], world.site[rows], world.age[rows], None, outcome[rows], None)
        model = network.fit(network.sources_of(rest, outcome[rows], folder / str(fold)), Limits(), fold)
        codes[~rows] = np.hstack([Scored.of(model, each).scores[0] for each in sources.values()])[~rows]
    return codes


def report(name, world, outcome, problem, cohorts):
    models = learn(problem, cohorts, Limits()).models
    fitted = [fit_site(models, each).predict(each.read(0, each.rows)) for each in cohorts.values()]
    weights = np.hstack([each.weights for each in fitted])
    means = np.hstack([each.means["outcome"] for each in fitted])
    found = accuracy.figures(world, outcome, [world.risks[:, 1:]], weights, means)
    print(f"{name}: bias {found['main bias^2'] ** 0.5:.2f}, width {found['main width']:.3f}", flush=True)


def main(seed, strength):
    world = worlds.make(accuracy.SHAPES["40"], seed, strength=strength)
    outcome = np.random.default_rng([seed, 1]).random(len(world.site)) < world.risks[:, 0]
    with tempfile.TemporaryDirectory() as folder:
        sources = network.sources_of(world, outcome, Path(folder))
        model = network.fit(sources, Limits(), seed)
        cohorts = {site: Scored.of(model, source) for site, source in sources.items()}
        problem = with_scores(network.PROBLEM)
        report("without", world, outcome, problem, cohorts)

        codes = prognostic(world, outcome, sources, Path(folder))
        for (site, cohort), span in zip(list(cohorts.items()), world.spans, strict=True):
            cohorts[site] = replace(cohort, scores=np.vstack([cohort.scores, codes[span]]))
        order = (*problem.order, len(problem.order))
        wider = structs.replace(problem, covariates=(*problem.covariates, Covariate()), order=order)
        report("with", world, outcome, wider, cohorts)


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]))
