"""Small coded networks whose true models are known, and the rounds run over them."""

from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from fedeffect.learner.planning.rounds import SharedModels, advance, begin
from fedeffect.learner.site.bias import remaining_bias
from scipy.special import expit

from fedeffect.cohort.model_rows import LOTS, ModelRows, dense_fields
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.message import Message
from fedeffect.learner.site import correction, map_and_fit
from fedeffect.messages.learner import fit_summary
from fedeffect.messages.learner.problem import CODE_UNIT, Covariate, Model, NuisanceProblem
from fedeffect.messages.protocol import Limits

ONE_THREAD = Workspace(Path())
COVARIATES = (*[Covariate()] * 6, Covariate(2), Covariate(2), Covariate(4))


@dataclass(frozen=True)
class Site:
    all_rows: ModelRows
    propensity: np.ndarray
    means: np.ndarray
    workspace: Workspace = ONE_THREAD

    @property
    def rows(self):
        return len(self.propensity)

    def read(self, start, stop):
        return ModelRows(
            **{name: part[..., start:stop] for name, part in dense_fields(self.all_rows).items()}
        )

    def changed(self, **parts):
        return replace(self, all_rows=replace(self.all_rows, **parts))


def linear(x):
    return 0.5 * x[0] - 0.4 * x[1] + 0.5 * x[6] + 0.2 * x[8]


def rule(x):
    return linear(x) + 1.2 * (x[2] > 0.3) * (x[3] < 0.6) * x[7]


def index(x):
    return linear(x) + np.abs(0.5 * (x[0] + x[2] - x[3] + x[4] + x[5])) - 1


def make_site(rows, seed, severity=linear, link="logistic"):
    rng = np.random.default_rng(seed)
    numbers = np.rint(rng.normal(rng.normal(0, 0.2), 1, (6, rows)).clip(-3.9, 3.9) * CODE_UNIT)
    levels = [rng.random(rows) < 0.3, rng.random(rows) < 0.5, rng.integers(0, 4, rows)]
    sick = severity(np.vstack([numbers / CODE_UNIT, levels]))
    propensity = expit(0.8 * sick + rng.normal(-0.5, 0.3))
    treated, means = rng.random(rows) < propensity, np.array([sick - 1, sick - 1.3])
    means = expit(means) if link == "logistic" else means / 1.3
    mean = np.where(treated, means[1], means[0])
    outcome = rng.random(rows) < mean if link == "logistic" else rng.normal(mean, 0.7)
    codes, labels = np.vstack([numbers, levels]).astype(np.int16), np.array([treated, outcome], float)
    lots = rng.integers(0, LOTS, rows).astype(np.uint8)
    return Site(
        ModelRows(codes, treated, labels, np.ones((2, rows), bool), lots, np.ones(rows, bool)),
        propensity,
        means,
    )


def make_sites(sizes, severity=linear, link="logistic"):
    return {f"site {at}": make_site(rows, at, severity, link) for at, rows in enumerate(sizes)}


def problem(link="logistic", features=None):
    models = Model("treatment", "logistic", guides=True), Model("outcome", link, by_arm=True, guides=True)
    return NuisanceProblem(COVARIATES, models, features, 0)


def checked_answer(request, name, site, limits=None):
    limits = limits or Limits()
    draft = map_and_fit.answer(request, name, site, limits)
    summary = Message.decode(draft.summary.encode())
    assert {k: (a.dtype.name, a.shape) for k, a in summary.arrays.items()} == fit_summary.shapes(
        request, name
    )
    fit_summary.check(request, name, summary)
    assert all(np.all(np.asarray(cells) >= limits.min_cell) for cells in draft.cells.values())
    assert all(part.entries * limits.rows_per_entry <= part.behind for part in draft.parts)
    return summary


def rounds(study, sites, silent=lambda number, name: False, limits=None):
    """Each round in turn, and then the shared models."""
    step = begin(study, {name: site.rows for name, site in sites.items()})
    for number in range(10):
        yield step
        if isinstance(step, SharedModels):
            return
        request, memo = Message.decode(step.request.encode()), Message.decode(step.memo.encode())
        asked = [name for name in step.asked if not silent(number, name)]
        step = advance(request, memo, {n: checked_answer(request, n, sites[n], limits) for n in asked})
    raise AssertionError("the rounds did not end")


def share(study, sites, **options):
    return list(rounds(study, sites, **options))[-1]


def predictions(shared, site):
    return correction.correct(shared.message, site).predict(site.all_rows)


def allowance(request, site):
    return max(remaining_bias(site, correction.correct(request, site))[:2], key=abs)


def outcome_error(shared, site):
    return np.sqrt(np.mean((predictions(shared, site).means["outcome"] - site.means) ** 2))


def remainder(means, site):
    """The bias of the doubly robust score, given the fitted models."""
    propensity, (control, treated) = means["treatment"], site.means - means["outcome"]
    return np.mean((site.propensity - propensity) * (treated / propensity + control / (1 - propensity)))
