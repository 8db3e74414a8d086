"""What must hold of any figure that is derived from others."""

import numpy as np
import pytest

from fedeffect.combining.estimate.figure import Figure, by_chance, independent_sum, mixed


def drawn(random):
    errors = np.full(2, random.lognormal(-3, 1))
    allowances = random.exponential(3 * errors) * (random.random(2) < 0.5)
    return Figure(random.normal(), errors, 1.96, allowances, np.full(2, random.normal(0, errors[0])))


@pytest.mark.parametrize("seed", range(20))
def test_a_weighted_sum_covers_whatever_the_biases_within_their_allowances(seed):
    random = np.random.default_rng(seed)
    figures = [drawn(random) for _ in range(random.integers(1, 12))]
    weights = random.normal(size=len(figures))
    found = independent_sum([*map(Figure.times, figures, weights)]).interval()
    errors = random.normal(size=(20_000, len(figures))) * [each.errors[0] for each in figures]
    for side in (-1, 1):  # every bias goes the way that moves the sum furthest
        truths = [
            each.estimate + each.centres[0] + np.sign(way) * each.allowances[int(way > 0)]
            for each, way in zip(figures, side * weights, strict=True)
        ]
        sums = (truths + errors) @ weights
        assert np.mean((found.low < sums) & (sums < found.high)) > 0.944


def test_an_allowance_that_is_shared_does_not_average_away():
    each = Figure(0.07, np.full(2, 0.01), 1.96, np.array([0.07, 0.0]))
    mean = independent_sum([each] * 100).times(0.01).interval()
    assert mean.low < 0 and mean.high == pytest.approx(0.07 + 0.00196)


@pytest.mark.parametrize("seed", range(20))
def test_a_span_holds_both_intervals_and_keeps_the_first_error(seed):
    first, second = drawn(np.random.default_rng([seed, 0])), drawn(np.random.default_rng([seed, 1]))
    span, own, other = first.spanning(second), first.interval(), second.interval()
    assert (span.errors == first.errors).all() and span.estimate == first.estimate
    assert span.interval().low == pytest.approx(min(own.low, other.low))
    assert span.interval().high == pytest.approx(max(own.high, other.high))


def test_the_errors_of_figures_from_the_same_patients_do_not_shrink():
    each = by_chance(1.0, 0.1, 2.0)
    assert mixed(each, each, 0.5).interval().high == pytest.approx(1.2)
