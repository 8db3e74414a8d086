"""Outcomes that are known to be biased. The drugs do nothing. See docs/known-issues.md."""

import numpy as np
import pytest
from scipy.special import expit

from benchmarks.accuracy.designs import tables
from tests.data.omop.test_outcomes_apart import hospitals
from tests.designs import test_early_in_grace as grace
from tests.designs import test_followed_measures as measured
from tests.worlds.histories import BLEED, NEVER, STROKE, estimate_of, study
from tests.worlds.wards import known

AFTER_BLEEDS = study("stroke", "bleed")
IN_GRACE = grace.TIMED | {"concepts": grace.TIMED["concepts"] | {"bleed": [BLEED]}}


def prescribed_against(made, has_entry):
    """Half have bled before. Other codes favour the drug in them, and the illness counts against it."""
    has_bled, illness, others = made.chance(0.5), made.score(210, 20), made.score(240, 20)
    treated = made.chance(expit(np.where(has_bled, others - illness, illness)))
    if has_entry:
        made.add(tables.ADMISSION, 0, True, 6)
        made.add(tables.TARGET, start := made.days(0, grace.GRACE), treated, start)
    else:
        made.start(treated)
    made.add(BLEED, made.days(-700, -400), has_bled)
    made.add(BLEED, made.days(3, 30), made.chance(expit(3 * illness)))
    made.add(STROKE, made.days(3, 30), made.chance(0.2))
    return made


@known("W140: the score is refitted without its prior cases only by large sites, and only for weights")
@pytest.mark.parametrize(
    ("document", "sites", "patients"),
    [(AFTER_BLEEDS, 8, 1000), (AFTER_BLEEDS | {"matching": {"ratio": 1}}, 2, 8000), (IN_GRACE, 2, 8000)],
    ids=["small hospitals", "matching", "grace period"],
)
def test_a_secondary_outcomes_prior_cases_confound_it_in_no_design(tmp_path, document, sites, patients):
    made = hospitals(lambda each: prescribed_against(each, "entry" in document), patients, sites=sites)
    effect = estimate_of(document, made, tmp_path).secondary_outcomes["bleed"].effect
    assert abs(effect.estimate) < 0.03


@known("W141: a count takes the weight of the last day of the grace period")
def test_a_count_is_not_lowered_by_the_starts_that_its_first_record_prevents(tmp_path):
    document = grace.STUDY | {"outcome": "bleeds", "outcome_type": "continuous", "outcome_bounds": [0, 2]}
    document["measures"] = {"bleeds": {"concepts": "bleed", "days": [1, 30], "take": "count"}}
    document["entry"] = document["entry"] | {"excluded_covariates": ["bleed"]}
    rng = np.random.default_rng(0)
    made = [grace.hospital(rng, barred_after=0, risk=0.3, count=4000) for _ in "ab"]
    effect = estimate_of(document, made, tmp_path).effect
    assert effect.low < 0.02 and effect.high > -0.02


def stopping_after_a_bleed(made):
    """Three quarters stop the new drug ten days after one."""
    treated, bleed = made.chance(0.5), np.where(made.chance(0.1), made.days(1, 120), NEVER)
    made.start(treated, np.where(treated & made.chance(0.75), bleed + 10, NEVER))
    made.add(BLEED, bleed)
    return made


@known("W142: each site must see for itself that a record sways loss")
def test_tiny_sites_count_the_records_that_end_a_treatment(tmp_path):
    document = measured.study("bleeds") | {"outcome_bounds": [0, 2]}
    effect = estimate_of(document, hospitals(stopping_after_a_bleed, 80, sites=20), tmp_path).effect
    assert effect.low < 0 < effect.high
