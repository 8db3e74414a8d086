"""The main peer: what an analyst could do with every site's rows in one table.

It is cross-fitted AIPW. Each model is a ridge regression on the covariates and the site, and then boosted
trees on what that leaves, for as long as they help on rows held out.
"""

from collections.abc import Mapping, Sequence
from typing import Any

import lightgbm
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from scipy.special import expit
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.model_selection import StratifiedKFold
from sklearn.preprocessing import quantile_transform

from benchmarks.accuracy.peers import numbers
from benchmarks.accuracy.records import Fit
from benchmarks.accuracy.trial import Trial
from fedeffect.exact.maths import Floats

FOLDS = 5
LEAST_CHANCE = 0.01
_TREES = {"num_leaves": 12, "learning_rate": 0.06, "min_data_in_leaf": 40, "num_threads": 1, "verbose": -1}


def measure(trial: Trial) -> Fit:
    study = trial.study
    tables = trial.cohorts()
    table = pa.concat_tables(tables)
    sites = np.repeat(np.arange(len(tables)), [len(each) for each in tables])
    arm, outcome = (table[study[role]].to_numpy().astype(float) for role in ("treatment", "outcome"))
    return aipw(terms_of(table, study["covariates"], sites), arm, outcome, study)


def terms_of(table: pa.Table, covariates: Sequence[str], sites: NDArray[np.int64]) -> Floats:
    """Each site's indicator, the covariates' normal scores or flags, and a flag for each one's blanks."""
    columns = [_normal_scores(column) for name in covariates for column in numbers(table[name])]
    indicators = np.eye(sites.max() + 1)[sites]
    return SimpleImputer(add_indicator=True).fit_transform(np.column_stack([indicators, *columns]))


def aipw(
    terms: Floats, arm: Floats, outcome: Floats, study: Mapping[str, Any], *, shuffled: bool = False
) -> Fit:
    """The effect in everyone, or in the treated. A real table's rows are in some order, so are `shuffled`."""
    of_treated = study.get("estimand") == "att"
    members = arm if of_treated else np.ones(len(arm))
    scores = np.empty(len(arm))
    for seen, held in StratifiedKFold(FOLDS, shuffle=True, random_state=0).split(terms, arm):
        if shuffled:
            np.random.default_rng(0).shuffle(seen)
        (chance,) = _predicted(terms[seen], arm[seen], True, [terms[held]])
        chance = chance.clip(LEAST_CHANCE, 1 - LEAST_CHANCE)
        by_arm = [np.column_stack([terms[held], np.full(len(held), given)]) for given in (0, 1)]
        observed = np.column_stack([terms[seen], arm[seen]])
        control, treated = _predicted(observed, outcome[seen], study["outcome_type"] == "binary", by_arm)
        residual = outcome[held] - np.where(arm[held], treated, control)
        tilt = chance if of_treated else 1.0
        scores[held] = members[held] * (treated - control) + tilt * residual / (chance - 1 + arm[held])
    estimate = scores.sum() / members.sum()
    return Fit(float(estimate), float(np.linalg.norm(scores - members * estimate) / members.sum()))


def _normal_scores(column: NDArray[np.float32]) -> NDArray[np.floating]:
    if len(np.unique(column)) <= 3:
        return column
    scores = quantile_transform(
        column[:, None], n_quantiles=200, output_distribution="normal", random_state=0
    )
    return scores[:, 0].clip(-3, 3)


def _predicted(terms: Floats, labels: Floats, is_binary: bool, wanted: list[Floats]) -> list[Floats]:
    """The fitted means for each table of terms in `wanted`."""
    if is_binary:
        line = LogisticRegression(C=0.2, solver="newton-cholesky").fit(terms, labels).decision_function
    else:
        line = Ridge(alpha=5.0).fit(terms, labels).predict
    is_check = np.arange(len(labels)) % 5 == 0
    grown, checked = (
        lightgbm.Dataset(terms[rows], labels[rows], init_score=line(terms[rows]))
        for rows in (~is_check, is_check)
    )
    settings = _TREES | {"objective": "binary" if is_binary else "regression"}
    stopping = lightgbm.early_stopping(20, verbose=False)
    trees = lightgbm.train(settings, grown, 600, valid_sets=[checked], callbacks=[stopping])
    predictors = [line(rows) + trees.predict(rows, raw_score=True, num_threads=1) for rows in wanted]
    return [expit(predictor) if is_binary else predictor for predictor in predictors]
