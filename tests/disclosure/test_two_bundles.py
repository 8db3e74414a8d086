"""How well a reader of two bundles, one patient apart, can guess that she is in the cohort."""

import numpy as np

from benchmarks.privacy import reader
from benchmarks.privacy.wards import BINARY, DETAILED, network, run
from fedeffect.messages.protocol import Limits
from tests.worlds.wards import known


@known("K9: she is in many sums, and more noise would widen subgroups' intervals")
def test_a_usual_patients_membership_is_guessed_at_most_65_times_in_100():
    assert all(usual_chance(seed) <= 0.65 for seed in range(41, 45))


def usual_chance(seed):
    study, sizes = BINARY | DETAILED, [500, 500]
    sites = network(sizes, seed)
    columns, request = sites[reader.SITE], run(study | {"cohort": "n > -1"}, sites, Limits()).request
    usual = reader._exact(request, columns)
    bundles = [reader._bundle(study, sizes, Limits(), seed, draw) for draw in range(60)]
    others = (reader._exact(request, reader._changed(columns, "membership", at)) for at in range(21))
    chances = [reader._chance({key: each[key] - usual[key] for key in usual}, bundles) for each in others]
    return np.median(chances)
