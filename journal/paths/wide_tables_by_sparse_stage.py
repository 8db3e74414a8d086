# Runs at commit fd5a7057.
"""1,000 flags of a flat table, as the dense learner's covariates and through the sparse stage.

python -m journal.paths.wide_tables_by_sparse_stage ROWS SEED [continuous]. Treatment does nothing.
"""

import sys
import tempfile
import time
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np
from scipy import sparse
from scipy.special import expit

from fedeffect.cohort.model_rows import Derived
from fedeffect.learner.site.site_fit import fit_site
from fedeffect.learner.site.sparse.scores import Scored
from fedeffect.local.learning import learn
from fedeffect.messages.learner.problem import Covariate
from fedeffect.messages.learner.sparse.model import with_scores
from fedeffect.messages.protocol import Limits
from tests.sparse import network

FLAGS = 1000
IS_CONTINUOUS = "continuous" in sys.argv
if IS_CONTINUOUS:
    LINEAR = msgspec.structs.replace(network.MODELS[1], link="identity")
    network.PROBLEM = msgspec.structs.replace(network.PROBLEM, models=(network.MODELS[0], LINEAR))


@dataclass(frozen=True)
class Wide(Derived):
    flags: np.ndarray

    def read(self, start, stop):
        rows = self.cohort.read(start, stop)
        return replace(rows, codes=np.vstack([rows.codes, self.flags[:, start:stop]]))


def dense_path(world, sources):
    covariates = (*network.PROBLEM.covariates, *[Covariate(2)] * FLAGS)
    cohorts = {
        site: Wide(source.cohort, np.ascontiguousarray(world.flags[span][:, ::2].toarray().T, np.int16))
        for (site, source), span in zip(sources.items(), world.spans, strict=True)
    }
    return msgspec.structs.replace(network.PROBLEM, covariates=covariates), cohorts


def sparse_path(world, sources):
    model = network.fit(sources, Limits())
    return with_scores(network.PROBLEM), {site: Scored.of(model, source) for site, source in sources.items()}


def main(rows, seed, folder):
    rng = np.random.default_rng(seed)
    age = rng.normal(size=rows)
    shares = np.geomspace(0.2, 0.002, FLAGS)
    flags = rng.random((rows, FLAGS)) < shares * np.exp(0.3 * age[:, None])
    sickness = flags @ (rng.choice([-1, 1], FLAGS) * (rng.random(FLAGS) < 0.15))
    sickness = 0.7 * (sickness - sickness.mean()) / sickness.std() + 0.3 * age
    treated = rng.random(rows) < expit(sickness)
    risk = expit(sickness - 2)
    outcome = rng.random(rows) < risk
    if IS_CONTINUOUS:  # other flags bear on the outcome alone
        prognosis = flags @ (rng.choice([-1, 1], FLAGS) * (rng.random(FLAGS) < 0.15))
        risk = 0.4 * sickness + 0.6 * (prognosis - prognosis.mean()) / prognosis.std()
        outcome = rng.normal(risk, 0.75)
    in_one_window = sparse.csr_array(sparse.kron(sparse.csr_array(1.0 * flags), [[1, 0]], format="csr"))
    in_one_window.eliminate_zeros()
    world = network.World(in_one_window, np.arange(rows) * 4 // rows, age, treated)
    sources = network.sources_of(world, folder)
    for (site, source), span in zip(sources.items(), world.spans, strict=True):
        sources[site] = replace(source, cohort=replace(source.cohort, outcome=outcome[span]))
    for path in (dense_path, sparse_path):
        start = time.process_time()
        problem, cohorts = path(world, sources)
        models = learn(problem, cohorts, Limits()).models
        fitted = [fit_site(models, each).predict(each.read(0, each.rows)) for each in cohorts.values()]
        weights = np.hstack([each.weights for each in fitted]) * (2 * treated - 1)
        means = np.hstack([each.means["outcome"] for each in fitted])
        error = np.sqrt(np.mean(weights**2 * (outcome - np.choose(treated, means)) ** 2) / rows)
        bias = np.mean(means[1] - means[0] + weights * (risk - np.choose(treated, means)))
        allowed = -2 * np.hstack([each.evidence for each in fitted]).sum() / rows
        print(rows, path.__name__, bias / error, allowed / error, 100 * error, time.process_time() - start)


with tempfile.TemporaryDirectory() as scratch:
    main(int(sys.argv[1]), int(sys.argv[2]), Path(scratch))
