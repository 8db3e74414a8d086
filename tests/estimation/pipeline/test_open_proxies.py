"""Studies with proxies that are still wrong, or still refused."""

from contextlib import suppress

import numpy as np
import pytest

from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from tests.estimation.pipeline.hidden import Hidden, run
from tests.estimation.pipeline.wards import covers, known, on_some_draws


@known("R19: the bridges serve only the main outcome")
def test_a_study_with_proxies_may_have_further_outcomes():
    keys, accepted = ["negative_controls", "secondary_outcomes"], []
    for key in keys:
        with suppress(StudyError):
            parse_study(Hidden().study(**{key: ["sprain"]}))
            accepted.append(key)
    assert accepted == keys


FEW_TERMS = on_some_draws("W17: a small study has too few terms to show that both bridges are curved")


@pytest.mark.parametrize("rows", [10_000, pytest.param(2000, marks=FEW_TERMS)])
def test_intervals_cover_where_both_bridges_are_curved(rows):
    world = Hidden(sizes=(rows,) * 4, curved_outcome=True, curved_treatment=True)
    effects = [run(world.study(), world.draw(seed)).estimate.effect for seed in range(5)]
    assert sum(covers(effect, world.effect) for effect in effects) >= 4


@on_some_draws("W18: small sites' bridges are fitted from a total that has the corrupt site in it")
def test_a_corrupt_site_does_not_spoil_small_sites_bridges():
    world = Hidden(sizes=(3000, *[200] * 20))

    def small_sites(sites):
        estimate = run(world.study(), sites).estimate
        return [site.effect for site in estimate.sites if site.site != "site_00" and site.effect]

    sites = world.draw(0)
    sound = small_sites(sites)
    sites["site_00"]["y"] += 3 * sites["site_00"]["z0"]
    spoiled = small_sites(sites)
    before, after = (
        np.mean([(each.estimate - 1) ** 2 for each in found]) ** 0.5 for found in (sound, spoiled)
    )
    assert len(spoiled) == len(sound) and after < 1.5 * before


@pytest.mark.parametrize("changes", ["the effect", "the confounding"])
def test_a_site_whose_patients_alone_differ_is_not_said_to_differ_for_like_patients(changes):
    world, rng = Hidden(sizes=(4000,) * 8), np.random.default_rng(0)
    sites = world.draw(0)
    for name, columns in sites.items():
        columns["frail"] = 1.0 * (rng.random(4000) < (0.9 if name == "site_00" else 0.1))
        if changes == "the effect":
            columns["y"] += 3 * columns["frail"] * columns["a"]
        else:
            treated = np.where(columns["frail"], rng.random(4000) < 0.5, columns["a"])
            columns |= {"y": columns["y"] + treated - columns["a"], "a": treated}
    study = world.study(covariates=["x0", "x1", "x2", "sex", "frail"], modifiers=["frail"])
    assert not [each for each in run(study, sites).estimate.warnings if "for like patients" in each]
