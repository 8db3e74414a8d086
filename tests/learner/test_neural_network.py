"""The network that large sites train, where terms cannot follow the models."""

from dataclasses import replace
from unittest import mock

import msgspec
import numpy as np
import pytest

from fedeffect.disclosure.draft import Draft
from fedeffect.exact.features import Shape
from fedeffect.exact.message import Message, sha256
from fedeffect.learner.planning import neural_averaging, pipeline
from fedeffect.learner.site import open_parts
from fedeffect.messages.learner.problem import Covariate
from fedeffect.messages.learner.request import PROPOSAL
from fedeffect.messages.learner.terms import Atom, column, pack, unit
from fedeffect.messages.protocol import Limits
from tests.exact.test_kernels import assert_twins
from tests.learner.network import (
    allowance,
    make_site,
    make_sites,
    predictions,
    problem,
    remainder,
    share,
    spoken,
)
from tests.learner.studies import dense_fields

STEPS = [Atom(column(index), Shape.RAMP, 0, 1) for index in (0, 1)]
SIZES = [300_000] * 4 + [30_000]
INNER, OUTER = np.random.default_rng(0).normal(0, 0.45, (6, 6)), np.random.default_rng(1).normal(0, 1, (3, 6))


def layered(x):
    return 0.8 * np.tanh(OUTER @ (np.abs(INNER @ x[:6]) - 0.8)).sum(axis=0)


def faint_terms(count, columns=(0, 1), worth=5):
    source = tuple((index, 180) for index in columns)
    return [((Atom(source, Shape.SIGMOID, 40 * at - 600, 200),), worth) for at in range(count)]


def proposal(found, columns):
    terms, worth = zip(*found, strict=True)
    padded = np.pad(np.array(worth, np.uint8), (0, PROPOSAL.terms - len(worth)))
    return Message(arrays=pack(terms, columns, PROPOSAL) | {"worth": padded})


def first_turn(study, **schedule):
    """The round that follows a search in which every site found faint terms."""
    state = pipeline.begin(study, {f"site {at}": rows for at, rows in enumerate(SIZES)})
    found = proposal(faint_terms(30), state.request.models.columns)
    state = state.advanced([], dict.fromkeys(state.request.speakers, found))
    models = state.request.models
    deep = replace(models.deep, schedule=msgspec.structs.replace(models.deep.schedule, **schedule))
    return replace(state, request=replace(state.request, models=replace(models, deep=deep)))


def after_finding(found, sites, link="logistic", silent=lambda request, site: False):
    """The shared models if every site proposed these terms, and there was no survey."""

    def propose(request, *_):
        return Draft(proposal(found, request.models.columns))

    with mock.patch.object(open_parts, "_proposal", propose):
        return share(
            problem(link, 1), sites, silent=lambda asked, site: asked.stage == "survey" or silent(asked, site)
        )


def small_site_bias(sites, found, link="logistic"):
    site = sites["site 4"]
    return abs(remainder(predictions(after_finding(found, sites, link), site).means, site))


@pytest.fixture
def few_rows(monkeypatch):
    monkeypatch.setattr(neural_averaging, "_LEAST_ROWS", 0)
    return make_sites([20_000] * 3, layered)


@pytest.fixture(scope="module")
def sites():
    return make_sites(SIZES, layered)


@pytest.fixture(scope="module")
def turn():
    return first_turn(problem(), rows=40_000, turns=3)


@pytest.mark.parametrize("link", ["logistic", "identity"])
def test_it_removes_most_of_the_bias_even_at_a_site_too_small_to_train_it(link):
    sites = make_sites(SIZES, layered, link)
    without = small_site_bias(sites, faint_terms(30, worth=12), link)
    assert small_site_bias(sites, faint_terms(30), link) < without / 10


def test_a_trainer_with_its_labels_scrambled_does_not_spoil_it(sites):
    spoiled = sites | {"site 0": sites["site 0"].changed(labels=sites["site 0"].whole.labels[:, ::-1])}
    assert small_site_bias(spoiled, faint_terms(30)) < small_site_bias(sites, faint_terms(30, worth=12)) / 10


@pytest.mark.parametrize(
    ("sizes", "found"),
    [
        ([10**6] * 3, [faint_terms(1)] * 3),
        ([10**6] * 3, [faint_terms(30, worth=12)] * 3),
        ([10**6] * 3, [faint_terms(30, columns=(0,))] * 3),
        ([10**6] * 3, [faint_terms(300), [], []]),
        ([10**6] * 3, [faint_terms(30, columns=[unit(step) for step in STEPS])] * 3),
        ([10**6] * 3, []),
        ([30_000] * 40, [faint_terms(30)] * 3),
    ],
)
def test_there_is_none_without_rows_enough_and_faint_directions_at_most_sites(sizes, found):
    assert neural_averaging.start(problem(), {str(at): rows for at, rows in enumerate(sizes)}, found) is None


def test_among_many_covariates_it_reads_those_that_the_searches_used():
    study = msgspec.structs.replace(problem(), covariates=(*[Covariate()] * 60, *[Covariate(2)] * 900))
    found = [*faint_terms(30, (55, 700)), ((Atom(column(959), Shape.RAMP, 0, 512),), 9)]
    inputs = neural_averaging.start(study, {"only": 10**7}, [found]).schedule.inputs
    assert {55, 700, 959} < set(inputs) and len(inputs) <= 64


