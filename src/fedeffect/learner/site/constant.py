"""The last check on a fitted model: on rows that it never saw, it must not clearly lose to a constant."""

from collections.abc import Sequence

import numpy as np

from fedeffect.exact.maths import Floats, logit, total
from fedeffect.learner.site.bends import Bend
from fedeffect.learner.site.fit_sample import with_arm
from fedeffect.learner.site.likelihood import Likelihood
from fedeffect.messages.learner.linear import Linear

_ROWS = 8192  # a judgement, between time and the power of the check
_STANDARD_ERRORS = 3.0
"""The margin, since on few rows a sound model can lose by chance, and a constant adjusts for nothing. See
journal/no-overlap.md."""


def or_constant(
    likelihood: Likelihood, coefficients: Floats, bends: Sequence[Bend | None]
) -> tuple[Floats, list[Bend | None]]:
    """Each model as it is, or in its place the mean of the rows that it was fitted to."""
    sample = likelihood.sample
    rows = sample.cohort.read(0, min(_ROWS, sample.cohort.rows))
    held_out = rows.lots % sample.folds == sample.held_out
    labels, known = rows.labels[list(sample.models)], rows.known[list(sample.models)]
    seen = known & ~held_out
    mean = (total(labels * seen) + likelihood.logistic / 2) / (np.count_nonzero(seen, axis=1) + 1)
    constant = np.zeros_like(coefficients)
    constant[:, 0] = np.where(likelihood.logistic, logit(np.where(likelihood.logistic, mean, 0.5)), mean)

    members = np.flatnonzero(held_out & rows.first)
    fitted = Linear(coefficients).of_codes(likelihood.fmap, with_arm(rows, members, rows.treated[members]))
    fitted = np.array([bend(row) if bend else row for row, bend in zip(fitted, bends, strict=True)])
    model, plain = (
        likelihood.errors(predictor, labels[:, members].astype(np.float32), known[:, members]).loss
        for predictor in (fitted, constant[:, :1].repeat(len(members), axis=1))
    )
    excess = model - plain
    fails = total(excess) > _STANDARD_ERRORS * np.sqrt(total(excess * excess))
    # With hardly any events, every row favours whichever chance is smaller, by too little to matter.
    fails &= total(excess) > _STANDARD_ERRORS * _STANDARD_ERRORS / 2
    kept = [None if failed else bend for bend, failed in zip(bends, fails, strict=True)]
    return np.where(fails[:, None], constant, coefficients), kept
