# Runs at commit a52c61a.
"""Cheaper planning rounds, judged at large sites that took no part in them. See journal/quick-planning.md.

    python -m journal.paths.quick_planning WORLD SEED VARIANT...

Fifteen sites of 7.1M rows plan, and two more of 800,000 rows then fit. A variant takes about a minute.
"""

import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks import model_bias
from fedeffect import synth
from fedeffect.estimation.messages.nuisance.linear import Linear
from fedeffect.estimation.messages.nuisance.plan import FIT_ROWS, ROUGH_ROWS
from fedeffect.estimation.messages.protocol import Limits
from fedeffect.estimation.planning.fit_cohort import first_step, next_step
from fedeffect.estimation.planning.nuisance import pooling, rounds, sizing
from fedeffect.estimation.site.answers import answer
from fedeffect.estimation.site.nuisance import correction, map_and_fit
from fedeffect.estimation.site.search import grow, offers, screen
from fedeffect.estimation.site.workspace import Workspace
from fedeffect.study.parse import parse_study

THOUSANDS = (800, 800, 800, 800, 700, 600, 520, 450, 390, 330, 290, 250, 180, 150, 25, 800, 800)
JUDGED = (15, 16, 13, 14)
stepped, fit, largest, arrange = rounds._stepped, correction._fit, sizing.curvature_sites, grow.arrange


def with_midpoint(design, memo, answers):
    """Sites may fall back on half of the exact step."""
    after = (found := stepped(design, memo, answers)).candidates[0]
    return replace(found, candidates=np.array([after, (after + design.candidates[0]) / 2]))


def by_best_slope(design, likelihood, fold, like):
    """A site chooses between the step and its start after giving each its best intercept and slope."""
    chunks = list(likelihood.sample.first(16384).chunks())
    labels, known = np.hstack([c.labels for c in chunks]), np.hstack([c.known for c in chunks])
    losses = []
    for candidate in design.candidates:
        linear = Linear(likelihood.calibrate([design.spread(candidate[fold])], 16384))
        predictor = np.hstack([linear.of_codes(likelihood.fmap, chunk.codes) for chunk in chunks])
        errors = likelihood.errors(predictor, labels, known)
        predictor -= np.average(predictor, 1, errors.weight, keepdims=True)
        pull, information = (errors.residual * predictor).sum(1), (errors.weight * predictor**2).sum(1)
        losses.append(errors.loss.sum(1) - pull**2 / (2 * information + 1e-9))
    chosen = design.candidates[0].copy()
    for part, gain in zip(design.parts, losses[0] - losses[-1], strict=True):
        chosen[:, part] = design.candidates[-1 if gain > 4 else 0, :, part]
    return fit(replace(design, candidates=chosen[None]), likelihood, fold, like)


def by_hash(made, sizes, width, entries):
    """Curvature from any sites with rows enough for a rough fit, to spread the load."""
    ranked = sizing.ranked_sites(made.problem, sizes, ROUGH_ROWS, "curvature")
    return tuple(ranked[: len(largest(made, sizes, width, entries))])


def fewer_fixed(columns, ladders, learned, by_arm):
    """The search's additive model has three cosines a number, and no slopes by arm."""
    return [
        term for term in arrange(columns, ladders[: 3 * columns.numbers], learned, by_arm) if len(term) < 2
    ]


WITH_START = (rounds, "_ROUGH", np.inf)
VARIANTS = {
    "chosen": [],
    "whole-first-fit": [(map_and_fit, "ROUGH_ROWS", FIT_ROWS)],
    "start-offered": [WITH_START],
    "midpoint": [(rounds, "_stepped", with_midpoint)],
    "best-slope": [WITH_START, (correction, "_fit", by_best_slope)],
    "hashed-sites": [(sizing, "curvature_sites", by_hash)],
    "lenient-step": [(pooling, "_USUAL_IN_STEP", 0.05)],
    "half-rows": [(sizing, "SEARCH_ROWS", 200_000)],
    "one-last-stage": [(grow, "_LEVELS", (*grow._LEVELS[:2], (1.0, 1, 3, 3)))],
    "one-direction-search": [(grow, "_LEVELS", ((0.1, 3, 8, 0), (0.33, 2, 0, 0), (1.0, 3, 0, 3)))],
    "few-parents": [(screen, "_MOST_PARENTS", 50), (offers, "_LEAST_POOL", 200), (offers, "_MOST_POOL", 200)],
    "fewer-fixed": [(grow, "arrange", fewer_fixed)],
}


def run(question, tables, folder):
    """Core-seconds by round; and for each judged site its bias, and its errors in the two models."""
    spaces = {site: Workspace(Path(folder, site)) for site in tables}
    step, spent = first_step(question), Counter()
    while not step.final:
        began, task = time.process_time(), step.request.meta.get("nuisance", {}).get("task", "profile")
        answers = {
            site: answer(step.request, site, tables[site], Limits(secret=site), spaces[site]).summary
            for site in step.asked or list(tables)[:-2]
        }
        spent[task] += round(time.process_time() - began, 1)
        step = next_step(step, answers)
    found = [model_bias.judged(step.request, tables[f"s{at}"], spaces[f"s{at}"])[2:] for at in JUDGED]
    return dict(spent), np.round(found, 4).tolist()


if __name__ == "__main__":
    world, seed = sys.argv[1], int(sys.argv[2])
    study = replace(synth.make_world(world, 1, seed).study, cohort=(), subgroups={}, modifiers=())
    with patch.object(model_bias, "SIZES", [1000 * rows for rows in THOUSANDS]):
        tables = {f"s{at}": model_bias.hospital(world, seed, at) for at in range(len(THOUSANDS))}
    for variant in sys.argv[3:]:
        with ExitStack() as stack:
            for change in VARIANTS[variant]:
                stack.enter_context(patch.object(*change))
            folder = stack.enter_context(tempfile.TemporaryDirectory())
            print(variant, *run(parse_study(study.document()).question(), tables, folder), flush=True)
