"""The estimator for a hidden confounder: its answers, its refusals, and what it lets out of a site."""

import dataclasses
import os
import subprocess
import sys
import tracemalloc
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from benchmarks.accuracy import real
from fedeffect.cohort import blocks
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.protect import protect
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import BadSummary, Limits
from fedeffect.messages.summaries import check_summary, summary_bytes
from fedeffect.planning.planner import next_step
from fedeffect.planning.step import Step
from fedeffect.scoring.proximal import expansion, scorer
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from tests.estimation.pipeline.hidden import Hidden, run, two_stage
from tests.machine import PUBLIC_DATA, needs_public_data

ROOT = Path(__file__).parents[3]
MESSY = Hidden(sizes=(1500, 900), proxies=(1, 2), blanks=0.1)


def estimate_of(world, sites=None, **changes):
    return run(world.study(**changes), sites or world.draw(0)).estimate


def check(estimate, name):
    return next(check for check in estimate.diagnostics if check.name == name)


def errors_from(estimate, truth):
    return abs(estimate.effect.estimate - truth) / estimate.standard_error


@pytest.mark.parametrize(
    "world",
    [
        Hidden(),
        Hidden(proxies=(3, 1)),
        Hidden(proxies=(2, 2), confounders=2),
        Hidden(binary=True, flags=True),
        Hidden(sizes=(250,) * 12),
    ],
    ids=["plain", "more treatment proxies", "two confounders", "flags", "small sites"],
)
def test_it_agrees_with_two_stage_least_squares_on_the_pooled_rows(world):
    estimate, (twin, error) = estimate_of(world), two_stage(world.study(), world.draw(0))
    assert len(estimate.transfer.sites) == len(world.sizes)
    assert abs(estimate.effect.estimate - twin) < 1.5 * estimate.standard_error
    assert 0.9 * error < estimate.standard_error < 1.5 * error
    assert check(estimate, "proxy_strength").verdict == check(estimate, "proxy_balance").verdict == "pass"


@pytest.mark.parametrize(
    "world",
    [
        Hidden(proxies=(1, 3)),
        Hidden(skewed=True),
        Hidden(sizes=(10_000,) * 2, blanks=0.3),
        Hidden(sizes=(500,) * 12, unlike=0.3),
    ],
    ids=["more outcome proxies", "skewed", "blank together", "unlike sites"],
)
def test_it_finds_the_effect_that_adjusting_for_the_proxies_misses(world):
    estimate, study = estimate_of(world), world.study()
    proxies = [name for side in study.pop("proxies").values() for name in side]
    adjusted = run(study | {"covariates": study["covariates"] + proxies}, world.draw(0)).estimate
    assert errors_from(estimate, world.effect) < 3 < errors_from(adjusted, world.effect)


@pytest.mark.parametrize("wrong", ["outcome", "treatment"])
def test_either_bridge_is_enough(wrong, monkeypatch):
    """One bridge is set to nothing, which is as wrong as plain adjustment. Both at once must fail."""
    world, fit_bridges = Hidden(sizes=(6000,) * 2), scorer.fit_bridges

    def without(*names):
        def broken(*arguments):
            fit = fit_bridges(*arguments)
            return replace(fit, **{name: 0 * getattr(fit, name) for name in names})

        monkeypatch.setattr(scorer, "fit_bridges", broken)
        return errors_from(estimate_of(world), world.effect)

    assert without(wrong) < 3
    assert without("outcome", "treatment") > 10


def test_a_curved_outcome_bridge_defeats_only_the_linear_method():
    world = Hidden(sizes=(20_000,) * 2, curved_outcome=True)
    twin, error = two_stage(world.study(), world.draw(0))
    assert errors_from(estimate_of(world), world.effect) < 3 < abs(twin - world.effect) / error


def test_hermite_terms_are_orthonormal():
    points, weights = np.polynomial.hermite_e.hermegauss(10)
    values = np.array([np.ones(10), *(expansion._hermite(points, degree) for degree in range(1, 5))])
    assert values * weights @ values.T / weights.sum() == pytest.approx(np.eye(5), abs=1e-12)


