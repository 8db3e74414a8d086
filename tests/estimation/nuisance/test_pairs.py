"""A curvature's entries, as a coordinator can rebuild them from a Fit summary, count no small cell."""

import numpy as np
import pytest
from fedeffect.learner.site.small_overlaps import Crossing, safe_factor
from fedeffect.messages.learner.design import Design

from fedeffect.messages.learner import packed_curvature
from fedeffect.messages.protocol import Limits
from tests.estimation.nuisance.network import checked_answer, make_site, make_sites, problem, rounds

ROWS = 4000
ROW = np.arange(ROWS)
UNPROTECTED, UNTHINNED = Limits(min_cell=1), Limits(mu=np.inf)


@pytest.fixture(scope="module")
def request_():
    steps = list(rounds(problem("identity"), make_sites([3000, 3000])))[:-1]
    return next(step.request for step in steps if Design.of(step.request).task == "curvature")


def sums(request, first, second, limits=None):
    """The least-squares curvature between the two flags and the arm, in patients and about their means."""
    site, design = make_site(ROWS, 0, link="identity"), Design.of(request)
    codes, labels = site.all_rows.codes.copy(), site.all_rows.labels.copy()
    codes[6], codes[7], labels[0] = first, second, ROW % 2
    site = site.changed(codes=codes, labels=labels, treated=ROW % 2 == 1)
    arrays = checked_answer(request, "a", site, limits or UNTHINNED).arrays
    start = packed_curvature.entries(len(design.pooled[0]))
    curvature = packed_curvature.square(arrays["factor"][start:], arrays["steps"][design.parts[1]])
    terms, columns = [design.terms[at] for at in design.pooled[1]], design.columns
    places = [terms.index((atom,)) for atom in (columns.linear(6), columns.linear(7), columns.arm)]
    return curvature[np.ix_(places, places)] * ROWS / arrays["weight"][1]


def both(request, first, second, limits=None):
    """How many have both flags, to one who knows how many have each."""
    return sums(request, first, second, limits)[0, 1] + first.sum() * second.sum() / ROWS


CROSSED = {
    "two rare flags": lambda few: (ROW < 100, (100 - few <= ROW) & (200 - few > ROW)),
    "two common flags": lambda few: (ROW < 1000, (1000 - few <= ROW) & (2000 - few > ROW)),
    "one nearly within the other": lambda few: (ROW < 300, (few <= ROW) & (1000 + few > ROW)),
    "few with neither": lambda few: (ROW < 3000, (2000 - few <= ROW) & (ROWS - few > ROW)),
}


@pytest.mark.parametrize("flags", CROSSED.values(), ids=CROSSED)
def test_the_smallest_cell_of_two_flags_cannot_be_counted(request_, flags):
    def count(few, limits=None):
        return both(request_, *flags(few), limits)

    for few in (1, 3, 10):
        assert count(few, UNPROTECTED) == pytest.approx((flags(few)[0] & flags(few)[1]).sum(), abs=0.3)
    assert [count(1), count(3), count(10)] == pytest.approx([count(0)] * 3, abs=0.3)
    assert count(12) == pytest.approx(count(12, UNPROTECTED), abs=0.3)


def test_the_few_treated_patients_with_a_flag_cannot_be_counted(request_):
    def treated(few, limits=None, request=request_):
        flag = np.where(ROW % 2, 2 * few > ROW, 2 * (60 - few) > ROW)
        return (sums(request, flag, ROW % 7 < 3, limits)[0, 2] + 60) / 2

    assert [treated(few, UNPROTECTED) for few in (1, 10)] == pytest.approx([1, 10], abs=0.3)
    assert [treated(few) for few in (1, 10, 11)] == pytest.approx([0, 0, 11], abs=0.3)
    plain = next(rounds(problem("identity", features=4), make_sites([3000, 3000]))).request
    assert [treated(few, request=plain) for few in (1, 10, 11)] == pytest.approx([0, 0, 11], abs=0.3)


def test_among_many_rare_flags_a_newton_step_neither_overshoots_nor_stalls():
    random = np.random.default_rng(0)
    frailty = random.gamma(3, 1 / 3, ROWS)
    flags = random.random((150, ROWS)) < random.uniform(0.006, 0.03, (150, 1)) * frailty
    number = random.normal(size=ROWS)
    hinges = [np.maximum(number - knot, 0) for knot in np.linspace(-1, 2, 10)]
    terms = np.vstack([np.ones(ROWS), hinges, flags])
    holds, true = (terms != 0) * 1.0, terms @ terms.T
    patients = np.array([holds @ holds.T, 0 * true], np.int32)
    factor = safe_factor(true, Crossing(patients, (terms == holds).all(axis=1), np.arange(len(terms))), 11)
    sent = factor @ factor.T
    assert np.median(np.diag(sent)[11:] / np.diag(true)[11:]) < 1.15
    together = np.r_[-flags.mean(axis=1).sum(), np.zeros(10), np.ones(150)]
    assert together @ sent @ together == pytest.approx(together @ true @ together, rel=0.15)
