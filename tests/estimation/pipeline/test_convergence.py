"""A fit goes on until it has converged, however far its start is, or else the site says that it did not."""

import pytest

from fedeffect.estimation.messages.nuisance.design import Design
from fedeffect.estimation.messages.protocol import NotEstimable
from fedeffect.estimation.site.nuisance import newton
from tests.estimation.nuisance.network import make_site, predictions, problem, share
from tests.estimation.pipeline.bedside import network, studied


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
