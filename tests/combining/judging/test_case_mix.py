"""Effects that are alike as ratios, among patients whose risks differ."""

import numpy as np
import pytest
from scipy.special import expit

from tests.combining.judging.test_site_apart import apart
from tests.worlds.wards import BINARY, covers, entry, joined, run


def hospital(at, rows, *, sicker=0.0, miscounted=0.0):
    """One odds ratio. `miscounted` raises the risk with no change in the patients."""
    random = np.random.default_rng([3, at])
    score = random.normal(sicker, 1, rows)
    treated, logit = random.random(rows) < expit(0.3 * score), 0.9 * score - 3.3 + miscounted
    columns = {"score": score, "treated": 1.0 * treated, "effect": expit(logit - 0.5) - expit(logit)}
    return columns | {"died": 1.0 * (random.random(rows) < expit(logit - 0.5 * treated))}


def with_first(**changes):
    sites = {f"site_{at}": hospital(at, 15_000) for at in range(1, 10)}
    return {"site_0": hospital(0, 60_000, **changes)} | sites


def test_a_site_with_sicker_patients_is_not_discordant():
    sites = with_first(sicker=2.4)
    estimate = run(sites, **BINARY, covariates=["score"]).estimate
    assert entry(estimate, "site_0").status == "included"
    assert estimate.effect.estimate == pytest.approx(joined(sites)["effect"].mean(), abs=0.005)


def is_doubted(estimate, **truly):
    """Whether the first site is named, and the interval holds the effect that sound counts would give."""
    is_named = entry(estimate, "site_0").status == "discordant" or apart(estimate) == ["site_0"]
    first, others = (hospital(0, 100_000, **each)["effect"].mean() for each in (truly, {}))
    share = entry(estimate, "site_0").rows / estimate.rows
    effect, truth = estimate.effect, others + share * (first - others)
    assert effect.high - effect.low < abs(effect.estimate - truth) + 0.01
    # The estimate is no further off than the site's share of its own error puts it.
    assert abs(effect.estimate - truth) < share * abs(entry(estimate, "site_0").own.estimate - first) + 0.002
    return is_named and covers(effect, truth)


def test_six_times_the_risk_among_like_patients_is_doubted():
    assert is_doubted(run(with_first(miscounted=2.2), **BINARY, covariates=["score"]).estimate)


@pytest.mark.parametrize("miscounted", [-1.5, 2.2])
def test_a_difference_that_does_not_bear_on_the_risk_is_no_excuse(miscounted):
    sites = {f"site_{at}": hospital(at, 100_000, miscounted=miscounted * (at == 0)) for at in range(6)}
    for at, site in enumerate(sites.values()):
        site["insured"] = 1.0 * (np.arange(100_000) % 10 < (2 if at else 8))
    assert is_doubted(run(sites, **BINARY, covariates=["score", "insured"]).estimate)


def test_a_site_with_more_patients_who_have_both_flags_is_not_discordant():
    def site(at, rows, share):
        random = np.random.default_rng([4, at])
        first, second, treated = 1.0 * (random.random((3, rows)) < [[share], [share], [0.5]])
        days = first * second * treated + random.normal(size=rows)
        return {"first": first, "second": second, "treated": treated, "days": days}

    sites = {f"site_{at}": site(at, 8000, 0.2 if at else 0.8) for at in range(10)}
    estimate = run(sites, covariates=["first", "second"], modifiers=["first", "second"]).estimate
    assert entry(estimate, "site_0").status == "included"


def test_calibration_is_right_when_the_controls_have_the_outcomes_bias():
    random, rows = np.random.default_rng(0), 200_000
    age, frail = random.normal(size=rows), random.random(rows) < 0.5
    treated = random.random(rows) < expit(0.5 * age + 2 * frail - 1)
    controls = {f"control_{at}": 1.0 * (random.random(rows) < 0.1 * (1 + 2 * frail)) for at in range(6)}
    died = random.random(rows) < 0.15 * (1 + 2 * frail) * (1 - 0.4 * treated)
    site = {"age": age, "treated": 1.0 * treated, "died": 1.0 * died} | controls
    estimate = run({"site_0": site}, **BINARY, covariates=["age"], negative_controls=[*controls]).estimate
    calibrated = estimate.sensitivity.calibrated
    assert covers(calibrated, -0.12) and covers(estimate.effect, -0.12)
    assert calibrated.high - calibrated.low < 0.02


@pytest.mark.parametrize(("sicker", "miscounted"), [(1.2, -2.6), (-1.2, 2.6)])
def test_sicker_patients_do_not_excuse_a_lower_risk_nor_healthier_a_higher(sicker, miscounted):
    sites = {f"site_{at}": hospital(at, 100_000) for at in range(1, 6)}
    sites["site_0"] = hospital(0, 100_000, sicker=sicker, miscounted=miscounted)
    assert is_doubted(run(sites, **BINARY, covariates=["score"]).estimate, sicker=sicker)


@pytest.mark.parametrize("fault", ["swapped arms", "a shifted arm"])
def test_a_modifier_in_other_units_does_not_excuse_a_fault(fault):
    sites = {}
    for at in range(6):
        random = np.random.default_rng([5, at])
        lab, treated = random.lognormal(0, 0.35, 4000), 1.0 * (random.random(4000) < 0.5)
        days = treated * (0.5 + np.log(lab) * (1.5 if fault == "swapped arms" else 0.2))
        sites[f"site_{at}"] = {"lab": lab, "treated": treated, "days": days + random.normal(size=4000)}
    odd = sites["site_0"]
    odd["lab"] *= 88.4
    if fault == "swapped arms":
        odd["treated"] = 1 - odd["treated"]
    else:
        odd["days"] += odd["treated"]
    estimate = run(sites, covariates=["lab"], modifiers=["lab"]).estimate
    assert entry(estimate, "site_0").status == "discordant" and covers(estimate.effect, 0.5)


