"""A site's turn at training the neural network, on rows that it has not yet shown it."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import count

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.model_rows import Cohort
from fedeffect.disclosure.draft import Draft, PartSize, fits
from fedeffect.exact import layers
from fedeffect.exact.layers import Singles
from fedeffect.exact.message import Message
from fedeffect.learner.search.fit_sample import FitSample
from fedeffect.learner.site.neural_training import Batch, Trainer
from fedeffect.learner.site.small_cells import view, without_rare_levels
from fedeffect.learner.site.thinning import with_decoys
from fedeffect.messages.learner.neural_features import Deep, Reader, TrainingSchedule
from fedeffect.messages.learner.neural_network import BATCH_ROWS, NeuralNetwork
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.learner.terms import DesignColumns, Term, product
from fedeffect.messages.protocol import Limits

_RUN_BATCHES = 16  # read at a time; a judgement, between memory and the time spent in Python
_READ_ROWS = _RUN_BATCHES * BATCH_ROWS


@dataclass(frozen=True)
class _Run:
    """The batches that are read together."""

    features: NDArray[np.int8]  # (inputs, rows)
    arm: Singles  # (batches, rows)
    labels: Singles  # (batches, models, rows)
    known: NDArray[np.bool_]


def take_turn(problem: Problem, deep: Deep, cohort: Cohort, limits: Limits) -> Draft:
    """The weights after this site's steps, or zeros if it has too few rows to send them."""
    schedule, columns = deep.schedule, DesignColumns(problem.covariates)
    guides = problem.guides
    # An indicator has a weight in each first unit, so it must hold for enough patients for them all.
    least = max(limits.min_cell, math.ceil(schedule.units[0] * limits.rows_per_entry))
    sample = without_rare_levels(FitSample(cohort, guides, schedule.rows), problem.covariates, least)
    terms: list[Term] = [(), *((columns.linear(index),) for index in schedule.inputs)]
    overall = view(sample, columns, terms, least)
    by_arm = view(sample, columns, [(), *(product(*term, columns.arm) for term in terms)], limits.min_cell)
    allowed = overall.allowed & by_arm.allowed[1:]
    blank, steps = (
        Draft(Message(arrays={"weights": np.zeros_like(deep.weights)})),
        schedule.rows // BATCH_ROWS,
    )
    if cohort.rows < _READ_ROWS or not allowed[0]:
        return blank
    reader, network = Reader.of(columns, schedule.inputs), NeuralNetwork.unpack(schedule.layout, deep.weights)
    reader = replace(reader, gains=reader.gains * allowed[1:, None])
    trainer = Trainer(
        network, logistic=problem.models[guides[1]].link == "logistic", settle=schedule.done > 0
    )
    known, inputs = np.zeros(len(guides), np.int64), layers.block(len(schedule.inputs), BATCH_ROWS)
    runs = _runs(sample, reader, schedule, problem, limits)
    for step in range(steps):
        if not (at := step % _RUN_BATCHES):
            run = next(runs)
            if step < cohort.rows // _READ_ROWS * _RUN_BATCHES:  # rows not yet counted
                known += [np.count_nonzero(run.known[: steps - step, m]) for m in range(len(guides))]
        layers.inputs(run.features[:, at * BATCH_ROWS : (at + 1) * BATCH_ROWS], reader.gains, inputs)
        batch = Batch(inputs, run.arm[at], run.labels[at], run.known[at])
        trainer.learn(batch, 1 - (schedule.done + step / steps) / schedule.turns)
    # A patient's repeated rows count as the independent rows that they are worth, or a network trained on a
    # few thousand patients would learn them by heart. See journal/misread-sources.md.
    part = PartSize("network", len(deep.weights), int((known * sample.shares).min()))
    if not fits([part], limits):
        return blank
    return Draft(
        Message(arrays={"weights": network.pack()}), {"inputs": overall.cells, "arms": by_arm.cells}, (part,)
    )


def _runs(
    sample: FitSample, reader: Reader, schedule: TrainingSchedule, problem: Problem, limits: Limits
) -> Iterator[_Run]:
    """Cycles through the cohort from where the last turn ended. A run that will come again is cached."""
    cohort, models = sample.cohort, list(sample.models)
    first, lap, kept = (
        schedule.done * schedule.rows // _READ_ROWS,
        cohort.rows // _READ_ROWS,
        dict[int, _Run](),
    )

    def read(start: int) -> _Run:
        rows = with_decoys(cohort.read(start, start + _READ_ROWS), start, cohort.rows, problem, limits)
        shape = len(models), _RUN_BATCHES, BATCH_ROWS
        return _Run(
            reader.fmap.features(rows.codes),
            2 * rows.treated.reshape(shape[1:]).astype(np.float32) - 1,
            rows.labels[models].reshape(shape).swapaxes(0, 1).astype(np.float32, order="C"),
            rows.known[models].reshape(shape).swapaxes(0, 1).copy(),
        )

    for number in count():
        start = (first + number) % lap * _READ_ROWS
        run = kept.pop(start, None) or read(start)
        if (number + lap) * _READ_ROWS < schedule.rows:
            kept[start] = run
        yield run
