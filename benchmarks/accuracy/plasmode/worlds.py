"""The public data sets as plasmode worlds. Each set's source is credited in docs/accuracy.md.

The patients and their treatments are the same in every draw, so their chance imbalance counts as bias.
"""

from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

import lightgbm
import numpy as np
import pandas as pd
import pyarrow as pa
from numpy.typing import NDArray
from scipy.special import expit
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.preprocessing import SplineTransformer

from benchmarks.accuracy import pooled
from benchmarks.accuracy.real import REFERENCES
from fedeffect.exact.maths import Floats
from fedeffect.support.caching import cached_property

NAMES = ("nhefs", "rhc", "rotterdam")
SURFACES = 8
"""Outcome surfaces for each data set. With one, its chance imbalance would pass for the method's bias."""
_TREES = {"num_leaves": 6, "learning_rate": 0.03, "min_data_in_leaf": 30, "num_threads": 1, "verbose": -1}
_ROTTERDAM = ["age", "meno", "size", "grade", "nodes", "pgr", "er", "chemo", "year"]
_FIVE_YEARS = 1826


@dataclass(frozen=True, eq=False)
class World:
    covariates: pd.DataFrame
    treated: NDArray[np.int64]
    sites: NDArray[np.int64]
    real_outcome: Floats
    outcome_type: str
    estimand: str
    effects: Floats  # each patient's, in log odds or in the outcome's units

    @property
    def study(self) -> dict[str, Any]:
        roles = {"treatment": "treated", "outcome": "simulated", "covariates": list(self.covariates)}
        return roles | {"outcome_type": self.outcome_type, "estimand": self.estimand}

    @cached_property
    def terms(self) -> Floats:
        """As the pooled analysis has them."""
        return pooled.terms_of(pa.Table.from_pandas(self.covariates), list(self.covariates), self.sites)

    def tables(self, outcome: Floats) -> list[pa.Table]:
        rows = self.covariates.assign(treated=self.treated, simulated=outcome)
        return [pa.Table.from_pandas(part, preserve_index=False) for _, part in rows.groupby(self.sites)]

    def draw(self, seed: int) -> tuple[Floats, float]:
        """The outcome, and the true effect in the estimand's patients."""
        random, untreated = np.random.default_rng([1, seed]), _surface(self, seed % SURFACES)
        whom = self.treated == 1 if self.estimand == "att" else slice(None)
        if self.outcome_type == "binary":
            control, treated = expit(untreated), expit(untreated + self.effects)
            outcome = random.random(len(untreated)) < np.where(self.treated, treated, control)
            return outcome.astype(float), float((treated - control)[whom].mean())
        # Real residuals, from patients of a like prognosis, keep the real tails and unequal variances.
        errors, fifths = self.real_outcome - untreated, pd.qcut(untreated, 5, labels=False)
        for fifth in range(5):
            among = errors[fifths == fifth]
            errors[fifths == fifth] = random.choice(among - among.mean(), len(among))
        return untreated + self.treated * self.effects + errors, float(self.effects[whom].mean())


@cache
def world(name: str, data: Path) -> World:
    rows = pd.read_csv(data / name / f"{name}.csv.gz", skipinitialspace=True, low_memory=False)
    if name == "rotterdam":
        died = ((rows.status == 1) & (rows.dtime <= _FIVE_YEARS)).to_numpy(float)
        dealt = np.random.default_rng(0).integers(0, 4, len(rows))
        effects = _around(-0.4, rows.er)
        return World(rows[_ROTTERDAM], rows.hormon.to_numpy(), dealt, died, "binary", "att", effects)
    reference = REFERENCES[name]
    rows = rows.dropna(subset=reference.study["outcome"]).reset_index(drop=True)
    return World(
        rows[reference.study["covariates"]],
        (rows.qsmk if name == "nhefs" else rows.swang1 == "RHC").to_numpy(int),
        pd.factorize(rows[reference.site_column])[0],
        rows[reference.study["outcome"]].to_numpy(float),
        "continuous",
        "ate",
        _around(3.4, rows.smokeintensity) if name == "nhefs" else _around(-1.0, rows.aps1),
    )


def _around(mean: float, modifier: pd.Series) -> Floats:
    """An effect that runs from half of its mean to one and a half times it."""
    return mean * (0.5 + modifier.rank(pct=True).to_numpy())


@cache
def _surface(its: World, number: int) -> Floats:
    """The untreated log odds or mean: the average of splines and of boosted trees, on a bootstrap sample."""
    is_number = np.array([len(np.unique(column)) > 5 for column in its.terms.T])
    splines = np.column_stack(
        [its.terms, SplineTransformer(n_knots=4).fit_transform(its.terms[:, is_number])]
    )
    seen = np.random.default_rng(number).integers(0, len(splines), len(splines))
    labels, is_binary = its.real_outcome[seen], its.outcome_type == "binary"

    def observed_and_untreated(terms: Floats) -> tuple[Floats, Floats]:
        return np.column_stack([terms, its.treated])[seen], np.column_stack([terms, np.zeros(len(terms))])

    observed, untreated = observed_and_untreated(splines)
    if is_binary:
        model = LogisticRegression(C=0.3, solver="newton-cholesky").fit(observed, labels)
        smooth = model.decision_function(untreated)
    else:
        smooth = Ridge(alpha=10.0).fit(observed, labels).predict(untreated)
    observed, untreated = observed_and_untreated(its.terms)
    settings = _TREES | {"objective": "binary" if is_binary else "regression"}
    trees = lightgbm.train(settings, lightgbm.Dataset(observed, labels), 200)
    return (smooth + trees.predict(untreated, raw_score=True, num_threads=1)) / 2
