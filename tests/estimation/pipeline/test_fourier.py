"""The shared Fourier features of the modifiers: their sums, their noise, and what `predict` makes of them."""

import math
from dataclasses import replace

import numpy as np
import pytest
from fedeffect.combining.transfer.population import matching
from fedeffect.scoring.score.fourier_sums import FourierAccumulator
from scipy.stats import norm

from fedeffect.exact.grids import CELLS, tally
from fedeffect.exact.message import Message
from fedeffect.local.inprocess import run_study
from fedeffect.messages.cohort.encoding import Category, Encoding, Number, Outcome
from fedeffect.messages.learner.problem import BLANK
from fedeffect.messages.request import ScoreRequest
from fedeffect.messages.score.modifier_features import ModifierFeatures
from fedeffect.planning.effect_basis import plan_basis
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import Question
from tests.estimation.pipeline.wards import known, redrawn
from tests.exact.test_kernels import assert_twins


def modifiers(numbers, categories):
    line = (0.0, 1.0), (0.0, 512.0), 0.0, 1.0, (-3.0, 3.0)
    columns = [Number(f"x{at}", *line, at == 1, True, "typical") for at in range(numbers)]
    columns += [Category(f"c{at}", tuple("abcd"[: 2 + at % 3]), False, False, 2) for at in range(categories)]
    names = tuple(column.name for column in columns)
    asked = Question(treatment="t", outcome="y", outcome_type="binary", covariates=names, modifiers=names)
    return asked, Encoding(tuple(columns), Outcome())


def features_of(numbers, categories, rows=10**6):
    asked, encoding = modifiers(numbers, categories)
    plan = plan_basis(asked, encoding, [rows])
    return ModifierFeatures(plan.terms, encoding, plan.fourier, 0)


def patients(numbers, categories, rows):
    """Correlated, with blanks in the second number."""
    random = np.random.default_rng(0)
    x = 0.7 * random.normal(size=rows) + 0.7 * random.normal(size=(numbers + categories, rows))
    codes = np.rint(512 * x.clip(-3.9, 3.9)).astype(np.int16)
    for at in range(categories):
        codes[numbers + at] = np.digitize(x[numbers + at], [0.3, 0.9, 1.5][: 1 + at % 3])
    codes[1:2, random.random(rows) < 0.1 * (numbers > 1)] = BLANK
    return codes


def in_cells(features, codes):
    return features.at({axis.source: axis.codes[axis.cells(codes[axis.source])] for axis in features.axes})


def margins(features, codes):
    return [np.bincount(axis.cells(codes[axis.source]), minlength=axis.size) for axis in features.axes]


@pytest.mark.parametrize("shape", [(1, 0), (1, 3), (2, 0), (4, 2), (7, 3)])
def test_sums_through_the_grids_are_those_of_the_features_in_any_order(shape):
    features, codes = features_of(*shape), patients(*shape, 3000)
    scores = np.rint(np.random.default_rng(1).normal(1, 2, 3000) * 64) / 64
    whole, pieces = FourierAccumulator(features), FourierAccumulator(features)
    whole.add(codes, scores)
    for rows in (slice(1000, None), slice(999, None, -1)):
        pieces.add(np.ascontiguousarray(codes[:, rows]), scores[rows])
    values = in_cells(features, codes)
    assert 0 < features.size <= 512
    assert whole.sums()[0] == pytest.approx(
        np.array([values.sum(0), (scores - scores.mean()) @ values]), abs=1e-6
    )
    assert whole.sums()[1].tolist() == np.concatenate(margins(features, codes)).tolist()
    assert whole.sums()[0].tobytes() == pieces.sums()[0].tobytes()


def test_there_are_fewer_features_where_sites_are_smaller():
    sizes = [features_of(4, 2, rows).size for rows in (10**7, 40_000, 10_000)]
    assert 440 <= sizes[0] <= 512 and 150 <= sizes[1] <= 200 and sizes[2] == 0
    assert features_of(0, 3).size == features_of(12, 8).size == 0


@pytest.mark.parametrize("shape", [(1, 6), (2, 8), (4, 2), (7, 3), (10, 0)])
def test_every_two_modifiers_have_a_feature(shape):
    features = features_of(*shape)
    pairs = {frozenset(group.support) for group in features.groups if len(group.support) == 2 and len(group)}
    assert len(pairs) == math.comb(sum(shape), 2) and features.size <= 512


def test_the_kernel_tallies_as_numpy_does():
    random = np.random.default_rng(0)
    coordinates, strides = (random.integers(-99, 9999, shape, np.int16) for shape in ((3, 5000), (2, 3)))
    values = np.rint(random.normal(0, 99, 5000))

    def tallied():
        tally(coordinates, strides, values, grids := np.zeros((2, CELLS, 2)))
        return grids

    assert_twins(tallied)


def test_a_patient_in_the_furthest_corner_moves_the_sums_little_more_than_a_usual_one():
    features = features_of(4, 2)
    corners = np.random.default_rng(0).choice(np.array([-2047, 0, 2047], np.int16), (6, 500))
    corners[4:] = corners[4:] > 0
    lengths = np.square(in_cells(features, corners)).sum(axis=1)
    assert lengths.max() < 1.2 * features.size / 2


