"""What the search for terms finds, and what it leaves alone."""

from dataclasses import replace
from itertools import chain

import numpy as np
import pytest
from msgspec import structs

from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.features import Shape
from fedeffect.exact.random import Stream
from fedeffect.learner.search.choose import renew
from fedeffect.learner.search.cross_tables import residual_sums
from fedeffect.learner.search.fit_sample import FitSample
from fedeffect.learner.search.grow import additive, by_relevance, grow
from fedeffect.learner.search.narrowing import narrowed
from fedeffect.learner.search.offers import Scope
from fedeffect.learner.site import site_fit
from fedeffect.messages.learner.fixed_terms import ladder_terms
from fedeffect.messages.learner.problem import CODE_UNIT, Covariate
from fedeffect.messages.learner.terms import (
    Atom,
    DesignColumns,
    MapCapacity,
    column,
    pack,
    product,
    unpack,
)
from fedeffect.messages.protocol import Limits
from tests.learner.network import (
    call_for_proposals,
    make_site,
    make_sites,
    outcome_error,
    predictions,
    problem,
    remainder,
    share,
    spoken,
)


def linear(x):
    return 0.5 * x[0] - 0.4 * x[1] + 0.5 * x[6]


def protocol(x):
    return linear(x) + 0.9 * (x[2] > 0.3) * (x[3] < 0.6) * x[7] - 0.7 * (x[4] > 0) * (x[5] > -0.5)


def test_idle_candidates_gain_only_what_chance_gives():
    """The treatment's score on the arm once leaked into every candidate, and gave gains in the hundreds."""
    study, site = problem(), make_site(100_000, 0, linear)
    columns = DesignColumns(study.covariates)
    state = additive(FitSample(site, (0, 1), site.rows), study.models, columns, ladder_terms(columns, 18))
    scope = Scope.of(state, range(columns.treatment), site.rows)
    assert 0 < renew(*scope.offers(state, [], mixed=False), 100, guesses=40).gain < 25


def test_a_pocket_is_found_as_a_product_of_bumps():
    def pocket(x):
        return linear(x) + 2 * np.exp(-np.square(x[2:5] - [[0.5], [-0.4], [0]]).sum(axis=0))

    def best_term(seed):
        site = make_site(60_000, seed, pocket, "identity")
        shared = share(problem("identity"), {"only": site}, limits=Limits(mu=np.inf))
        assert outcome_error(shared, site) < 0.07  # the pocket itself would leave 0.3
        return [
            (a.source[0][0], a.shape, pytest.approx(a.start / CODE_UNIT, abs=0.1))
            for a in max(shared.learned, key=lambda term: shared.strengths[shared.terms.index(term)])
        ]

    # A sinusoid or a sigmoid can stand in for a bump, so the exact form is found in some draws only.
    exact = [(j, Shape.BUMP, centre) for j, centre in ((2, 0.5), (3, -0.4), (4, 0))]
    assert sum(best_term(seed) == exact for seed in range(8)) >= 2


def test_every_item_of_a_long_score_is_found():
    def score(x):
        points = np.digitize(np.abs(x[:6]), [0.7, 1.4]).sum(axis=0)
        return 0.2 * points + 0.9 * (points >= 4) - 1

    site = make_site(100_000, 0, score, "identity")
    units = spoken(call_for_proposals(problem("identity")), site).arrays["units"]
    for index in range(6):
        cuts = units[units[:, 0] == index + 1, 2] / CODE_UNIT
        assert all(np.abs(cuts - cut).min() < 0.02 for cut in (-1.4, -0.7, 0.7, 1.4))


@pytest.fixture(scope="module")
def shared():
    return share(problem(), make_sites([25_000] * 3, linear))


def test_a_site_finds_the_rules_that_are_its_own(shared, monkeypatch):
    site = make_site(60_000, 7, protocol)
    means = predictions(shared, site).means
    threaded = predictions(shared, replace(site, workspace=Workspace(site.workspace.folder, threads=3))).means
    assert all(np.array_equal(means[name], threaded[name]) for name in means)
    monkeypatch.setattr(site_fit, "own_terms", lambda models, cohort: ())
    assert abs(remainder(means, site)) < 0.2 * remainder(predictions(shared, site).means, site)


