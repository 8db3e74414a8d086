"""The probe's features: random variants of the map's terms, near which the models' errors mostly lie.

Among 50 covariates, cells of similar patients span about a twentieth of the bias that the models leave, and
these features about half. A neural network's errors lie along its own units, so those are used as well.
journal/bias-allowance.md compares the kinds of feature. The constants are judgements.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain

import numpy as np

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.exact.features import NUMBER, Shape
from fedeffect.exact.layers import Singles
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream
from fedeffect.exact.rows import Shorts
from fedeffect.learner.site.linearisation import Linearisation
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.fixed_terms import linear_terms
from fedeffect.messages.learner.neural_features import Deep, Reader
from fedeffect.messages.learner.neural_network import BATCH_ROWS, Activations, NeuralNetwork
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT
from fedeffect.messages.learner.terms import (
    MOST_ATOMS,
    Atom,
    DesignColumns,
    Map,
    Source,
    Term,
    column,
    product,
)

_QUICK, _SLOW = 2.5, 1.25  # typical frequencies, in radians to a standard deviation
_LONGEST = 6 * CODE_UNIT  # wavelength
_LEAST_PARENTS = 16  # with fewer learned terms to vary, the linear ones are varied too
_UNIT_TURNS = 3  # variants of a network's units, for each variant of a term


@dataclass(frozen=True)
class Variants:
    """A map that reads, after the covariates, the fitted outcome and then any network's units."""

    fmap: Map
    network: tuple[Reader, NeuralNetwork] | None
    centres: Floats
    gains: Floats

    @classmethod
    def of(
        cls, design: Design, size: int, stream: Stream, rows: ModelRows, linearised: Linearisation
    ) -> "Variants":
        """The sample of rows sets the scales."""
        columns, deep = DesignColumns(design.plan.problem.covariates), design.deep
        network = (Reader.of(columns, deep.schedule.inputs), deep.network) if deep else None
        values = np.vstack([linearised.prognosis, *_unit_sums(network, rows)])
        centres = total(values)[:, None] / values.shape[1]
        spreads = np.maximum(np.sqrt(total(np.square(values - centres)) / values.shape[1]), 1e-6)
        places = len(rows.codes) + np.arange(len(values), dtype=np.int32)
        columns.covariate = np.append(columns.covariate[:-1], places)
        columns.level = np.append(columns.level[:-1], np.full(len(values), NUMBER, np.int32))
        terms = list(dict.fromkeys(_terms(design, columns, size, stream, spreads[1:])))[:size]
        return cls(columns.compile(terms), network, centres, CODE_UNIT / spreads[:, None])

    def codes(self, rows: ModelRows, linearised: Linearisation) -> Shorts:
        values = np.vstack([linearised.prognosis, *_unit_sums(self.network, rows)], dtype=np.float32)
        values -= self.centres.astype(np.float32)
        values *= self.gains.astype(np.float32)
        return np.vstack([rows.codes, np.rint(values).clip(-CODE_LIMIT, CODE_LIMIT).astype(np.int16)])


def _unit_sums(network: tuple[Reader, NeuralNetwork] | None, rows: ModelRows) -> list[Singles]:
    """Each hidden layer's pre-activations."""
    if network is None:
        return []
    reader, layers = network
    inputs, activity = reader(rows.codes), Activations(layers.layout)
    sums = [np.empty((len(layer), len(rows.lots)), np.float32) for layer in activity.sums[:2]]
    for at in range(0, len(rows.lots), BATCH_ROWS):
        count = layers.forward(inputs[:, at : at + BATCH_ROWS], activity).shape[1]
        for kept, layer in zip(sums, activity.sums, strict=False):
            kept[:, at : at + count] = layer[:, :count]
    return sums


def _terms(
    design: Design, columns: DesignColumns, size: int, stream: Stream, spreads: Floats
) -> Iterator[Term]:
    """The map's own leading terms, for up to half the size, and then variants, some of which repeat."""
    linear = linear_terms(columns)[: size // 8]
    units = [column(columns.treatment + 1 + at) for at in range(len(spreads))]
    given = [(), *linear, *design.ladders[: size // 8]]
    given += [
        (Atom(unit, Shape.SINUSOID, phase, _LONGEST),) for unit in units for phase in (0, _LONGEST // 4)
    ]
    found = [term for term, worth in zip(design.learned, design.worth, strict=True) if worth]
    found = [*design.own, *found][: max(size // 2 - len(given), 0)]
    parents = found if len(found) >= _LEAST_PARENTS else [*found, *linear]
    kinds = [_variants(columns, parents, 2 * size, stream)] * bool(parents)
    if design.deep:
        kinds += [_unit_variants(columns, design.deep, units, spreads, 2 * size, stream)] * _UNIT_TURNS
    return chain(given, found, *zip(*kinds, strict=False))


def _unit_variants(
    columns: DesignColumns, deep: Deep, units: list[Source], spreads: Floats, count: int, stream: Stream
) -> Iterator[Term]:
    """A sinusoid of one unit, times a sinusoid of another or, one time in three, an input.

    A unit is picked by how much it varies, and by the weights that it feeds.
    """
    _, second, heads = deep.network.weights
    squares = total(np.square(heads[:, -len(units) :]), 0)
    squares[: second.shape[1] - 1] += total(np.square(second[:, 1:]), 0) * total(squares) / len(units)
    pairs = stream.choice(np.sqrt(squares) * spreads + 1e-9, (count, 2)).tolist()
    picks = stream.integers([2, 2, len(deep.schedule.inputs)], (count, 3)).tolist()
    paces = (_SLOW * np.abs(stream.normal((count, 2)))).tolist()
    for number, (pair, (*phases, place), pace) in enumerate(zip(pairs, picks, paces, strict=True)):
        first, other = map(_sinusoid, (units[at] for at in pair), pace, phases)
        yield product(first, other if number % 3 else columns.linear(deep.schedule.inputs[place]))


def _variants(columns: DesignColumns, parents: list[Term], count: int, stream: Stream) -> Iterator[Term]:
    """Each five variants are of these kinds, in turn.

    Two are a term with one atom made a sinusoid. One is a term times another atom, and one a term times a
    sinusoid of that atom's source. The last is an atom times a sinusoid of the fitted outcome.
    """
    atoms = [atom for term in parents for atom in term]
    picks = stream.integers([len(parents), len(atoms), 6, 2], (count, 4)).tolist()
    draws = zip(picks, np.abs(stream.normal(count)).tolist(), strict=True)
    for number, ((parent, partner, place, phase), pace) in enumerate(draws):
        term, other = list(parents[parent]), atoms[partner]
        kind, place = number % 5, place % len(term)
        if kind < 2 and not columns.is_indicator(term[place].source):
            term[place] = _sinusoid(term[place].source, _QUICK * pace, phase)
        elif kind < 4:
            if len(term) >= MOST_ATOMS:
                del term[place]
            plain = kind == 2 or columns.is_indicator(other.source)
            term.append(other if plain else _sinusoid(other.source, _SLOW * pace, phase))
        else:
            term = [other, _sinusoid(column(columns.treatment), _QUICK * pace, phase)]
        yield product(*term)


def _sinusoid(source: Source, frequency: float, phase: int) -> Atom:
    """A sine or a cosine. Frequencies lie on a grid, so that variants share their atoms and their cost."""
    width = _LONGEST // (1 + int(frequency * _LONGEST / (2 * np.pi * CODE_UNIT)))
    return Atom(source, Shape.SINUSOID, phase * width // 4, width)
