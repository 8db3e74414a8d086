"""The estimator for a hidden confounder: its answers, its refusals, and what it lets out of a site."""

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
from fedeffect.designs.proxies.site import expansion
from fedeffect.designs.proxies.site.site_bridges import SiteBridges
from fedeffect.exact.message import Message
from fedeffect.local import inprocess
from fedeffect.messages.pooled import sums_layout
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score.plan import CLIP_FACTOR
from fedeffect.planning.planner import next_step
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from tests.machine import PUBLIC_DATA, needs_public_data
from tests.worlds.hidden import Hidden, run, two_stage
from tests.worlds.wards import known

ROOT = Path(__file__).parents[2]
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
    world, fit_bridges = Hidden(sizes=(6000,) * 2), SiteBridges.fit

    def without(*names):
        def broken(*arguments):
            fit = fit_bridges(*arguments)
            zeros = {name: 0 * getattr(fit.by_fold, name) for name in names}
            return replace(fit, by_fold=replace(fit.by_fold, **zeros))

        monkeypatch.setattr(SiteBridges, "fit", broken)
        return errors_from(estimate_of(world), world.effect)

    assert without(wrong) < 3
    assert without("outcome", "treatment") > 10


def test_a_curved_outcome_bridge_defeats_only_the_linear_method():
    world = Hidden(sizes=(20_000,) * 2, curved_outcome=True)
    twin, error = two_stage(world.study(), world.draw(0))
    assert errors_from(estimate_of(world), world.effect) < 3 < abs(twin - world.effect) / error


def test_hermite_terms_are_orthonormal():
    points, weights = np.polynomial.hermite_e.hermegauss(10)
    values = np.array([np.ones(10), *(expansion.hermite(points, degree) for degree in range(1, 5))])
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


@pytest.mark.parametrize(
    "changes",
    [{"estimand": "att"}, {"estimand": "overlap"}, {"cluster": "ward"}, {"secondary_outcomes": ["stay"]}],
)
def test_keys_that_the_bridges_do_not_serve_are_refused_by_name(changes):
    with pytest.raises(StudyError, match=r"\[proxies\]") as refusal:
        parse_study(Hidden().study(**changes))
    assert f"`{next(iter(changes))}`" in str(refusal.value)


def test_sites_that_are_each_too_weak_are_strong_together():
    world = Hidden(sizes=(50,) * 24)
    estimate, (twin, error) = estimate_of(world), two_stage(world.study(), world.draw(0))
    assert {site.status for site in estimate.sites} == {"included"}
    assert abs(estimate.effect.estimate - twin) < 1.5 * estimate.standard_error < 1.5 * 1.5 * error
    assert check(estimate, "proxy_strength").verdict == "pass"


def blur(site, rng):
    for name in ("z0", "w0"):
        site[name] = 0.6 * site[name] + rng.normal(size=len(site[name]))


def reverse(site, rng):
    site["w0"] *= -1


@pytest.mark.parametrize("change", [blur, reverse])
def test_sites_whose_proxies_reflect_the_confounder_differently_mislead_only_the_pooled_method(change):
    world, rng = Hidden(sizes=(12_000,) * 4), np.random.default_rng(1)
    sites = world.draw(0)
    for site in list(sites.values())[::2]:
        change(site, rng)
    estimate, (twin, error) = estimate_of(world, sites), two_stage(world.study(), sites)
    assert len(estimate.transfer.sites) == 4
    assert errors_from(estimate, world.effect) < 3
    assert estimate.effect.high - estimate.effect.low < 0.2
    assert abs(twin - world.effect) > 3 * error or error > 0.2


def test_small_sites_that_lack_a_proxy_on_each_side_get_bridges_for_the_rest():
    world = Hidden(sizes=(200,) * 16, proxies=(2, 2))
    sites = world.draw(0)
    for site in list(sites.values())[::2]:
        site["z1"][:] = site["w1"][:] = np.nan
    estimate = estimate_of(world, sites)
    assert len(estimate.transfer.sites) == 16
    assert errors_from(estimate, world.effect) < 3 and estimate.standard_error < 0.11


def test_text_proxies_serve_as_numbers_do():
    world = Hidden(flags=True)
    sites = world.draw(0)
    as_numbers = estimate_of(world, sites)
    for site in sites.values():
        site["z0"] = np.where(site["z0"], "frail", np.resize(["fit", "well"], len(site["z0"])))
        site["w0"] = np.where(site["w0"], "slow", "brisk")
    as_text = estimate_of(world, sites)
    assert errors_from(as_text, as_numbers.effect.estimate) < 1.5
    assert as_text.standard_error < 1.2 * as_numbers.standard_error


def test_subgroups_profiles_and_a_late_site_are_freed_of_the_confounder_too():
    world = Hidden(sizes=(4000,) * 3)
    sites = world.draw(0)
    for site in sites.values():
        site["y"] += site["a"] * site["sex"]
    finished = run(world.study(subgroups={"men": "sex = 1"}, modifiers=["sex"]), sites, late=["site_02"])
    women, men = finished.predict(MemoryTable.of({"sex": np.array([0.0, 1.0])}))
    late = finished.estimate.sites[2].own
    for found, truth in ((women, 1), (men, 2), (finished.estimate.subgroups["men"], 2), (late, 1.5)):
        assert abs(found.estimate - truth) < 0.75 * (found.high - found.low) < 0.4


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
    code = "from tests.designs.test_proxies import digest; print(digest())"
    elsewhere = subprocess.check_output(
        [sys.executable, "-c", code], env=os.environ | older, cwd=ROOT, text=True
    )
    monkeypatch.setattr(blocks, "BLOCK_ROWS", 97)
    backwards = {
        name: {column: values[::-1] for column, values in site.items()}
        for name, site in reversed(MESSY.draw(0).items())
    }
    assert digest(backwards, threads=3) == elsewhere.strip() == expected


