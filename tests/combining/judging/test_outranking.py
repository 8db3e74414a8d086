"""Sites that lack a covariate have no vote against one that adjusts for it, however many they are."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.messages.learner.models import SharedModels
from tests.combining.judging.test_lacking import hospital as confounded_hospital
from tests.combining.judging.test_lacking import network, set_aside, study
from tests.combining.judging.test_site_apart import apart
from tests.worlds.wards import BINARY, check, covers, entry, run

ROWS = 15_000


def hospital(seed, *, has_lactate, is_u_shaped=False):
    """Lactate confounds, and the treatment does nothing."""
    random = np.random.default_rng([7, seed])
    age, shock = random.normal(size=(2, ROWS))
    ill = 0.7 * (np.minimum(shock * shock, 5) - 1) if is_u_shaped else shock
    diabetes = 1.0 * (random.random(ROWS) < 0.3)
    return {
        "age": np.rint(65 + 11 * age),
        "diabetes": diabetes,
        "treated": 1.0 * (random.random(ROWS) < expit(0.9 * ill + 0.3 * diabetes - 0.3)),
        "died": 1.0 * (random.random(ROWS) < expit(0.7 * ill + 0.2 * age - 1.5)),
    } | ({"lactate": np.exp(0.35 * shock).round(2)} if has_lactate else {})


@pytest.mark.parametrize(
    ("late", "is_u_shaped"), [([], False), (["site_0"], False), ([], True)], ids=["plain", "late", "U-shaped"]
)
def test_the_headline_follows_the_one_site_of_ten_that_has_a_confounder(late, is_u_shaped):
    sites = {f"site_{at}": hospital(at, has_lactate=at == 0, is_u_shaped=is_u_shaped) for at in range(10)}
    done = run(sites, {"late": late}, **BINARY, covariates=["age", "lactate", "diabetes"])
    assert SharedModels.of(done.request).rows == pytest.approx((10 - len(late)) * ROWS, rel=0.01)
    assert entry(done.estimate, "site_0").status == "included"
    assert set_aside(done.estimate) == list(sites)[1:] and covers(done.estimate.effect, 0.0)


@pytest.mark.parametrize("lacking", [2, 5])
def test_sites_that_record_a_confounder_for_an_eighth_of_their_patients_lack_it_too(lacking):
    """The estimate is that of the other sites, which by chance is itself two standard errors off."""
    sites = {f"site_{at}": hospital(at, has_lactate=True) for at in range(6)}
    study = BINARY | {"covariates": ["age", "lactate", "diabetes"]}
    others = run(dict([*sites.items()][lacking:]), **study).estimate
    for columns in [*sites.values()][:lacking]:
        columns["lactate"][np.arange(ROWS) % 8 > 0] = np.nan
    found = run(sites, **study).estimate
    assert set_aside(found) == [*sites][:lacking]
    assert found.effect.estimate == pytest.approx(others.effect.estimate, abs=others.standard_error)


def with_a_swapped_site(lacking):
    """The last site's arms are swapped. Sodium, which the first few lack, is noise."""
    sites = network([["sodium"]] * lacking, rows=4000)
    for at, columns in enumerate(sites.values()):
        columns["died"] *= np.random.default_rng([at, 2]).random(4000) > 0.4 * columns["treated"]
    truth = study(sites).estimate.effect.estimate
    sites["site_7"]["treated"] = 1 - sites["site_7"]["treated"]
    return study(sites).estimate, truth


def test_the_interval_spans_both_sides_if_the_odd_site_alone_has_a_covariate_that_seems_harmless():
    estimate, truth = with_a_swapped_site(lacking=7)
    assert {site.status for site in estimate.sites} == {"included"} and apart(estimate) == ["site_7"]
    assert covers(estimate.effect, truth) and covers(estimate.effect, entry(estimate, "site_7").own.estimate)


def test_a_site_is_still_outvoted_if_others_with_its_covariates_side_with_the_rest():
    estimate, truth = with_a_swapped_site(lacking=5)
    assert entry(estimate, "site_7").status == "discordant" and covers(estimate.consensus, truth)


def test_sites_that_stop_short_do_not_outvote_the_one_that_sees_a_delayed_effect():
    sites = {}
    for at in range(8):
        random = np.random.default_rng([8, at])
        age = random.normal(size=ROWS)
        treated = random.random(ROWS) < expit(0.4 * age)
        day = random.exponential(730 * np.exp(-0.3 * age))
        day += 1.5 * treated * np.maximum(day - 120, 0)
        last = random.uniform(40, 120, ROWS) if at else np.full(ROWS, 400.0)
        ends = {"time": np.minimum(day, last), "died": 1.0 * (day <= last)}
        sites[f"site_{at}"] = {"age": age, "treated": 1.0 * treated} | ends
    asked = {"outcome": "died", "outcome_type": "survival", "follow_up": {"time": "time", "horizon": 365}}
    estimate = run(sites, covariates=["age"], **asked).estimate
    assert entry(estimate, "site_0").status == "included" and covers(estimate.effect, -0.135)


def test_sites_are_not_set_aside_for_a_gap_against_the_bias_that_their_lack_could_cause():
    sites = network([["creatinine", "urea"]] * 2, count=6)
    for at in range(2):
        blind = confounded_hospital(50 + at, treats_by=None)
        blind["died"] *= np.random.default_rng([at, 3]).random(8000) > 0.3 * blind["treated"]
        sites[f"site_{at}"] = {name: blind[name] for name in sites[f"site_{at}"]}
    assert not set_aside(study(sites).estimate)


def differing(effects, blind):
    """The first few sites never order creatinine. The effects are log odds ratios."""
    sites = {}
    for at, effect in enumerate(effects):
        own = confounded_hospital(at, 12_000, treats_by=None if at < blind else "creatinine")
        risk = expit(0.8 * np.log(own["creatinine"]) / 0.35 - 1 + effect * own["treated"])
        own["died"] = 1.0 * (np.random.default_rng([at, 4]).random(12_000) < risk)
        sites[f"site_{at}"] = {name: own[name] for name in own if at >= blind or name != "creatinine"}
    return study(sites, covariates=["age", "creatinine"]).estimate


def test_sites_are_not_set_aside_for_a_gap_that_the_spread_between_sites_may_give():
    assert not set_aside(differing((-0.08, -0.28, -0.9, -0.7, -0.55, -0.45, -0.3, -0.1), blind=2))


def test_no_estimate_is_corrected_for_a_bias_that_the_gap_does_not_show():
    found = differing((-0.2, -0.5, -0.9, -0.7, -0.55, -0.45, -0.3, -0.1), blind=2)
    assert "is moved by 0," in check(found, "lacking_columns").sentence
