"""Small networks of coded rows with a known effect, and the estimate that the learner's fits give."""

from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from scipy.special import expit

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.workspace import Workspace
from fedeffect.learner.site.site_fit import fit_site
from fedeffect.messages.learner.problem import CODE_UNIT, Covariate, Model
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.protocol import Limits

GUIDES = Model("treatment", "logistic", guides=True), Model("outcome", "logistic", by_arm=True, guides=True)
COVARIATES = (Covariate(),) * 3 + (Covariate(levels=2),)
EXACT = Limits(mu=float("inf"))


def problem(models=GUIDES, features=128, estimand="ate", covariates=COVARIATES):
    return Problem(covariates, models, features, 0, estimand)


@dataclass(frozen=True)
class Site:
    """A cohort in memory, with each row's true propensity and risks."""

    whole: ModelRows
    propensity: np.ndarray
    risks: np.ndarray
    workspace: Workspace

    @property
    def rows(self):
        return len(self.whole.first)

    def read(self, start, stop):
        return ModelRows(**{name: part[..., start:stop] for name, part in dense_fields(self.whole).items()})

    def changed(self, **fields):
        return replace(self, whole=replace(self.whole, **fields))


def site(rows, seed, rule=1.5, treated_logit=-0.4):
    """A rule on two numbers confounds, as do the lines."""
    rng = np.random.default_rng(seed)
    z = rng.normal(size=(3, rows)).clip(-3.9, 3.9)
    flag = rng.random(rows) < 0.3
    hidden = rule * ((z[0] > 0.3) & (z[1] < 0.2))
    habit, quality = rng.normal(0, 0.3, 2)
    propensity = expit(treated_logit + habit + 0.4 * z[0] - 0.3 * z[2] + 0.5 * flag + hidden)
    predictor = -1.2 + quality + 0.5 * z[0] + 0.3 * z[1] + 0.4 * flag + hidden
    risks = expit([predictor, predictor - 0.5 - 0.5 * z[0]])
    treated = rng.random(rows) < propensity
    died = rng.random(rows) < np.where(treated, risks[1], risks[0])
    whole = ModelRows(
        codes=np.vstack([np.rint(z * CODE_UNIT), flag]).astype(np.int16),
        treated=treated,
        labels=np.array([treated, died], float),
        known=np.ones((2, rows), bool),
        lots=rng.integers(0, 60, rows).astype(np.uint8),
        first=np.ones(rows, bool),
    )
    return Site(whole, propensity, risks, Workspace(Path()))


def network(sizes, seed=0, **laws):
    return {f"site {at:02}": site(rows, [seed, at], **laws) for at, rows in enumerate(sizes)}


@dataclass(frozen=True)
class Estimate:
    value: float
    error: float
    evidence: np.ndarray
    truth: float
    oracle: float


def estimate(models, sites):
    sums = []
    for cohort in sites.values():
        rows = cohort.whole
        fitted = fit_site(models, cohort).predict(rows)
        size, score = _scores(models, rows, fitted.propensity, fitted.means["outcome"], fitted.weights)
        chance = np.where(rows.treated, cohort.propensity, 1 - cohort.propensity)
        tilt = {"ate": 1 + 0 * chance, "att": cohort.propensity, "overlap": chance * (1 - chance)}
        tilt = tilt[models.problem.estimand]
        oracle = _scores(models, rows, cohort.propensity, cohort.risks, tilt / chance)
        sums.append(
            [size, score, *oracle, tilt, tilt * (cohort.risks[1] - cohort.risks[0]), *fitted.evidence]
        )
    size, score, oracle_size, oracle, tilt, gain, *evidence = np.hstack(sums)
    value = score.sum() / size.sum()
    error = np.linalg.norm(score - value * size) / size.sum()
    means = np.sum(evidence, axis=1) / size.sum()
    return Estimate(value, error, means, gain.sum() / tilt.sum(), oracle.sum() / oracle_size.sum())


def _scores(models, rows, propensity, risks, weights):
    treated = rows.treated
    sizes = {"ate": np.ones(len(treated)), "att": 1.0 * treated, "overlap": (treated - propensity) ** 2}
    size = sizes[models.problem.estimand]
    residual = rows.labels[1] - np.where(treated, risks[1], risks[0])
    return size, size * (risks[1] - risks[0]) + np.where(treated, weights, -weights) * residual


def dense_fields(rows):
    """The fields of a block that have an entry for each row along their last axis."""
    return {name: value for name, value in vars(rows).items() if isinstance(value, np.ndarray)}
