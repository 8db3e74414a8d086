"""What `predict` and the curves make of effects that ripple or jump, in a large study."""

import numpy as np
import pytest
from scipy.stats import norm

from fedeffect.combining.totals.profile_fit import ProfileFit
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import Question
from tests.worlds.wards import known, redrawn


def ripple(a, b):
    return 0.5 + np.sin(3 * a) * np.cos(2 * b)


def corner(a, b):
    return 1.5 * (a > 0.4) * (b < 0.2)


@pytest.fixture(scope="module")
def run():
    return study(ripple)


def tables(effect):
    random, sites = np.random.default_rng(0), {}
    for name, rows in {"large": 90_000, "middle": 40_000, "other": 30_000, "small": 400}.items():
        a, b, treated = random.normal(size=rows), random.normal(size=rows), random.integers(2, size=rows)
        outcome = a + treated * effect(a, b) + random.normal(size=rows)
        sites[name] = MemoryTable.of(
            {"a": a, "b": b, "t": treated, "y": outcome, "f": random.random(rows) < 0.5}
        )
    return sites


def study(effect, draw=0):
    parts = {"covariates": ("a", "b"), "modifiers": ("a", "b"), "subgroups": {"f": "f = 1"}, "features": 8}
    question = Question(treatment="t", outcome="y", outcome_type="continuous", **parts)
    return run_study(question, tables(effect), **redrawn(draw))


def judged(run, site=None, **more):
    a, b = np.random.default_rng(1).normal(size=(2, 500)).clip(-2.5, 2.5)
    profiles = MemoryTable.of({"a": a, "b": b, **more})
    found, truth = run.predict(profiles, site), ripple(*(profiles.read(name, 0, 500) for name in "ab"))
    low, estimate, high = np.array([(each.low, each.estimate, each.high) for each in found]).T
    return np.sqrt(np.mean(np.square(estimate - truth))), np.mean((low <= truth) & (truth <= high))


def test_predict_follows_a_ripple(run):
    error, coverage = judged(run)
    assert error < 0.12 and coverage > 0.9


@pytest.fixture(scope="module")
def at_the_small_site(run):
    return [judged(each, "small") for each in (run, study(ripple, 1), study(ripple, 2))]


def test_a_small_site_borrows_the_ripple(at_the_small_site):
    error, coverage = np.mean(at_the_small_site, axis=0)
    assert error < 0.2 and coverage > 0.9


@known("P15: with the noise on its level, the error runs from 0.08 to 0.22, and ran to 0.11 in 0.4.0")
def test_a_small_site_borrows_the_ripple_in_every_draw():
    for draw in range(20):
        error, coverage = judged(study(ripple, draw), "small")
        assert error < 0.12 and coverage > 0.9


def test_a_profile_that_names_a_further_subgroup_has_the_ripple_too(run):
    error, coverage = judged(run, f=np.ones(500))
    assert error < 0.12 and coverage > 0.9


def test_intervals_widen_at_a_jump_and_so_cover_beside_it(monkeypatch):
    """In about half of the draws the probes widen every interval alike, which hides the jump's part."""
    a, b = np.random.default_rng(1).normal(size=(2, 4000)).clip(-2.5, 2.5)
    profiles = MemoryTable.of({"a": a, "b": b})
    a, b = (profiles.read(name, 0, 4000) for name in "ab")
    beside, widening = (np.abs(a - 0.4) < 0.2) & (b < 0), []
    for draw in range(4):
        finished = study(corner, draw)
        as_given = finished.predict(profiles)
        with monkeypatch.context() as patch:
            patch.setattr(ProfileFit, "_probed", lambda _: 0.0)
            without_probes = finished.predict(profiles)
        for found in (as_given, without_probes):
            low, high = np.array([(each.low, each.high) for each in found]).T
            covered = (low <= corner(a, b)) & (corner(a, b) <= high)
            assert covered.mean() > 0.93 and covered[beside].mean() > 0.8
        widening.append(np.median((high - low)[beside]) / np.median((high - low)[a < -0.5]))
    assert widening[0] > 1.3 and np.median(widening) > 1.3


def quick_sinusoid(draw):
    """The study, the values of `a` on its curve, and the low end, estimate and high end at each."""
    done = study(lambda a, b: np.sin(4 * a) + b, draw)
    values, effects = zip(
        *((point.value, point.effect) for point in done.estimate.modifiers["a"]), strict=True
    )
    low, estimate, high = np.array([(each.low, each.estimate, each.high) for each in effects]).T
    return done, values, low, estimate, high


@pytest.fixture(scope="module")
def sinusoids():
    return [quick_sinusoid(draw) for draw in range(6)]


def test_a_results_curve_along_a_modifier_agrees_with_predict(sinusoids):
    """A curve averages over the patients' own `b`, whose mean near a point is up to 0.036 by chance."""
    others = norm.ppf(np.arange(0.5, 100) / 100)
    sites = tables(ripple).values()
    own_a, own_b = (np.concatenate([each.read(name, 0, each.rows) for each in sites]) for name in "ab")
    gaps = []
    for done, values, _, estimate, _ in sinusoids:
        b = np.concatenate([others + own_b[np.abs(own_a - value) < 0.04].mean() for value in values])
        profiles = MemoryTable.of({"a": np.repeat(values, 100), "b": b})
        found = np.array([each.estimate for each in done.predict(profiles)])
        a = profiles.read("a", 0, profiles.rows)
        gaps.append(estimate - [found[np.isclose(a, value)].mean() for value in values])
    assert np.sqrt(np.mean(np.square(gaps), axis=0)).max() < 0.04


def test_a_results_curve_along_a_modifier_follows_a_quick_sinusoid(sinusoids):
    _, values, low, estimate, high = sinusoids[0]
    assert estimate == pytest.approx(np.sin(4 * np.array(values)), abs=0.12)
    assert np.mean((low < np.sin(4 * np.array(values))) & (np.sin(4 * np.array(values)) < high)) > 0.8
