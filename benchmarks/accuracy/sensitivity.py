"""Agreement with DoubleML run on all sites' rows together: the effect on the treated, and sensitivity."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from doubleml import DoubleMLData, DoubleMLIRM
from lightgbm import LGBMClassifier, LGBMRegressor
from sklearn.model_selection import StratifiedKFold

from benchmarks.accuracy.figures import Figure
from benchmarks.accuracy.peers import numbers
from benchmarks.accuracy.product import memory_table
from fedeffect.combining.estimate.types import Estimate
from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study
from fedeffect.synth import World, make_world, sample

WORLDS = {"mild": 1.0, "shared": 0.3}
"""One binary outcome and one continuous, each at 60,000 rows."""
STRENGTH = 0.03
_LEARNER = {"num_leaves": 12, "learning_rate": 0.05, "n_estimators": 300, "n_jobs": 1, "verbose": -1}


def agreement() -> Iterator[Figure]:
    for name, scale in WORLDS.items():
        world = make_world(name, scale)
        tables = {site.name: sample(world, site.name).table for site in world.sites}
        sites = {site: memory_table(table) for site, table in tables.items()}
        estimate = run_study(parse_study(world.study.document()), sites).estimate
        used = [tables[site] for site in estimate.transfer.sites]
        for label, value, limits in _compare(estimate, _fit(world, used, "ATE"), _fit(world, used, "ATTE")):
            yield Figure("doubleml", name, label, float(value), *limits)


def _fit(world: World, tables: list[pa.Table], score: str) -> DoubleMLIRM:
    """The site is a covariate, as it is for the product, whose models are corrected at each site."""
    study, table = world.study, pa.concat_tables(tables)
    site = np.repeat(np.eye(len(tables)), [len(each) for each in tables], axis=0)
    covariates = np.column_stack([site, *(x for name in study.covariates for x in numbers(table[name]))])
    arm, outcome = (table[name].to_numpy().astype(float) for name in (study.treatment, study.outcome))
    learner = LGBMClassifier if study.outcome_type == "binary" else LGBMRegressor
    data = DoubleMLData.from_arrays(covariates, outcome, arm, force_all_x_finite="allow-nan")
    model = DoubleMLIRM(
        data, learner(**_LEARNER), LGBMClassifier(**_LEARNER), score=score, draw_sample_splitting=False
    )
    folds = StratifiedKFold(3, shuffle=True, random_state=0).split(covariates, arm)
    return model.set_sample_splitting(list(folds)).fit()


def _compare(
    ours: Estimate, everyone: DoubleMLIRM, treated: DoubleMLIRM
) -> Iterator[tuple[str, float, tuple[float | None, float | None]]]:
    near, alike = (None, 1.0), (0.9, 1.1)
    assert ours.estimands.treated is not None and ours.sensitivity.robustness_value is not None
    for label, found, model in (
        ("effect", ours.effect, everyone),
        ("treated", ours.estimands.treated, treated),
    ):
        yield f"{label}: distance, in DoubleML's SEs", abs(found.estimate - model.coef[0]) / model.se[0], near
        yield f"{label}: width / DoubleML's", (found.high - found.low) / (3.92 * model.se[0]), (None, None)
    # DoubleML's level is one-sided.
    theirs = everyone.sensitivity_analysis(cf_y=STRENGTH, cf_d=STRENGTH, level=0.975).sensitivity_params
    bound = next(bound for bound in ours.sensitivity.bounds if bound.strength == STRENGTH)
    # Our intervals also allow for model bias, so only the bounds themselves are held to a target.
    for label, span, key in (("bound", bound.effect, "theta"), ("bound's interval", bound.interval, "ci")):
        ratio = (span.high - span.low) / (theirs[key]["upper"][0] - theirs[key]["lower"][0])
        yield f"{label}: width / DoubleML's", ratio, alike if key == "theta" else (None, None)
    yield "robustness value / DoubleML's", ours.sensitivity.robustness_value / theirs["rv"][0], alike
