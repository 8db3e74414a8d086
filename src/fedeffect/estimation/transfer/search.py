"""Choosing the number of families: split while the evidence gains enough. Nothing here is random."""

import numpy as np

from fedeffect.estimation.transfer.evidence import LEVEL, NAMED, Evidence
from fedeffect.estimation.transfer.families import FIRST_RIDGE
from fedeffect.estimation.transfer.logspace import log_add, log_total
from fedeffect.estimation.transfer.model import Guess, Model, sweep
from fedeffect.exact.linalg import dot, matvec, transpose
from fedeffect.exact.maths import Floats, exp, log, total

MOST_FAMILIES = 4
SPLIT_GAIN = 3.0
"""Nats of evidence that a new family must earn."""


def fit(evidence: Evidence) -> Model:
    # A wide first spread gives the sites equal votes, so that the fit starts near the majority.
    spread = np.full(3, max(0.05 * 0.05, float(np.sort(evidence.variance)[evidence.sites // 2])))
    model = settle(evidence, Guess(np.ones((evidence.sites, 1)), spread, FIRST_RIDGE), 12)
    while model.families.count < min(MOST_FAMILIES, evidence.sites // 3):
        trial = max((settle(evidence, start, 3) for start in _splits(evidence, model)), key=lambda m: m.bound)
        if trial.bound > model.bound - SPLIT_GAIN:
            trial = settle(evidence, trial.next, 8)
        if trial.bound < model.bound + SPLIT_GAIN or np.min(total(trial.next.core, 0)) < 1.5:
            break
        model = trial
    return model


def settle(evidence: Evidence, guess: Guess, most_sweeps: int) -> Model:
    model = sweep(evidence, guess)
    for _ in range(most_sweeps - 1):
        model = sweep(evidence, model.next)
        moved = np.max(np.abs(model.next.core - model.guess.core))
        rescaled = np.max(np.abs(log(model.next.spread / model.guess.spread)))
        if moved < 0.05 and rescaled < 0.3:
            break
    return model


def _splits(evidence: Evidence, model: Model) -> list[Guess]:
    """Starts for one more family: cut one family by the way its sites pull, or by their size."""
    member = exp(log_add(model.log_core, log_total(model.log_tail)))
    pulls = [_pulls(evidence, model, k, member[:, k]) for k in range(model.families.count)]
    starts = []
    for cuts in ([_by_direction(p) for p in pulls], [_by_size(p, evidence.rows) for p in pulls]):
        family = int(np.argmax([strength for strength, _ in cuts]))
        core = np.column_stack([member, member[:, family] * cuts[family][1]])
        core[:, family] -= core[:, -1]
        core *= np.maximum(total(model.next.core), 0.5)[:, None]
        ridge = np.concatenate([model.next.ridge[:2], np.maximum(model.next.ridge[2:], FIRST_RIDGE[2:])])
        starts.append(Guess(core, model.next.spread, ridge))
    return starts


def _pulls(evidence: Evidence, model: Model, family: int, member: Floats) -> Floats:
    """(site, named column): standardised residuals about the family's mean, capped so that none rules."""
    beta, _ = model.families.function(family)
    pull = evidence.gradient(NAMED, beta) / np.sqrt(evidence.variance + model.guess.spread[NAMED])[:, None]
    pull[:, 0] = evidence.own - matvec(evidence.mix, beta)
    pull[:, 0] /= np.sqrt(evidence.variance + model.guess.spread[LEVEL])
    pull = np.clip(pull, -4.0, 4.0)
    return member[:, None] * (pull - matvec(transpose(pull), member) / (total(member) + 1e-9))


def _by_direction(pull: Floats) -> tuple[float, Floats]:
    """The two sides of the leading principal direction, found by power iteration from the level."""
    along = pull[:, 0]
    for _ in range(20):
        direction = matvec(transpose(pull), along)
        along = matvec(pull, direction / np.sqrt(dot(direction, direction) + 1e-100))
    return float(dot(along, along)), 1.0 * (along > 0)


def _by_size(pull: Floats, rows: Floats) -> tuple[float, Floats]:
    """The size below which the sites pull most unlike those above."""
    order = np.argsort(rows, kind="stable")
    running, below = np.add.accumulate(pull[order], 0)[:-1], np.arange(1, len(rows))
    strength = dot(running, running) * len(rows) / (below * (len(rows) - below))
    side = np.zeros(len(rows))
    side[order[: int(np.argmax(strength)) + 1]] = 1.0
    return float(np.max(strength)), side
