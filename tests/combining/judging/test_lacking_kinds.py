"""A lacking covariate that matters only for some patients, only for who is recorded, or hardly at all."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.study.memory import MemoryTable
from tests.combining.judging.test_lacking import set_aside
from tests.worlds.follow_up import HORIZON, SURVIVAL
from tests.worlds.wards import BINARY, covers, entry, run

LABS = ["albumin", "lactate", "inr", "troponin", "bnp", "hba1c"]


def with_sepsis(seed, rows, share, *, records=True):
    """Lactate confounds in sepsis alone. The treatment lowers every risk by 0.05."""
    random = np.random.default_rng(seed)
    age, lactate = random.normal(size=(2, rows))
    sepsis = random.random(rows) < share
    treated = random.random(rows) < expit(0.5 * age + 1.2 * lactate * sepsis)
    risk = 0.1 + 0.2 * expit(age) + 0.6 * sepsis * expit(2 * lactate) - 0.05 * treated
    columns = {"age": age, "sepsis": sepsis * 1.0, "treated": treated * 1.0}
    return columns | {"died": (random.random(rows) < risk) * 1.0} | ({"lactate": lactate} if records else {})


def sepsis_study(sites, **changes):
    return run(sites, **BINARY, covariates=["age", "sepsis", "lactate"], features=None, **changes)


def test_a_site_with_more_of_the_patients_in_whom_it_matters_is_allowed_for_or_set_aside():
    sites = {f"site_{at}": with_sepsis(at, 40_000, 0.05) for at in range(4)}
    sites |= {
        "small": with_sepsis(8, 4000, 0.4, records=False),
        "big": with_sepsis(9, 40_000, 0.4, records=False),
    }
    estimate = sepsis_study(sites).estimate
    assert covers(estimate.effect, -0.05) and "big" in set_aside(estimate)
    assert "small" in set_aside(estimate) or covers(entry(estimate, "small").own, -0.05)


def test_a_subgroup_and_a_profile_allow_for_carrying_all_of_the_bias():
    sites = {f"site_{at}": with_sepsis(at, 100_000, 0.04, records=at > 0) for at in range(4)}
    finished = sepsis_study(sites, subgroups={"septic": "sepsis = 1"}, modifiers=["sepsis"])
    assert entry(finished.estimate, "site_0").summary and covers(finished.estimate.subgroups["septic"], -0.05)
    assert covers(finished.predict(MemoryTable.of({"sepsis": np.ones(1)}))[0], -0.05)
    assert finished.estimate.effect.high - finished.estimate.effect.low < 0.012


@pytest.mark.parametrize("proxies", [False, True], ids=["who is recorded", "both proxies"])
def test_a_covariate_that_plays_no_part_in_treatment_can_still_bias(proxies):
    def hospital(seed):
        random, rows = np.random.default_rng(seed), 20_000
        age, frailty, grip, gait, error = random.normal(size=(5, rows))
        dementia, frailty = (random.random(rows) < 0.3) * 1.0, frailty * proxies
        treated = (random.random(rows) < expit(0.5 * age + 0.7 * frailty)) * 1.0
        days = age + frailty + (0.4 if proxies else 1 - 2 * dementia) * treated + error
        days[random.random(rows) < (0.05 + 0.6 * dementia) * (not proxies)] = np.nan
        signs = {"grip": frailty + 1.5 * dementia + grip, "gait": frailty + 1.5 * dementia + gait}
        return (
            {"age": age, "treated": treated, "days": days}
            | signs
            | ({"dementia": dementia} if seed > 1 else {})
        )

    more = {"proxies": {"treatment": ["grip"], "outcome": ["gait"]}} if proxies else {}
    sites = {f"site_{at}": hospital(at) for at in range(5)}
    estimate = run(sites, covariates=["age", "dementia"], features=None, **more).estimate
    assert covers(estimate.effect, 0.4) and set_aside(estimate) == ["site_0", "site_1"]


@pytest.mark.parametrize("seed", range(3))
def test_no_site_is_set_aside_over_labs_that_it_never_orders_and_that_confound_little(seed):
    def hospital(rows):
        age, illness, error = random.normal(size=(3, rows))
        columns = {"age": age}
        for lab in LABS:
            ordered = (random.random(rows) < expit(illness - 0.5)) & (random.random() > 0.2)
            columns[lab] = np.where(ordered, random.lognormal(0.3 * illness, 0.5), np.nan)
        severity = 0.8 * age + 0.5 * np.log(np.nan_to_num(columns["lactate"], nan=1.0))
        treated = (random.random(rows) < expit(0.7 * severity)) * 1.0
        return columns | {
            "treated": treated,
            "days": np.exp(8.5 + 0.4 * severity + 1.1 * error) - 400 * treated,
        }

    random = np.random.default_rng(seed)
    sites = {f"site_{at}": hospital(int(rows)) for at, rows in enumerate(np.geomspace(20_000, 600, 16))}
    estimate = run(sites, covariates=["age", *LABS], features=None).estimate
    assert not set_aside(estimate) and covers(estimate.effect, -400)
    assert estimate.effect.high - estimate.effect.low < 8 * estimate.standard_error


@pytest.mark.parametrize("seed", [2, 9, 13])
def test_sites_at_which_truly_nobody_has_a_flag_are_not_set_aside_by_chance(seed):
    random, rows, sites = np.random.default_rng(seed), 20_000, {}
    for at in range(6):
        age = random.normal(65, 12, rows).round()
        old, transplant = (age - 65) / 12, 1.0 * (random.random(rows) < 0.15 * (at < 3))
        treated = 1.0 * (random.random(rows) < expit(0.5 * old + 1.5 * transplant))
        died = 1.0 * (random.random(rows) < expit(0.7 * old + 1.4 * transplant - 0.5 * treated - 1.5))
        sites[f"s{at}"] = {"treated": treated, "died": died, "age": age, "transplant": transplant}
    assert not set_aside(run(sites, **BINARY, covariates=["age", "transplant"], features=None).estimate)


CANCER = {"commoner": ((0.01, 0.2), (-1.6, -1.6)), "riskier": ((0.15, 0.15), (-5.5, -1.5))}
STAYS_IN = {"commoner": (48, 18), "riskier": (12, 6)}  # the draws, and the fewest with the site in


def with_cancer(kind, seed):
    """The sites, of which the last lacks the flag, and each one's patients' true effects."""
    shares, bases = CANCER[kind]
    random, sites, truths = np.random.default_rng(seed), {}, []
    for at, rows in enumerate((30_000, 30_000, 30_000, 20_000)):
        lacks = at == 3
        age, cancer = random.normal(size=rows), 1.0 * (random.random(rows) < shares[lacks])
        treated = 1.0 * (random.random(rows) < expit(0.5 * age + 1.5 * cancer - 0.3))
        odds = bases[lacks] + 0.5 * age + 1.5 * cancer
        died = 1.0 * (random.random(rows) < expit(odds - 0.1 * treated))
        sites[f"s{at}"] = {"treated": treated, "died": died, "age": age} | (
            {} if lacks else {"cancer": cancer}
        )
        truths.append(expit(odds - 0.1) - expit(odds))
    return sites, truths


@pytest.fixture(scope="module", params=CANCER)
def lacking_cancer(request):
    sites, truths = with_cancer(request.param, 0)
    study = BINARY | {"covariates": ["age", "cancer"], "features": None}
    draws, _ = STAYS_IN[request.param]
    return request.param, truths, [run(sites, **study, seed=seed).estimate for seed in range(draws)]


def test_a_site_at_which_a_lacking_flag_confounds_far_more_often_stays_in(lacking_cancer):
    """Where the flag is commoner, it does in half of the draws."""
    kind, _, estimates = lacking_cancer
    assert sum(not set_aside(estimate) for estimate in estimates) >= STAYS_IN[kind][1]


def test_a_site_at_which_a_lacking_flag_confounds_far_more_is_allowed_for(lacking_cancer):
    _, truths, estimates = lacking_cancer
    for estimate in estimates:
        site = entry(estimate, "s3")
        is_kept = site.own is not None
        assert covers(site.own, truths[3].mean()) if is_kept else "cancer" in site.reason
        assert covers(estimate.effect, np.concatenate(truths[: 3 + is_kept]).mean())
        assert is_kept or covers(estimate.whole_network, np.concatenate(truths).mean())


def test_the_whole_networks_range_allows_for_a_far_riskier_site_that_is_set_aside():
    for seed in range(60):
        sites, truths = with_cancer("riskier", seed)
        estimate = run(sites, **BINARY, covariates=["age", "cancer"], features=None).estimate
        is_kept = entry(estimate, "s3").own is not None
        assert is_kept or covers(estimate.whole_network, np.concatenate(truths).mean())


@pytest.fixture(scope="module")
def competing():
    random, rows, sites = np.random.default_rng(0), 12_000, {}
    for at in range(4):
        age, cancer = random.normal(size=rows), 1.0 * (random.random(rows) < 0.25)
        treated = 1.0 * (random.random(rows) < expit(0.5 * age + 1.2 * cancer - 0.3))
        rates = np.exp([0.4 * age + 0.3 * cancer - 1.2, 0.5 * age + 2 * cancer - 2.3, np.full(rows, -1.5)])
        times = HORIZON * random.standard_exponential((3, rows)) / rates
        ends = {
            "time": times.min(0),
            "readmitted": 1.0 * (times.argmin(0) == 0),
            "died": 1.0 * (times.argmin(0) == 1),
        }
        sites[f"s{at}"] = {"treated": treated, "age": age} | ends | ({"cancer": cancer} if at > 1 else {})
    return run(sites, **SURVIVAL, covariates=["age", "cancer"], features=None).estimate


def test_the_restricted_mean_allows_for_a_covariate_that_confounds_only_the_competing_event(competing):
    assert not set_aside(competing) and covers(competing.survival.restricted_mean, 0)


def test_the_restricted_mean_is_corrected_for_that_covariate(competing):
    assert abs(competing.survival.restricted_mean.estimate) < 1.2
