"""A fit goes on until it has converged, however far its start is, or else the site says that it did not."""

import numpy as np
import pytest
from fedeffect.messages.learner.design import Design
from scipy.special import expit

from fedeffect.learner.site import newton
from fedeffect.messages.protocol import NotEstimable
from fedeffect.site.access.policy import Release
from fedeffect.site.release.gate import ProposedRefusal, _safe_reason
from tests.estimation.nuisance.network import make_site, predictions, problem, share
from tests.estimation.pipeline.bedside import NUMBERS, network, studied
from tests.estimation.pipeline.wards import covers, run, study, wards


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
    chance = expit(log_odds(site.all_rows.codes / 512))
    treated = random.random(site.rows) < chance
    site = site.changed(treated=treated, labels=np.array([treated, site.all_rows.labels[1]]))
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


def test_a_fit_that_has_not_converged_is_withheld_and_scores_nobody(monkeypatch):
    site = make_site(3000, 0)
    monkeypatch.setattr(newton, "_MOST_STEPS", 1)
    shared = share(problem(), {"a": site, "b": make_site(3000, 1)})
    assert not Design.of(shared.message).width
    with pytest.raises(NotEstimable, match="'treatment' model did not converge"):
        predictions(shared, site)


def test_the_gate_releases_that_a_later_controls_fit_did_not_converge(monkeypatch):
    def descend(likelihood, used, priors, start, *rest):
        start = start.copy()
        start[-1, used[-1]] += 50
        return real(likelihood, used, priors, start, *rest)

    real, sites = newton._descend, wards(3000)
    monkeypatch.setattr(newton, "_descend", descend)
    monkeypatch.setattr(newton, "_MOST_STEPS", 8)
    sites["site_0"] |= {name: np.roll(sites["site_0"]["sprain"], len(name)) for name in ("a", "bb", "ccc")}
    asked = {"negative_controls": ["a", "bb", "ccc"]}
    (refusal,) = run(sites, **asked).non_contributors
    proposed = ProposedRefusal(None, None, "not_estimable", refusal.reason, study(**asked).question())
    assert "'control' model did not converge" in _safe_reason(proposed, "site", Release())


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