def test_useless_proxies_are_refused():
    world = Hidden(loading=0.0)
    finished = run(world.study(), world.draw(0))
    assert not finished.summaries
    assert all("too weak" in site.reason for site in finished.non_contributors)


def test_weak_proxies_give_a_wide_interval_and_a_warning():
    weak, strong = estimate_of(Hidden(loading=0.3)), estimate_of(Hidden())
    assert weak.effect.low < 1 < weak.effect.high
    assert weak.effect.high - weak.effect.low > 3 * (strong.effect.high - strong.effect.low)
    assert check(weak, "proxy_strength").sentence in weak.warnings


def test_a_site_whose_proxy_is_noise_or_blank_cannot_borrow_its_way_in():
    world = Hidden(sizes=(1000,) * 6)
    sites = world.draw(0)
    sites["site_00"]["w0"] = np.random.default_rng(1).permutation(sites["site_00"]["w0"])
    sites["site_01"]["z0"][:] = np.nan
    reasons = {site.site: site.reason for site in run(world.study(), sites).non_contributors}
    assert reasons.keys() == {"site_00", "site_01"}
    assert "too weak" in reasons["site_00"] and "treatment proxies are blank" in reasons["site_01"]


def test_a_site_without_one_of_several_proxies_uses_the_rest():
    world = Hidden(proxies=(2, 2))
    sites = world.draw(0)
    sites["site_00"]["w1"][:] = np.nan
    own = estimate_of(world, sites).sites[0].own
    assert abs(own.estimate - world.effect) < 0.75 * (own.high - own.low) < 0.5


def test_an_outcome_proxy_that_the_treatment_moves_is_noticed_beside_a_sound_one():
    world = Hidden(proxies=(1, 2))
    sites = world.draw(0)
    for site in sites.values():
        site["w1"] += site["a"]
    assert check(estimate_of(world, sites), "proxy_balance").verdict == "fail"


def test_figures_that_assume_no_hidden_confounder_are_absent():
    estimate = estimate_of(Hidden(sizes=(3000,), binary=True), subgroups={"men": "sex = 1"}, modifiers=["x0"])
    sensitivity, estimands = estimate.sensitivity, estimate.estimands
    assert (
        sensitivity.e_value is sensitivity.robustness_value is estimands.treated is estimands.overlap is None
    )
    assert not sensitivity.bounds
    assert estimands.risk_ratio is not None and estimate.subgroups["men"].estimate is not None


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"outcome_type": "survival", "follow_up": {"time": "days", "horizon": 9}}, "survival"),
        ({"negative_controls": ["sprain"]}, "negative_controls"),
    ],
)
def test_unsupported_combinations_are_refused_at_submission(changes, cause):
    with pytest.raises(StudyError, match=rf"\[proxies\] cannot be used with .*{cause}"):
        parse_study(Hidden().study(**changes))


def digest(sites=None, **options):
    study = MESSY.study(modifiers=["x0"], subgroups={"men": "sex = 1"})
    return run(study, sites or MESSY.draw(0), **options).estimate.digest()


def test_the_digest_ignores_order_blocks_threads_and_processor(monkeypatch):
    expected = digest()
    older = {
        "OPENBLAS_CORETYPE": "Nehalem",
        "FEDEFFECT_KERNELS": "numpy",
        "NPY_DISABLE_CPU_FEATURES": " ".join(np._core._multiarray_umath.__cpu_dispatch__),
    }
    code = "from tests.estimation.pipeline.test_proxies import digest; print(digest())"
    elsewhere = subprocess.check_output(
        [sys.executable, "-c", code], env=os.environ | older, cwd=ROOT, text=True
    )
    monkeypatch.setattr(blocks, "BLOCK_ROWS", 97)
    backwards = {
        name: {column: values[::-1] for column, values in site.items()}
        for name, site in reversed(MESSY.draw(0).items())
    }
    assert digest(backwards, threads=3) == elsewhere.strip() == expected


