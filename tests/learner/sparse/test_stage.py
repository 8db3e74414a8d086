"""The sparse stage's rounds, over sites in memory."""

import math
from dataclasses import replace

import numpy as np
import pytest
from scipy import sparse
from scipy.special import expit

from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.message import Message
from fedeffect.exact.sparse import concept_hashes
from fedeffect.learner.planning.sparse import pipeline
from fedeffect.learner.site.sparse import history
from fedeffect.learner.site.sparse.answers import answer
from fedeffect.learner.site.sparse.own_steps import with_own_steps
from fedeffect.learner.site.sparse.scores import Scored, WithOwnArms
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score.plan import CLIP_FACTOR
from tests.disclosure.totals import total_of
from tests.learner.sparse import network
from tests.learner.sparse.network import WINDOWS, World, sources_of

CONCEPTS, RARE = 400, 100
"""Each of the last concepts is had by ten patients."""


def make(seed, sizes=(3000, 2000, 1000, 9), strength=0.6, ageing=0.3):
    """Also each row's true score. A sick patient has more of every code."""
    rng = np.random.default_rng(seed)
    site = np.repeat(np.arange(len(sizes)), sizes)
    age = rng.normal(size=len(site))
    shares = np.repeat(np.geomspace(0.3, 0.01, CONCEPTS), WINDOWS)
    dense = rng.random((len(site), len(shares))) < shares * np.exp(0.4 * age[:, None])
    dense[:, -RARE * WINDOWS :] = False
    for concept in range(CONCEPTS - RARE, CONCEPTS):
        dense[rng.choice(len(site), 10, replace=False), concept * WINDOWS] = True
    score = dense @ (rng.normal(0, strength, len(shares)) * (rng.random(len(shares)) < 0.08))
    propensity = expit(score - score.mean() + ageing * age + rng.normal(0, 0.5, len(sizes))[site])
    treated = rng.random(len(site)) < propensity
    return World(sparse.csr_array(1.0 * dense), site, age, treated), score


def scores_of(model, sources):
    """As the dense learner reads them."""
    finished = (
        with_own_steps(Scored.of(model, source), model, source, network.PROBLEM, site)
        for site, source in sources.items()
    )
    return np.hstack([each.scores for each in finished])


def rounds(sources, limits):
    """Each round's request, with every site answering."""
    return [state.request for state in list(network.states(sources, limits))[:-1]]


def steps_in(states):
    """Every round but the count, the tally and any that was asked again."""
    return states[-1].steps + 1


@pytest.mark.parametrize(("missing", "least"), [(0.0, 0.88), (0.3, 0.85)])
def test_the_score_follows_the_true_one_under_noise_and_absences(tmp_path, missing, least):
    world, truth = make(0)
    sources = sources_of(world, tmp_path)
    score = scores_of(network.fit(sources, Limits(), 0, missing), sources)[0] / 512
    assert np.corrcoef(score, truth)[0, 1] > least
    assert abs(score.mean()) < 0.1 and 0.6 < score.std() < 1


def test_without_noise_it_stops_next_to_the_pooled_lassos_optimum_which_more_steps_reach(
    tmp_path, monkeypatch
):
    sources = sources_of(make(1)[0], tmp_path)
    limits = Limits(min_cell=1)
    *states, stopped = network.states(sources, limits)
    monkeypatch.setattr(pipeline, "_LEAST_STEPS", pipeline.MOST_STEPS)
    optimum = network.fit(sources, limits, 0)
    assert len(states) <= 7
    assert np.corrcoef(scores_of(stopped, sources)[0], scores_of(optimum, sources)[0])[0, 1] > 0.995
    penalty = optimum.penalty
    *_, last = rounds(sources, limits)
    exact = sum(answer(last, source, "") for source in sources.values())
    gradient = total_of(last.layout, exact, (), limits).sums["gradient"][0] / penalty
    signs = np.sign(last.coefficients[0, 1])
    assert np.count_nonzero(signs) > 100
    assert np.abs(gradient + signs)[signs != 0].mean() < 0.05
    assert np.abs(gradient)[signs == 0].max() < 1.1