def test_wild_weights_from_one_site_are_left_out_of_the_average(turn):
    deep = turn.request.models.deep
    sound = [deep.weights + np.int16(shift) for shift in (-3, 0, 3)]
    wild = np.full_like(deep.weights, -32768)
    assert np.array_equal(neural_averaging.averaged(deep, [*sound, wild]).weights, deep.weights)


@pytest.mark.parametrize("link", ["logistic", "identity"])
def test_wild_weights_from_every_site_cannot_stop_the_study(few_rows, monkeypatch, link):
    def wild(study, deep, *_):
        return Draft(Message(arrays={"weights": np.full_like(deep.weights, 32767)}))

    monkeypatch.setattr(open_parts, "take_turn", wild)
    shared = after_finding(faint_terms(30), few_rows, link)
    assert shared.deep.weights.min() == 32767
    assert all(np.isfinite(mean).all() for mean in predictions(shared, few_rows["site 0"]).means.values())


def test_the_last_of_the_training_counts_as_evidence_of_bias(few_rows):
    shared = after_finding(faint_terms(30), few_rows)
    as_if_settled = replace(shared, deep=replace(shared.deep, earlier=shared.deep.weights))
    assert allowance(shared, few_rows) < min(allowance(as_if_settled, few_rows), 0)


def test_training_goes_on_without_a_site_that_misses_its_turns(few_rows):
    shared = after_finding(
        faint_terms(30), few_rows, silent=lambda asked, site: asked.stage == "train" and site == "site 1"
    )
    assert shared.deep.schedule.done == shared.deep.schedule.turns


def test_if_no_site_trains_it_the_study_goes_on_without(few_rows):
    shared = after_finding(faint_terms(30), few_rows, silent=lambda asked, site: asked.stage == "train")
    assert shared.deep is None and shared.coefficients.any()


def test_a_site_that_misses_its_turn_is_not_asked_for_another(turn):
    weights = Message(arrays={"weights": turn.request.models.deep.weights})
    present = turn.request.speakers[1:]
    state = turn.advanced([], dict.fromkeys(present, weights))
    assert sorted(state.request.speakers) == sorted(present)
    assert state.advanced([], {}).request.stage == "fit"


@pytest.mark.parametrize(("link", "digest"), [("logistic", "29ddd8efe294"), ("identity", "332c4de215a2")])
def test_the_trained_weights_keep_their_bits(link, digest):
    """Two turns of over two laps each, with missing outcomes and patients of two rows."""
    rows = np.arange(50_000)
    site = make_site(len(rows), 0, layered, link)
    site = site.changed(known=np.array([rows >= 0, rows % 9 > 0]), first=rows % 7 > 0)
    step = first_turn(problem(link), rows=110_000, turns=2)
    for _ in range(2):
        summary = spoken(step.request, site)
        step = step.advanced([], {"site 0": summary})
    assert summary.arrays["weights"].any() and sha256(summary.encode())[:12] == digest


def test_every_path_trains_to_the_same_bits(turn):
    site = make_site(40_000, 0, layered)
    assert_twins(lambda: spoken(turn.request, site).arrays["weights"])


@pytest.mark.parametrize(("covariate", "usual", "rare"), [(6, 0, 1), (6, 1, 0), (8, 0, 3)])
def test_a_rare_flag_or_level_leaves_no_trace_in_the_weights(turn, covariate, usual, rare):
    site = make_site(40_000, 0, layered)
    codes = site.whole.codes.copy()
    codes[covariate] = np.where(codes[covariate] == rare, usual, codes[covariate])
    changed = codes.copy()
    changed[covariate, np.flatnonzero(codes[covariate] == usual)[:40]] = rare
    first, second = (spoken(turn.request, site.changed(codes=c)) for c in (codes, changed))
    assert first.arrays["weights"].any() and first.encode() == second.encode()


def test_a_flag_that_few_treated_patients_have_leaves_no_trace_either(turn):
    site = make_site(40_000, 0, layered)
    without, flagged = site.whole.codes.copy(), site.whole.codes.copy()
    without[6] = 0
    flagged[6, np.flatnonzero(site.whole.treated & (flagged[6] == 1))[5:]] = 0
    first, second = (spoken(turn.request, site.changed(codes=c)) for c in (without, flagged))
    assert first.arrays["weights"].any() and first.encode() == second.encode()


@pytest.mark.parametrize(
    ("rows", "recorded", "limits"),
    [(5000, 1, Limits()), (40_000, 0.05, Limits()), (40_000, 1, Limits(rows_per_entry=50))],
)
def test_a_site_with_too_few_rows_for_the_weights_sends_padding(turn, rows, recorded, limits):
    site = make_site(rows, 0, layered)
    site = site.changed(known=np.arange(rows) < np.array([[rows], [recorded * rows]]))
    assert not spoken(turn.request, site, limits).arrays["weights"].any()


@pytest.mark.parametrize(("patients", "trains"), [(1250, False), (20_000, True)])
def test_copies_of_a_few_patients_are_not_rows_enough_for_the_weights(turn, patients, trains):
    site, who = make_site(40_000, 0, layered), np.arange(40_000) // (40_000 // patients)
    copies = {name: part[..., who] for name, part in dense_fields(site.whole).items()}
    site = site.changed(**copies | {"first": np.diff(who, prepend=-1) > 0})
    assert spoken(turn.request, site).arrays["weights"].any() == trains