def test_a_rule_that_moves_only_the_treatment_costs_no_more_than_it_costs_the_oracle(shared):
    plain, swayed = make_site(60_000, 7, linear), make_site(60_000, 7, protocol)
    labels = np.array([swayed.whole.labels[0], plain.whole.labels[1]])
    rng = np.random.default_rng(0)
    labels[1] = rng.random(plain.rows) < np.where(swayed.whole.treated, plain.risks[1], plain.risks[0])
    site = plain.changed(treated=swayed.whole.treated, labels=labels)
    true_weights = 1 / np.where(site.whole.treated, swayed.propensity, 1 - swayed.propensity)
    assert np.linalg.norm(predictions(shared, site).weights) < 1.03 * np.linalg.norm(true_weights)
    assert not site_fit.own_terms(shared, plain)


def test_a_tree_four_cuts_deep_is_followed_by_long_rules(monkeypatch):
    def tree(x):
        left = np.where(x[1] > 0.2, x[2] > -0.3, x[3] > 0.4) * (x[4] > -0.2)
        return (
            np.where(x[0] > 0.1, 1.5 * left, (x[3] > 0.4) * (x[5] < 0.5) * (x[1] > 0.2) * -1.5) + 0.3 * x[6]
        )

    site = make_site(60_000, 0, tree, "identity")
    long = outcome_error(share(problem("identity"), {"site": site}), site)
    monkeypatch.setattr("fedeffect.messages.learner.plan.LONGEST_RULE", 3)
    assert long < 0.7 * outcome_error(share(problem("identity"), {"site": site}), site)


def test_a_long_term_is_its_atoms_product_and_survives_packing():
    columns, site = DesignColumns(problem().covariates), make_site(2000, 0)
    steps = [Atom(column(index), Shape.RAMP, -300, 1) for index in range(3)]
    term = product(*steps, Atom(column(3), Shape.SIGMOID, 0, 400), columns.linear(7))
    assert unpack(pack([term, term[:1]], columns), columns) == [term, term[:1]]
    codes = np.vstack([site.whole.codes, site.whole.treated]).astype(np.int16)
    whole, *atoms = columns.compile([term, *((atom,) for atom in term)]).features(codes)
    assert whole.any()
    assert np.array_equal(whole, np.min(atoms, axis=0))


def test_cross_tables_give_the_sums_of_residual_times_parent_times_step():
    study, site = problem(), make_site(20_000, 0, protocol)
    columns = DesignColumns(study.covariates)
    state = additive(FitSample(site, (0, 1), site.rows), study.models, columns, [])
    ladders = [[Atom(column(j), Shape.RAMP, cut, 1) for cut in (-400, 0, 150, 700)] for j in range(6)]
    ladders += [[columns.linear(j)] for j in range(6, columns.treatment)]
    parents = [(), *((columns.linear(j),) for j in range(8)), (ladders[4][1],)]
    sums, rows = residual_sums(state, parents, ladders)

    residuals = np.hstack([state.residuals(chunk)[0] for chunk in state.sample.chunks()])
    residuals /= np.sqrt(np.mean(residuals**2, axis=1, keepdims=True))
    left, right = (
        state.features(terms, rows) / 127 for terms in (parents, [(), *((a,) for a in chain(*ladders))])
    )
    plain = np.einsum("mr,pr,sr->mps", residuals, left, right) / np.sqrt(rows)
    assert np.abs(plain).max() > 3
    assert sums / 127**2 / np.sqrt(rows) == pytest.approx(plain, abs=0.04)


def test_among_hundreds_of_flags_the_search_drops_the_idle_ones_and_still_finds_a_rule():
    random, site = np.random.default_rng(1), make_site(40_000, 0, protocol)
    flags = (random.random((300, site.rows)) < 0.1).astype(np.int16)
    site = site.changed(codes=np.vstack([flags, site.whole.codes]))
    study = structs.replace(problem(), covariates=(Covariate(2),) * 300 + problem().covariates)
    sample, columns = FitSample(site, (0, 1), site.rows), DesignColumns(study.covariates)
    wide = additive(sample, study.models, columns, [])
    few, _ = narrowed(wide, sample, by_relevance(wide)[:20])
    assert len(few.terms) < 50 < 300 < len(wide.terms)
    assert few.losses == pytest.approx(wide.losses, rel=0.002)

    found = grow(sample, study.models, columns, [], MapCapacity(50, 0, 0), Stream(0))
    assert [column(2), column(3), column(6 + 300 + 1)] in [[atom.source for atom in term] for term in found]