def test_the_made_up_patients_stand_in_for_the_real_ones_gram_matrix():
    features, codes = features_of(4, 2, 40_000), patients(4, 2, 100_000)
    values = in_cells(features, codes)
    real, made = (
        np.cov(values.T),
        matching(features, margins(features, codes), values.mean(axis=0), 0.0).gram(),
    )
    slope = np.linalg.solve(
        real + 1e-3 * np.eye(len(real)), np.cov(values.T, np.sin(codes[0] / 300))[-1, :-1]
    )
    error = np.linalg.solve(made + 1e-3 * np.eye(len(real)), real @ slope) - slope
    assert error @ real @ error < 0.06**2 * (slope @ real @ slope)


def ripple(a, b):
    return 0.5 + np.sin(3 * a) * np.cos(2 * b)


def corner(a, b):
    return 1.5 * (a > 0.4) * (b < 0.2)


@pytest.fixture(scope="module")
def run():
    return study(ripple)


def study(effect, draw=0):
    random, sites = np.random.default_rng(0), {}
    for name, rows in {"large": 90_000, "middle": 40_000, "other": 30_000, "small": 400}.items():
        a, b, treated = random.normal(size=rows), random.normal(size=rows), random.integers(2, size=rows)
        outcome = a + treated * effect(a, b) + random.normal(size=rows)
        sites[name] = MemoryTable.of(
            {"a": a, "b": b, "t": treated, "y": outcome, "f": random.random(rows) < 0.5}
        )
    parts = {"covariates": ("a", "b"), "modifiers": ("a", "b"), "subgroups": {"f": "f = 1"}, "features": 8}
    question = Question(treatment="t", outcome="y", outcome_type="continuous", **parts)
    return run_study(question, sites, **redrawn(draw))


def judged(run, site=None, **more):
    a, b = np.random.default_rng(1).normal(size=(2, 500)).clip(-2.5, 2.5)
    profiles = MemoryTable.of({"a": a, "b": b, **more})
    found, truth = run.predict(profiles, site), ripple(*(profiles.read(name, 0, 500) for name in "ab"))
    low, estimate, high = np.array([(each.low, each.estimate, each.high) for each in found]).T
    return np.sqrt(np.mean(np.square(estimate - truth))), np.mean((low <= truth) & (truth <= high))


def test_predict_follows_a_ripple_that_the_small_basis_misses(run):
    error, coverage = judged(run)
    blank = {"fourier": np.zeros_like(run.summaries["large"].arrays["fourier"])}
    without = {site: Message({}, {**each.arrays, **blank}) for site, each in run.summaries.items()}
    assert error < 0.12 and coverage > 0.9
    assert judged(replace(run, summaries=without))[0] > 0.4


def test_a_site_too_small_to_send_the_sums_borrows_the_ripple(run):
    assert ScoreRequest.read(run.request).basis.fourier.size > 300
    assert not run.summaries["small"].arrays["fourier"].any()
    error, coverage = judged(run, "small")
    assert error < 0.2 and coverage > 0.9


def test_a_profile_that_names_a_further_subgroup_is_answered_by_the_small_basis(run):
    assert judged(run, f=np.ones(500))[0] > 0.4


def test_intervals_widen_at_a_jump_and_so_cover_beside_it():
    a, b = np.random.default_rng(1).normal(size=(2, 4000)).clip(-2.5, 2.5)
    profiles = MemoryTable.of({"a": a, "b": b})
    a, b = (profiles.read(name, 0, 4000) for name in "ab")
    low, high = np.array([(each.low, each.high) for each in study(corner).predict(profiles)]).T
    covered, beside = (low <= corner(a, b)) & (corner(a, b) <= high), (np.abs(a - 0.4) < 0.2) & (b < 0)
    assert covered.mean() > 0.93 and covered[beside].mean() > 0.8
    assert np.median((high - low)[beside]) > 1.3 * np.median((high - low)[a < -0.5])


def quick_sinusoid(draw):
    """The study, the values of `a` on its curve, and the low end, estimate and high end at each."""
    done = study(lambda a, b: np.sin(4 * a) + b, draw)
    values, effects = zip(
        *((point.value, point.effect) for point in done.estimate.modifiers["a"]), strict=True
    )
    low, estimate, high = np.array([(each.low, each.estimate, each.high) for each in effects]).T
    return done, values, low, estimate, high


@known("of 60 draws of the noise 9 are over the limit, with a mean gap of 0.041; 0.4.0 had 1, and 0.032")
def test_a_results_curve_along_a_modifier_agrees_with_predict():
    others = norm.ppf(np.arange(0.5, 100) / 100)
    for draw in range(20):
        done, values, _, estimate, _ = quick_sinusoid(draw)
        profiles = MemoryTable.of({"a": np.repeat(values, 100), "b": np.tile(others, len(values))})
        found = np.array([each.estimate for each in done.predict(profiles)])
        a = profiles.read("a", 0, profiles.rows)
        assert estimate == pytest.approx([found[np.isclose(a, value)].mean() for value in values], abs=0.06)


def test_a_results_curve_along_a_modifier_follows_a_quick_sinusoid():
    _, values, low, estimate, high = quick_sinusoid(0)
    assert estimate == pytest.approx(np.sin(4 * np.array(values)), abs=0.12)
    assert np.mean((low < np.sin(4 * np.array(values))) & (np.sin(4 * np.array(values)) < high)) > 0.8
