"""Who is at risk of an outcome, and until when, need not be the same for every outcome."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.study.model import StudyError
from tests.worlds.hospitals import Hospitals, errors


def timed(name, day, end):
    return {name: day <= end, f"to_{name}": np.minimum(day, end)}


def study(main, secondary, **follow_up):
    follow_up |= {"time": f"to_{main}", "horizon": 365, "times": {secondary: f"to_{secondary}"}}
    outcomes = {"outcome": main, "outcome_type": "survival", "secondary_outcomes": [secondary]}
    return {"treatment": "treated", "covariates": ["age"], "follow_up": follow_up, **outcomes}


def with_a_registry(clinic_days=300, stroke_days=9000, rows=20_000):
    """Strokes and deaths are followed for years, and bleeds only while a patient attends the clinic."""
    rng = np.random.default_rng(0)
    death, stroke, bleed, clinic = rng.exponential([[1000], [stroke_days], [1000], [clinic_days]], (4, rows))
    site = {"age": rng.normal(size=rows), "treated": rng.random(rows) < 0.5, "died": death < 1500}
    end = death.clip(max=1500)
    site["to_death"] = np.where(site["died"], death, np.nan)
    return site | timed("stroke", stroke, end) | timed("bleed", bleed, np.minimum(end, clinic))


RISK_OF_BLEEDING = (1 - np.exp(-365 / 500)) / 2


def test_a_death_does_not_compete_with_a_secondary_outcome_that_was_no_longer_followed():
    found = Hospitals({"only": with_a_registry()}).run(study("stroke", "bleed", competing="died")).estimate
    assert errors(found.secondary_outcomes["bleed"].arms.control.outcome, RISK_OF_BLEEDING) < 3


def test_a_death_competes_though_two_columns_round_its_time_differently():
    site = with_a_registry(clinic_days=1e9)
    site["to_stroke"] = np.ceil(site["to_stroke"])
    found = Hospitals({"only": site}).run(study("stroke", "bleed", competing="died")).estimate
    assert errors(found.secondary_outcomes["bleed"].arms.control.outcome, RISK_OF_BLEEDING) < 3


@pytest.mark.parametrize("days", [1, 365.25])
def test_a_death_competes_though_a_days_rounding_is_much_of_the_horizon(days):
    """`short_horizon_loses_competing_deaths`, in days and in years."""
    site = with_a_registry(clinic_days=1e9)
    site |= {
        "to_stroke": np.ceil(site["to_stroke"] * 7 / 365) / days,
        "to_bleed": site["to_bleed"] * 7 / 365 / days,
    }
    asked = study("stroke", "bleed", competing="died")
    asked["follow_up"]["horizon"] = 7 / days
    found = Hospitals({"only": site}).run(asked).estimate
    assert abs(found.secondary_outcomes["bleed"].arms.control.outcome.estimate - RISK_OF_BLEEDING) < 0.012


DATED = {"competing": "died", "competing_time": "to_death"}


def test_a_death_does_not_compete_with_a_main_outcome_that_was_no_longer_followed():
    """`later_death_competes_with_main`."""
    sites = Hospitals({"only": with_a_registry()})
    with pytest.raises(StudyError, match=r"'died'.*`competing_time`"):
        _ = sites.run(study("bleed", "stroke", competing="died")).estimate
    found = sites.run(study("bleed", "stroke", **DATED)).estimate
    assert errors(found.arms.control.outcome, RISK_OF_BLEEDING) < 3


def test_nor_with_one_that_was_lost_after_the_main_outcome():
    sites = Hospitals({"only": with_a_registry(stroke_days=100)})
    with pytest.raises(StudyError, match="`competing_time`"):
        _ = sites.run(study("stroke", "bleed", competing="died")).estimate
    found = sites.run(study("stroke", "bleed", **DATED)).estimate
    assert errors(found.secondary_outcomes["bleed"].arms.control.outcome, RISK_OF_BLEEDING) < 3


def test_nor_with_any_outcome_if_all_were_lost_before_it():
    site = with_a_registry()
    site |= {"stroke": site["bleed"], "to_stroke": site["to_bleed"]}
    found = Hospitals({"only": site}).run(study("stroke", "bleed", **DATED)).estimate
    assert errors(found.arms.control.outcome, RISK_OF_BLEEDING) < 3
    assert errors(found.secondary_outcomes["bleed"].arms.control.outcome, RISK_OF_BLEEDING) < 3


def test_follow_up_ends_at_a_dated_death_though_its_column_runs_on():
    site = with_a_registry(clinic_days=1e9)
    filled = site | {"to_bleed": np.where(site["bleed"], site["to_bleed"], 1500)}
    found, right = (
        Hospitals({"only": each}).run(study("bleed", "stroke", **DATED)) for each in (filled, site)
    )
    assert found.estimate.rates.control.person_time == pytest.approx(
        right.estimate.rates.control.person_time, rel=0.02
    )


def test_deaths_with_no_time_are_asked_about():
    site = with_a_registry(rows=2000)
    site["to_death"][::5] = np.nan
    with pytest.raises(StudyError, match="no time in 'to_death'"):
        _ = Hospitals({"only": site}).run(study("bleed", "stroke", **DATED)).estimate


@pytest.mark.parametrize("event", ["stroke", "bleed"])
def test_a_few_events_with_negative_times_are_asked_about(event):
    """`negative_times_hide_events`. They would be censored at time zero."""
    site = with_a_registry(clinic_days=1e9, stroke_days=1000, rows=4000)
    site[f"to_{event}"][np.flatnonzero(site[event])[::20]] *= -1
    sites, asked = Hospitals({"only": site}), study("stroke", "bleed")
    with pytest.raises(StudyError, match=f"negative times in 'to_{event}'"):
        _ = sites.run(asked).estimate
    assert not sites.run(asked | {"cohort": f"to_{event} >= 0"}).non_contributors


def test_negative_times_that_ignore_the_ending_are_not():
    site = with_a_registry(clinic_days=1e9, stroke_days=1000, rows=4000)
    site["to_stroke"][::20] *= -1
    assert not Hospitals({"only": site}).run(study("stroke", "bleed")).non_contributors


def after_earlier_bleeds(sizes, swayed=2.0, seed=0, **changes):
    """Only age drives later bleeds. The old more often bled before the landmark, which sways treatment."""
    rng, sites = np.random.default_rng(seed), {}
    for at, rows in enumerate(sizes):
        age = rng.normal(size=rows)
        bled = rng.random(rows) < expit(1.5 * age - 1.3)
        treated = rng.random(rows) < expit(0.4 * age - 0.7 + swayed * bled)
        bleed = np.where(bled, 5, 30 + rng.exponential(1000 * np.exp(-age)))
        site = {"age": age, "treated": treated, "start": np.where(treated, 10, np.nan)}
        stroke = 30 + rng.exponential(3000, rows)
        sites[f"site_{at}"] = site | timed("stroke", stroke, 400) | timed("bleed", bleed, 400)
    asked = study("stroke", "bleed", landmark=30, treatment_time="start") | changes
    return Hospitals(sites).run(asked).estimate.secondary_outcomes["bleed"]


@pytest.mark.parametrize("estimand", ["ate", "att", "overlap"])
def test_the_arms_stay_balanced_without_those_who_had_a_secondary_outcome_before(estimand):
    found = after_earlier_bleeds([15_000] * 2, estimand=estimand)
    assert errors(found.effect, 0) < 3 and errors(found.hazard_ratio, 1) < 3


@pytest.mark.parametrize(("days", "unit", "is_in"), [(420, 1, True), (150, 1 / 7, False), (150, 24, False)])
def test_a_site_that_follows_its_patients_for_longer_is_not_taken_for_other_units(days, unit, is_in):
    rng, sites = np.random.default_rng(0), {}
    for name, (followed, scale) in zip("abcd", [(150, 1)] * 3 + [(days, unit)], strict=True):
        day = np.where(rng.random(1000) < 0.25, np.ceil(rng.exponential(60, 1000)), 10**6)
        end = rng.integers(followed - 20, followed + 20, 1000)
        sites[name] = {"age": rng.normal(size=1000), "treated": rng.random(1000) < 0.5}
        sites[name] |= timed("stroke", day * scale, end * scale)
    asked = study("stroke", "bleed") | {
        "secondary_outcomes": [],
        "follow_up": {"time": "to_stroke", "horizon": 90},
    }
    assert (not Hospitals(sites).run(asked).non_contributors) == is_in


@pytest.mark.parametrize("of_controls", ["own", "blank", "zero", "end"])
def test_late_starters_do_not_join_an_active_comparator_unasked(of_controls):
    """As in `screen_landmark_swaps_arms`, but in a study that is written out."""
    rng = np.random.default_rng(0)
    treated, start = rng.random(6000) < 0.5, rng.integers(0, 60, 6000)
    stroke = rng.random(6000) < 0.4 - 0.2 * treated
    site = {"age": rng.normal(size=6000), "treated": treated, "stroke": stroke}
    site["to_stroke"] = np.where(stroke, rng.integers(61, 366, 6000), 400)
    theirs = {"own": start, "blank": np.nan, "zero": 0, "end": site["to_stroke"]}[of_controls]
    sites = Hospitals({"only": site | {"start": np.where(treated, start, theirs)}})
    follow_up = {"time": "to_stroke", "horizon": 365, "landmark": 30, "treatment_time": "start"}
    asked = study("stroke", "bleed") | {"secondary_outcomes": [], "follow_up": follow_up}
    if of_controls != "own":
        assert not sites.run(asked).non_contributors
        return
    with pytest.raises(StudyError, match="add start <= 30 to the cohort"):
        _ = sites.run(asked).estimate
    assert errors(sites.run(asked | {"cohort": "start <= 30"}).estimate.effect, -0.2) < 3


@pytest.mark.parametrize("key", ["stop", "switch"])
def test_zero_for_a_treatment_that_never_ended_is_asked_about(key):
    site = with_a_registry(clinic_days=1e9, stroke_days=1000, rows=4000)
    ended = np.ceil(np.random.default_rng(0).exponential(900, 4000))
    asked = study("stroke", "bleed", on_treatment={key: "to_end"})

    def run(never, at_once=False):
        times = np.where(at_once, 0.0, np.where(ended < site["to_stroke"], ended, never))
        return Hospitals({"only": site | {"to_end": times}}).run(asked).estimate

    with pytest.raises(StudyError, match="end at time 0 in 'to_end'"):
        run(0.0)
    assert run(np.nan, at_once=np.arange(4000) % 3 == 0).effect and run(ended).effect
