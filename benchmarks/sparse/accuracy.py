"""The sparse stage and the dense learner against the truth, and against a pooled large-scale analysis.

    python -m benchmarks.sparse.accuracy SHAPE FIRST_SEED WORLDS [options] > lines.json
    python -m benchmarks.sparse.accuracy report lines.json

Effects are risk differences. The main outcome's is doubly robust, and 99 others share its weights.
"""

import argparse
import json
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
from scipy import sparse
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import log_loss

from benchmarks.sparse import network
from benchmarks.sparse import world as worlds
from fedeffect.learner.site.sparse.scores import Scored
from fedeffect.learner.site.stages.site_fit import fit_site
from fedeffect.local.learning import learn
from fedeffect.messages.learner.sparse.model import with_scores
from fedeffect.messages.protocol import Limits

_UNEQUAL = np.geomspace(1, 30, 40)
SHAPES = {"40": np.rint(_UNEQUAL / _UNEQUAL.sum() * 80_000).astype(int), "200": [400] * 200, "4": [1000] * 4}
DRAWS = 10  # of each other outcome


def ours(world, outcome, options, seed):
    """Each row's weight, and its main outcome's mean in each arm."""
    limits = Limits(min_cell=1) if options.exact else Limits()
    with tempfile.TemporaryDirectory() as folder:
        sources = network.sources_of(world, outcome, Path(folder))
        model = network.fit(sources, limits, seed, options.missing)
        cohorts = {site: Scored.of(model, source) for site, source in sources.items()}
        models = learn(with_scores(network.PROBLEM), cohorts, limits).models
        fitted = [fit_site(models, each).predict(each.read(0, each.rows)) for each in cohorts.values()]
    return np.hstack([each.weights for each in fitted]), np.hstack([each.means["outcome"] for each in fitted])


def pooled(world):
    """The lasso on codes that 0.1% have, age bands and sites, with the penalty that predicts best."""
    bands = np.unique(np.floor(3 * world.age), return_inverse=True)[1]
    rows = np.arange(len(bands))
    marks = [sparse.csr_array((np.full(len(rows), 10.0), (rows, each))) for each in (bands, world.site)]
    design = sparse.hstack([world.flags[:, world.flags.mean(axis=0) >= 0.001], *marks], format="csr")
    design = sparse.csr_array((design.data, design.indices.astype("i4"), design.indptr.astype("i4")))

    def fit(penalty, among):
        model = LogisticRegression(l1_ratio=1, C=1 / penalty, solver="liblinear", tol=1e-3, random_state=0)
        return model.fit(design[among], world.treated[among])

    held = rows % 5 == 0
    losses = {}
    for penalty in (64, 45, 32, 23, 16, 11, 8):
        losses[penalty] = log_loss(world.treated[held], fit(penalty, ~held).predict_proba(design[held]))
        if losses[penalty] > min(losses.values()):
            break
    return inverse(world, fit(min(losses, key=losses.get), rows).predict_proba(design)[:, 1])


def inverse(world, propensity):
    held = propensity.clip(0.01, 0.99)
    return np.where(world.treated, 1 / held, 1 / (1 - held))


def figures(world, outcome, others, weights, means=None):
    """Errors and standard errors are in units of the true weights' standard error, as are biases."""
    arms = np.array([~world.treated, world.treated]) * weights
    arms /= arms.sum(axis=1, keepdims=True)
    true = inverse(world, world.propensity) / len(weights)
    unit = np.sqrt(true**2 @ (world.risks * (1 - world.risks)))
    contrast = arms[1] - arms[0]

    def weighted(events):
        risks = arms @ events
        squares = (arms**2 @ events) * (1 - 2 * risks) + (arms**2).sum(axis=1)[:, None] * risks**2
        return risks[1] - risks[0], np.sqrt(squares.sum(axis=0))

    error, deviation = (each[0] for each in weighted(1.0 * outcome[:, None]))
    if means is not None:
        terms = (means[1] - means[0]) / len(weights) + contrast * (outcome - np.choose(world.treated, means))
        error, deviation = terms.sum(), terms.std() * np.sqrt(len(terms))
    errors, deviations = np.array([weighted(draw) for draw in others]).transpose(1, 0, 2) / unit[1:]
    biases = contrast @ world.risks / unit
    return {
        "main coverage": float(abs(error) < 1.96 * deviation),
        "main error^2": (error / unit[0]) ** 2,
        "main width": deviation / unit[0],
        "main bias^2": biases[0] ** 2,
        "others' coverage": (abs(errors) < 1.96 * deviations).mean(),
        "others' error^2": (errors**2).mean(),
        "others' width": deviations.mean(),
        "others' bias^2": (biases[1:] ** 2).mean(),
    }


def run(options):
    setting = {key: value for key, value in vars(options).items() if key not in ("first", "worlds", "peer")}
    for seed in range(options.first, options.first + options.worlds):
        world = worlds.make(SHAPES[options.shape], seed, options.drivers, options.strength)
        rng = np.random.default_rng([seed, 1])
        outcome = rng.random(len(world.site)) < world.risks[:, 0]
        others = [sparse.csr_array(rng.random(world.risks.shape) < world.risks)[:, 1:] for _ in range(DRAWS)]
        methods = {"ours": ours, "true": lambda world, *_: [inverse(world, world.propensity)]}
        if options.peer:
            methods["pooled"] = lambda world, *_: [pooled(world)]
        for name, method in methods.items():
            start = time.process_time()
            found = figures(world, outcome, others, *method(world, outcome, options, seed))
            found["core seconds"] = time.process_time() - start
            print(
                json.dumps({"setting": setting, "method": name, "seed": seed, "figures": found}), flush=True
            )


def report(paths):
    runs = defaultdict(list)
    for path in paths:
        for line in map(json.loads, Path(path).read_text().splitlines()):
            runs[*map(str, line["setting"].values()), line["method"]].append(line["figures"])
    for key, found in sorted(runs.items()):
        means = {name: np.mean([each[name] for each in found]) for name in found[0]}
        cells = [
            f"{name.removesuffix('^2')} {mean ** (0.5 if '^' in name else 1):.3f}"
            for name, mean in means.items()
        ]
        print(*key, f"({len(found)} worlds):", ", ".join(cells))


if __name__ == "__main__":
    if sys.argv[1:2] == ["report"]:
        report(sys.argv[2:])
    else:
        parser = argparse.ArgumentParser(description=__doc__)
        parser.add_argument("shape", choices=SHAPES)
        parser.add_argument("first", type=int)
        parser.add_argument("worlds", type=int)
        parser.add_argument(
            "--drivers", type=int, default=400, help="codes with a strong effect on treatment"
        )
        parser.add_argument("--strength", type=float, default=1.0)
        parser.add_argument("--missing", type=float, default=0.0, help="the chance of missing a sparse round")
        parser.add_argument("--exact", action="store_true", help="without the floor and the noise")
        parser.add_argument("--peer", action="store_true", help="also run the pooled analysis, which is slow")
        run(parser.parse_args())
