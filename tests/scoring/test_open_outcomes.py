"""Outcomes whose figures are still wrong or imprecise, and one that was."""

from itertools import chain, islice

import numpy as np
from scipy.special import expit

from fedeffect.messages.protocol import Limits
from tests.scoring import test_follow_up_shapes as shapes
from tests.scoring import test_on_treatment as on_treatment
from tests.worlds.hospitals import BINARY, HORIZON, SURVIVAL, Hospitals, errors, hospitals, width
from tests.worlds.wards import known


def test_an_on_treatment_risk_is_centred_where_nearly_all_of_an_arm_stops():
    def gap(seed, mu, rows=20_000):
        rng = np.random.default_rng(seed)
        severity = rng.normal(size=rows)
        treated = rng.random(rows) < expit(0.5 * severity)
        stop = rng.exponential(np.where(treated, 25 * np.exp(-severity), 300))
        columns = {"severity": severity, "treated": treated, "to_stop": np.where(stop < 120, stop, np.nan)}
        for outcome in ("stroke", "bleed"):
            time = rng.exponential(500 * np.exp(-0.6 * severity))
            columns |= {outcome: time < 120, f"to_{outcome}": np.minimum(time, 120)}
        estimate = (
            Hospitals({"only": columns})
            .run(on_treatment.study(stop="to_stop"), limits=Limits(mu=mu))
            .estimate
        )
        effects = estimate.effect, estimate.secondary_outcomes["bleed"].effect
        return [np.sign(effect.estimate) * errors(effect, 0) for effect in effects]

    exact, noisy = [gap(seed, np.inf) for seed in range(12)], [gap(seed, 1.0) for seed in range(24)]
    for gaps in (exact, noisy):
        assert np.abs(np.mean(gaps, axis=0)).max() < 2 / np.sqrt(12)
    added = np.mean(np.subtract(noisy[:12], exact), axis=0)
    assert np.abs(added).max() < 1 / np.sqrt(12)  # three deviations of what a draw of the noise adds


def test_a_faint_confounder_of_a_secondary_outcome_is_adjusted_for_as_the_main_ones_is():
    def further_error(seed, rows=4000):
        rng = np.random.default_rng(seed)
        signs = rng.normal(size=(10, rows))
        by_rule = 2.0 * (signs[1:4] > 0).all(axis=0)
        columns = {f"sign_{at}": each for at, each in enumerate(signs)}
        study = BINARY | {"covariates": list(columns)}
        for name, odds in (
            ("treated", 0.5 * signs[0] + 0.2 * by_rule),
            ("ill", signs[0] - 1),
            ("rash", by_rule - 1),
        ):
            columns[name] = rng.random(rows) < expit(odds)
        sites = Hospitals({"only": columns})
        second = (
            sites.run(study | {"secondary_outcomes": ["rash"]}).estimate.secondary_outcomes["rash"].effect
        )
        main = sites.run(study | {"outcome": "rash"}).estimate
        return (second.estimate - main.effect.estimate) / main.standard_error

    assert np.mean([further_error(seed) for seed in range(24)]) < 0.25


@known("P20: noise hides the last few who are still at risk")
def test_no_draw_triples_the_interval_where_nearly_all_have_the_event_early():
    def fatal(severity, _, __, draw):
        return 25 * np.exp(0.1 * severity), 1.0, draw / 6

    widths = (width(shapes.study({"only": shapes.hospital(4000, seed, fatal)}).effect) for seed in range(200))
    first = list(islice(widths, 15))
    assert all(each < 2.5 * np.median(first) for each in chain(first, widths))


@known("P25: noise hides whether an arm has any event")
def test_a_hazard_ratio_is_given_wherever_each_arm_has_an_event():
    for seed in range(60):
        sites = hospitals(seed, [2000], risk=0.002)
        struck = sites.pooled("stroke") & (sites.pooled("days_to_stroke") <= HORIZON)
        if len(set(sites.pooled("treated")[struck])) == 2:
            assert sites.run(SURVIVAL).estimate.estimands.hazard_ratio is not None


@known("P6: each sum has its own noise, and they are not reconciled")
def test_two_subgroups_of_the_same_patients_have_one_effect():
    subgroups = {"old": "age > 70", "over_seventy": "age >= 71"}
    found = hospitals(0, [4000]).run(BINARY | {"subgroups": subgroups}).estimate.subgroups
    assert found["old"].estimate == found["over_seventy"].estimate


def test_follow_up_that_ends_a_day_before_the_horizon_still_gives_a_useful_interval():
    sites = hospitals(0, [4000])
    (site,) = sites.columns.values()
    site["stroke"] &= site["days_to_stroke"] < HORIZON
    site["days_to_stroke"] = np.minimum(site["days_to_stroke"], HORIZON - 1)
    assert width(sites.run(SURVIVAL).estimate.effect) < 0.2
