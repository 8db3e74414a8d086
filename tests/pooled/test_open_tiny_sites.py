"""A secondary outcome's risk is still too low where tiny hospitals lose most of their patients."""

import numpy as np

from tests.estimation.pipeline.wards import on_some_draws
from tests.pooled.hospitals import Hospitals
from tests.pooled.test_open_figures import STUDY, site


@on_some_draws("W19: a tiny site cannot fit the slopes of a secondary outcome's hazard")
def test_a_secondary_risk_is_centred_where_tiny_sites_lose_most():
    gaps = []
    for rng in map(np.random.default_rng, range(3)):

        def lost(severity, rng=rng):
            return rng.exponential(np.exp(-severity) / 2.2)

        sites = Hospitals({f"site_{at}": site(rng, 40, lost, bleeding=4.0) for at in range(100)})
        arms = sites.run(STUDY).estimate.secondary_outcomes["bleed"].arms
        gaps += [arm.outcome.estimate - sites.pooled("_risk").mean() for arm in (arms.control, arms.treated)]
    assert abs(np.mean(gaps)) < 0.015
