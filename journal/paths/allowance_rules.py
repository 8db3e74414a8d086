# Runs at commit a52c61a.
"""Rules for the bias allowance, tried on the same draws. The product's grew out of the last.

    python -m journal.paths.allowance_rules SCALE DRAWS WORLD...

Each study is run once, and keeps its sites' terms. The error is taken from the oracle's estimate on the same
rows, so a few draws give the coverage that many would.
"""

import sys

import numpy as np
from scipy.stats import norm

from benchmarks.accuracy.product import memory_table
from fedeffect.estimation.combining.estimate.intervals import with_bias
from fedeffect.estimation.messages.nuisance.fixed_terms import linear_terms
from fedeffect.estimation.messages.request import ScoreRequest
from fedeffect.estimation.messages.score.bias_evidence import BiasEvidence
from fedeffect.estimation.site.nuisance import bias
from fedeffect.estimation.site.nuisance.linearisation import linearise
from fedeffect.estimation.site.score import scoring
from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study
from fedeffect.synth import make_world, sample

RULES = {
    "none": lambda s: (0, 0),
    "all terms, on both sides": lambda s: (0, 7 * (s["learned 16"] + s["fixed 16"])),
    "all terms, on one side": lambda s: (3.5 * (s["learned 16"] + s["fixed 16"]),) * 2,
    "learned terms alone": lambda s: (9 * s["learned 8"],) * 2,
    "learned plus some fixed": lambda s: (9 * s["learned 8"], 11.7 * s["learned 8"] + 1.8 * s["fixed 8"]),
    "the larger": lambda s: (9 * s["learned 8"], 9 * max(abs(s["learned 8"]), abs(s["fixed 8"]))),
}
"""Each gives what to take out and what to allow, for a search of about 30,000 rows."""


def faint_sums(cohort, predictor):
    design, rows = predictor.design, cohort.read(0, 8192)
    means = predictor.predict(rows).means
    reading, e = linearise(predictor.models, means, rows), means["treatment"]
    linear = [(), *linear_terms(design.columns)]
    fmap = design.columns.compile([*linear, *design.ladders, *design.learned, *design.own])
    a, b = bias._decompose(fmap, rows, np.array([bias.selection(means), reading.prognosis]), reading.slope)
    slope = reading.slope.mean()
    squares = design.reach * (a * a * np.mean(e * (1 - e)) / slope + b * b * slope / reading.noise)
    first = len(linear) + len(design.ladders)
    return {
        f"{name} {faint}": cohort.rows * (a * b / (1 + (squares / faint) ** 2))[terms].sum()
        for name, terms in (("fixed", slice(len(linear), first)), ("learned", slice(first, None)))
        for faint in (8, 16)
    }


def draw(name, scale, seed):
    """Each rule's chance of covering, and its width over the oracle's."""
    world, sites = make_world(name, scale, seed), []
    scoring.remaining_bias = lambda *given: sites.append(faint_sums(*given)) or BiasEvidence()
    samples = {site.name: sample(world, site.name) for site in world.sites}
    tables = {site: memory_table(each.table) for site, each in samples.items()}
    run = run_study(parse_study(world.study.document()).question(), tables)
    first, *others = (each.truth.network for each in samples.values())
    truth, estimate = sum(others, first), run.estimate
    unit = ScoreRequest.read(run.request).encoding.outcome.scale / truth.rows
    sums, error = {key: unit * sum(site[key] for site in sites) for key in sites[0]}, estimate.standard_error
    for rule in RULES.values():
        shift, allowance = rule(sums)
        half, off = (
            with_bias(1.96, error, abs(allowance)),
            estimate.face_value.estimate - shift - truth.oracle,
        )
        yield (
            norm.cdf((half - off) / error) - norm.cdf((-half - off) / error),
            half / 1.96 / truth.oracle_error,
        )


if __name__ == "__main__":
    for name in sys.argv[3:]:
        found = np.mean([[*draw(name, float(sys.argv[1]), seed)] for seed in range(int(sys.argv[2]))], 0)
        for rule, (coverage, width) in zip(RULES, found, strict=True):
            print(f"{name:16}{rule:28}covers {coverage:.1%} at {width:.2f} times the width")
