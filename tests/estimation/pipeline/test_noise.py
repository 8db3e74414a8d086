"""The noise on a Score summary: on every number, as large as the summary says, and a function of its key."""

import math
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pytest
from fedeffect.disclosure.score import VERDICTS
from fedeffect.disclosure.sketch import sketch

from fedeffect.cohort.workspace import Workspace
from fedeffect.combining.sums.decoding import read_summary
from fedeffect.disclosure.noise import Noise, Share
from fedeffect.disclosure.protect import protect
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import ScoreRequest
from fedeffect.messages.score.moments import Effect, without
from fedeffect.site import answers
from tests.estimation.pipeline.test_invariance import KINDS
from tests.estimation.pipeline.wards import run, tables, wards

RICH = {
    "cohort": "age >= 50",
    "modifiers": ["age", "diabetes"],
    "subgroups": {"old": "age >= 70", "young": "age < 70"},
    "negative_controls": ["sprain"],
}


@cache
def drafted(kind, rows=1500):
    sites = wards(rows)
    request = run(sites, **RICH, **KINDS[kind]).request
    with TemporaryDirectory() as folder:
        draft = answers.answer(request, "site", tables(sites)["site_0"], Limits(), Workspace(Path(folder)))
    return request, draft.summary


def sent(kind, rows=1500, **limits):
    request, exact = drafted(kind, rows)
    return protect(request, "site", exact, Limits(**limits))


@cache
def readings(kind):
    """Without noise, and then with 300 draws of it."""
    request = ScoreRequest.read(drafted(kind)[0])
    limits = [{"mu": math.inf}, *({"secret": str(draw)} for draw in range(300))]
    return [read_summary(request, sent(kind, **each).summary) for each in limits]


@pytest.mark.parametrize("kind", KINDS)
def test_no_number_is_sent_as_it_is(kind):
    draws = [sent(kind, secret=str(draw)).summary.arrays for draw in range(12)]
    for name in draws[0].keys() - {*VERDICTS, "count_noise", "cut_noise", "excluded_noise"}:
        values = np.array([arrays[name] for arrays in draws])
        values = values[:, :-3] if name == "support" else values  # the last three name columns
        assert ((values != values[0]).any(0) | (values[0] == 0)).all(), name


@pytest.mark.parametrize("kind", KINDS)
def test_each_effect_is_unbiased_and_states_its_noise(kind):
    picks = [
        lambda site: site.everyone,
        lambda site: site.subgroups["old"],
        lambda site: Effect(without(site.everyone.figures[None], site.subgroups["old"].figures[None])[0]),
        lambda site: site.treated,
        lambda site: site.overlap,
        lambda site: site.controls["sprain"],
        *[lambda site: site.curve[4], lambda site: site.restricted_mean] * (kind == "survival"),
    ]
    for pick in picks:
        exact, *noisy = map(pick, readings(kind))
        errors = np.array(
            [(each.estimate - exact.estimate) / math.sqrt(each.noise_variance) for each in noisy]
        )
        assert (errors.mean(), errors.std()) == pytest.approx((0, 1), abs=0.2)
        sampling = np.mean([each.variance - each.noise_variance for each in noisy])
        assert 0.8 < sampling / exact.variance < (1.5 if kind != "survival" or pick is picks[0] else 6)


def test_the_same_key_gives_the_same_bytes_and_any_change_gives_new_noise():
    request, exact = drafted("binary")
    moved = Message({}, {**exact.arrays, "histogram": exact.arrays["histogram"] + 1})
    keys = [
        ("site", exact, ""),
        ("site", exact, ""),
        ("other", exact, ""),
        ("site", moved, ""),
        ("site", exact, "x"),
    ]
    found = [
        protect(request, site, sums, Limits(secret=secret)).summary.arrays["effects"].tobytes()
        for site, sums, secret in keys
    ]
    assert found[0] == found[1] and len(set(found)) == 4


def test_a_study_costs_about_mu_squared_at_a_small_site_and_far_less_at_a_large_one():
    small, strict, large = sent("binary", 300), sent("binary", 1500, mu=0.5), sent("binary", 60_000)
    assert 0.6 < small.spent_on_outcome < small.spent < 1.4
    assert strict.spent < 0.35
    assert large.spent_on_outcome < small.spent_on_outcome / 3


def test_a_sketch_is_a_covariance_matrix_near_the_true_one_and_hides_an_exact_tie():
    columns = np.random.default_rng(0).normal(size=(3, 2000))
    true = np.cov(np.vstack([columns, columns[0] + columns[1]]))
    drawn = np.array(
        [sketch(Noise(Limits(), bytes([n])), Share(0.03), true, 2000).covariance for n in range(200)]
    )
    assert drawn.mean(0) == pytest.approx(true, abs=0.02)
    assert np.linalg.eigvalsh(drawn).min() > 1e-4
