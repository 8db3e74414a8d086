"""W3 and W55 beside a cross-validated lasso on the pooled rows.

Run from the project's root: python -m journal.paths.history_beside_pooled_lasso DRAWS
"""

import sys
import tempfile
import warnings
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from scipy.special import expit
from sklearn.linear_model import LogisticRegressionCV

from tests.learner.sparse.test_studies import CODES, STUDY, study_of

HORIZON = STUDY["follow_up"]["horizon"]


def rows(seed, patients, confounding=1.0, usual_days=1500):
    """The same draw as `hospital`'s."""
    rng = np.random.default_rng(seed)
    shares = np.geomspace(0.3, 0.03, len(CODES))
    has = rng.random((patients, len(CODES))) < shares
    sickness = (has - shares) @ (0.25 * (-1) ** np.arange(len(CODES)))
    chances = expit(confounding * 0.8 * sickness)
    treated = rng.random(patients) < chances
    bleeds, _ = np.ceil(rng.exponential(usual_days * np.exp(-0.7 * sickness), (2, patients))).clip(1, 900)
    leaves = np.ceil(rng.exponential(np.full(patients, 900))).clip(1, 900)
    return has, treated, np.minimum(bleeds, leaves), bleeds <= leaves, chances


def risk(days, events, weights):
    days = days.astype(int)
    at_risk = np.bincount(days, weights, 902)[::-1].cumsum()[::-1]
    return 1 - np.prod(
        1 - (np.bincount(days, weights * events, 902) / at_risk.clip(1e-9))[: int(HORIZON) + 1]
    )


def lasso(has, treated):
    warnings.simplefilter("ignore")
    model = LogisticRegressionCV(
        Cs=np.geomspace(0.02, 3, 16),
        cv=10,
        l1_ratios=[1],
        solver="liblinear",
        scoring="neg_log_loss",
        intercept_scaling=10,
        random_state=0,
    )
    return model.fit(has, treated).predict_proba(has)[:, 1]


def draw(patients, seed):
    has, a, days, events, chances = rows(seed, patients, usual_days=500)
    with tempfile.TemporaryDirectory() as folder:
        ours, same = study_of(Path(folder), (patients,), seed=seed, usual_days=500)
    assert np.array_equal(same, chances)
    e = lasso(has, a)
    fifth = np.searchsorted(np.quantile(e, [0.2, 0.4, 0.6, 0.8]), e)
    stratified = (np.bincount(fifth, a) / np.bincount(fifth).clip(1))[fifth]
    results = [(ours.effect.estimate, ours.standard_error, ours.effect.low, ours.effect.high)]
    resamples = np.vstack([np.ones(patients), np.random.default_rng(0).poisson(1, (200, patients))])
    for each in (e, stratified, chances):
        mean, *others = (
            risk(days, events, w * a / each) - risk(days, events, w * ~a / (1 - each)) for w in resamples
        )
        results.append((mean, np.std(others), mean - 1.96 * np.std(others), mean + 1.96 * np.std(others)))
    return results


if __name__ == "__main__":
    draws = int(sys.argv[1])
    with ProcessPoolExecutor(3) as pool:
        for patients in (1500, 700):
            results = np.array(list(pool.map(draw, [patients] * draws, range(draws))))
            for name, (mean, error, low, high) in zip(
                ("ours", "weighted", "stratified", "oracle"), results.transpose(1, 2, 0), strict=False
            ):
                print(
                    f"{patients} {name}: bias {mean.mean():.4f}, {np.mean(mean / error):.2f} standard errors "
                    f"(first 6 {np.mean(mean[:6] / error[:6]):.2f}), error {np.sqrt(np.mean(mean**2)):.4f}, "
                    f"width {np.mean(high - low):.4f}, covered {np.sum(low * high < 0)} of {draws}",
                    flush=True,
                )
