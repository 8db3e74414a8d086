"""The hazards of a survival study, where the sicker and the treated are lost sooner."""

import numpy as np
import pytest

from fedeffect.exact.features import FULL_SCALE
from fedeffect.learner.site.own_effects import OwnColumns, Regression, newton
from fedeffect.learner.site.site_fit import fit_site
from fedeffect.local.inprocess import run_study
from fedeffect.messages.learner.problem import Model
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from tests.learner import studies
from tests.learner.rounds import fitted_network, learn

STUDY = {"treatment": "t", "outcome": "died", "outcome_type": "survival", "covariates": ["severity"]}
QUESTION = parse_study(STUDY | {"estimand": "ate", "follow_up": {"time": "days", "horizon": 90}}).question()


def hospital(rows, seed):
    """A table, and the true hazards of death over 90 days in each arm."""
    rng = np.random.default_rng(seed)
    severity = rng.normal(size=rows)
    treated = rng.random(rows) < 1 / (1 + np.exp(-0.5 * severity))
    hazards = 0.45 * np.exp(severity) * np.array([[1.0], [0.7]])
    death = rng.exponential(90 / np.where(treated, hazards[1], hazards[0]))
    loss = rng.exponential(90 / np.exp(severity + 0.7 * treated))
    columns = {"severity": severity, "t": 1.0 * treated, "died": 1.0 * (death < loss)}
    return MemoryTable.of(columns | {"days": np.minimum(death, loss)}), hazards


def test_the_models_recover_both_hazards():
    table, hazards = hospital(120_000, 0)
    with fitted_network(QUESTION, {"only": table}) as network:
        means = network.fits["only"].predict(network.cohorts["only"].read(0, 120_000)).means
    shares = [0.1, 0.5, 0.9]
    assert np.quantile(means["event"], shares, 1) == pytest.approx(np.quantile(hazards, shares, 1), rel=0.1)
    assert np.median(means["censored"], 1) == pytest.approx(np.exp([0, 0.7]), rel=0.1)


def test_the_treated_risk_is_right_though_few_of_the_sickest_are_followed():
    """The outside case survival_sicker_lost_sooner."""
    tables, hazards = zip(*(hospital(100_000, seed) for seed in range(3)), strict=True)
    risk = run_study(QUESTION, dict(zip("abc", tables, strict=True))).estimate.arms.treated.outcome
    truth = np.mean(1 - np.exp(-np.hstack(hazards)[1]))
    assert abs(risk.estimate - truth) < 0.75 * (risk.high - risk.low)


@pytest.mark.parametrize("seed", range(4))
def test_a_way_of_ending_that_nobody_has_keeps_a_tiny_hazard_in_every_round(seed):
    """Its level was noise over next to no information, and its sums then outgrew their units."""
    sites = {}
    for name, cohort in studies.network([6000] * 4, seed).items():
        rows = cohort.whole
        labels = np.vstack([rows.labels, np.zeros(6000), 1 - rows.labels[1] / 2])
        sites[name] = cohort.changed(labels=labels, known=np.ones(labels.shape, bool))
    hazards = Model("censored", "log", by_arm=True), Model("event", "log", by_arm=True)
    centres = []

    def note(request, site, vector):
        centres.append((request.number, request.models.centres[2]))
        return vector

    learn(studies.problem((*studies.GUIDES, *hazards)), sites, Limits(), note)
    assert max(centre for number, centre in centres if number >= 2) < -4


def test_sites_fit_hazards_beside_one_whose_follow_up_ends_on_day_0():
    """The outside case short_courses_replan_for_ever. That site's hazard of censoring was infinite."""
    problem = studies.problem((*studies.GUIDES, Model("censored", "log"), Model("event", "log", by_arm=True)))
    sites = {}
    for at, (name, cohort) in enumerate(studies.network([5000, 2000, 2000], 0).items()):
        rows, lost = cohort.whole, np.random.default_rng(at).random(cohort.rows) < (0.05 if at else 1)
        at_risk = np.where(lost, 0.5 * bool(at), 1.0)
        labels = np.vstack([rows.labels * [[1], [bool(at)]], lost, at_risk])
        sites[name] = cohort.changed(labels=labels, known=np.ones(labels.shape, bool))
    models = learn(problem, sites, Limits()).models
    hazards = [fit_site(models, each).predict(each.whole).means["censored"].mean() for each in sites.values()]
    assert hazards[0] > 500
    assert hazards[1:] == pytest.approx([0.05, 0.05], rel=0.5)


def test_a_site_finds_its_own_hazard_from_a_shared_one_that_is_past_the_cap():
    columns = OwnColumns(np.full((1, 2000), FULL_SCALE, np.int8), np.ones(1))
    lost = Regression(1.0 * (np.arange(2000) < 100), np.ones(2000), "log", np.array([0.04]))
    assert np.exp(12 + newton(lost, columns, np.full(2000, 12.0)).effects) == pytest.approx(0.05, 0.1)