def test_a_site_of_many_pages_fits_on_all_of_them(tmp_path, monkeypatch):
    sources = sources_of(make(0, sizes=(9000,))[0], tmp_path)
    exact = Limits(mu=math.inf)  # since each fit would draw its own noise
    whole = network.fit(sources, exact, 0)
    monkeypatch.setattr("fedeffect.learner.site.pages.PAGE_ROWS", 2000)
    paged = network.fit(sources, exact, 0)
    assert paged.information == pytest.approx(whole.information, rel=0.02)
    assert np.corrcoef(scores_of(whole, sources)[0], scores_of(paged, sources)[0])[0, 1] > 0.995


def test_no_request_lists_a_rare_concept(tmp_path):
    model = network.fit(sources_of(make(2)[0], tmp_path), Limits(), 0)
    cells = concept_hashes(np.arange(CONCEPTS)) >> np.uint64(64 - model.histories.bits)
    common, rare = set(cells[:-RARE].tolist()), set(cells[-RARE:].tolist())
    assert set(model.histories.listed.tolist()) == common
    assert len(rare - common) > RARE / 2


def test_a_patient_with_every_code_moves_no_columns_sums_far(tmp_path):
    world = make(3, sizes=(4000,))[0]
    requests = list(rounds(sources_of(world, tmp_path / "without"), Limits()))
    flags = sparse.vstack([world.flags, np.ones((1, world.flags.shape[1]))], format="csr")
    more = World(flags, np.append(world.site, 0), np.append(world.age, 0), np.append(world.treated, 1))
    for request in requests[1:4]:
        (before,), (after,) = (
            sources_of(each, tmp_path / str(len(each.age))).values() for each in (world, more)
        )
        moved = (answer(request, after, "") - answer(request, before, "")) / request.layout.noise_steps
        for name in {"patients", "gradient", "change"} & set(request.layout.places):
            assert np.linalg.norm(moved[request.layout.places[name]]) < 1.02 * CLIP_FACTOR


def test_codes_do_not_stand_in_for_a_dense_covariate(tmp_path):
    world = make(4, strength=0.0, ageing=1.5)[0]
    sources = sources_of(world, tmp_path)
    model = network.fit(sources, Limits(), 0)
    score = scores_of(model, sources)[0] / 512 * model.scales[0]
    assert abs(np.polyfit(world.age, score, 1)[0]) < 0.4


def test_little_is_fitted_where_no_code_matters(tmp_path):
    model = network.fit(sources_of(make(5, strength=0.0, ageing=0.0)[0], tmp_path), Limits(), 0)
    assert np.count_nonzero(model.coefficients) < 6000 / 80


def test_answers_do_not_depend_on_blocks_threads_or_what_is_kept(tmp_path, monkeypatch):
    sources = sources_of(make(6)[0], tmp_path)
    source = sources["site0"]
    requests = list(rounds(sources, Limits()))[:5]
    expected = [answer(request, source, "").tobytes() for request in requests]
    monkeypatch.setattr(history, "BLOCK_ROWS", 700)
    monkeypatch.setattr(history, "_TABLE_ROWS", 300)
    for at, request in enumerate(requests):
        fresh = replace(source.cohort, workspace=Workspace(tmp_path / str(at), threads=3))
        assert answer(request, replace(source, cohort=fresh), "").tobytes() == expected[at]


def test_a_network_under_the_floor_gets_an_empty_model(tmp_path):
    model = network.fit(sources_of(make(7, sizes=(8, 7))[0], tmp_path), Limits(), 0)
    assert not len(model.checked) and not model.coefficients.any()


def test_a_large_site_with_swapped_arms_is_turned_round_and_costs_no_round(tmp_path):
    world, truth = make(9, sizes=(6000, 3000, 2000, 1000))
    sources = sources_of(replace(world, treated=world.treated ^ (world.site == 0)), tmp_path)
    *states, model = network.states(sources, Limits())
    assert states[-1].request.contrary == ("site0",) and len(states) == 2 + steps_in(states)
    assert sum(state.is_apart for state in states) == 1
    assert np.corrcoef(scores_of(model, sources)[0], truth)[0, 1] > 0.88


