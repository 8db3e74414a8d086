"""Each outcome has its own confounding control, model of loss and check of overlap."""

import numpy as np
import pytest
from scipy.special import expit

from tests.worlds.histories import BLEED, STROKE, Patients, estimate_of, study
from tests.worlds.hospitals import errors, width


def hospitals(make, patients, seed=0, sites=2):
    rng = np.random.default_rng(seed)
    return [make(Patients(rng, patients)) for _ in range(sites)]


def prescribed_otherwise(made):
    """Half have bled before. Other codes, and age the other way round, sway their drug and their strokes."""
    has_bled, illness, others = made.chance(0.5), made.score(210, 20), made.score(240, 20)
    age = (made.age - 65) / 30
    swaying = np.where(has_bled, others - age, illness + age)
    made.start(made.chance(expit(0.7 * swaying)))
    made.add(BLEED, made.days(-700, -400), has_bled)
    made.add(BLEED, made.days(1, 100), made.chance(expit(illness + age - 1)))
    made.add(STROKE, made.days(1, 100), made.chance(expit(swaying - 1)))
    return made


def test_those_with_a_prior_outcome_confound_neither_it_nor_the_others(tmp_path):
    """`negative_control_confounds_the_main_outcome`."""
    found = estimate_of(study("bleed", "stroke"), hospitals(prescribed_otherwise, 12_000), tmp_path)
    assert abs(found.effect.estimate) < 0.025
    assert abs(found.secondary_outcomes["stroke"].effect.estimate) < 0.02


def test_nor_do_those_with_a_prior_secondary_outcome_confound_that(tmp_path):
    found = estimate_of(study("stroke", "bleed"), hospitals(prescribed_otherwise, 12_000), tmp_path)
    assert abs(found.secondary_outcomes["bleed"].effect.estimate) < 0.03


def bleeding_early(made):
    """By lot. The new drug makes the old and the ill bleed early, and they then have more strokes."""
    treated, frailty = made.chance(0.5), made.score(210) / 2 + (made.age - 65) / 20
    bleeds = made.chance(np.where(treated, expit(1.5 * frailty - 1.5), 0.02))
    made.start(treated)
    made.add(BLEED, made.days(1, 60), bleeds)
    made.add(BLEED, made.days(90, 365), made.chance(expit(frailty - 1.5)))
    made.add(STROKE, made.days(90, 365), made.chance(np.where(bleeds, 0.4, 0.1)))
    made.effect = 0.3 * (expit(1.5 * frailty - 1.5).mean() - 0.02)
    return made


@pytest.mark.parametrize("design", [{}, {"matching": {"ratio": 1}}])
def test_no_outcome_is_adjusted_for_what_came_between_day_0_and_the_landmark(tmp_path, design):
    """`landmark_adjusts_for_an_early_effect`. The main outcome loses the frailest of the treated."""
    made = hospitals(bleeding_early, 8000)
    found = estimate_of(study("bleed", "stroke", horizon=365, landmark_days=89) | design, made, tmp_path)
    assert errors(found.secondary_outcomes["stroke"].effect, made[0].effect) < 3
    assert width(found.secondary_outcomes["stroke"].effect) < 0.04
    assert errors(found.effect, 0) < 3 and errors(found.estimands.hazard_ratio, 1) < 3
    assert {"balance", "history_balance"} <= {
        each.name for each in found.diagnostics if each.verdict == "pass"
    }


def stopping_late(early):
    def make(made):
        """By lot. Nearly all bleed by day 55, and the ill later stop the new drug. Some stop early by lot."""
        treated, illness = made.chance(0.5), 0.7 * (made.score(210) - made.score(230))
        last = np.where(made.chance(np.where(treated, expit(1.2 * illness), 0.05)), made.days(60, 120), 500)
        made.start(treated, np.where(made.chance(early), made.days(1, 10), last))
        made.add(BLEED, made.days(20, 55), made.chance(0.99))
        made.add(STROKE, made.days(1, 365), made.chance(expit(illness - 1)))
        return made

    return make


@pytest.mark.parametrize("early", [0.0, 0.25])
def test_loss_after_the_main_outcome_is_weighted_for_by_the_history(tmp_path, early):
    """`early_main_outcome_hides_later_loss`."""
    document = study("bleed", "stroke", horizon=365, on_treatment={"gap_days": 0})
    found = estimate_of(document, hospitals(stopping_late(early), 10_000), tmp_path)
    assert abs(found.secondary_outcomes["stroke"].effect.estimate) < 0.03


def barred_by_a_bleed(made):
    has_bled = made.chance(0.15)
    made.start(made.chance(0.5) & ~has_bled)
    made.add(BLEED, made.days(-360, -10), has_bled)
    made.add(BLEED, made.days(1, 100), made.chance(0.1))
    made.add(STROKE, made.days(1, 100), made.chance(np.where(has_bled, 0.4, 0.1)))
    return made


def test_a_secondary_outcome_allows_for_its_own_lack_of_overlap(tmp_path):
    """`secondary_outcome_hides_no_overlap`. The drug might double the strokes of those who never get it."""
    found = estimate_of(study("bleed", "stroke"), hospitals(barred_by_a_bleed, 4000), tmp_path)
    assert found.secondary_outcomes["stroke"].effect.high > 0.06 and width(found.effect) < 0.04
    assert any("Overlap fails" in each for each in found.warnings)


def test_and_for_no_lack_among_patients_who_are_not_at_risk_of_it(tmp_path):
    found = estimate_of(study("stroke", "bleed"), hospitals(barred_by_a_bleed, 4000), tmp_path)
    assert width(found.effect) > 0.2 and width(found.secondary_outcomes["bleed"].effect) < 0.05
