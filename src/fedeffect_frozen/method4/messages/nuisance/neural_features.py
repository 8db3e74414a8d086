"""A trained neural network as part of the map: its three outputs, or heads, are columns after the arm's."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from ...caching import cached_property
from ...exact import layers
from ...exact.features import NUMBER, Shape
from ...exact.layers import Singles
from ...exact.rows import Shorts
from ...messages.nuisance.neural_network import HEADS, Architecture, NeuralNetwork
from ...messages.nuisance.problem import CODE_LIMIT, Covariate
from ...messages.nuisance.terms import Atom, DesignColumns, Map, Term, column, line

_HEAD_UNIT = 256  # codes for each logit, so that 12-bit codes span 8 logits each way
_PIECES, _PIECE = 8, 300
"""The number of ramps along a head, and each one's width in codes. By judgement, they span 4.7 logits each
way."""


class TrainingSchedule(msgspec.Struct, frozen=True):
    """What a network reads, and how it is trained: in `turns` rounds of `rows` each, `done` so far."""

    inputs: tuple[int, ...]  # columns, in order
    units: tuple[int, int]
    turns: int
    rows: int
    done: int = 0

    @property
    def layout(self) -> Architecture:
        return Architecture(len(self.inputs), *self.units)


@dataclass(frozen=True)
class Reader:
    """Makes the network's inputs from a block's codes. A gain of 0 switches an input off."""

    fmap: Map
    gains: Singles

    @classmethod
    def of(cls, columns: DesignColumns, inputs: Sequence[int]) -> "Reader":
        gains = np.array([1 / 32 if index < columns.numbers else 1 / 64 for index in inputs], np.float32)
        return cls(columns.compile([(columns.linear(index),) for index in inputs]), gains[:, None])

    def __call__(self, codes: Shorts) -> Singles:
        inputs = np.empty((len(self.fmap), codes.shape[1]), np.float32)
        layers.inputs(self.fmap.features(codes), self.gains, inputs)
        return inputs


@dataclass(frozen=True)
class Deep:
    schedule: TrainingSchedule
    weights: Shorts

    @cached_property
    def network(self) -> NeuralNetwork:
        return NeuralNetwork.unpack(self.schedule.layout, self.weights)


@dataclass(frozen=True)
class _DeepMap(Map):
    reader: Reader
    network: NeuralNetwork

    def extended(self, codes: Shorts) -> Shorts:
        heads = self.network(self.reader(codes))
        whole = np.rint(heads * _HEAD_UNIT).clip(-CODE_LIMIT, CODE_LIMIT).astype(np.int16)
        return super().extended(np.vstack([codes, whole]))


class DeepColumns(DesignColumns):
    def __init__(self, covariates: Sequence[Covariate], deep: Deep) -> None:
        super().__init__(covariates)
        self._plain, self._network = DesignColumns(covariates), deep.network
        self._reader = Reader.of(self._plain, deep.schedule.inputs)
        self._heads = [column(self.treatment + 1 + head) for head in range(HEADS)]
        self.covariate = np.append(self.covariate, len(covariates) + 1 + np.arange(HEADS, dtype=np.int32))
        self.level = np.append(self.level, np.full(HEADS, NUMBER, np.int32))

    @property
    def terms(self) -> list[Term]:
        """A line in each head, and adjacent ramps along the two predictors, since 8-bit lines are coarse."""
        starts = [(2 * piece - _PIECES) * _PIECE // 2 for piece in range(_PIECES)]
        ramps = [Atom(head, Shape.RAMP, start, _PIECE) for start in starts for head in self._heads[:2]]
        return [(atom,) for atom in (*map(line, self._heads), *ramps)]

    def compile(self, terms: Sequence[Term]) -> Map:
        if not any(atom.source in self._heads for term in terms for atom in term):
            return self._plain.compile(terms)
        return _DeepMap(**vars(super().compile(terms)), reader=self._reader, network=self._network)
