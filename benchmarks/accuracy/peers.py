"""What networks do today: DoubleML with LightGBM at each site, then a meta-analysis or a pool by rows."""

import warnings
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import pyarrow as pa
from doubleml import DoubleMLData, DoubleMLIRM
from lightgbm import LGBMClassifier, LGBMRegressor
from numpy.typing import NDArray
from sklearn.model_selection import StratifiedKFold
from statsmodels.stats.meta_analysis import combine_effects

from benchmarks.accuracy.records import Fit, Peers, SiteFit
from benchmarks.accuracy.trial import Trial

FOLDS = 3
ROWS_PER_LEAF = 500
DEFAULT_LEAVES = 31


def measure(trial: Trial, sites: Iterable[str]) -> dict[str, SiteFit]:
    return {site: fit_site(trial, site) for site in sites}


def fit_site(trial: Trial, site: str) -> SiteFit:
    """A site's own estimate, from rows with an outcome."""
    study = trial.world.study
    table = trial.cohort(site)
    arm, outcome = (table[name].to_numpy().astype(float) for name in (study.treatment, study.outcome))
    if min(arm.sum(), (1 - arm).sum()) < 2 * FOLDS:
        return SiteFit(len(arm), None)
    covariates = np.column_stack([column for name in study.covariates for column in numbers(table[name])])
    settings = _settings(len(arm))
    learner = LGBMClassifier if study.outcome_type == "binary" else LGBMRegressor
    with warnings.catch_warnings(
        action="ignore"
    ):  # DoubleML warns of each blank and each clipped propensity.
        data = DoubleMLData.from_arrays(covariates, outcome, arm, force_all_x_finite="allow-nan")
        model = DoubleMLIRM(
            data, learner(**settings), LGBMClassifier(**settings), draw_sample_splitting=False
        )
        model.set_sample_splitting(list(StratifiedKFold(FOLDS).split(covariates, arm))).fit()
    return SiteFit(len(arm), Fit(float(model.coef[0]), float(model.se[0])))


def _settings(rows: int) -> dict[str, Any]:
    """LightGBM's defaults, but gentler at small sites, where they overfit and would be too easy to beat."""
    leaves = min(max(rows // ROWS_PER_LEAF, 4), DEFAULT_LEAVES)
    rate = 0.1 if leaves == DEFAULT_LEAVES else 0.05
    return {"num_leaves": leaves, "learning_rate": rate, "n_jobs": 1, "verbose": -1, "random_state": 0}


def numbers(column: pa.ChunkedArray) -> list[NDArray[np.float32]]:
    if not (pa.types.is_string(column.type) or pa.types.is_large_string(column.type)):
        return [column.to_numpy().astype(np.float32)]
    coded = column.combine_chunks().dictionary_encode(null_encoding="encode")
    return [(coded.indices.to_numpy() == code).astype(np.float32) for code in range(len(coded.dictionary))]


def combine(sites: Mapping[str, tuple[int, Fit]]) -> Peers:
    """Random effects by Paule and Mandel's estimate of the variance between sites."""
    rows, estimates, errors = np.array([(n, fit.estimate, fit.standard_error) for n, fit in sites.values()]).T
    shares, variances = rows / rows.sum(), errors**2
    meta = combine_effects(estimates, variances, method_re="iterated")
    shrunk = meta.mean_effect_re + meta.tau2 / (meta.tau2 + variances) * (estimates - meta.mean_effect_re)
    return Peers(
        alone={name: fit for name, (_, fit) in sites.items()},
        shrunk=dict(zip(sites, shrunk.tolist(), strict=True)),
        meta_analysis=Fit(float(meta.mean_effect_re), float(meta.sd_eff_w_re)),
        pool=Fit(float(shares @ estimates), float(np.sqrt(shares**2 @ variances))),
    )