@pytest.mark.parametrize("flags", [False, True])
def test_the_noise_on_the_moments_hides_a_patient_with_outlandish_values(flags, tmp_path_factory):
    """The bound is on all the entries of a part at once. She also moves her site's own fit a little."""
    world = Hidden(sizes=(400,) * 3, flags=flags)
    sites = world.draw(0)
    scoring = run(world.study(), sites).request
    request = Message({**scoring.meta, "step": "census"}, scoring.arrays)
    layout = sums_layout(request)

    def sent(columns):
        workspace = Workspace(tmp_path_factory.mktemp("site"))
        draft = answers.answer(request, "site_00", MemoryTable.of(columns), Limits(), workspace)
        assert not draft.summary.arrays  # nothing leaves in the open
        return draft.sums / layout.noise_steps

    usual = sent(sites["site_00"])
    for row in range(4):
        changed = {name: values.copy() for name, values in sites["site_00"].items()}
        changed["y"][row] = 12
        for name in ("z0", "w0"):
            changed[name][row] = 1 - changed[name][row] if flags else 7
        moves = sent(changed) - usual
        for part in ("proxy gram", "proxy gap"):
            assert 0 < np.linalg.norm(moves[layout.places[part]]) < 1.2 * CLIP_FACTOR


@pytest.mark.parametrize("factor", [None, -100])
def test_lost_or_absurd_moments_cannot_stop_or_mislead_sites_that_are_strong_alone(factor, monkeypatch):
    def spoiled(step, summaries):
        if step.request.meta["step"] == "census":
            (total,) = step.totals
            sums = {name: factor * each for name, each in total.sums.items() if factor and "proxy" in name}
            step = replace(step, totals=[replace(total, sums=total.sums | sums)] if factor else [])
        return next_step(step, summaries)

    monkeypatch.setattr(inprocess, "next_step", spoiled)
    estimate = estimate_of(Hidden())
    assert len(estimate.transfer.sites) == 4
    assert estimate.effect.low - estimate.standard_error < 1 < estimate.effect.high + estimate.standard_error


def test_a_sites_memory_does_not_grow_with_its_rows(tmp_path, monkeypatch):
    monkeypatch.setattr("fedeffect.messages.learner.plan._ROWS_PER_ROOT", 10**6)  # so both fit on the most
    world = Hidden(sizes=(2000,))
    request, peaks = run(world.study(), world.draw(0)).request, []
    for rows in (900_000, 1_800_000):
        table = MemoryTable.of(world.columns(np.random.default_rng(0), rows))
        tracemalloc.start()
        answers.answer(request, "site", table, Limits(), Workspace(tmp_path))
        peaks.append(tracemalloc.get_traced_memory()[1])
        tracemalloc.stop()
    assert peaks[1] < 1.1 * peaks[0] < 200e6


@pytest.fixture(scope="module")
def catheterisation():
    return real.estimate_of(real.REFERENCES["rhc-proxies"], PUBLIC_DATA, Limits(mu=np.inf))


@pytest.fixture(scope="module")
def reseeded():
    """Its effect under three seeds."""
    reference = real.REFERENCES["rhc-proxies"]
    seeded = (replace(reference, study=reference.study | {"seed": seed}) for seed in range(3))
    return [real.estimate_of(each, PUBLIC_DATA, Limits(mu=np.inf)).effect for each in seeded]


@needs_public_data
@known("P18: the published figure is of linear models, and the interval holds it for few seeds")
def test_the_interval_for_catheterisation_holds_the_published_figure(reseeded):
    assert all(effect.low < -1.80 < effect.high for effect in reseeded)


@needs_public_data
def test_it_ends_within_a_standard_error_of_that_figure_and_holds_the_pooled_rows(reseeded):
    assert np.mean([effect.low for effect in reseeded]) < -1.80 + 0.43
    assert all(effect.low < -1.21 < effect.high for effect in reseeded)


@needs_public_data
def test_catheterisation_in_six_sites_is_within_one_standard_error_of_the_pooled_rows(catheterisation):
    """The published -1.80 (0.43) comes from linear models, which a study cannot ask for. With quartics in the
    covariates, the same method gives -1.21 on the pooled rows: journal/paths/rhc_two_stage.py."""
    assert len(catheterisation.transfer.sites) == 6
    assert catheterisation.effect.estimate == pytest.approx(-1.21, abs=0.43)
    assert catheterisation.effect.low < -1.21 < catheterisation.effect.high


def test_a_second_confounder_that_the_proxies_barely_reflect_widens_the_interval():
    world, rng = Hidden(proxies=(2, 2), confounders=2), np.random.default_rng(1)

    def errors(seed):
        sites = world.draw(seed)
        for site in sites.values():
            for name in ("z1", "w1"):
                site[name] += 4 * rng.normal(size=len(site[name]))
        return errors_from(estimate_of(world, sites), world.effect)

    assert np.median([errors(seed) for seed in range(3)]) < 2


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
