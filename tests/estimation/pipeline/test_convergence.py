"""A fit goes on until it has converged, however far its start is, or else the site says that it did not."""

import numpy as np
import pytest

from fedeffect.estimation.messages.protocol import NotEstimable
from fedeffect.estimation.site.nuisance import newton
from tests.estimation.nuisance.network import make_site, predictions, problem, share
from tests.estimation.pipeline.bedside import network, studied

ALONE = problem(features=1)


def with_rare_treatment(log_odds, seed):
    site, random = make_site(100_000, seed), np.random.default_rng(seed)
    chance = 1 / (1 + np.exp(-log_odds(site.all_rows.codes / 512)))
    treated = random.random(site.rows) < chance
    return site.changed(treated=treated, labels=np.array([treated, site.all_rows.labels[1]])), chance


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
    site, chance = with_rare_treatment(log_odds, seed)
    fitted = predictions(share(ALONE, {"only": site}), site).means["treatment"]
    divergence = chance * np.log(chance / fitted) + (1 - chance) * np.log((1 - chance) / (1 - fitted))
    assert divergence.sum() < 60  # chance alone gives about one for each of the dozen terms


@pytest.mark.parametrize("seed", range(2))
def test_a_rare_drug_with_an_indication_has_no_effect(seed):
    sites = network(seed, lambda c: 4 * c["indicated"], (60_000,) * 4, -6, -3.5, indicated=0.01)
    estimate = studied(sites, features=4).estimate
    assert [site.status for site in estimate.sites] == ["included"] * 4
    for found in (estimate.effect, estimate.estimands.treated):
        assert abs(found.estimate) < 0.9 * (found.high - found.low) < 0.12


def test_a_site_whose_fit_has_not_converged_says_so(monkeypatch):
    site, _ = with_rare_treatment(lambda x: -7 + 1.5 * x[0], 0)
    shared = share(ALONE, {"only": site})
    monkeypatch.setattr(newton, "_MOST_STEPS", 2)
    with pytest.raises(NotEstimable, match="'treatment' model did not converge"):
        predictions(shared, site)
