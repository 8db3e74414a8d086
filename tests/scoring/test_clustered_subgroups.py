"""A subgroup has only its share of each cluster, and needs noise only for that."""

import numpy as np
from scipy.special import expit

from tests.worlds.hospitals import BINARY, Hospitals, errors, width


def subgroups(seed, are_whole_wards):
    rng, sites = np.random.default_rng(seed), {}
    for at in range(6):
        age, ward = rng.normal(size=3000), rng.integers(24, size=3000)
        kind = ward % 8 if are_whole_wards else rng.integers(8, size=3000)
        habit, risk = rng.normal(size=(2, 24))[:, ward]
        treated = rng.random(3000) < expit(0.4 * age + habit)
        ill = rng.random(3000) < 0.06 + expit(0.4 * age + 0.25 * risk - 1.8) - 0.05 * treated
        sites[f"site_{at}"] = {"age": age, "ward": ward, "kind": kind, "treated": treated, "ill": ill}
    study = BINARY | {"covariates": ["age", "kind"], "cluster": "ward"}
    study["subgroups"] = {f"kind_{each}": f"kind = {each}" for each in range(8)}
    return [*Hospitals(sites).run(study).estimate.subgroups.values()]


def test_subgroups_that_cut_across_clusters_are_not_drowned():
    found = [each for seed in range(2) for each in subgroups(seed, False)]
    assert np.median([*map(width, found)]) < 0.11 and max(errors(each, -0.05) for each in found) < 3


def test_subgroups_of_whole_clusters_are_covered():
    assert sum(errors(each, -0.05) < 1.96 for seed in range(2) for each in subgroups(seed, True)) >= 13
