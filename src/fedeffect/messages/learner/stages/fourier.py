"""Random Fourier features, as terms. journal/pooled-learner.md has the trials behind the shares."""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from fedeffect.exact.features import NUMBER, WEIGHT_UNIT, Shape
from fedeffect.exact.maths import Floats, log, total
from fedeffect.exact.random import Stream
from fedeffect.exact.rows import Shorts
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT, Covariate
from fedeffect.messages.learner.terms import Atom, DesignColumns, Term, column, product

USUAL_FEATURES = 1024

_PERIOD = 4 * CODE_UNIT  # of a sinusoid along a direction, in codes


class ColumnsWithPredictors(DesignColumns):
    """The two guides' predictors are further columns, after the arm's."""

    def __init__(self, covariates: Sequence[Covariate]) -> None:
        super().__init__(covariates)
        self.predictors = [self.treatment + 1, self.treatment + 2]
        self.covariate = np.append(self.covariate, len(covariates) + np.array([1, 2], np.int32))
        self.level = np.append(self.level, np.full(2, NUMBER, np.int32))


def with_predictors(codes: Shorts, centred: Floats) -> Shorts:
    """The codes that those columns read. `centred` has the two predictors, less their means."""
    extra = np.rint(centred * CODE_UNIT).clip(-CODE_LIMIT, CODE_LIMIT)
    return np.vstack([codes, extra.astype(np.int16)])


def frequencies(relevance: Floats, count: int, stream: Stream) -> Floats:
    """Gaussian frequencies that favour the relevant columns. Half of them use only two to four columns."""
    shape = count, len(relevance)
    waits = -log(stream.uniform(shape)) / relevance
    ranks = waits.argsort(axis=1, kind="stable").argsort(axis=1, kind="stable")
    few = ranks < 2 + stream.integers(3, (count, 1))
    variances = np.where(stream.uniform((count, 1)) < 0.5, relevance, few)
    return 1.6 * stream.normal(shape) * np.sqrt(variances / total(variances)[:, None])


def sine(inputs: Sequence[int], frequency: Floats, turns: float = 0.0) -> Atom:
    """The sine of `frequency` times these columns, delayed by so many turns."""
    weights = np.rint(frequency * (_PERIOD * WEIGHT_UNIT / (2 * math.pi * CODE_UNIT))).astype(int).tolist()
    source = tuple((index, weight) for index, weight in zip(inputs, weights, strict=True) if weight)
    period = _PERIOD
    if len(source) < 2:  # a lone column has no weight, so the period carries its frequency
        index, weight = source[0] if source else (inputs[0], 1)
        source = column(index)
        period = _PERIOD * WEIGHT_UNIT // max(abs(weight), WEIGHT_UNIT // 8) * (1 if weight > 0 else -1)
    return Atom(source, Shape.SINUSOID, round(turns * period), period)


def delayed(atom: Atom, turns: float) -> Atom:
    return atom._replace(start=atom.start + round(turns * atom.width))


def frequency_of(atom: Atom, places: Mapping[int, int]) -> Floats:
    """The inverse of `sine`. `places` gives each column's place among the inputs."""
    frequency = np.zeros(len(places))
    for index, weight in atom.source:
        frequency[places[index]] = 2 * math.pi * CODE_UNIT * weight / (WEIGHT_UNIT * atom.width)
    return frequency


def balanced_terms(
    columns: ColumnsWithPredictors, leading: Index, drawn: Floats, stream: Stream
) -> list[Term]:
    """A term for each frequency drawn.

    One in six is replaced by a quicker one in a single number or predictor, and one in seven changes sign
    with the arm.
    """
    inputs = leading.tolist()
    singles = [*columns.predictors, *(index for index in inputs if index < columns.numbers)]
    quick = 4 * stream.normal((len(drawn), 1))
    turns = stream.uniform(len(drawn)).tolist()
    terms: list[Term] = []
    for place, frequency in enumerate(drawn):
        if place % 6:
            atom = sine(inputs, frequency, turns[place])
        else:
            atom = sine([singles[place // 6 % len(singles)]], quick[place], turns[place])
        terms.append(product(atom, columns.arm) if place % 7 == 0 else (atom,))
    return terms
