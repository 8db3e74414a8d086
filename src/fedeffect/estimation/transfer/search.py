"""Choosing the number of families: split while the evidence gains enough. Nothing here is random."""

import numpy as np

from fedeffect.estimation.transfer.evidence import LEVEL, NAMED, Evidence, median
from fedeffect.estimation.transfer.families import FIRST_RIDGE
from fedeffect.estimation.transfer.logspace import log_add, log_total
from fedeffect.estimation.transfer.model import Guess, Model, sweep
from fedeffect.exact.linalg import dot, matvec, transpose
from fedeffect.exact.maths import Floats, exp, floats, log, total

MOST_FAMILIES = 4
SPLIT_GAIN = 6.0
"""Nats of evidence that a new family must earn before it is reported."""
FAMILY_PRICE = 3.0
"""Prior log odds against each further family, when effects are averaged over models."""
SIZE_PRICE = 0.5
"""Likewise against a cut at a fixed size, beside the log of the number of sites."""
NARROW_CREDIT = 2.0
"""What the prior on the spread adds to a narrow core, which the bound leaves out."""


def fit(evidence: Evidence) -> list[tuple[float, Model]]:
    """Models and their log probabilities, up to a constant. The first is the one to report."""
    single = best = _one_family(evidence)
    others = [
        (model.bound - SIZE_PRICE - float(log(evidence.sites)), model)
        for model in _size_splits(evidence, single)
    ]
    while best.families.count < min(MOST_FAMILIES, evidence.sites // 3):
        trial = max((settle(evidence, start, 3) for start in _splits(evidence, best)), key=_bound)
        if trial.bound > best.bound:
            trial = settle(evidence, trial.next, 8)
        if np.min(total(trial.next.core, 0)) < 1.5:
            break
        if trial.bound < best.bound + SPLIT_GAIN:
            others.append((_priced(trial), trial))
            break
        others.append((_priced(best), best))
        best = trial
    top = max(score for score, _ in [(_priced(best), best), *others])
    return [(_priced(best), best), *((score, model) for score, model in others if score > top - 7)]


def _priced(model: Model) -> float:
    return model.bound - FAMILY_PRICE * (model.families.count - 1)


def _size_splits(evidence: Evidence, single: Model) -> list[Model]:
    """Two families cut at a fixed size. They catch a shift in small sites that no one of them could show."""
    rank = np.argsort(np.argsort(evidence.rows, kind="stable"), kind="stable")
    models = []
    for cut in sorted({evidence.sites // part for part in (2, 3, 5)} - {0, 1}):
        fixed = floats(np.column_stack([rank >= cut, rank < cut]))
        start = Guess(fixed * single.next.core, single.next.spread, _fresh(single), fixed=fixed)
        models.append(settle(evidence, start, 4))
    return models


def _fresh(model: Model) -> Floats:
    return np.concatenate([model.next.ridge[:2], np.maximum(model.next.ridge[2:], FIRST_RIDGE[2:])])


def _one_family(evidence: Evidence) -> Model:
    """The better of two starts: a wide core with equal votes, and a narrow core about the median site.

    From the first alone, a few odd sites can hide by inflating the core's spread.
    """
    spread = np.full(3, max(0.05 * 0.05, median(evidence.variance)))
    wide = settle(evidence, Guess(np.ones((evidence.sites, 1)), spread, FIRST_RIDGE), 12)
    residual = evidence.own - matvec(evidence.mix, wide.families.function(0)[0])
    residual -= median(residual)
    square = residual * residual
    typical = max(2 * median(square - 0.5 * evidence.variance), wide.spread_grid[0])
    core = floats(square < 9 * (evidence.variance + typical))[:, None]
    if np.max(wide.next.core - core) < 0.5:
        return wide
    spread = np.minimum(wide.next.spread, typical)
    narrow = settle(evidence, Guess(core, spread, wide.next.ridge, 0.1), 8)
    return narrow if narrow.bound + NARROW_CREDIT > wide.bound else wide


def _bound(model: Model) -> float:
    return model.bound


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
        starts.append(Guess(core, model.next.spread, _fresh(model)))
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
    return float(dot(along, along)), floats(along > 0)


def _by_size(pull: Floats, rows: Floats) -> tuple[float, Floats]:
    """The size below which the sites pull most unlike those above."""
    order = np.argsort(rows, kind="stable")
    running, below = np.add.accumulate(pull[order], 0)[:-1], np.arange(1, len(rows))
    strength = dot(running, running) * len(rows) / (below * (len(rows) - below))
    side = np.zeros(len(rows))
    side[order[: int(np.argmax(strength)) + 1]] = 1.0
    return float(np.max(strength)), side
