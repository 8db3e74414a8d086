"""With matching, a subgroup's column that confounds faintly is hard to tell from one that does not.

In these worlds the drug does nothing. Frailty raises every risk, and is a subgroup but no covariate.
"""

import numpy as np
from scipy.special import expit

from tests.worlds.hospitals import Hospitals
from tests.worlds.wards import covers, known

STUDY = {"treatment": "treated", "outcome": "died", "outcome_type": "binary", "features": 4}
STUDY |= {"subgroups": {"frail": "frail = 1"}, "matching": {"ratio": 1}}


def confounded(seed, rows=3000):
    draw = np.random.default_rng(seed)
    older, frail = draw.normal(size=rows), draw.random(rows) < 0.3
    treated, died = draw.random((2, rows)) < expit([older / 2 + 2 * frail - 3.5, older / 2 + frail - 1.3])
    return Hospitals({"site": {"age": 65 + 12 * older, "frail": frail, "treated": treated, "died": died}})


@known("a move of two standard errors is often taken for chance")
def test_a_matched_study_allows_for_a_subgroup_that_confounds_by_two_standard_errors():
    runs = [confounded(seed).run(STUDY | {"covariates": ["age"]}) for seed in range(50)]
    assert sum(covers(run.estimate.effect, 0) for run in runs) >= 45


def unconfounded(seed, harms, rows=10_000):
    draw, sites = np.random.default_rng(seed), {}
    for at in range(3):
        (older, lab), frail = draw.normal(size=(2, rows)), draw.random(rows) < 0.3
        risk = expit(older / 5 - 0.8 * lab + frail - 1.3)
        columns = {name: draw.random(rows) < risk for name in ["died", *harms]}
        treated = draw.random(rows) < expit(0.7 * older + lab / 2 - 3)
        sites[f"site_{at}"] = columns | {
            "age": 65 + 12 * older,
            "lab": lab,
            "frail": frail,
            "treated": treated,
        }
    return Hospitals(sites)


@known("the subgroups' score picks other controls, and their chance difference passes for confounding")
def test_a_subgroup_that_does_not_sway_treatment_is_seldom_said_to_move_a_matched_outcome():
    harms = [f"harm_{at}" for at in range(10)]
    study = STUDY | {"covariates": ["age", "lab"], "secondary_outcomes": harms}
    told = [each for seed in range(12) for each in unconfounded(seed, harms).run(study).estimate.warnings]
    assert sum(each.count("harm_") for each in told if each.startswith("Adjusting for the subgroups")) <= 2