@pytest.mark.parametrize("scale", [1, 88.4])
def test_a_shifted_arm_is_not_excused_by_a_strong_modifier(scale):
    sites = {}
    for at in range(6):
        random = np.random.default_rng([5, at])
        lab, treated = random.lognormal(0, 0.35, 4000), 1.0 * (random.random(4000) < 0.5)
        days = treated * (0.5 + 1.5 * np.log(lab) + 0.8 * (at == 0)) + random.normal(size=4000)
        sites[f"site_{at}"] = {"lab": lab * (1 if at else scale), "treated": treated, "days": days}
    estimate = run(sites, covariates=["lab"], modifiers=["lab"]).estimate
    assert entry(estimate, "site_0").status == "discordant" or covers(estimate.effect, 0.5)


def test_every_effect_allows_for_a_gap_that_only_a_modifiers_scale_excuses():
    sites = {}
    for at in range(6):
        random = np.random.default_rng([6, at])
        lab, treated = random.lognormal(0, 0.35, 8000), 1.0 * (random.random(8000) < 0.5)
        male = np.arange(8000) % 2.0
        days = treated * (0.5 + 1.5 * np.log(lab) + 1.6 * male * (at == 0)) + random.normal(size=8000)
        sites[f"site_{at}"] = {
            "lab": lab * (1 if at else 88.4),
            "male": male,
            "treated": treated,
            "days": days,
        }
    found = run(sites, covariates=["lab", "male"], modifiers=["lab"], subgroups={"men": "male = 1"}).estimate
    assert found.effect.estimate == pytest.approx(found.face_value.estimate)
    assert found.effect.high == pytest.approx(found.face_value.high, abs=0.002)
    others = found.estimands.treated, found.estimands.overlap, found.estimands.equal_hospitals
    assert all(covers(each, 0.5) for each in (found.effect, found.subgroups["men"], *others))
    assert covers(found.contrasts[0].difference, 0) and covers(found.arms.treated.outcome, 0.5)
    assert any("'lab' at 'site_0'" in warning for warning in found.warnings)


def test_the_interval_covers_when_a_miscounting_site_has_sicker_patients():
    sites = {f"site_{at}": hospital(at, 100_000) for at in range(1, 6)}
    sites["site_0"] = hospital(0, 100_000, sicker=1.6, miscounted=-3.0)
    truth = np.mean([hospital(at, 100_000, sicker=1.6 * (at == 0))["effect"] for at in range(6)])
    assert covers(run(sites, **BINARY, covariates=["score"]).estimate.effect, truth)


def test_every_effect_allows_for_a_replaced_sites_sicker_patients():
    sites = {f"site_{at}": hospital(at, 100_000, sicker=1.6 * (at == 0)) for at in range(6)}
    for site in sites.values():
        site["male"] = np.arange(100_000) % 2
    rows = joined(sites)
    sites["site_0"]["treated"] = 1 - sites["site_0"]["treated"]
    study = {"covariates": ["score", "male"], "modifiers": ["male"], "subgroups": {"men": "male = 1"}}
    found, truth = run(sites, **BINARY, **study).estimate, rows["effect"].mean()
    effects = [found.subgroups["men"], found.estimands.equal_hospitals]
    assert all(covers(each, truth) for each in [*effects, *(p.effect for p in found.modifiers["male"])])
    assert covers(found.estimands.treated, rows["effect"][rows["treated"] == 1].mean())


@pytest.mark.parametrize(("sicker", "widest"), [(1.6, 0.35), (0.0, 0.12)])
def test_a_replaced_sites_costs_may_fall_by_the_same_share_as_elsewhere(sicker, widest):
    sites = {f"site_{at}": hospital(at, 30_000, sicker=sicker * (at == 0)) for at in range(6)}
    for at, site in enumerate(sites.values()):
        mean, luck = np.exp(0.4 * site["score"]), np.random.default_rng(at).gamma(4, 0.25, 30_000)
        site |= {"days": mean * (1 - site["treated"] / 4) * luck, "effect": -mean / 4}
    sites["site_0"]["treated"] = 1 - sites["site_0"]["treated"]
    estimate = run(sites, covariates=["score"]).estimate
    found = estimate.effect
    assert entry(estimate, "site_0").status == "discordant"
    assert covers(found, joined(sites)["effect"].mean()) and found.high - found.low < widest


@pytest.mark.parametrize("kind", ["skewed", "blanks", "category"])
def test_sicker_patients_are_excused_by_a_covariate_of_any_kind(kind):
    sites = with_first(sicker=2.0)
    for site in sites.values():
        score = site["score"]
        if kind == "category":
            site["score"] = np.array(list("gfedcba"), object)[np.clip(np.rint(score) + 2, 0, 6).astype(int)]
        elif kind == "blanks":
            site["score"] = np.where(np.arange(len(score)) % 20, -score, np.nan)
        else:
            site["score"] = np.exp(0.6 * score)
    assert entry(run(sites, **BINARY, covariates=["score"]).estimate, "site_0").status == "included"


def test_a_change_score_is_not_carried_over_as_a_ratio():
    sites = {f"site_{at}": hospital(at, 30_000, sicker=1.6 * (at == 0)) for at in range(6)}
    for at, site in enumerate(sites.values()):
        luck = np.random.default_rng(at).normal(0, 1, 30_000)
        site["days"] = luck - 0.1 - 0.4 * site["score"] + (0.2 if at == 0 else -0.2) * site["treated"]
    estimate = run(sites, covariates=["score"]).estimate
    assert entry(estimate, "site_0").status == "discordant" and estimate.effect.low > -0.26
