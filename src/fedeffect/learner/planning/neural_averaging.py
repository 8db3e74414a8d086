"""Whether to train a neural network, which sites take each turn, and the average of their results.

This is federated averaging. Sites start each turn from the same weights, and take few enough steps that their
hidden units still correspond.

journal/shared-network.md gives the trials behind the turns, the trainers, `_LEAST_ROWS` and `_LEAST_FAINT`,
and found that a larger network gained little. The other constants are judgements.
"""

from collections import Counter
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from fedeffect.exact.random import Stream
from fedeffect.exact.rows import Shorts
from fedeffect.learner.planning.sizing import ranked_sites
from fedeffect.messages.learner.neural_features import Deep, TrainingSchedule
from fedeffect.messages.learner.neural_network import initial
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.learner.terms import DesignColumns, Term, directions_of

_UNITS = (48, 24)  # in each hidden layer
_MOST_INPUTS = 40  # columns that the network reads
_TURNS, _TURN_ROWS, _TRAINERS = 6, 2_000_000, 6
"""Rounds, the most rows that a site visits in one, and the sites in one."""
_PASSES = 4  # the most passes that a smaller site makes over its rows in a turn
_LEAST_ROWS = 1_000_000  # at all the trainers together
_FAINT, _LEAST_FAINT = 6, 2  # the bit length of a faint term's Wald statistic, and how many a site must find
_OUTLIER_RATIO = 3  # times the median site's squared distance from the median weights


def start(
    problem: Problem, sizes: Mapping[str, int], proposals: Sequence[Sequence[tuple[Term, int]]]
) -> Deep | None:
    """An untrained network, if half of the sites' searches ended with faint terms along directions.

    Those are the sign of a shape that the terms approximate poorly. Elsewhere a network is of little use.
    """
    columns = DesignColumns(problem.covariates)
    rows = sorted(sizes[site] for site in trainers(problem, sizes, 0))
    least = 1 if sum(rows) >= 10 * _LEAST_ROWS else _LEAST_FAINT  # with so many rows, a slight bias matters
    strained = sum(sum(_faint(columns, *pair) for pair in found) >= least for found in proposals)
    if 2 * strained < max(len(proposals), 1) or sum(rows) < _LEAST_ROWS:
        return None
    inputs = _inputs(columns, [pair for found in proposals for pair in found])
    schedule = TrainingSchedule(inputs, _UNITS, _TURNS, min(_TURN_ROWS, _PASSES * rows[len(rows) // 2]))
    numbers = sum(index < columns.numbers for index in inputs)
    weights = initial(schedule.layout, numbers, Stream(problem.seed, "network")).pack()
    return Deep(schedule, weights, weights)


def trainers(problem: Problem, sizes: Mapping[str, int], turn: int) -> tuple[str, ...]:
    """The sites that train in this turn. Where many are large enough, a hash rotates the turns among them."""
    ranked = ranked_sites(problem, sizes, _TURN_ROWS, f"turn {turn}")[:_TRAINERS]
    return tuple(site for site in ranked if 4 * sizes[site] >= min(sizes[ranked[0]], _TURN_ROWS))


def averaged(deep: Deep, results: Sequence[Shorts]) -> Deep:
    """The network after a turn: the mean of the sites' weights, leaving out any far from the rest."""
    weights = np.array(results, np.int64)
    middle = np.sort(weights, axis=0)[[(len(weights) - 1) // 2, len(weights) // 2]].sum(axis=0)
    distances = np.square(2 * weights - middle).sum(axis=1)
    kept = weights[distances <= _OUTLIER_RATIO * np.sort(distances)[len(weights) // 2]]
    mean = np.rint(kept.sum(axis=0) / len(kept)).astype(np.int16)
    done = deep.schedule.done + 1
    is_early = 3 * done <= 2 * deep.schedule.turns
    return Deep(replace(deep.schedule, done=done), mean, mean if is_early else deep.earlier)


def _faint(columns: DesignColumns, term: Term, worth: int) -> bool:
    """Whether a term is faint, and lies along a direction in plain columns.

    A direction over units does not count: it is a points score, which the search follows well.
    """
    plain = (max(source)[0] < columns.treatment for source in directions_of([term]))
    return 0 < worth <= _FAINT and any(plain)


def _inputs(columns: DesignColumns, proposed: Sequence[tuple[Term, int]]) -> tuple[int, ...]:
    """All the columns if they are few; otherwise those that weigh most in the terms that the sites found."""
    weights = Counter(dict.fromkeys(range(columns.treatment), 0))
    for term, worth in proposed:
        for index, weight in (pair for atom in term for pair in atom.source):
            if index < columns.treatment:
                weights[index] += worth * abs(weight)
    return tuple(sorted(index for index, _ in weights.most_common(_MOST_INPUTS)))
