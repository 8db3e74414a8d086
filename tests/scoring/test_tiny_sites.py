"""A secondary outcome's risk where tiny hospitals lose most of their patients (W19)."""

import numpy as np

from tests.whole_studies.test_open_figures import STUDY, site
from tests.worlds.hospitals import Hospitals


def test_a_secondary_risk_is_centred_where_tiny_sites_lose_most():
    gaps = []
    for rng in map(np.random.default_rng, range(3)):

        def lost(severity, rng=rng):
            return rng.exponential(np.exp(-severity) / 2.2)

        sites = Hospitals({f"site_{at}": site(rng, 40, lost, bleeding=4.0) for at in range(100)})
        arms = sites.run(STUDY).estimate.secondary_outcomes["bleed"].arms
        gaps += [arm.outcome.estimate - sites.pooled("_risk").mean() for arm in (arms.control, arms.treated)]
    assert abs(np.mean(gaps)) < 0.015
