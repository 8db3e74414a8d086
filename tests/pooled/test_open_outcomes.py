"""Outcomes whose figures are still wrong, or that still cost a site its place."""

import numpy as np
from scipy.special import expit

from tests.estimation.pipeline.wards import entry, known
from tests.pooled import test_on_treatment as on_treatment
from tests.pooled.hospitals import BINARY, Hospitals, errors, hospitals


def test_an_on_treatment_risk_is_centred_where_nearly_all_of_an_arm_stops():
    def gap(seed, rows=20_000):
        rng = np.random.default_rng(seed)
        severity = rng.normal(size=rows)
        treated = rng.random(rows) < expit(0.5 * severity)
        stop = rng.exponential(np.where(treated, 25 * np.exp(-severity), 300))
        columns = {"severity": severity, "treated": treated, "to_stop": np.where(stop < 120, stop, np.nan)}
        for outcome in ("stroke", "bleed"):
            time = rng.exponential(500 * np.exp(-0.6 * severity))
            columns |= {outcome: time < 120, f"to_{outcome}": np.minimum(time, 120)}
        estimate = Hospitals({"only": columns}).run(on_treatment.study(stop="to_stop")).estimate
        effects = estimate.effect, estimate.secondary_outcomes["bleed"].effect
        return [np.sign(effect.estimate) * errors(effect, 0) for effect in effects]

    gaps = np.mean([gap(seed) for seed in range(12)], axis=0)
    assert np.abs(gaps).max() < 2 / np.sqrt(12)


@known("R15: a site is set aside for all outcomes or for none")
def test_a_miscoded_secondary_outcome_leaves_its_site_in_the_main_outcome():
    sites = hospitals(0, [4000] * 5)
    sites.columns["site_00"]["sprain_in_a_year"] ^= True
    estimate = sites.run(BINARY | {"secondary_outcomes": ["sprain_in_a_year"]}).estimate
    site = entry(estimate, "site_00")
    assert site.status == "included", site.reason
