"""A site's part: one turn at training the network, on rows that it has not yet shown it."""

import math
from collections.abc import Iterator
from dataclasses import replace
from itertools import islice

import numpy as np

from fedeffect.estimation.nuisance.cells import view, without_rare_levels
from fedeffect.estimation.nuisance.deep.features import Deep, Reader
from fedeffect.estimation.nuisance.deep.network import BATCH_ROWS, Network
from fedeffect.estimation.nuisance.deep.training import Batch, Trainer
from fedeffect.estimation.nuisance.inputs import Cohort, Problem
from fedeffect.estimation.nuisance.sample import Sample
from fedeffect.estimation.nuisance.terms import Columns, Term, product
from fedeffect.estimation.nuisance.thinning import with_decoys
from fedeffect.estimation.protocol import Draft, Limits, Part
from fedeffect.exact.message import Message

_READ_ROWS = 16 * BATCH_ROWS


def take_turn(problem: Problem, deep: Deep, cohort: Cohort, limits: Limits) -> Draft:
    """The weights after this site's steps, or zeros if it has too few rows to send them."""
    course, columns = deep.course, Columns(problem.covariates)
    guides = problem.guides
    # An indicator has a weight in each first unit, so it must hold for enough patients for them all.
    least = max(limits.min_cell, math.ceil(course.units[0] * limits.rows_per_entry))
    (sample,) = without_rare_levels([Sample(cohort, guides, course.rows)], problem.covariates, least)
    terms: list[Term] = [(), *((columns.linear(index),) for index in course.inputs)]
    overall = view([sample], columns, terms, least)
    by_arm = view([sample], columns, [(), *(product(*term, columns.arm) for term in terms)], limits.min_cell)
    allowed = overall.own & by_arm.own[1:]
    blank, steps = Draft(Message(arrays={"weights": np.zeros_like(deep.weights)})), course.rows // BATCH_ROWS
    if cohort.rows < _READ_ROWS or not allowed[0]:
        return blank
    reader, network = Reader.of(columns, course.inputs), Network.unpack(course.layout, deep.weights)
    reader = replace(reader, gains=reader.gains * allowed[1:, None])
    trainer = Trainer(network, logistic=problem.models[guides[1]].link == "logistic", settle=course.done > 0)
    known = np.zeros(len(guides), np.int64)
    for step, batch in enumerate(
        islice(_batches(sample, reader, course.done * course.rows, problem, limits), steps)
    ):
        trainer.learn(batch, 1 - (course.done + step / steps) / course.turns)
        if step < cohort.rows // _READ_ROWS * (_READ_ROWS // BATCH_ROWS):  # rows not yet counted
            known += np.count_nonzero(batch.known, axis=1)
    # A patient's repeated rows count as the independent rows that they are worth, or a network trained on a
    # few thousand patients would learn them by heart. See journal/misread-sources.md.
    part = Part("network", len(deep.weights), int((known * sample.shares).min()))
    if part.entries * limits.rows_per_entry > part.behind:
        return blank
    return Draft(
        Message(arrays={"weights": network.pack()}), {"inputs": overall.cells, "arms": by_arm.cells}, (part,)
    )


def _batches(
    sample: Sample, reader: Reader, skipped: int, problem: Problem, limits: Limits
) -> Iterator[Batch]:
    """Round and round the cohort, from so many rows in."""
    models, block = list(sample.models), skipped // _READ_ROWS
    while True:
        start = block % (sample.cohort.rows // _READ_ROWS) * _READ_ROWS
        rows, block = sample.cohort.read(start, start + _READ_ROWS), block + 1
        rows = with_decoys(rows, start, sample.cohort.rows, problem, limits)
        inputs, arm = reader(rows.codes), 2.0 * rows.treated - 1
        labels, known = rows.labels[models].astype(np.float32), rows.known[models]
        for at in range(0, _READ_ROWS, BATCH_ROWS):
            some = slice(at, at + BATCH_ROWS)
            yield Batch(inputs[:, some], arm[some], labels[:, some], known[:, some])
