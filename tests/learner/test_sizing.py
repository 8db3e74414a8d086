"""Which sites are asked for the heavier rounds."""

import math
from collections import Counter
from statistics import mean

import pytest
from msgspec.structs import replace

from fedeffect.learner.planning import pipeline
from fedeffect.messages.learner import plan
from fedeffect.messages.learner.plan import SEARCH_ROWS
from fedeffect.synth.scenarios import MERIDIAN, ORDINARY
from tests.learner.network import (
    linear,
    make_site,
    make_sites,
    outcome_error,
    predictions,
    problem,
    remainder,
    rule,
    share,
)


def asked(network, scale=1.0):
    """The sizes of the sites that search, and of all."""
    sizes = {f"site {at}": rows for at, rows in enumerate(network.rows(scale))}
    return [sizes[site] for site in pipeline.begin(problem(), sizes).asked], list(sizes.values())


def test_the_sites_that_limit_the_last_round_do_none_of_the_planning():
    searching, every = asked(MERIDIAN)
    assert max(searching) < 0.6 * max(every)
    assert min(searching) >= SEARCH_ROWS


def test_the_search_is_spread_over_many_sites():
    sizes = {f"site {at}": int(0.6 * rows) for at, rows in enumerate(MERIDIAN.rows(1.0))}
    studies = [replace(problem(), seed=seed) for seed in range(200)]
    turns = Counter(site for study in studies for site in pipeline.begin(study, sizes).asked)
    assert max(turns.values()) < 0.55 * len(studies)


@pytest.mark.parametrize("network", [ORDINARY, MERIDIAN])
def test_the_largest_sites_search_where_rows_are_few(network):
    searching, every = asked(network, 100_000 / network.total)
    assert searching[0] == max(every)


def test_a_thousand_sites_are_fitted_at_twenty_of_all_sizes():
    sizes = {f"site {at}": 880_000 if at < 12 else 200 + 9 * at for at in range(1000)}
    panel = pipeline.begin(problem(), sizes).panel
    read = [min(sizes[site], panel.rows_each(sizes, "fit")) for site in panel.sites]
    assert len(read) == 20
    assert sum(rows < 10_000 for rows in read) >= 8
    assert sum(read) == pytest.approx(panel.rows, rel=0.001)


def test_a_rare_treatment_or_a_small_study_is_fitted_on_every_row():
    for rows, treated_share in ((200, 0.5), (3000, 0.005)):
        state = pipeline.begin(problem(), {f"site {at}": rows for at in range(1000)}, treated_share)
        assert state.asked is None
        assert state.request.rows >= rows


def test_a_site_outside_the_panel_is_fitted_as_well_as_one_inside(monkeypatch):
    monkeypatch.setattr(plan, "_ROWS_PER_ROOT", 40)
    monkeypatch.setattr(pipeline, "_WEAK_BIAS", math.inf)
    sites = make_sites([900] * 40, rule)
    heard = set()
    shared = share(problem(), sites, silent=lambda request, site: heard.add(site))
    assert 20 <= len(heard) < 25
    errors = {name: outcome_error(shared, site) for name, site in sites.items()}
    assert mean(errors[site] for site in sites.keys() - heard) < 1.2 * mean(errors[site] for site in heard)


def test_weak_terms_that_confound_bring_in_every_site(monkeypatch):
    monkeypatch.setattr(plan, "_ROWS_PER_ROOT", 10)
    sites = make_sites([2000] * 40, rule)
    heard = Counter()
    share(problem(), sites, silent=lambda request, site: heard.update([request.number]))
    assert heard[0] == 20
    assert heard[max(heard)] == 40


def test_a_confounder_that_no_site_of_the_panel_records_is_adjusted_for():
    panel = make_sites([4000] * 4)
    for site in panel.values():
        site.whole.codes[7] = 0
    shared = share(problem(), panel)
    others = [make_site(800, seed, lambda x: linear(x) + 1.2 * x[7]) for seed in range(10, 20)]
    biases = [remainder(predictions(shared, site).means, site) for site in others]
    assert abs(mean(biases)) < 0.005  # it is 0.06 unadjusted


def test_many_small_sites_have_their_share_of_the_panel():
    sizes = {f"site {at}": 100_000 if at < 12 else 800 for at in range(312)}
    panel = pipeline.begin(problem(), sizes).panel
    assert 800 * sum(sizes[site] == 800 for site in panel.sites) == pytest.approx(panel.rows / 6, rel=0.1)


@pytest.fixture(scope="module")
def fitted_elsewhere():
    return share(problem("identity"), make_sites([9000] * 6, link="identity"))


@pytest.mark.parametrize(("rows", "left"), [(300, 0.3), (850, 0.15)])
@pytest.mark.parametrize(
    "shape",
    [lambda x: 1.5 * (abs(x[3]) - 0.8), lambda x: 2.0 * (x[3] > 0.5), lambda x: x[3] * (2 * x[7] - 1)],
    ids=["valley", "threshold", "interaction"],
)
def test_small_sites_adjust_for_a_shape_that_the_panel_never_saw(
    fitted_elsewhere, shape, rows, left, monkeypatch
):
    sites = [make_site(rows, seed, lambda x: linear(x) + shape(x), "identity") for seed in range(10, 22)]

    def bias():
        return mean(remainder(predictions(fitted_elsewhere, site).means, site) for site in sites)

    adjusted = bias()
    monkeypatch.setattr("fedeffect.learner.site.site_fit.own_terms", lambda models, cohort: ())
    assert abs(adjusted) < left * bias()


@pytest.mark.parametrize(
    ("rows", "weak_bias", "ending"),
    [
        (55_000, math.inf, ["survey", "fit", "imbalance", "multiply"]),
        (55_000, -1.0, ["fit", "fit", "imbalance", "multiply", "multiply"]),
        (5000, math.inf, ["fit", "fit", "imbalance", "multiply"]),
        (5000, -1.0, ["fit", "fit", "imbalance", "multiply", "multiply"]),
        (500, math.inf, ["fit", "fit", "imbalance", "multiply"]),
    ],
)
def test_only_a_study_whose_weak_terms_are_harmless_ends_sooner(monkeypatch, rows, weak_bias, ending):
    monkeypatch.setattr(pipeline, "_WEAK_BIAS", weak_bias)
    stages = {}
    sites = make_sites([rows] * 4)
    share(problem(), sites, silent=lambda request, site: stages.update({request.number: request.stage}))
    assert list(stages.values())[-len(ending) :] == ending
