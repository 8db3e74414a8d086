"""What a site sends in a round of the pooled search."""

import numpy as np
import pytest
from fedeffect.messages.learner.design import NO_RIVAL, Design

from fedeffect.exact.features import INDICATOR, Shape
from fedeffect.learner.planning.sizing import make_plan
from fedeffect.messages.learner.terms import Atom, column, unit
from fedeffect.messages.protocol import Limits
from tests.estimation.nuisance import network
from tests.estimation.nuisance.network import checked_answer, make_site, make_sites, problem

EXACT = Limits(mu=np.inf)


def answered(site, terms, pairs):
    """`pairs` index `terms`."""
    design = Design("offers", make_plan(problem(), {"a": site.rows}))
    offers = [[NO_RIVAL if at is None else design.columns.treatment + at for at in pair] for pair in pairs]
    worth = np.zeros(len(terms), np.uint8)
    design = Design("offers", design.plan, terms, worth=worth, offers=np.array(offers, np.int16))
    return checked_answer(design.message(), "a", site, EXACT).arrays


def above(site, patients):
    """The cut in the third number that so many patients pass."""
    return (Atom(column(2), Shape.RAMP, int(np.sort(site.all_rows.codes[2])[-patients - 1]), 1),)


def test_a_term_that_holds_for_a_few_or_for_all_but_a_few_is_withheld():
    site = make_site(400, 0)
    sent = answered(site, [above(site, n) for n in (5, 395, 100)], [(0, None), (1, None), (2, None)])
    assert sent["information"].all(axis=0).tolist() == sent["score"].any(axis=0).tolist() == [0, 0, 1]


def test_no_sum_shows_the_few_patients_between_an_offer_and_an_earlier_or_kept_one():
    site = make_site(400, 0)
    terms = [above(site, 100), above(site, 104)]
    earlier, later = answered(site, terms[:1], [(0, None)]), answered(site, terms, [(1, None)])
    assert (earlier["score"] == later["score"]).all() and later["score"].all()
    for kept, offer in ((0, 1), (1, 0)):
        sent = answered(site, terms, [(kept, kept), (offer, None)])
        assert np.abs(sent["score"][:, 1]).max() < 0.01 and sent["information"][:, 1].max() < 0.05


def test_a_rule_is_withheld_if_allowing_for_the_main_effects_would_leave_a_few_patients():
    site, flags = make_site(400, 0), [Atom(column(at), Shape.RAMP, 0, INDICATOR) for at in (6, 7)]
    either = (Atom(tuple(sorted((unit(flag), 64) for flag in flags)), Shape.RAMP, 64, 1),)
    for both, is_sent in ((5, False), (60, True)):
        codes = site.all_rows.codes.copy()
        codes[6], codes[7] = np.arange(400) < 120, (120 - both <= np.arange(400)) & (np.arange(400) < 240)
        assert answered(site.changed(codes=codes), [either], [(0, None)])["score"].any() == is_sent


def test_a_kept_term_is_judged_as_if_it_were_new():
    site = make_site(4000, 0, lambda x: network.linear(x) + 0.5 * (x[2] > 0.5))
    new, kept = (answered(site, [above(site, 1200)], [(0, rival)]) for rival in (None, 0))
    assert (new["score"] ** 2 / new["information"]).sum() > 12
    assert kept["score"] == pytest.approx(new["score"], rel=0.05)
    assert kept["information"] == pytest.approx(new["information"], rel=0.05)


def test_a_small_site_sends_no_more_sums_than_its_rows_allow():
    site = make_site(90, 0)
    terms = [(Atom(column(0), Shape.SINUSOID, 0, 1000 + 50 * at),) for at in range(50)]
    assert answered(site, terms, [(at, None) for at in range(50)])["score"].any(axis=0).sum() == 30


@pytest.mark.parametrize("silent", [1, 2, 3])
def test_any_of_its_rounds_may_go_unanswered(silent):
    sites = make_sites([500] * 6, network.rule)
    shared = network.share(problem(), sites, silent=lambda number, name: number == silent)
    assert network.outcome_error(shared, sites["site 0"]) < 0.12
