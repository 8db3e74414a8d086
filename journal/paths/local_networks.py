# Runs at commit a52c61a.
"""Learners that stay at one site, against the shared network, by the bias that each leaves there.

    python journal/paths/local_networks.py WORLD SEED

The sites have Meridian's sizes, but at most 2.4M rows are made for each. A local learner trains on all of a
site's rows but the last 100,000, where it is stacked on the product's models and judged against the truth.
"""

import sys
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import numpy as np
from nuisance_variants import SITES, ask, encode, profile, spread
from scipy.spatial import KDTree
from scipy.special import expit, logit

from fedeffect.estimation.messages.nuisance import regressions
from fedeffect.estimation.messages.nuisance.neural_features import Reader
from fedeffect.estimation.messages.nuisance.neural_network import BATCH_ROWS, Architecture, initial
from fedeffect.estimation.messages.nuisance.terms import DesignColumns
from fedeffect.estimation.messages.request import header_of
from fedeffect.estimation.planning.fit_cohort import first_step, next_step
from fedeffect.estimation.planning.nuisance import neural_averaging, rounds
from fedeffect.estimation.planning.nuisance.rounds import NuisanceRound
from fedeffect.estimation.site.nuisance import correction
from fedeffect.estimation.site.nuisance.neural_training import Batch, Trainer
from fedeffect.exact.random import Stream
from fedeffect.study.parse import parse_study
from fedeffect.synth.scenarios import MERIDIAN, SCENARIOS

JUDGED, VISITS, RANKS = 100_000, 6_000_000, (0, 2, 4, 6, 8, 10, 16, 24)


class Residual(Trainer):
    """Its heads add to the product's predictors."""

    offset = 0.0

    def _judge(self, batch, heads):
        heads[:2] += self.offset
        super()._judge(batch, heads)


def trained(site, inputs, numbers, offset, models, seed):
    """The heads at the judged rows, of a network that sees only these models' labels."""
    rows, network = site.all_rows, initial(Architecture(len(inputs), 48, 24), numbers, Stream(seed))
    trainer, steps = Residual(network, logistic=True, settle=False), VISITS // BATCH_ROWS
    labels, known = rows.labels[:2].astype(np.float32), rows.known[:2] & np.array(models)[:, None]
    for step in range(steps):
        start = step % ((site.rows - JUDGED) // BATCH_ROWS) * BATCH_ROWS
        at = slice(start, start + BATCH_ROWS)
        trainer.offset = offset[:, at]
        trainer.learn(
            Batch(inputs[:, at], 2.0 * rows.treated[at] - 1, labels[:, at], known[:, at]), 1 - step / steps
        )
    return network(inputs[:, -JUDGED:])[:2]


def stacked(mean, truth, extra):
    """The best logistic blend. Fitting it to the truth spares the noise of a few coefficients."""
    design, weights = np.vstack([np.ones(JUDGED), logit(mean), extra]), np.zeros(len(extra) + 2)
    for _ in range(4):
        risk = expit(logit(mean) + weights @ design)
        curvature = (design * risk * (1 - risk)) @ design.T + np.eye(len(design))
        weights += np.linalg.solve(curvature, design @ (truth - risk) - weights)
    return expit(logit(mean) + weights @ design)


def bias(truth, means):
    errors = truth - means
    return errors[2] * (errors[0] / (1 - means[2]) + errors[1] / means[2])


def by_neighbours(truth, means, points):
    """What is left once each row's error in the propensity is paired with its nearest neighbour's outcome."""
    nearest = KDTree(points.T).query(points.T[-20_000:], 2)[1][:, 1]
    errors, e = truth - means, means[2, -20_000:]
    seen = errors[2, -20_000:] * (errors[0, nearest] / (1 - e) + errors[1, nearest] / e)
    return bias(truth, means)[-20_000:].mean() - seen.mean()


def fitted(request, site):
    predictor = correction.correct(request, site)
    blocks = [predictor.predict(site.read(at, at + 50_000)).means for at in range(0, site.rows, 50_000)]
    return np.hstack([np.vstack([means["outcome"], means["treatment"]]) for means in blocks])


def judge(problem, plain, shared, name):
    site, columns = SITES[name], DesignColumns(problem.covariates)
    means, inputs = fitted(plain, site), Reader.of(columns, range(columns.treatment))(site.all_rows.codes)
    offset = logit([means[2], np.where(site.all_rows.treated, means[1], means[0])])
    truth, train = site.truth[:, -JUDGED:], partial(trained, site, inputs, columns.numbers)

    def left(outcome, treatment):
        extras = outcome, outcome, treatment
        blends = [stacked(*parts) for parts in zip(means[:, -JUDGED:], truth, extras, strict=True)]
        return bias(truth, np.array(blends)).mean()

    residual, afresh = train(offset, (True, True), 0), train(0 * offset, (True, True), 0)
    return [
        bias(truth, means[:, -JUDGED:]).mean(),
        left(residual, residual),
        left(afresh, afresh),
        left(train(0 * offset, (False, True), 1)[1:], train(0 * offset, (True, False), 2)[:1]),
        by_neighbours(site.truth, means, inputs[: columns.numbers]),
        bias(truth, fitted(shared, site)[:, -JUDGED:]).mean(),
    ]


def finished(step):
    while isinstance(step, NuisanceRound):
        step = rounds.advance(step.request, step.memo, ask(step)[0])
    return step.message


def main(name, seed):
    world = replace(SCENARIOS[name], sizes=MERIDIAN).world(1.0, int(seed))
    world = replace(world, sites=tuple(replace(s, rows=min(s.rows, 2_400_000)) for s in world.sites))
    sizes = {world.sites[rank].name: world.sites[rank].rows for rank in RANKS}
    first = first_step(parse_study(world.study.document()).question())
    profiles = {
        n: draft.summary for n, draft in spread(partial(profile, world, first.request), sizes).items()
    }
    header = header_of(next_step(first, profiles).request)
    SITES.update(spread(partial(encode, world, header), sizes))
    problem = regressions.problem(header.question, header.encoding)
    search = rounds.begin(problem, sizes)
    after = partial(rounds.advance, search.request, search.memo, ask(search)[0])
    with patch.object(neural_averaging, "start", lambda *_: None):
        plain = finished(after())
    results = spread(
        partial(judge, problem, plain, finished(after())), [list(sizes)[at] for at in (0, -2, -1)]
    )
    print("Bias x 1e4\n| Rows | Terms | Residual | Afresh | One a model | Neighbours | Shared |")
    for site, row in results.items():
        print(f"| {sizes[site]:,} |", *(f"{value * 1e4:.1f} |" for value in row))


if __name__ == "__main__":
    main(*sys.argv[1:])
