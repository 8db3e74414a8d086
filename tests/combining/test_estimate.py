import itertools
import json
import math

import numpy as np
import pytest

from fedeffect.combining.combine import combine
from fedeffect.combining.estimate.types import Estimate
from fedeffect.combining.estimate.unseen import PredictionError
from fedeffect.messages.protocol import NonContributor
from fedeffect.study.memory import MemoryTable
from tests.combining.studies import binary, hospitals, patients, run, sound, true_effect
from tests.combining.sums import reopened


def holds(interval, value):
    return interval.low <= value <= interval.high


def mean_effect(sites):
    return true_effect(np.concatenate([site["age"] for site in sites])).mean()


def intervals(value):
    if isinstance(value, dict):
        if value.keys() >= {"estimate", "low", "high"} and None not in (value["low"], value["high"]):
            yield value
        value = list(value.values())
    if isinstance(value, list):
        for inner in value:
            yield from intervals(inner)


def assert_well_formed(estimate):
    found = list(intervals(json.loads(estimate.encode())))
    assert len(found) > 5
    for interval in found:
        assert interval["low"] <= interval["estimate"] <= interval["high"]
        assert interval["low"] < interval["high"]
    assert [math.fsum(row) for row in estimate.transfer.weights] == pytest.approx(
        [1] * len(estimate.transfer.sites), abs=1e-12
    )
    assert Estimate.decode(estimate.encode()) == estimate


def test_a_sound_network_is_taken_at_face_value():
    estimate = sound().estimate
    assert_well_formed(estimate)
    assert estimate.effect == estimate.face_value == estimate.consensus
    assert holds(estimate.effect, mean_effect(hospitals()))
    assert (estimate.whole_network.low, estimate.whole_network.high) == (
        estimate.effect.low,
        estimate.effect.high,
    )
    assert {(site.status, site.reason, site.family) for site in estimate.sites} == {("included", None, 1)}
    arms = estimate.arms
    assert arms.treated.outcome.estimate - arms.control.outcome.estimate == pytest.approx(
        estimate.effect.estimate
    )
    assert estimate.heterogeneity.p_value < 1e-6


def test_a_sites_borrowed_interval_lies_within_the_one_that_is_valid_for_it():
    sites = sound().estimate.sites
    for site in sites:
        assert site.effect.estimate == site.borrowed.estimate
        assert site.effect.low <= site.borrowed.low < site.borrowed.high <= site.effect.high
    assert sites[-1].borrowed.high - sites[-1].borrowed.low < 0.75 * (sites[-1].own.high - sites[-1].own.low)


def test_the_order_of_arrival_changes_no_byte():
    study = binary()
    non_contributors = [
        NonContributor(site=name, status="absent", reason="It is down.", rows=100) for name in "ab"
    ]
    digests = {
        combine(study.request, dict(order), non_contributors[::step], study.opening).digest()
        for order, step in zip(itertools.permutations(study.summaries.items()), itertools.cycle([1, -1]))
    }
    assert len(digests) == 1


@pytest.mark.parametrize("count", [1, 2, 3])
def test_a_few_sites_suffice(count):
    estimate = reopened(sound(), dict(list(sound().summaries.items())[:count])).estimate
    assert_well_formed(estimate)
    misses = 0
    for first in range(8):
        chosen = slice(first, first + count)
        found = reopened(sound(), dict(list(sound().summaries.items())[chosen])).estimate
        misses += not holds(found.effect, mean_effect(hospitals()[chosen]))
    assert misses <= 1
    if count == 1:
        assert estimate.transfer.weights == ((1.0,),)
        exact = run(hospitals()[:1], mu=np.inf).estimate  # each has a noise of its own
        assert abs(exact.sites[0].effect.estimate - exact.effect.estimate) < exact.standard_error / 10


def test_a_discordant_largest_site_is_replaced_and_both_readings_are_spanned():
    sites = hospitals([3.0, *[0.0] * 9])
    study = run(sites)
    estimate, truth = study.estimate, mean_effect(sites)
    assert_well_formed(estimate)
    assert [site.status for site in estimate.sites] == ["discordant", *["included"] * 9]
    assert estimate.sites[0].reason and holds(estimate.sites[0].effect, mean_effect(sites[:1]) + 3)
    assert holds(estimate.consensus, truth) and not holds(estimate.face_value, truth)
    assert estimate.effect.estimate == estimate.consensus.estimate
    assert (estimate.effect.low, estimate.effect.high) == (estimate.consensus.low, estimate.face_value.high)
    assert any("Discordant" in warning and "'site_00'" in warning for warning in estimate.warnings)

    ages, old = np.concatenate([site["age"] for site in sites]), estimate.subgroups["old"]
    assert old.estimate == pytest.approx(true_effect(ages[ages >= 70]).mean(), abs=0.12)
    (profile,) = study.predict(MemoryTable.of({"age": np.array([65.0])}))
    assert profile.estimate == pytest.approx(1, abs=0.12) and profile.high > 1.5


@pytest.mark.parametrize("seed", range(4))
def test_two_odd_sites_among_ten_do_not_hide_each_other(seed):
    estimate = run(hospitals([2.0, 0, 0, 0, 0, 0, 0, -1.5, 0, 0]), seed=seed).estimate
    assert [site.site for site in estimate.sites if site.status == "discordant"] == ["site_00", "site_07"]


