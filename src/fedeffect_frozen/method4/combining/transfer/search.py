"""Choosing the number of families: split while the evidence gains enough. Nothing here is random.

The prices trade finding real families against inventing them. journal/transfer-model.md measures `SIZE_PRICE`
and `NARROW_CREDIT`. The other constants are judgements.
"""

import numpy as np

from ...combining.transfer import starts
from ...combining.transfer.evidence import LEVEL, Evidence, median
from ...combining.transfer.model import HierarchicalModel, Iterate, sweep
from ...exact.maths import log, total

MOST_FAMILIES = 4
SPLIT_GAIN = 6.0
"""Nats of evidence that a new family must earn before it is reported."""
FAMILY_PRICE = 4.0
"""Prior log odds against each further family, when effects are averaged over models."""
SIZE_PRICE = 1.3
"""Likewise against a cut at a fixed size, for each unit of the log of the number of sites."""
NARROW_CREDIT = 7.0
"""Nats in favour of the fit from a narrow start, in which odd sites cannot mask each other. If sites truly
vary, that fit widens by itself."""


def fit(evidence: Evidence) -> list[tuple[float, HierarchicalModel]]:
    """The plausible models and their log probabilities, up to a constant. The first is the one to report."""
    single = best = last = _one_family(evidence)
    price = SIZE_PRICE * float(log(evidence.sites))
    by_size = (_settle(evidence, start, 4) for start in starts.fixed_by_size(evidence, single))
    scored = [(single.bound, single), *((model.bound - price, model) for model in by_size)]
    while last.families.count < min(MOST_FAMILIES, evidence.sites // 3):
        trials = (_settle(evidence, start, 2) for start in starts.splits(evidence, last))
        trial = max(trials, key=lambda model: model.bound)
        last = _settle(evidence, trial.next, 8) if trial.bound > last.bound - SPLIT_GAIN else trial
        if np.min(total(last.next.core, 0)) < 1.5:
            break
        scored.append((last.bound - FAMILY_PRICE * (last.families.count - 1), last))
        gain = (last.bound - best.bound) / (last.families.count - best.families.count)
        if gain > SPLIT_GAIN and np.min(np.count_nonzero(last.next.core > 0.8, 0)) >= 2:
            best = last
        elif last.next.spread[LEVEL] < median(evidence.variance):
            break  # with a wide spread left, three families may show where two did not
    top = max(score for score, _ in scored)
    kept = [(score, model) for score, model in scored if model is best or score > top - 7]
    return sorted(kept, key=lambda entry: entry[1] is not best)


def _one_family(evidence: Evidence) -> HierarchicalModel:
    wide = _settle(evidence, starts.wide(evidence), 12)
    start = starts.narrow(evidence, wide)
    if np.max(wide.next.core - start.core) < 0.5:
        return wide
    narrow = _settle(evidence, start, 8)
    return narrow if narrow.bound + NARROW_CREDIT > wide.bound else wide


def _settle(evidence: Evidence, guess: Iterate, most_sweeps: int) -> HierarchicalModel:
    model = sweep(evidence, guess)
    for _ in range(most_sweeps - 1):
        model = sweep(evidence, model.next)
        moved = np.max(np.abs(model.next.core - model.guess.core))
        rescaled = np.max(np.abs(log(model.next.spread / model.guess.spread)))
        if moved < 0.05 and rescaled < 0.3:
            break
    return model
