"""What a summary may hold: a fixed size, and no sum over a few patients."""

import itertools

import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.profile_summary import read_profile
from fedeffect.messages.protocol import BadSummary, Limits
from fedeffect.messages.summaries import check_summary, summary_bytes
from fedeffect.planning.planner import first_step
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import BINARY, EXACT, known, redrawn, run, study, ward, wards

UNSEALED = {"limits": Limits(seals=False)}


def open_parts(finished):
    totals = totals_of(finished.request, finished.summaries, finished.opening)
    return {total.sites: frozenset(total.sums) for total in totals}


def with_groups(**groups):
    """One site of 2,000 with alternating arms, and a subgroup for each set of rows."""
    sites = wards(2000)
    sites["site_0"]["treated"] = np.arange(2000) % 2
    sites["site_0"] |= {name: np.isin(np.arange(2000), rows) * 1.0 for name, rows in groups.items()}
    return sites, {name: name for name in groups}


def released(options=None, **groups):
    sites, subgroups = with_groups(**groups)
    found = run(sites, options, subgroups=subgroups).estimate
    return {name for name, effect in found.subgroups.items() if effect.estimate is not None}


@pytest.mark.parametrize(
    ("groups", "expected"),
    [
        ({"a": range(1958), "b": [*range(0, 1980, 2), *range(1, 1800, 2)]}, {"a"}),
        ({"a": range(500), "b": range(503), "c": range(3, 2000), "d": range(2000)}, {"a", "b", "c", "d"}),
        ({"a": range(0, 500, 2)}, set()),
    ],
    ids=["few left out of an arm", "nested and whole", "one arm"],
)
def test_a_subgroup_is_withheld_only_if_an_arm_has_few_patients_in_it_or_outside(groups, expected):
    assert released(UNSEALED, **groups) == expected


def test_an_unsealed_site_often_has_a_subgroup_with_twenty_one_in_each_arm_and_never_one_with_ten():
    draws = [{"limits": Limits(seals=False, secret=str(draw))} for draw in range(36)]
    found = [released(draw, a=range(42), b=range(100, 121), c=range(0)) for draw in draws]
    assert set().union(*found) == {"a"} and found.count({"a"}) >= 20


def test_a_sealed_total_has_a_subgroup_with_thirty_in_each_arm_and_never_one_with_ten():
    for draw in range(6):
        assert released(redrawn(draw), a=range(60), b=range(100, 121)) == {"a"}


@known("R6: a sealed total needs more patients than a site did in 0.4.0")
def test_a_sealed_total_has_a_subgroup_with_twenty_one_in_each_arm():
    for draw in range(8):
        assert released(redrawn(draw), a=range(42), b=range(100, 121)) == {"a"}


def test_without_noise_eleven_in_each_arm_are_enough_in_a_subgroup_or_outside():
    assert released(EXACT, a=range(22), b=range(100, 121)) == {"a"}
    assert released(EXACT, a=range(1978), b=[*range(0, 1980, 2), *range(1, 1800, 2)]) == {"a"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the threshold has noise of 0 to 10")
def test_with_noise_eleven_in_each_arm_are_enough_in_a_subgroup():
    assert released(a=range(22), b=range(100, 121)) == {"a"}


def test_a_subgroup_that_leaves_out_three_patients_has_just_the_cohorts_sums():
    sites, subgroups = with_groups(a=range(3, 2000))
    found = run(sites, EXACT, subgroups=subgroups).estimate
    assert found.subgroups["a"].estimate == found.effect.estimate


def test_what_is_released_never_depends_on_outcomes():
    changes = BINARY | {
        "subgroups": {"old": "age >= 75"},
        "modifiers": ["diabetes"],
        "negative_controls": ["sprain"],
    }
    sites = wards(600, 200, 100, 40, 30)
    without_dice = {"limits": Limits(mu=np.inf, seals=False)}
    before = open_parts(run(sites, without_dice, **changes))
    for columns in sites.values():
        columns["died"][:], columns["sprain"][:] = 0, 0
    assert len(set(before.values())) > 1
    assert open_parts(run(sites, without_dice, **changes)) == before


def test_a_profile_holds_no_patients_value_rare_level_or_small_count(tmp_path):
    columns = ward(400, 0)
    columns["lab"][0], columns["payer"][:10], columns["treated"][:3] = 987654.25, "secret", np.nan
    columns["age"][5:9] = np.nan
    request = first_step(study().question()).request
    summary = answers.answer(request, "site", MemoryTable.of(columns), Limits(), Workspace(tmp_path)).summary
    age, _, lab, payer = read_profile(summary).covariates
    assert b"secret" not in summary.encode()
    assert not np.isin(lab.quantiles, np.r_[columns["lab"], columns["lab"].astype(np.float32)]).any()
    assert np.sort(columns["lab"])[5] < lab.quantiles[0] < lab.quantiles[-1] < np.sort(columns["lab"])[-5]
    assert all(count % 11 == 0 for count in (age.blanks, *payer.levels.values()))
    assert 3 not in summary.arrays["attrition"]


def test_a_summarys_size_is_set_by_the_request():
    finished = run(wards(20_000, 2000, 40), modifiers=["age", "lab", "payer"], subgroups={"old": "age > 70"})
    sizes = {len(summary.encode()) for summary in finished.summaries.values()}
    assert sizes == {summary_bytes(finished.request, "anyone")}


def test_the_largest_study_keeps_its_summary_under_two_hundred_kilobytes():
    sites, random = wards(600), np.random.default_rng(0)
    levels = np.array(list("abcdefgh"), object)
    sites["site_0"] |= {f"x{index}": random.choice(levels, 600) for index in range(32)}
    names, subgroups = (
        [f"x{index}" for index in range(32)],
        {f"g{cut}": f"age > {cut}" for cut in range(45, 77)},
    )
    finished = run(sites, covariates=names, modifiers=names, subgroups=subgroups)
    assert 50_000 < summary_bytes(finished.request, "site_0") < 180_000


def test_a_damaged_summary_is_refused_or_else_cannot_stop_the_estimate():
    changes = {"modifiers": ["age"], "subgroups": {"old": "age > 70"}, "negative_controls": ["sprain"]}
    finished = run(wards(900, 700, 500), UNSEALED, **changes)
    sound, random, refused = finished.summaries["site_1"], np.random.default_rng(0), 0
    names = [name for name in sound.arrays if name != "sealed_nonce"]  # with one, it needs envelopes too
    for name, value in itertools.product(names, [0, -1, 127, 1e-300, 1e15, 1e99, np.nan, "shape"]):
        array = sound.arrays[name].copy()
        if value == "shape":
            array = array.ravel()[1:]
        elif array.size and (array.dtype.kind == "f" or value in (0, 127)):
            array.flat[random.integers(array.size, size=1 + (value == 0) * array.size)] = value
        else:
            continue
        damaged = Message({}, {**sound.arrays, name: array})
        try:
            check_summary(finished.request, "site_1", damaged)
        except BadSummary:
            refused += 1
        else:
            assert type(finished)(
                finished.request, finished.summaries | {"site_1": damaged}, ()
            ).estimate.encode()
    assert refused > len(names)
