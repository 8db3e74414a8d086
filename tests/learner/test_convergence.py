"""A fit goes on until it has converged, however far its start is."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.learner.planning.newton import Quadratic
from fedeffect.learner.search import newton
from fedeffect.learner.site.open_parts import open_part
from fedeffect.messages.protocol import Limits
from tests.learner.network import call_for_proposals, make_site, predictions, problem, share
from tests.worlds.bedside import NUMBERS, network, studied
from tests.worlds.wards import covers, run, true_effect, wards


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "log_odds",
    [
        lambda x: -6.5 + 5 * (x[6] > 0) * (x[6] < 1),
        lambda x: -7 + 1.5 * x[0],
        lambda x: 8 - 2 * x[0] + x[1],
    ],
    ids=["flag", "number", "seldom withheld"],
)
def test_a_rare_arm_with_a_strong_predictor_gets_its_true_chances(log_odds, seed):
    site, random = make_site(100_000, seed), np.random.default_rng(seed)
    chance = expit(log_odds(site.whole.codes / 512))
    treated = random.random(site.rows) < chance
    site = site.changed(treated=treated, labels=np.array([treated, site.whole.labels[1]]))
    fitted = predictions(share(problem(features=1), {"only": site}), site).means["treatment"]
    divergence = chance * np.log(chance / fitted) + (1 - chance) * np.log((1 - chance) / (1 - fitted))
    assert divergence.sum() < 60  # chance alone gives about one for each of the dozen terms


@pytest.mark.parametrize(
    ("seed", "rows", "changes", "widest"),
    [
        *((seed, 50_000, {}, 0.15) for seed in range(3)),
        *((seed, 60_000, {"features": 4}, 0.12) for seed in range(2)),
    ],
)
def test_a_rare_drug_with_an_indication_has_no_effect(seed, rows, changes, widest):
    sites = network(seed, lambda c: 4 * c["indicated"], (rows,) * 4, -6, -3.5, indicated=0.01)
    estimate = studied(sites, **changes).estimate
    assert [site.status for site in estimate.sites] == ["included"] * 4
    for found in (estimate.effect, estimate.estimands.treated):
        assert abs(found.estimate) < 0.9 * (found.high - found.low) < widest


def test_a_search_that_does_not_converge_gives_no_terms_and_costs_no_site(monkeypatch):
    monkeypatch.setattr(newton, "_MOST_STEPS", 0)
    assert open_part(call_for_proposals(problem()), "only", make_site(3000, 0), Limits()) is None
    sites = wards(12_000, 3000)
    finished = run(sites)
    assert not finished.non_contributors
    assert abs(finished.estimate.effect.estimate - true_effect(sites)) < 3 * finished.estimate.standard_error


@pytest.mark.parametrize("seed", range(2))
def test_a_cost_that_follows_a_skewed_prior_cost_is_fitted_at_a_large_site(seed):
    def hospital(rows):
        columns = {name: random.normal(*law, rows).round(1) for name, law in NUMBERS.items()}
        prior = ((random.random(rows) < 0.7) * random.lognormal(8, 1.4, rows)).round()
        treated = 1.0 * (random.random(rows) < expit(0.2 * (np.log1p(prior) - 6)))
        cost = (2000 + 0.6 * prior) * random.gamma(4, 1 / 4, rows) - 400 * treated
        return columns | {"prior": prior, "treated": treated, "days": cost}

    random = np.random.default_rng(seed)
    sites = {"large": hospital(40_000), "small": hospital(20_000)}
    estimate = run(sites, covariates=[*NUMBERS, "prior"], features=None).estimate
    assert [site.status for site in estimate.sites] == ["included"] * 2 and covers(estimate.effect, -400)


def test_holding_back_one_coefficient_does_not_throw_another():
    curvature = np.array([[0.1, 3.0], [3.0, 1000.0]])  # as where sites have their own slopes on the first
    quadratic = Quadratic(np.zeros(2), curvature @ [0.0, 10.0], curvature, np.zeros(2), is_linear=False)
    step = quadratic.best(np.ones(2, bool))
    assert np.abs(step).max() <= 5 and step[1] > 2