@pytest.fixture(scope="module")
def bridge_request():
    """Of a study whose proxies are flags."""
    world = Hidden(sizes=(2000,), flags=True)
    request = run(world.study(), world.draw(0)).request
    return world, Message({**request.meta, "step": "bridge"}, request.arrays)


def answer(request, columns, folder):
    return answers.answer(request, "site", MemoryTable.of(columns), Limits(), Workspace(folder))


def test_a_small_cell_of_two_proxies_withholds_the_moments(bridge_request, tmp_path_factory):
    world, request = bridge_request
    (site,) = world.draw(1).values()
    sent = answer(request, site, tmp_path_factory.mktemp("whole"))
    site["w0"][np.flatnonzero((site["a"] == 1) & (site["z0"] == 1) & (site["w0"] == 0))[3:]] = 1
    withheld = answer(request, site, tmp_path_factory.mktemp("rare"))
    assert sent.summary.arrays["gram"].any() and sent.parts and sent.cells
    assert not any(array.any() for array in withheld.summary.arrays.values())
    assert len(sent.summary.encode()) == len(withheld.summary.encode()) == summary_bytes(request, "site")


def test_absurd_moments_are_refused_and_odd_ones_cannot_stop_a_study(bridge_request, tmp_path):
    world, request = bridge_request
    (site,) = world.draw(1).values()
    arrays = answer(request, site, tmp_path).summary.arrays
    for name, value in (("gram", 1e9), ("gap_rows", 0.0), ("even_rows", -1.0)):
        with pytest.raises(BadSummary):
            check_summary(request, "site", Message({}, {**arrays, name: 0 * arrays[name] + value}))
    odd = Message({}, {name: values if "rows" in name else -100 * values for name, values in arrays.items()})
    for summaries in ({}, {"odd": odd}):
        step = next_step(Step("bridge", request), summaries)
        sent = protect(step.request, "site", answer(step.request, site, tmp_path).summary, Limits())
        check_summary(step.request, "site", sent.summary)


def test_a_sites_memory_does_not_grow_with_its_rows(tmp_path):
    world = Hidden(sizes=(2000,))
    request, peaks = run(world.study(), world.draw(0)).request, []
    for rows in (900_000, 1_800_000):
        table = MemoryTable.of(world.columns(np.random.default_rng(0), rows))
        tracemalloc.start()
        answers.answer(request, "site", table, Limits(), Workspace(tmp_path))
        peaks.append(tracemalloc.get_traced_memory()[1])
        tracemalloc.stop()
    assert peaks[1] < 1.1 * peaks[0] < 200e6


@needs_public_data
def test_catheterisation_in_six_sites_is_within_one_standard_error_of_the_published_figure():
    """That figure comes from linear models. Flexible ones find less harm here, with proxies or not."""
    reference = real.REFERENCES["rhc-proxies"]
    linear = dataclasses.replace(reference, study=reference.study | {"features": 1})
    plain, estimate = (real.estimate_of(each, PUBLIC_DATA, Limits(mu=np.inf)) for each in (linear, reference))
    assert len(estimate.transfer.sites) == 6
    assert plain.effect.estimate == pytest.approx(-1.80, abs=0.43)
    assert estimate.effect.low < -1.80 < estimate.effect.high


def test_an_arm_of_one_patient_harms_the_bridges_no_more_than_it_does_plain_weighting():
    world, relaxed = Hidden(sizes=(12, 1500)), Limits(min_cell=1, rows_per_entry=0.01)
    sites, study = world.draw(0), world.study()
    sites["site_00"]["a"][:] = np.arange(12) == 0
    effect = run(study, sites, limits=relaxed).estimate.face_value
    del study["proxies"]
    plain = run(study, sites, limits=relaxed).estimate.face_value
    assert effect.low < world.effect < effect.high
    assert effect.high - effect.low < 1.1 * (plain.high - plain.low) < 2


def test_strong_proxies_that_are_flags_serve_at_small_sites():
    world = Hidden(sizes=(120,) * 10, flags=True, loading=1.5)
    assert not any(run(world.study(), world.draw(seed)).non_contributors for seed in range(3))