@pytest.mark.parametrize("first", [0, 1, 2, 6])
@pytest.mark.parametrize("deviations", [100, 10**6])
def test_a_site_that_starts_to_send_nonsense_has_no_say(tmp_path, first, deviations, monkeypatch):
    if first == 6:
        monkeypatch.setattr(pipeline, "_LEAST_STEPS", 6)  # so that a round follows round 6
    world, truth = make(0)
    sources = sources_of(world, tmp_path)
    rng = np.random.default_rng(0)

    def sent(request, site, vector):
        nonsense = np.rint(rng.normal(0, deviations * request.layout.noise_steps)).astype(np.int64)
        nonsense[: request.layout.counts] = 100
        return vector + nonsense * (site == "site2" and request.number >= first)

    *states, model = network.states(sources, Limits(), sent=sent)
    assert states[-1].distrusted == ("site2",) and len(states) <= 3 + steps_in(states)
    assert np.corrcoef(scores_of(model, sources)[0], truth)[0, 1] > 0.88


@pytest.mark.parametrize("strength", [0.0, 0.6, 3.0])
def test_sound_sites_are_all_believed(tmp_path, strength):
    world = make(10, sizes=(4000, 1000, 500, 500), strength=strength)[0]
    *states, _ = network.states(sources_of(world, tmp_path), Limits())
    assert not states[-1].request.contrary
    assert not states[-1].distrusted and len(states) == 2 + steps_in(states)
    assert sum(state.is_apart for state in states) == 1


@pytest.mark.parametrize("size", [2**12, 2**45])
def test_nonsense_in_the_steps_still_ends_in_a_model_that_can_be_sent(tmp_path, monkeypatch, size):
    monkeypatch.setattr(pipeline.vetting, "is_impossible", lambda *_: False)
    sources = sources_of(make(8, sizes=(2000,))[0], tmp_path)
    rng = np.random.default_rng(0)
    state = pipeline.begin(network.PROBLEM, WINDOWS, {"site0": 2000})
    while isinstance(state, pipeline.State):
        layout = state.request.layout
        vector = answer(state.request, sources["site0"], "site0")
        if state.steps:
            vector[layout.counts :] += rng.integers(-size, size, layout.size - layout.counts)
        with np.errstate(invalid="raise", divide="raise", over="raise"):
            state = state.advanced([total_of(layout, vector, ("site0",), Limits())], {})
    model = SparseModel.of(Message.decode(state.message().encode()))
    assert np.isfinite([*model.centres, *model.scales, model.penalty]).all() and (model.scales > 0).all()


def left_of_confounding(worlds, folder, scores_of=scores_of):
    """Over what there was, by least squares. Each world comes with its true score."""
    before = after = 0.0
    for seed, (world, truth) in enumerate(worlds):
        sources = sources_of(world, folder / str(seed))
        scores = scores_of(network.fit(sources, Limits(), seed), sources)
        crude = np.column_stack([world.treated, np.eye(len(sources))[world.site]])
        before += np.linalg.lstsq(crude, truth)[0][0]
        after += np.linalg.lstsq(np.column_stack([crude, scores.T]), truth)[0][0]
    return abs(after) / abs(before)


def test_a_small_cohorts_score_leaves_under_a_third_of_what_faint_codes_confound(tmp_path):
    """Double selection on the pooled rows leaves 35%. One draw leaves from none to 70%."""
    worlds = (make(seed, sizes=(600, 400), strength=0.3, ageing=0.0) for seed in range(192))
    assert left_of_confounding(worlds, tmp_path) < 1 / 3


def test_the_score_that_matching_reads_balances_most_of_what_faint_codes_confound(tmp_path):
    def shared(model, sources):
        cohorts = (WithOwnArms(Scored.of(model, source), model) for source in sources.values())
        return np.hstack([each.read(0, each.rows).codes[-model.scores :] for each in cohorts])

    worlds = (make(seed, sizes=(600, 400), strength=0.3, ageing=0.0) for seed in range(48))
    assert left_of_confounding(worlds, tmp_path, shared) < 0.44


def test_a_few_strong_codes_among_thousands_are_not_overcorrected(tmp_path):
    """With one slope for the whole score, about a seventh of their confounding came back reversed."""

    def few_strong(seed):
        rng = np.random.default_rng(seed)
        shares = np.append(np.geomspace(0.3, 0.03, 200), np.geomspace(0.03, 0.005, 1800))
        flags = rng.random((8000, len(shares)), np.float32) < shares
        truth = (flags[:, :150:15] - shares[:150:15]) @ np.resize([0.8, -0.8], 10)
        treated, site = rng.random(8000) < expit(truth), np.arange(8000) // 2000
        return World(sparse.csr_array(flags), site, rng.normal(size=8000), treated), truth

    assert left_of_confounding(map(few_strong, range(3)), tmp_path) < 0.02
