"""A fit goes on until it has converged, however far its start is, or else the site says that it did not."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.estimation.messages.nuisance.design import Design
from fedeffect.estimation.messages.protocol import NotEstimable
from fedeffect.estimation.site.nuisance import newton
from tests.estimation.nuisance.network import make_site, predictions, problem, share
from tests.estimation.pipeline.bedside import NUMBERS, network, studied
from tests.estimation.pipeline.wards import covers, run


@pytest.mark.parametrize("seed", range(3))
def test_a_rare_drug_with_an_indication_has_no_effect(seed):
    sites = network(seed, lambda c: 4 * c["indicated"], (50_000,) * 4, -6, -3.5, indicated=0.01)
    estimate = studied(sites).estimate
    assert [site.status for site in estimate.sites] == ["included"] * 4
    for found in (estimate.effect, estimate.estimands.treated):
        assert abs(found.estimate) < 0.9 * (found.high - found.low) < 0.15


def test_a_fit_that_has_not_converged_is_withheld_and_scores_nobody(monkeypatch):
    site = make_site(3000, 0)
    monkeypatch.setattr(newton, "_MOST_STEPS", 1)
    shared = share(problem(), {"a": site, "b": make_site(3000, 1)})
    assert not Design.of(shared.message).width
    with pytest.raises(NotEstimable, match="'treatment' model did not converge"):
        predictions(shared, site)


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
