"""Studies with proxies that are still wrong, or still refused."""

from contextlib import suppress

import numpy as np
import pytest

from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from tests.worlds.hidden import Hidden, run
from tests.worlds.wards import covers, known


@known("R19: the bridges serve only the main outcome")
def test_a_study_with_proxies_may_have_further_outcomes():
    keys, accepted = ["negative_controls", "secondary_outcomes"], []
    for key in keys:
        with suppress(StudyError):
            parse_study(Hidden().study(**{key: ["sprain"]}))
            accepted.append(key)
    assert accepted == keys


def test_intervals_cover_where_both_bridges_are_curved():
    world = Hidden(sizes=(10_000,) * 4, curved_outcome=True, curved_treatment=True)
    effects = [run(world.study(), world.draw(seed)).estimate.effect for seed in range(5)]
    assert sum(covers(effect, world.effect) for effect in effects) >= 4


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
