"""A wide study's search, on only the covariates that it may use.

The rest of the additive fit is summed into one more covariate for each model. So a stage costs what it would
with a hundred covariates, and its rows fit in memory. See journal/quick-planning.md.
"""

from collections.abc import Sequence
from copy import copy
from dataclasses import replace

import numpy as np

from fedeffect.cohort.model_rows import ModelRows, Recoded
from fedeffect.exact.features import FULL_SCALE, NUMBER
from fedeffect.exact.linalg import matvec
from fedeffect.exact.rows import Shorts
from fedeffect.learner.search.fit_sample import BLOCK_ROWS, FitSample
from fedeffect.learner.search.state import State, means
from fedeffect.messages.learner.linear import Linear
from fedeffect.messages.learner.problem import CODE_LIMIT
from fedeffect.messages.learner.terms import REACH, Term, column, line

# Both are judgements.
_LEAST_DROPPED = 100  # terms. Fewer would not repay the time to read the rows again
_SPAN = 4.0  # logits either side of its mean, at which a summed covariate's term levels off


def narrowed(state: State, sample: FitSample, relevant: Sequence[int]) -> tuple[State, FitSample]:
    """The additive `state` and the whole `sample`, in which the relevant columns keep their numbers."""
    columns, wanted = state.columns, {*relevant, state.columns.treatment}
    kept = np.array([all(atom.source[0][0] in wanted for atom in term) for term in state.given])
    dropped = np.flatnonzero(
        [not keep and columns.arm not in term for keep, term in zip(kept, state.given, strict=True)]
    )
    if len(dropped) < _LEAST_DROPPED:
        return state, sample
    rest, slopes = [state.given[at] for at in dropped], state.coefficients[:, dropped]
    fmap, linear = columns.compile(rest), Linear(slopes)
    centres = matvec(slopes, means(state.features(rest, BLOCK_ROWS))) / FULL_SCALE
    read, models = np.unique(columns.covariate[list(relevant)]), len(slopes)

    def codes(rows: ModelRows) -> Shorts:
        sums = (linear.of_codes(fmap, rows.codes) - centres[:, None]) * (REACH / _SPAN)
        return np.vstack([rows.codes[read], np.rint(sums).clip(-CODE_LIMIT, CODE_LIMIT).astype(np.int16)])

    few, places = copy(columns), len(read) + np.arange(models + 1)  # the sums, and then the arm
    few.covariate = np.r_[read.searchsorted(columns.covariate[:-1]), places[-1], places[:-1]].astype(np.int32)
    few.level = np.r_[columns.level, [NUMBER] * models].astype(np.int32)
    sums: list[Term] = [(line(column(columns.treatment + 1 + m)),) for m in range(models)]
    coefficients = np.hstack([state.coefficients[:, kept], _SPAN * np.eye(models)])
    coefficients[:, 0] += centres
    whole = FitSample(Recoded(sample.cohort, codes), sample.models, sample.stop)
    given = [term for keep, term in zip(kept, state.given, strict=True) if keep] + sums
    first = whole.first(state.sample.stop)
    return replace(state, columns=few, sample=first, given=given, coefficients=coefficients), whole
