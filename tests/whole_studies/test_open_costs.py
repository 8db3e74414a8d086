"""What noise and the allowance for bias cost, by limits that 0.3.0 was held to."""

import numpy as np
import pytest
from scipy.special import expit

from benchmarks.accuracy import real
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from tests.combining.profiles import test_modifier_levels as levels
from tests.combining.profiles.test_barred_profiles import hospital
from tests.learner import test_misfit as misfit
from tests.machine import PUBLIC_DATA, needs_public_data
from tests.whole_studies import test_small_worlds as small
from tests.worlds.wards import BINARY, entry, joined, known, run, wards

FLEXIBLE = known("flexible models find less harm than the published linear ones, and allow for more bias")


def width(interval):
    return interval.high - interval.low


def test_a_small_study_with_harsh_confounding_is_within_half_again_of_the_oracles_width():
    def ratio(seed):
        rows = joined(sites := misfit.network(seed, 0.8, 0.8))
        chance = expit(0.3 * (rows["a"] + rows["b"]) + 0.8 * np.tanh(2 * rows["a"] * rows["b"]))
        oracle = 3.92 * np.sqrt(np.mean(1 / (chance * (1 - chance))) / len(chance))
        return width(run(sites, **misfit.STUDY | {"features": None}).estimate.effect) / oracle

    assert np.median([ratio(seed) for seed in range(5)]) < 1.5


@needs_public_data
@pytest.mark.parametrize(
    ("name", "widest"),
    [pytest.param("rhc", 1.3, marks=FLEXIBLE), pytest.param("rhc-proxies", np.inf, marks=FLEXIBLE)],
)
def test_a_default_study_of_catheterisation_is_near_the_published_figure(name, widest):
    reference = real.REFERENCES[name]
    found = real.estimate_of(reference, PUBLIC_DATA, Limits(mu=np.inf)).effect
    assert found.estimate == pytest.approx(reference.effect, abs=reference.standard_error)
    assert width(found) < widest * 3.92 * reference.standard_error


def test_no_draw_of_the_noise_widens_an_interval_by_a_quarter():
    sites = small.network((5000,) * 3, small.barring("band", 0), 1)
    for seed in range(20):
        found = run(sites, **small.STUDY, subgroups={"old": "age >= 60"}, seed=seed).estimate
        assert width(found.estimands.overlap) < 0.045


def test_sites_with_eleven_patients_in_each_arm_contribute():
    sites = wards(800, 22, 22, 22)
    for name in [*sites][1:]:
        sites[name]["treated"][:] = np.arange(22) < 11
    estimate = run(sites).estimate
    assert {entry(estimate, name).status for name in sites} == {"included"}


def test_many_idle_rare_flags_widen_an_interval_by_under_a_half():
    def idle_flags(random, rows, at):
        return {f"rare_{flag}": 1.0 * (random.random(rows) < 0.01) for flag in range(30)}

    sites = levels.network([400] * 8, idle_flags, lambda c: 1.0)
    without, listed = (
        run(sites, covariates=["age", *(f"rare_{flag}" for flag in range(count))]).estimate.effect
        for count in (0, 30)
    )
    assert width(listed) < 1.5 * width(without)


def test_noise_is_not_taken_for_a_step_among_barred_patients():
    sites = {f"site_{at}": hospital(at, share=lambda age: 0.1 * (np.arange(8000) % 2)) for at in range(4)}
    for columns in sites.values():
        columns["frail"] = np.arange(8000) % 2.0
    for seed in range(4):
        finished = run(
            sites, covariates=["age", "frail", "bleed"], modifiers=["frail", "age"], seed=seed, **BINARY
        )
        (found,) = finished.predict(MemoryTable.of({"frail": [1.0], "age": [0.0]}))
        assert width(found) < 1.25 * width(finished.estimate.modifiers["frail"][1].effect)
