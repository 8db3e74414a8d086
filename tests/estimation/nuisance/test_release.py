from dataclasses import replace

import numpy as np
import pytest
from fedeffect.learner.planning.rounds import NuisanceRound, advance
from fedeffect.messages.learner.design import Design

from fedeffect.exact.features import Shape
from fedeffect.learner.site.fit_sample import FitSample
from fedeffect.learner.site.small_cells import WITHHELD, view
from fedeffect.messages.learner import fit_summary
from fedeffect.messages.learner.terms import REACH, Atom, DesignColumns, column, opposite, product
from fedeffect.messages.protocol import BadSummary, Limits
from tests.estimation.nuisance.network import (
    COVARIATES,
    checked_answer,
    make_site,
    make_sites,
    problem,
    rounds,
)

COLUMNS = DesignColumns(COVARIATES)


@pytest.fixture(scope="module")
def requests():
    """By task. Of the pooled search's rounds, the first."""
    steps = list(rounds(problem(), make_sites([3000, 3000])))[:-1]
    return {Design.of(step.request).task: step.request for step in reversed(steps)}


def stand_ins(site, *terms):
    allowed = view([FitSample(site, (0, 1), site.rows)], COLUMNS, [(), (COLUMNS.arm,), *terms], 11)
    return allowed.stand_in[2:].tolist()


def above(site, patients, width=1):
    """A step or hinge in the first covariate that so many patients pass."""
    return Atom(column(0), Shape.RAMP, int(np.sort(site.all_rows.codes[0])[-patients - 1]), width)


def test_rules_that_hold_or_fail_for_few_patients_are_not_sent():
    site = make_site(400, 0)
    assert stand_ins(site, (above(site, 5),), (above(site, 395),), (above(site, 200),)) == [WITHHELD, 0, 4]


@pytest.mark.parametrize("width", [1, REACH])
def test_terms_whose_difference_covers_few_patients_are_sent_as_one(width):
    site = make_site(400, 0)
    assert stand_ins(site, *((above(site, count, width),) for count in (200, 205, 250))) == [2, 2, 4]


def test_a_rule_and_nearly_its_opposite_are_not_both_sent():
    site = make_site(400, 0)
    assert stand_ins(site, (above(site, 200),), (opposite(above(site, 205)),)) == [2, WITHHELD]


def test_terms_by_arm_need_enough_patients_in_each_arm():
    site = make_site(400, 0)
    rules = [(above(site, count),) for count in (15, 200, 215)]
    assert stand_ins(site, *rules, *(product(*rule, COLUMNS.arm) for rule in rules)) == [
        2,
        3,
        4,
        WITHHELD,
        6,
        6,
    ]


def test_cells_count_patients_and_not_rows():
    site = make_site(400, 0)
    assert stand_ins(site.changed(first=np.arange(400) % 10 == 0), (above(site, 40),)) == [WITHHELD]


def test_a_rare_level_leaves_no_trace_in_a_summary(requests):
    site = make_site(3000, 0)
    codes = site.all_rows.codes.copy()
    codes[8] = np.arange(3000) % 10 // 8 + 1
    rare = codes.copy()
    rare[8, :3] = 3
    for task in ("offers", "curvature", "gradient"):
        summaries = [checked_answer(requests[task], "a", site.changed(codes=each)) for each in (codes, rare)]
        assert summaries[0].encode() == summaries[1].encode()
        arrays = summaries[0].arrays
        assert arrays["information"].any() if task == "offers" else arrays["weight"].all()


def test_a_site_too_small_or_too_strict_sends_padding_of_the_same_size(requests):
    for request in requests.values():
        full = checked_answer(request, "a", make_site(3000, 0))
        for site, limits in ((make_site(40, 0), Limits()), (make_site(3000, 0), Limits(rows_per_entry=500))):
            padded = checked_answer(request, "a", site, limits)
            assert len(padded.encode()) == len(full.encode())
            assert not any(array.any() for name, array in padded.arrays.items() if name != "dispersion")


@pytest.mark.parametrize(
    ("task", "name", "value"),
    [
        ("search", "terms", 999),
        ("search", "terms", -1),
        ("offers", "information", -1),
        ("curvature", "steps", 1e9),
        ("curvature", "dispersion", 0),
        ("gradient", "weight", -1),
        ("gradient", "score", 1e99),
    ],
)
def test_values_out_of_range_are_refused(requests, task, name, value):
    summary = checked_answer(requests[task], "a", make_site(40, 0))
    bad = replace(summary, arrays={**summary.arrays, name: np.full_like(summary.arrays[name], value)})
    with pytest.raises(BadSummary):
        fit_summary.check(requests[task], "a", bad)


def test_wild_values_within_range_cannot_stop_the_rounds():
    sites, rng = make_sites([1500, 1500, 1500]), np.random.default_rng(0)
    for step in list(rounds(problem(), sites))[1:-1]:
        summaries = {name: checked_answer(step.request, name, site) for name, site in sites.items()}
        arrays = dict(summaries["site 0"].arrays)
        arrays["score"] = rng.choice([-1e12, 1e12], arrays["score"].shape)
        if "factor" in arrays:
            arrays["factor"] = rng.integers(-32768, 32768, arrays["factor"].shape).astype(np.int16)
            arrays["steps"] = np.ones_like(arrays["steps"])
        wild = replace(summaries["site 0"], arrays=arrays)
        fit_summary.check(step.request, "site 0", wild)
        for answers in ({"site 0": wild}, summaries | {"site 0": wild}):
            after = advance(step.request, step.memo, answers)
            request = after.request if isinstance(after, NuisanceRound) else after.message
            assert np.isfinite(request.arrays["nuisance.candidates"]).all()
