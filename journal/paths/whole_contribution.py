# Runs at commit 9bf940c8.
"""What does it cost to hide a patient in all of a fitting round's entries at once, or in a site's proposal?

PYTHONPATH=. python journal/paths/whole_contribution.py SUFFIX SCALE DRAWS DESIGN...
"""

import math
import multiprocessing
import sys
from dataclasses import replace

import numpy as np

from benchmarks.accuracy import product
from benchmarks.accuracy.cases import ONE_CAUSE, TWO_CAUSES
from benchmarks.accuracy.trial import Trial
from fedeffect.disclosure.thinning import is_kept
from fedeffect.learner.planning import offers
from fedeffect.learner.site.thinning import Thinned
from fedeffect.messages.learner import request, survey
from fedeffect.site import pooled_answers


def hide(rows, curvature):
    """Multiplies a part's noise by the length of a usual patient's vector, for these of the two guides."""
    surveyed, fitted = request._survey, request._fit

    def louder(part, length):
        factors = np.ones((part.shape[0], 1))
        factors[rows] = max(length, 1.0)
        return replace(part, noise=part.noise * factors)

    def of_survey(asked):
        cells = math.sqrt(sum(len(each.parents) for each in asked.histograms) / 2)
        return list(map(louder, surveyed(asked), (cells, cells, math.sqrt(survey.FREQUENCIES))))

    def of_fit(models):
        length = models.mean_squares.sum() / math.sqrt(2) * curvature
        return [louder(part, length) if part.name == "curvature" else part for part in fitted(models)]

    request._survey, request._fit = of_survey, of_fit


def reverse_labels():
    """Randomised response. A share of 0.31 lets a label be guessed as often as a mu of 1 does."""
    read, normal = Thinned.read, np.random.default_rng(0).normal(size=1 << 20)

    def reversing(self, start, stop):
        rows = read(self, start, stop)
        labels = rows.labels.copy()
        for m, model in enumerate(self.problem.models):
            if model.link == "logistic":
                kept = is_kept(start + np.arange(labels.shape[1]), 0.69, self.limits, ["reversed", m])
                labels[m] = np.where(kept, labels[m], 1 - labels[m])
            else:
                labels[m] += normal[(start + np.arange(labels.shape[1])) % len(normal)]
        return replace(rows, labels=labels)

    Thinned.read = reversing


def install(design):
    if design == "smaller":
        survey._MOST_PARENTS = 8
        survey.FREQUENCIES = request.FREQUENCIES = offers.FREQUENCIES = 64
    if design in ("whole", "smaller"):
        hide([0, 1], curvature=True)
    if design == "surveys":
        hide([0, 1], curvature=False)
    if design == "outcome":
        hide([1], curvature=True)
    if design == "silent":
        pooled_answers.open_part = lambda *_: None
    if design == "reversed":
        reverse_labels()


def measure(trial):
    found = product.measure(trial, map).headline
    return found.error / found.oracle_error, found.width, found.covers


if __name__ == "__main__":
    suffix, scale, draws, *designs = sys.argv[1:]
    worlds = ONE_CAUSE + TWO_CAUSES
    trials = [Trial(name + suffix, float(scale), seed) for seed in range(int(draws)) for name in worlds]
    for design in designs:
        with multiprocessing.get_context("spawn").Pool(6, install, (design,)) as pool:
            errors, widths, covers = np.array(pool.map(measure, trials, 1)).T
        error = math.sqrt(np.mean(errors**2))
        print(
            f"{design}: {len(trials)} draws, error {error:.2f}, bias {errors.mean():.2f}, "
            f"width {widths.mean():.3f}, coverage {covers.mean():.3f}",
            flush=True,
        )