def test_one_odd_site_among_five_is_found():
    estimate = run(hospitals([0, 2.0, 0, 0, 0])).estimate
    assert [site.site for site in estimate.sites if site.status == "discordant"] == ["site_01"]


def test_nobody_is_replaced_when_the_network_has_families():
    estimate = run(hospitals([0.0] * 6 + [2.0] * 4)).estimate
    assert [site.family for site in estimate.sites] == [1] * 6 + [2] * 4
    assert {site.status for site in estimate.sites} == {"included"}
    assert estimate.effect == estimate.face_value
    assert any("2 families" in warning for warning in estimate.warnings)


def test_a_site_with_most_of_the_patients_is_never_overruled():
    estimate = run([patients(99, 8000, shift=3.0), *hospitals()[1:]]).estimate
    assert {site.status for site in estimate.sites} == {"included"}
    assert estimate.effect.estimate == estimate.face_value.estimate
    assert estimate.effect.high == estimate.face_value.high
    assert estimate.consensus == estimate.face_value
    assert holds(estimate.effect, run(hospitals()[1:]).estimate.effect.estimate)
    assert any("clearly apart" in warning and "'site_00'" in warning for warning in estimate.warnings)


def test_absent_sites_are_listed_and_widen_only_the_whole_network():
    present = dict(list(sound().summaries.items())[2:])
    gone = [
        NonContributor(site="site_00", status="absent", reason="It did not answer.", rows=1500),
        NonContributor(site="site_01", status="declined", reason="Its policy says no.", rows=1254),
    ]
    estimate = reopened(sound(), present, gone).estimate
    assert [(site.status, site.own, site.summary) for site in estimate.sites[:2]] == [
        ("absent", None, None),
        ("declined", None, None),
    ]
    assert estimate.effect == reopened(sound(), present).estimate.effect
    assert (
        estimate.whole_network.low < estimate.effect.low < estimate.effect.high < estimate.whole_network.high
    )
    assert holds(estimate.whole_network, mean_effect(hospitals()))
    assert "assumes" in estimate.whole_network_assumes
    assert "absent: 'site_00'; declined: 'site_01'" in estimate.warnings[0]
    assert reopened(sound(), sound().summaries, gone).estimate == sound().estimate, "each site is listed once"


def test_tiny_sites_contribute_even_to_subgroups():
    sites = [*hospitals()[:3], patients(7, 40), patients(8, 36)]
    study = run(sites, mu=np.inf)
    estimate = study.estimate
    assert_well_formed(estimate)
    assert estimate.transfer.sites[-2:] == ("site_03", "site_04")
    assert estimate.subgroups["frail"].omitted == ()
    assert estimate.subgroups["frail"].rows == sum(site["frail"].sum() for site in sites)
    assert estimate.subgroups["ancient"].estimate is None
    assert study.predict(MemoryTable.of({"age": np.array([65.0])}), "site_04")[0].low < 1.5


def test_a_network_of_tiny_sites_still_has_an_effect():
    study = run([patients(seed, 36) for seed in range(8)])
    assert_well_formed(study.estimate)
    assert study.estimate.effect.low > 0


@pytest.mark.parametrize("value", [0.0, 1.0])
@pytest.mark.parametrize("kind", ["binary", "continuous"])
def test_an_outcome_that_never_varies_gives_no_zero_width_interval(value, kind):
    sites = [site | {"y": np.full(len(site["y"]), value)} for site in hospitals()[-3:]]
    bounds = {"outcome_bounds": (0, 1)} if kind == "continuous" else {}
    exact = run(sites, outcome_type=kind, mu=math.inf, **bounds).estimate.effect
    assert exact.low < 0 < exact.high
    estimates = [run(sites, outcome_type=kind, draw=draw, **bounds).estimate for draw in range(12)]
    for estimate in estimates:
        assert_well_formed(estimate)
        assert estimate.arms.treated.events is None
    assert sum(holds(estimate.effect, 0) for estimate in estimates) >= 10  # as 95% intervals of pure noise do


def test_few_events_are_masked():
    sites = hospitals()[-3:]
    for site in sites:
        site["event"] *= (site["treated"] == 0) | (np.cumsum(site["event"] * site["treated"]) <= 3)
    arms = run(sites, mu=np.inf, outcome="event", outcome_type="binary").estimate.arms
    assert arms.treated.events is None
    assert arms.control.events == sum(site["event"] @ (1 - site["treated"]) for site in sites)


def test_predictions_follow_the_modifier():
    ages = MemoryTable.of({"age": np.array([50.0, 65.0, 80.0])})
    truths = true_effect(ages.read("age", 0, 3))
    for site in (None, "site_09"):
        assert all(map(holds, sound().predict(ages, site), truths))
    for point in sound().estimate.modifiers["age"]:
        assert point.effect.estimate == pytest.approx(true_effect(point.value), abs=0.15)


def test_predict_names_a_wrong_site_or_a_missing_modifier():
    with pytest.raises(PredictionError, match="Did you mean 'site_09'"):
        sound().predict(MemoryTable.of({"age": np.array([60.0])}), "site 09")
    with pytest.raises(PredictionError, match="'age'"):
        sound().predict(MemoryTable.of({"weight": np.array([60.0])}))
