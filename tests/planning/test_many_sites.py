"""A network of hundreds of sites sends fewer features of the traits, and counts only its largest sites."""

import numpy as np
import pytest

from fedeffect.exact.message import Message
from fedeffect.messages.sections import sections_of
from fedeffect.planning import pooled
from tests.worlds.hospitals import BINARY, hospitals, width


def test_it_has_smaller_summaries_and_the_same_curves(monkeypatch):
    subgroups = {f"over_{level}": f"creatinine > {level / 10}" for level in range(7, 15)}
    study = BINARY | {"modifiers": ["age"], "subgroups": subgroups}
    worlds = [hospitals(seed, [10_000, 10_000]) for seed in range(4)]
    usual = [world.run(study).estimate for world in worlds]
    monkeypatch.setattr(pooled, "_MANY_SITES", 1)
    ratios = []
    for world, full in zip(worlds, usual, strict=True):
        lean = world.run(study).estimate
        assert lean.sites[0].summary_bytes < 0.5 * full.sites[0].summary_bytes
        pairs = list(zip(full.modifiers["age"], lean.modifiers["age"], strict=True))
        for point, same in pairs:
            assert abs(same.effect.estimate - point.effect.estimate) < width(point.effect) / 3
        ratios.append([width(same.effect) / width(point.effect) for point, same in pairs])
    assert np.median(ratios, axis=0) == pytest.approx(1, rel=0.2)


@pytest.mark.parametrize(("subgroup", "counted"), [("age > 65", [1]), ("age < 10", [1, 3])])
def test_its_census_asks_everyone_only_if_the_largest_sites_lack_a_subgroup(subgroup, counted, monkeypatch):
    monkeypatch.setattr(pooled, "_MANY_SITES", 2)
    world = hospitals(1, [12_000, 1000, 1000])
    world.columns["site_02"]["age"][:400] = 5
    asked = []

    def noting(ask, sites, *others):
        for section in sections_of(Message.decode(ask.args[0])):
            if section.request.meta["step"] == "census":
                asked.append(sum(map(section.asks, sites)))
        return map(ask, sites, *others)

    estimate = world.run(BINARY | {"subgroups": {"some": subgroup}}, mapper=noting).estimate
    assert asked == counted
    assert abs(estimate.rows - 14_000) < 20 and estimate.subgroups["some"].rows > 380


def test_a_census_that_is_repeated_at_every_site_still_counts_the_odds(monkeypatch):
    """The case many_sites_small_subgroup_fails."""
    monkeypatch.setattr(pooled, "_MANY_SITES", 2)
    world, rng = hospitals(1, [6000, 500, 500]), np.random.default_rng(0)
    for site in world.columns.values():
        site["treated"] = rng.random(len(site["age"])) < np.where(site["diabetes"], 0.97, 0.2)
    assert world.run(BINARY | {"subgroups": {"old": "age > 80"}}).estimate.subgroups["old"].estimate
